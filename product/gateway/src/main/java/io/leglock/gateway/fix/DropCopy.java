package io.leglock.gateway.fix;

import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.gateway.http.FeedReadQueue;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.TargetSubID;
import quickfix.field.Text;

/**
 * Converts the outcome feed to ExecutionReports. It therefore covers every interface and gateway,
 * and holds one page however slowly the session reads. The session's lock guards every method.
 */
final class DropCopy {
  /** The TargetSubID(57) of a drop-copy session's Logon. */
  private static final String SUB_ID = "DROPCOPY";

  /** FeedCursor, a user-defined field of the Logon. */
  static final int CURSOR_FIELD = 20_002;

  /** A step ends with the group that reaches this count. */
  private static final int REPORTS_PER_STEP = 256;

  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(30);

  private final ArrayDeque<FinalGroup> unsentGroups = new ArrayDeque<>();
  private final LeglockClient client;
  private final FeedReadQueue feedReads;
  private final Grant grant;
  private final PolicySource accessPolicy;
  private String cursor = LeglockClient.FIRST_CURSOR;
  private CursorHistory history = new CursorHistory(cursor);

  /** The cursor of a Logon, which replaces {@code cursor} once a read has accepted it. */
  private @Nullable String requestedCursor;

  private @Nullable CompletableFuture<FeedBatch> pendingRead;
  private boolean isIdle;

  /** Whether the reports may repeat earlier ones, as they do from a rewind to the feed's end. */
  private boolean isRepeating;

  private boolean isAtEnd;

  /** When the first of the current run of reads failed. */
  private @Nullable Long firstFailureNs;

  DropCopy(LeglockClient client, FeedReadQueue feedReads, Grant grant, PolicySource accessPolicy) {
    this.feedReads = feedReads;
    this.accessPolicy = accessPolicy;
    this.client = client;
    this.grant = grant;
  }

  static boolean isRequestedBy(Message logon) {
    return logon
        .getHeader()
        .getOptionalString(TargetSubID.FIELD)
        .orElse("")
        .equalsIgnoreCase(SUB_ID);
  }

  /** Returns false at the end of the feed or after a failed read, when a later poll is enough. */
  boolean hasWork() {
    return !isIdle || !unsentGroups.isEmpty();
  }

  /** Applies a Logon, whose FeedCursor is {@code logonCursor}. */
  void applyLogon(@Nullable String logonCursor) {
    firstFailureNs = null;
    pendingRead = null;
    if (logonCursor != null) {
      requestedCursor = logonCursor;
    }
  }

  /** Reports again every fill of the messages from {@code lostSequence} on. */
  void rewindFeed(int lostSequence) {
    cursor = history.rewindCursor(lostSequence);
    unsentGroups.clear();
    pendingRead = null;
    isRepeating = true;
    isAtEnd = false;
  }

  /**
   * Returns the next reports without waiting, to be numbered from {@code nextSequence}. Throws if
   * the cursor is invalid, or if the feed stays unavailable.
   */
  List<OutgoingMessage> pollReports(int nextSequence) {
    if (unsentGroups.isEmpty() || requestedCursor != null) {
      pollFeed(nextSequence);
    }
    List<OutgoingMessage> reports = new ArrayList<>();
    int groupCount = 0;
    for (FinalGroup entry : unsentGroups) {
      if (reports.size() >= REPORTS_PER_STEP || requestedCursor != null) {
        break;
      }
      groupCount++;
      reports.addAll(
          ExecutionReports.createLegReports(
              entry.group(),
              entry.outcome(),
              accessPolicy.getMarkets(),
              (report, legIndex) -> report.addString(ListID.FIELD, entry.group().id().text())));
    }
    // The groups are removed last, so that an exception above skips none.
    for (; groupCount > 0; groupCount--) {
      unsentGroups.remove();
    }
    if (isRepeating) {
      reports.forEach(OutgoingMessage::markPossibleResend);
    }
    if (unsentGroups.isEmpty() && !reports.isEmpty()) {
      reports.get(reports.size() - 1).addString(Text.FIELD, "CURSOR: " + cursor);
    }
    return reports;
  }

  private void pollFeed(int nextSequence) {
    CompletableFuture<FeedBatch> read = pendingRead;
    if (!accessPolicy.hasLease()) {
      // The token may have been revoked.
      recordFailure(PolicySource.NO_LEASE_REASON);
    } else if (read == null) {
      isIdle = false;
      String readCursor = Objects.requireNonNullElse(requestedCursor, cursor);
      pendingRead = feedReads.runRead(() -> client.readFeed(readCursor));
    } else if (read.isDone()) {
      pendingRead = null;
      try {
        addPage(read.join(), nextSequence);
      } catch (CompletionException e) {
        if (e.getCause() instanceof RequestFailedException failure
            && failure.getCode() == ErrorCode.INVALID) {
          requestedCursor = null;
          throw failure;
        }
        if (!feedReads.isCausedByLoad(e.getCause())) {
          recordFailure(Objects.requireNonNullElse(e.getCause(), e).getMessage());
        }
      }
    }
  }

  private void recordFailure(@Nullable String reason) {
    isIdle = true;
    if (firstFailureNs == null) {
      firstFailureNs = System.nanoTime();
    } else if (System.nanoTime() - firstFailureNs > FEED_TIMEOUT.toNanos()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM,
          "the feed has been unavailable for " + FEED_TIMEOUT.toSeconds() + " s: " + reason);
    }
  }

  private void addPage(FeedBatch page, int nextSequence) {
    if (!page.groups().stream()
        .allMatch(entry -> accessPolicy.getMarkets().hasDefinitions(entry.group()))) {
      recordFailure(PolicySource.NO_LEASE_REASON);
      return;
    }
    if (requestedCursor != null) {
      cursor = requestedCursor;
      requestedCursor = null;
      history = new CursorHistory(cursor);
      unsentGroups.clear();
    }
    history.addCursor(nextSequence, cursor);
    firstFailureNs = null;
    isRepeating &= !isAtEnd;
    isAtEnd = page.atEnd();
    cursor = page.cursor();
    isIdle = page.atEnd();
    for (FinalGroup entry : page.groups()) {
      if (entry.outcome().isCommitted() && grant.allowsAccount(entry.group().id().account())) {
        unsentGroups.add(entry);
      }
    }
  }
}
