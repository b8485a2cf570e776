package io.leglock.coordinator;

import io.leglock.coordinator.state.CompletedGroups;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.storage.archive.FeedScan;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's feed from its archive. The node's reader thread does so for one page at a time,
 * and a byte rate bounds what the lane has to send. Every position here is a feed position, which
 * includes the offset of the last recovery.
 */
final class FeedReader {
  private static final int MAX_QUEUED_READS = 1_024;
  private static final int MAX_START_COUNT = 256;
  private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** 62 MB/s, which takes a lane under a tenth of its time to encrypt and write. */
  private static final long PACING_NS_PER_BYTE = 16;

  private static final long MAX_BURST_NS = TimeUnit.MILLISECONDS.toNanos(128);

  /** The newest outcomes are in memory, and copying them costs less than waking a thread. */
  private static final int MAX_INLINE_DISTANCE = 4_096;

  interface PageListener {
    void onPage(FeedEntries entries, long nextPosition);
  }

  private record Read(
      Requester requester,
      FeedFilter filter,
      long position,
      long endPosition,
      long feedOffset,
      PageListener listener) {}

  /** A read of one date has no bookmarks in the other partitions, which a tail read needs. */
  private record StartKey(long archivePosition, int epochDay) {}

  private record RunningRead(
      Read read, List<Integer> droppedEpochDays, CompletableFuture<FeedScan.Page> page) {}

  private final int shard;
  private final LaneContext lane;
  private final ShardState state;
  private final ShardArchive archive;
  private final Queue<Read> queuedReads = new ArrayDeque<>();

  /** Where the latest pages ended, oldest first. */
  private final Map<StartKey, FeedScan.Start> starts = new LinkedHashMap<>();

  private @Nullable RunningRead runningRead;
  private long nextReadNs;

  FeedReader(int shard, LaneContext lane, ShardState state, ShardArchive archive) {
    this.shard = shard;
    this.lane = lane;
    this.state = state;
    this.archive = archive;
  }

  /** Returns the position after the last applied outcome. */
  long getEndPosition() {
    return state.getFeedOffset() + state.getOutcomeCount();
  }

  /**
   * Returns how many applied outcomes follow {@code position}, or a negative number if it is
   * invalid. A recovery can reorder the outcomes, so it moves all earlier positions out of range.
   */
  long countOutcomesAfter(long position) {
    long archivePosition = toArchivePosition(position);
    return archivePosition < 0 ? -1 : state.getOutcomeCount() - archivePosition;
  }

  /** Is right only if this replica has applied every outcome that was reported. */
  void rejectPosition(Requester requester, long position) {
    requester.sendError(
        ErrorCode.INVALID,
        ("the cursor's position %d is not among the shard's %d outcomes, as after a recovery:"
                + " read again without a cursor, and skip the IDs that you have")
            .formatted(position, state.getOutcomeCount()));
  }

  /** Passes a page to {@code listener}, or a failure to {@code requester}. */
  void readPage(
      Requester requester,
      FeedFilter filter,
      long position,
      long endPosition,
      PageListener listener) {
    if (queuedReads.size() >= MAX_QUEUED_READS) {
      requester.sendError(ErrorCode.OVERLOADED, MAX_QUEUED_READS + " feed reads are waiting");
      return;
    }
    queuedReads.add(
        new Read(requester, filter, position, endPosition, state.getFeedOffset(), listener));
    poll();
  }

  /** Like {@link #readPage} for all outcomes, but at once if the page continues a recent one. */
  void readTail(Requester requester, long position, long endPosition, PageListener listener) {
    if (countOutcomesAfter(position) > MAX_INLINE_DISTANCE
        || !starts.containsKey(new StartKey(toArchivePosition(position), TradeDates.NONE))) {
      readPage(requester, FeedFilter.ALL, position, endPosition, listener);
      return;
    }
    Read read =
        new Read(requester, FeedFilter.ALL, position, endPosition, state.getFeedOffset(), listener);
    try {
      deliverPage(read, openScan(read).readPage(read.feedOffset()));
    } catch (CorruptLogException e) {
      redirectRead(read);
    }
  }

  /** Delivers the finished read, starts the next and returns the deadline. */
  long poll() {
    while (runningRead != null || !queuedReads.isEmpty()) {
      if (runningRead == null) {
        if (lane.getNowNs() < nextReadNs) {
          return nextReadNs;
        }
        startRead(queuedReads.remove());
      } else if (runningRead.page().isDone()) {
        RunningRead finishedRead = runningRead;
        runningRead = null;
        finishRead(finishedRead);
      } else {
        return lane.getNowNs() + POLL_INTERVAL_NS;
      }
    }
    return Actor.NO_DEADLINE;
  }

  private void startRead(Read read) {
    if (read.feedOffset() != state.getFeedOffset()) {
      redirectRead(read);
      return;
    }
    lane.getMetrics().countEvent("feed_archive_read");
    FeedScan scan = openScan(read);
    runningRead =
        new RunningRead(
            read,
            archive.listDroppedEpochDays(),
            CompletableFuture.supplyAsync(
                () -> scan.readPage(read.feedOffset()), archive.getReadExecutor()));
  }

  private void finishRead(RunningRead finishedRead) {
    Read read = finishedRead.read();
    if (read.feedOffset() != state.getFeedOffset()
        || !finishedRead.droppedEpochDays().equals(archive.listDroppedEpochDays())) {
      redirectRead(read);
      return;
    }
    try {
      FeedScan.Page page = finishedRead.page().join();
      nextReadNs =
          Math.max(nextReadNs, lane.getNowNs() - MAX_BURST_NS)
              + PACING_NS_PER_BYTE * page.entries().getByteCount();
      deliverPage(read, page);
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof CorruptLogException)) {
        throw e;
      }
      // The archive has recorded the damage. Another replica answers while it is repaired.
      redirectRead(read);
    }
  }

  private FeedScan openScan(Read read) {
    long archivePosition = toArchivePosition(read.position());
    return new FeedScan(
        archive,
        read.filter(),
        starts.getOrDefault(
            new StartKey(archivePosition, read.filter().epochDay()),
            new FeedScan.Start(archivePosition)),
        read.endPosition() - read.feedOffset());
  }

  private void deliverPage(Read read, FeedScan.Page page) {
    starts.put(new StartKey(page.next().position(), read.filter().epochDay()), page.next());
    if (starts.size() > MAX_START_COUNT) {
      starts.remove(starts.keySet().iterator().next());
    }
    read.listener()
        .onPage(replaceCompletedGroups(page.entries()), read.feedOffset() + page.next().position());
  }

  private FeedEntries replaceCompletedGroups(FeedEntries stored) {
    CompletedGroups completedGroups = state.getCompletedGroups();
    if (completedGroups.isEmpty()) {
      return stored;
    }
    Encoder out = new Encoder();
    stored.forEachEntry(
        entry ->
            FeedEntry.writeGroup(
                out, entry.getPosition(), completedGroups.resolveGroup(entry.decodeGroup())));
    return FeedEntries.copyOf(out);
  }

  private void redirectRead(Read read) {
    read.requester().sendReply(new Redirect(read.requester().requestId(), shard, -1));
  }

  private long toArchivePosition(long position) {
    return position == 0 ? 0 : position - state.getFeedOffset();
  }
}
