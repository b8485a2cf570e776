package io.leglock.coordinator;

import static io.leglock.storage.archive.OutcomeArchive.NO_DAMAGE;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import java.util.Collection;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies archived outcomes from other replicas: those that a snapshot covers but this archive
 * lacks, and those that are damaged here. The gap of a new replica counts as damage, so it is
 * filled after the snapshot's install. Any other replica first appends all that it lacks.
 *
 * <p>It always asks for the lowest offset that it needs, and moves to the next source when one
 * lacks that record or is silent. So a record is repaired if any one replica has it intact. A
 * source that has dropped the record's trade date says so, and this replica drops it too: only a
 * committed log entry drops a date, and none restores it.
 */
final class ArchiveTransfer {
  private static final long REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A source that lacks a recent record may be about to apply it from its log. */
  private static final long LOSS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** A request to a dead follower costs one timeout in each interval. */
  private static final long FOLLOWER_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long DROP_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** No partition has a record here, so a page for this offset only says whether it is dropped. */
  private static final long DROP_QUERY_OFFSET = Long.MAX_VALUE;

  private record Location(int epochDay, long offset) {}

  private final int shard;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final NavigableSet<Integer> sourceNodes = new TreeSet<>();
  private final Set<Integer> nodesWithoutRecord = new TreeSet<>();
  private final PageSizer pageSizer = new PageSizer();
  private int sourceNode = -1;
  private int leaderNode = -1;
  private int lastTriedFollower = -1;
  private long nextFollowerRetryNs = Long.MIN_VALUE;

  /** The write of the last page over damaged records. The next request waits for its sync. */
  private @Nullable CompletableFuture<Void> repair;

  private Map<Integer, Long> targetSizes = Map.of();
  private @Nullable Location requested;
  private boolean isWaitingForDisk;
  private long firstRequestNs;
  private long requestDeadlineNs;
  private long nextDropQueryNs = Long.MIN_VALUE;

  ArchiveTransfer(int shard, LaneContext lane, ShardArchive archive) {
    this.shard = shard;
    this.lane = lane;
    this.archive = archive;
  }

  void setSourceNodes(
      Collection<Integer> desiredNodes, Collection<Integer> votingNodes, int leaderNode) {
    this.leaderNode = leaderNode;
    sourceNodes.clear();
    sourceNodes.addAll(desiredNodes);
    sourceNodes.addAll(votingNodes);
    sourceNodes.remove(lane.getNode());
  }

  /**
   * Returns whether the partitions are durable up to {@code sizesByEpochDay}, and otherwise
   * requests more: first from {@code preferredNode}, unless that is -1.
   */
  boolean fetchOutcomes(Map<Integer, Long> sizesByEpochDay, int preferredNode) {
    if (archive.isDurable(sizesByEpochDay)) {
      return true;
    }
    targetSizes = sizesByEpochDay;
    if (archive.findIncompleteEpochDay(targetSizes) == null) {
      archive.flush();
    } else if (!isActive()) {
      // Only the leader is sure to have the newest records, and most such transfers are short.
      sourceNode = preferredNode;
      nextFollowerRetryNs = lane.nowNs + FOLLOWER_RETRY_INTERVAL_NS;
      requestPageIfDue();
    }
    return false;
  }

  /** Returns whether a record was needed at the last call of {@link #requestPageIfDue}. */
  boolean isActive() {
    return requested != null;
  }

  /** Requests the next page as soon as the last one is written. */
  void poll() {
    if (repair != null) {
      requestPageIfDue();
    }
  }

  void requestPageIfDue() {
    if (repair != null) {
      if (!repair.isDone()) {
        return;
      }
      repair = null;
      pageSizer.addRound(lane.nowNs - firstRequestNs);
      requested = null;
    }
    Location needed = findNeededRecord();
    if (!Objects.equals(needed, requested)) {
      requested = needed;
      firstRequestNs = lane.nowNs;
      nodesWithoutRecord.clear();
      sendRequest(selectSource());
    } else if (isActive() && lane.nowNs >= requestDeadlineNs) {
      sendRequest(findNextSource(sourceNode));
    }
  }

  void onPage(Address sender, ArchivePage page) {
    Location location = new Location(page.epochDay(), page.offset());
    boolean isNeeded =
        repair == null && location.equals(requested) && location.equals(findNeededRecord());
    if (page.isDropped() && (isNeeded || (page.offset() == DROP_QUERY_OFFSET && isActive()))) {
      lane.getMetrics().countEvent("archive_drop_received");
      archive.dropPartition(page.epochDay());
      requestPageIfDue();
      return;
    }
    if (!isNeeded) {
      return;
    }
    if (page.records().length == 0) {
      nodesWithoutRecord.add(sender.index());
      return;
    }
    sourceNode = sender.index();
    nodesWithoutRecord.remove(sourceNode);
    OutcomeArchive partition = archive.getOrCreatePartition(page.epochDay());
    if (page.offset() < partition.getEndOffset()) {
      lane.getMetrics()
          .countEvent(partition.hasGap() ? "archive_gap_page_received" : "archive_page_repaired");
      repair = archive.notifyOnCompletion(partition.repairRecords(page.offset(), page.records()));
      return;
    }
    lane.getMetrics().countEvent("archive_page_received");
    archive.appendRecords(page.epochDay(), page.records());
    pageSizer.addRound(lane.nowNs - firstRequestNs);
    if (archive.findIncompleteEpochDay(targetSizes) == null) {
      archive.flush();
    } else if (partition.getSize() >= targetSizes.getOrDefault(page.epochDay(), 0L)) {
      // Otherwise the buffers of every date would stay in memory until the last is complete.
      partition.flush();
      partition.releaseMemory();
    }
    requestPageIfDue();
  }

