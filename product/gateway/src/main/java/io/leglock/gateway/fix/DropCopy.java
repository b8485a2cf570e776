package io.leglock.gateway.fix;

import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.gateway.stream.EventLoopFeeds;
import io.leglock.gateway.stream.FeedSink;
import io.leglock.gateway.stream.FeedStream;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.ListID;
import quickfix.field.TargetSubID;
import quickfix.field.Text;

/**
 * Converts the outcome feed to ExecutionReports. It therefore covers every interface and gateway,
 * and holds a few pages however slowly the session reads. The event loop of the session's
 * connection calls every method.
 */
final class DropCopy implements FeedSink {
  /** The TargetSubID(57) of a drop-copy session's Logon. */
  private static final String SUB_ID = "DROPCOPY";

  /** FeedCursor, a user-defined field of the Logon. */
  static final int CURSOR_FIELD = 20_002;

  /** A step ends with the group that reaches this count. */
  private static final int REPORTS_PER_STEP = 256;

  private static final int MAX_QUEUED_BYTES = 16 << 10;
  private static final Duration FEED_TIMEOUT = Duration.ofSeconds(30);

  /** An outage reports an interruption each second. */
  private static final Duration RECOVERY_DELAY = Duration.ofSeconds(3);

  private record Batch(FeedEntries entries, String cursor, boolean atEnd) {}

  private final ArrayDeque<Batch> batches = new ArrayDeque<>();
  private final ArrayDeque<FinalGroup> unsentGroups = new ArrayDeque<>();
  private final EventLoopFeeds feeds;
  private final String tokenName;
  private final FeedFilter filter;
  private final PolicySource accessPolicy;

  /** Follows {@code unsentGroups}. */
  private String cursor = LeglockClient.FIRST_CURSOR;

  private CursorHistory history = new CursorHistory(cursor);

  /** The cursor of a Logon, which replaces {@code cursor} once the feed has accepted it. */
  private @Nullable String requestedCursor;

  private @Nullable FeedStream stream;
  private Runnable batchListener = () -> {};
  private @Nullable RequestFailedException streamFailure;
  private int queuedBytes;

  /** Whether the reports may repeat earlier ones, as they do from a rewind to the feed's end. */
  private boolean isRepeating;

  private boolean isAtEnd;
  private @Nullable String outageReason;
  private long outageStartNs;
  private long lastInterruptionNs;

  DropCopy(EventLoopFeeds feeds, Grant grant, PolicySource accessPolicy) {
    this.feeds = feeds;
    this.accessPolicy = accessPolicy;
    tokenName = grant.name();
    filter = FeedFilter.ALL.withAccounts(AccountSet.ofReadable(grant));
  }

  static boolean isRequestedBy(Message logon) {
    return logon
        .getHeader()
        .getOptionalString(TargetSubID.FIELD)
        .orElse("")
        .equalsIgnoreCase(SUB_ID);
  }

  /** Returns false if the next batch or a later poll is enough. */
  boolean hasWork() {
    return !batches.isEmpty() || (requestedCursor == null && !unsentGroups.isEmpty());
  }

  /** Applies a Logon, whose FeedCursor is {@code logonCursor}. The stream must be closed. */
  void applyLogon(@Nullable String logonCursor) {
    outageReason = null;
    if (logonCursor != null) {
      requestedCursor = logonCursor;
    }
  }

  /** Reports again every fill of the messages from {@code lostSequence} on. */
  void rewindFeed(int lostSequence) {
    closeStream();
    cursor = history.rewindCursor(lostSequence);
    unsentGroups.clear();
    isRepeating = true;
    isAtEnd = false;
  }

  /** Stops reading the feed until the next poll, which continues without a loss. */
  void closeStream() {
    if (stream != null) {
      stream.close();
    }
    stream = null;
    streamFailure = null;
    batches.clear();
    queuedBytes = 0;
  }

  /**
   * Returns the next reports without waiting, to be numbered from {@code nextSequence}. Throws if
   * the cursor is invalid, or if the feed stays unavailable.
   */
  List<OutgoingMessage> pollReports(int nextSequence, FixConnection connection) {
    if (unsentGroups.isEmpty() || requestedCursor != null) {
      pollFeed(nextSequence, connection);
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

  @Override
  public boolean isWritable() {
    return queuedBytes < MAX_QUEUED_BYTES;
  }

  @Override
  public void onBatch(FeedEntries entries, String batchCursor, boolean atEnd) {
    // The first batch stays, because it is the start of a Logon with the latest cursor.
    if (batches.size() > 1 && batches.getLast().entries().getByteCount() == 0) {
      batches.removeLast();
    }
    batches.add(new Batch(entries, batchCursor, atEnd));
    queuedBytes += entries.getByteCount();
    batchListener.run();
  }

  @Override
  public void onInterruption(String reason) {
    long nowNs = System.nanoTime();
    if (outageReason == null || nowNs - lastInterruptionNs > RECOVERY_DELAY.toNanos()) {
      outageStartNs = nowNs;
    }
    outageReason = reason;
    lastInterruptionNs = nowNs;
  }

  @Override
  public void onFailure(RequestFailedException failure) {
    streamFailure = failure;
  }

  private void pollFeed(int nextSequence, FixConnection connection) {
    try {
      if (streamFailure != null) {
        throw streamFailure;
      } else if (stream == null) {
        batchListener = connection::scheduleBacklog;
        stream =
            feeds.openStream(
                connection.getEventLoop(),
                tokenName,
                Objects.requireNonNullElse(requestedCursor, cursor),
                filter,
                this);
      }
      while (!batches.isEmpty() && (unsentGroups.isEmpty() || requestedCursor != null)) {
        takeBatch(nextSequence);
      }
    } catch (RequestFailedException e) {
      closeStream();
      if (e.getCode() == ErrorCode.INVALID) {
        requestedCursor = null;
        throw e;
      }
      onInterruption(e.getDetail());
    }
    if (stream != null) {
      stream.onWritable();
    }
    if (outageReason != null && lastInterruptionNs - outageStartNs > FEED_TIMEOUT.toNanos()) {
      throw new RequestFailedException(
          ErrorCode.NO_QUORUM,
          "the feed has been unavailable for " + FEED_TIMEOUT.toSeconds() + " s: " + outageReason);
    }
  }

  private void takeBatch(int nextSequence) {
    Batch batch = batches.remove();
    queuedBytes -= batch.entries().getByteCount();
    List<FinalGroup> groups = batch.entries().decodeGroups();
    if (!groups.stream()
        .allMatch(entry -> accessPolicy.getMarkets().hasDefinitions(entry.group()))) {
      throw new RequestFailedException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
    if (requestedCursor != null) {
      cursor =
          requestedCursor.equals(LeglockClient.LATEST_CURSOR) ? batch.cursor() : requestedCursor;
      requestedCursor = null;
      history = new CursorHistory(cursor);
      unsentGroups.clear();
    }
    history.addCursor(nextSequence, cursor);
    isRepeating &= !isAtEnd;
    isAtEnd = batch.atEnd();
    cursor = batch.cursor();
    groups.stream().filter(entry -> entry.outcome().isCommitted()).forEach(unsentGroups::add);
  }
}
