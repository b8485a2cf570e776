package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.CompletedGroups;
import io.leglock.coordinator.state.GroupTable;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupOutline;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.archive.FeedScan;
import io.leglock.storage.archive.GroupPage;
import io.leglock.storage.log.CorruptLogException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Reads one {@link ReplayPage} on the archive's reader thread. */
final class ReplayScan {
  /** A venue writes this many executions to its ledger in about a millisecond. */
  private static final int MAX_SELECTED_COUNT = 1_024;

  private final ShardContext context;
  private final VenueLink link;
  private final ReplayRequest request;
  private final long endPosition;
  private final long nextSequence;
  private final long feedOffset;
  private final List<Integer> droppedEpochDays;
  private final CompletableFuture<FeedScan.Start> nextStart;

  // Until nextStart is done, only the reader thread uses these fields.
  private final GroupOutline outline = new GroupOutline();
  private final CompletedGroups completedGroups;
  private final Set<Long> pendingSequences;
  private final List<Execution> executions = new ArrayList<>();
  private final List<Long> abortedSequences = new ArrayList<>();
  private long selectedBytes;
  private int scannedCount;

  /** Starts the scan. If it continues {@code previousScan}, it needs no search. */
  ReplayScan(
      ShardContext context,
      VenueLink link,
      ReplayRequest request,
      @Nullable ReplayScan previousScan) {
    this.context = context;
    this.link = link;
    this.request = request;
    ShardState state = context.state();
    endPosition = state.getGroups().getReplayEnd(link.getVenue());
    nextSequence = state.getNextSequence();
    feedOffset = state.getFeedOffset();
    droppedEpochDays = context.archive().listDroppedEpochDays();
    completedGroups = state.getCompletedGroups().createCopy();
    pendingSequences = new HashSet<>(request.pendingSequences());
    long position = request.position() >= 0 ? request.position() : computeStartPosition();
    FeedScan.Start start =
        previousScan != null
                && previousScan.feedOffset == feedOffset
                && previousScan.nextStart.join().position() == position
            ? previousScan.nextStart.join()
            : new FeedScan.Start(position);
    if (position >= endPosition) {
      nextStart = CompletableFuture.completedFuture(start);
      return;
    }
    FeedScan scan = new FeedScan(context.archive(), FeedFilter.ALL, start, endPosition);
    int maxCount =
        Math.max(1, Math.min(request.maxScannedCount(), ReplayRequest.MAX_SCANNED_COUNT));
    int venue = link.getVenue();
    nextStart =
        CompletableFuture.supplyAsync(
            () -> scan.scanEntries(0, maxCount, entry -> selectGroup(entry, venue)),
            context.archive().getReadExecutor());
  }

  boolean isDone() {
    return nextStart.isDone();
  }

  int getScannedCount() {
    return scannedCount;
  }

  /**
   * Returns null if the scan met damage, a drop or a recovery. The venue then repeats its request,
   * which this leader or the next answers.
   */
  @Nullable ReplayPage takePage() {
    if (feedOffset != context.state().getFeedOffset()
        || !droppedEpochDays.equals(context.archive().listDroppedEpochDays())) {
      return null;
    }
    try {
      return new ReplayPage(
          context.shard(),
          request.incarnation(),
          request.position(),
          nextStart.join().position(),
          endPosition,
          nextSequence,
          link.getEpoch(),
          executions,
          droppedEpochDays,
          context.state().getHistory().isAbandoned(request.ledgerMark()),
          abortedSequences,
          feedOffset);
    } catch (CompletionException e) {
      if (e.getCause() instanceof CorruptLogException) {
        return null;
      }
      throw e;
    }
  }

  private long computeStartPosition() {
    GroupTable groups = context.state().getGroups();
    return request.pendingSequences().stream()
        .map(sequence -> groups.getPendingReplayStart(sequence, request.watermark()))
        .reduce(groups.getReplayStart(request.watermark()), Math::min);
  }

  /**
   * Adds the group of {@code entry} if the request covers it. Returns false if the page is full.
   */
  private boolean selectGroup(FeedEntry entry, int venue) {
    scannedCount++;
    if (completedGroups.isEmpty() && !entry.hasLegAt(venue, outline)) {
      return true;
    }
    FinalGroup archived = completedGroups.resolveGroup(entry.decodeGroup());
    long sequence = archived.sequence();
    if ((sequence >= request.watermark() || pendingSequences.contains(sequence))
        && archived.group().listVenues().contains(venue)) {
      if (archived.outcome().isCommitted()) {
        executions.add(Execution.of(context.shard(), archived, venue));
      } else {
        abortedSequences.add(sequence);
      }
      selectedBytes += entry.getPayloadLength();
    }
    return executions.size() < MAX_SELECTED_COUNT && selectedBytes < GroupPage.TARGET_BYTES;
  }
}
