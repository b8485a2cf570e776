package io.leglock.cli.trade;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Submits groups through a congestion window, and prints the results in input order. An abort is
 * final for its ID, so the window starts small and shrinks on the aborts that load causes.
 */
final class BulkSubmitter {
  private static final int INITIAL_WINDOW = 8;
  private static final int MAY_HAVE_TRADED_EXIT_CODE = 3;

  /** Together these balance where load aborts 0.5% of the groups. */
  private static final double WINDOW_CHANGE_ON_SUCCESS = 0.05;

  private static final double WINDOW_CHANGE_ON_ABORT = -10;
  private static final double WINDOW_CHANGE_ON_REFUSAL = -1;
  private static final Duration RETRY_DELAY = Duration.ofMillis(25);
  private static final long PROGRESS_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private record Submission(GroupResult result, boolean wasRefused) {}

  private final Queue<CompletableFuture<Submission>> inFlight = new ArrayDeque<>();
  private final Executor retryExecutor =
      CompletableFuture.delayedExecutor(
          RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);
  private final ResultPrinter printer;
  private final LeglockClient client;
  private final int maxInFlight;
  private double window;
  private int sentCount;

  BulkSubmitter(LeglockClient client, int maxInFlight) throws IOException {
    this.client = client;
    printer = new ResultPrinter(client);
    this.maxInFlight = maxInFlight;
    window = Math.min(INITIAL_WINDOW, maxInFlight);
  }

  /** Returns the exit code. After an UNKNOWN result it starts no more groups. */
  int submitGroups(GroupSpool spool) {
    try {
      return submitAndPrintGroups(spool);
    } catch (IOException | RuntimeException e) {
      System.err.printf(
          "leglock: %s%nSent %d of %d groups, which MAY HAVE TRADED. Repeat the command: no ID trades twice.%n",
          Objects.requireNonNullElse(e.getMessage(), e), sentCount, spool.getGroupCount());
      return MAY_HAVE_TRADED_EXIT_CODE;
    }
  }

  private int submitAndPrintGroups(GroupSpool spool) throws IOException {
    int groupCount = spool.getGroupCount();

    boolean stopped = false;
    long lastProgressNs = System.nanoTime();
    while ((!stopped && sentCount < groupCount) || !inFlight.isEmpty()) {
      for (; !stopped && sentCount < groupCount && inFlight.size() < (int) window; sentCount++) {
        GroupRequest request = spool.readNextGroup();
        long deadlineNs = System.nanoTime() + Objects.requireNonNull(request.timeout()).toNanos();
        inFlight.add(submitUntilDeadline(request, deadlineNs, false));
      }
      if (!inFlight.element().isDone()) {
        printer.flushOutput();
      }
      Submission submission = inFlight.remove().join();
      printer.printResult(submission.result());
      stopped |= submission.result().status() == GroupStatus.UNKNOWN;
      window =
          Math.min(maxInFlight, Math.max(INITIAL_WINDOW, window + computeWindowChange(submission)));
      if (System.nanoTime() - lastProgressNs > PROGRESS_INTERVAL_NS) {
        lastProgressNs = System.nanoTime();
        printProgress(groupCount);
      }
    }
    printer.flushOutput();
    printProgress(groupCount);
    if (printer.getReplayedCount() > 0) {
      System.err.printf(
          "%d of %d groups were submitted before, and placed NO NEW ORDER: their stored outcomes are marked \"replayed\".%n",
          printer.getReplayedCount(), sentCount);
    }
    if (printer.getRefusedWithoutLookupCount() > 0) {
      System.err.printf(
          "%d of %d groups were refused before a leader looked their IDs up, so an earlier submission MAY HAVE TRADED. Repeat the command: no ID trades twice.%n",
          printer.getRefusedWithoutLookupCount(), sentCount);
    }
    if (stopped) {
      System.err.println(
          "An UNKNOWN group may have traded. Repeat the command: no ID trades twice.");
    }
    return printer.getExitCode();
  }

  private void printProgress(int groupCount) {
    System.err.printf("Sent %d of %d groups: %s%n", sentCount, groupCount, printer.formatCounts());
  }

  private CompletableFuture<Submission> submitUntilDeadline(
      GroupRequest request, long deadlineNs, boolean wasRefused) {
    return client
        .trySubmitBefore("", request.group(), request.toOrderDetails(), deadlineNs)
        .thenCompose(
            result -> {
              boolean isTransient =
                  result.errorCode() == ErrorCode.OVERLOADED
                      || result.errorCode() == ErrorCode.RATE_LIMITED;
              CompletableFuture<Submission> finished =
                  CompletableFuture.completedFuture(new Submission(result, wasRefused));
              return isTransient && deadlineNs - System.nanoTime() > 2 * RETRY_DELAY.toNanos()
                  ? finished.thenComposeAsync(
                      unused -> submitUntilDeadline(request, deadlineNs, true), retryExecutor)
                  : finished;
            });
  }

  private static double computeWindowChange(Submission submission) {
    Outcome outcome = submission.result().outcome();
    AbortReason reason = outcome == null ? null : outcome.abortReason();
    if (reason != null && reason.code() != AbortCode.NO_LIQUIDITY) {
      return WINDOW_CHANGE_ON_ABORT;
    }
    return submission.wasRefused() ? WINDOW_CHANGE_ON_REFUSAL : WINDOW_CHANGE_ON_SUCCESS;
  }
}
