package io.leglock.gateway.http;

import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.http.ProblemException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits the feed reads of all tokens together, because each holds megabytes of heap. The others
 * wait in arrival order, and the quotas of their tokens bound their number. It is thread-safe.
 */
final class FeedReadQueue {
  private static final long HEAP_BYTES_PER_READ = 256 << 20;
  private static final int MIN_ACTIVE_COUNT = 2;
  private static final int MAX_ACTIVE_COUNT = 16;

  private final Queue<CompletableFuture<Boolean>> waitingReads = new ArrayDeque<>();
  private final Duration waitTimeout;
  private int permitCount;

  FeedReadQueue(int maxActiveCount, Duration waitTimeout) {
    permitCount = maxActiveCount;
    this.waitTimeout = waitTimeout;
  }

  static FeedReadQueue createForHeap() {
    long count = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_READ;
    return new FeedReadQueue(
        (int) Math.max(MIN_ACTIVE_COUNT, Math.min(MAX_ACTIVE_COUNT, count)),
        Duration.ofSeconds(10));
  }

  <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    return acquirePermit()
        .thenCompose(
            hasPermit -> {
              if (!hasPermit) {
                throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "the read waited "
                        + waitTimeout.toSeconds()
                        + " s for other feed reads on this node");
              }
              // An asynchronous start keeps a series of failed reads from growing the stack.
              return CompletableFuture.completedFuture(read)
                  .thenComposeAsync(Supplier::get)
                  .whenComplete((result, failure) -> releasePermit());
            })
        .copy(); // Cancelling the original would skip its action, and lose the permit.
  }

  private synchronized CompletableFuture<Boolean> acquirePermit() {
    if (permitCount > 0) {
      permitCount--;
      return CompletableFuture.completedFuture(true);
    }
    CompletableFuture<Boolean> permit = new CompletableFuture<>();
    waitingReads.add(permit);
    return permit
        .completeOnTimeout(false, waitTimeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((hasPermit, failure) -> removeExpiredReads());
  }

  private synchronized void removeExpiredReads() {
    while (!waitingReads.isEmpty() && waitingReads.element().isDone()) {
      var unused = waitingReads.remove();
    }
  }

  private synchronized void releasePermit() {
    while (!waitingReads.isEmpty()) {
      if (waitingReads.remove().complete(true)) {
        return;
      }
    }
    permitCount++;
  }
}