  /** Returns whether every other replica has answered that it lacks a needed record. */
  boolean isRecordUnavailable() {
    return isActive() && nodesWithoutRecord.containsAll(sourceNodes);
  }

  @Nullable ShardStop findStop() {
    if (!isRecordUnavailable() || lane.nowNs - firstRequestNs < LOSS_TIMEOUT_NS) {
      return null;
    }
    return new ShardStop(
        ShardStop.Cause.DATA_LOST, describeRecord() + " is damaged or missing on every replica");
  }

  /** Returns whether the needed record is new here, and the archive can take no more. */
  boolean isWaitingForDisk() {
    return isWaitingForDisk;
  }

  String describeRepair() {
    if (isWaitingForDisk) {
      return "cannot fetch outcomes, because its disk is nearly full or slow; if this lasts, free space or drop a trade date";
    }
    if (archive.hasGap()) {
      long totalBytes = archive.countBytes();
      return "has %d of the %d MiB of its archive, and copies or indexes the rest; until then it votes but does not serve, and the shard has one complete copy fewer%s"
          .formatted(
              (totalBytes - archive.countMissingBytes()) >> 20,
              totalBytes >> 20,
              isActive() && lane.nowNs - firstRequestNs >= LOSS_TIMEOUT_NS
                  ? "; " + describeFetch()
                  : "");
    }
    if (!isActive()) {
      return "rebuilding the index of its archive; no action is needed";
    }
    return describeFetch();
  }

  private String describeFetch() {
    return "fetching %s, which is damaged or missing, from one of %s; start or reconnect those that are down"
        .formatted(
            describeRecord(),
            sourceNodes.stream()
                .map(NameFormat.COORDINATOR::format)
                .collect(Collectors.joining(", ")));
  }

  private String describeRecord() {
    Location location = Objects.requireNonNull(requested);
    return "the record at offset %d of archive/%s.groups"
        .formatted(location.offset(), ArchiveStore.formatPartitionName(shard, location.epochDay()));
  }

  private @Nullable Location findNeededRecord() {
    Integer epochDay = archive.findIncompleteEpochDay(targetSizes);
    Integer damagedDay = archive.findDamagedEpochDay();
    // A gap can take an hour, for which the install of a snapshot must not wait.
    if (damagedDay != null && (epochDay == null || !archive.hasGap())) {
      // The copier thread may have just finished the repair.
      long offset = archive.getOrCreatePartition(damagedDay).getDamagedOffset();
      if (offset != NO_DAMAGE) {
        return new Location(damagedDay, offset);
      }
    }
    return epochDay == null
        ? null
        : new Location(epochDay, archive.getOrCreatePartition(epochDay).getEndOffset());
  }

  /** Keeps the source of the last page, but leaves the leader's lane to the trading if it can. */
  private int selectSource() {
    if (sourceNode >= 0 && (sourceNode != leaderNode || lane.nowNs < nextFollowerRetryNs)) {
      return sourceNode;
    }
    nextFollowerRetryNs = lane.nowNs + FOLLOWER_RETRY_INTERVAL_NS;
    int node = findNextSource(lastTriedFollower);
    lastTriedFollower = node == leaderNode ? findNextSource(node) : node;
    return lastTriedFollower;
  }

  private int findNextSource(int node) {
    return sourceNodes.isEmpty()
        ? sourceNode
        : Objects.requireNonNullElse(sourceNodes.higher(node), sourceNodes.first());
  }

  private void sendRequest(int node) {
    sourceNode = node;
    requestDeadlineNs = lane.nowNs + REQUEST_TIMEOUT_NS;
    isWaitingForDisk = requested != null && needsSpace(requested) && archive.isBacklogged();
    if (isWaitingForDisk) {
      queryDropsIfDue();
    } else if (requested != null && node >= 0) {
      sendRequest(node, requested.epochDay(), requested.offset());
    }
  }

  private boolean needsSpace(Location location) {
    OutcomeArchive partition = archive.getOrCreatePartition(location.epochDay());
    return partition.hasGap() || location.offset() >= partition.getEndOffset();
  }

  /** A drop frees space, but this replica applies none from the log until the transfer ends. */
  private void queryDropsIfDue() {
    if (lane.nowNs < nextDropQueryNs) {
      return;
    }
    nextDropQueryNs = lane.nowNs + DROP_QUERY_INTERVAL_NS;
    archive.forEachPartition(
        (epochDay, partition) -> {
          if (epochDay != TradeDates.NONE) {
            sourceNodes.forEach(node -> sendRequest(node, epochDay, DROP_QUERY_OFFSET));
          }
        });
  }

  private void sendRequest(int node, int epochDay, long offset) {
    lane.getNetwork()
        .send(
            lane.topology.getReplicaAddress(shard, node),
            new ArchiveRequest(shard, epochDay, offset, pageSizer.getTargetBytes()));
  }
}
