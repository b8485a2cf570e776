package io.leglock.coordinator;

import static io.leglock.storage.archive.OutcomeArchive.NO_DAMAGE;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies archived outcomes from other replicas: those that are damaged here, and those that a
 * snapshot covers but this archive lacks. A snapshot is installed only after that, so an archive
 * never has a gap.
 *
 * <p>It always asks for the lowest offset that it needs, and moves to the next source when one
 * lacks that record or is silent. So a record is repaired if any one replica has it intact. A
 * source that has dropped the record's trade date says so, and this replica drops it too: only a
 * committed log entry drops a date, and none restores it.
 */
final class ArchiveTransfer {
  private static final int PAGE_GROUPS = 2_048;

  private static final long REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A source that lacks a recent record may be about to apply it from its log. */
  private static final long LOSS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private static final long DROP_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);

  /** No partition has a record here, so a page for this offset only says whether it is dropped. */
  private static final long DROP_QUERY_OFFSET = Long.MAX_VALUE;

  private record Location(int epochDay, long offset) {}

  private final int shard;
  private final LaneContext lane;
  private final ShardArchive archive;
  private final NavigableSet<Integer> sourceNodes = new TreeSet<>();
  private final Set<Integer> nodesWithoutRecord = new TreeSet<>();
  private int sourceNode = -1;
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

  void setSourceNodes(Collection<Integer> desiredNodes, Collection<Integer> votingNodes) {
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
      sourceNode = preferredNode;
      requestPageIfDue();
    }
    return false;
  }

  /** Returns whether a record was needed at the last call of {@link #requestPageIfDue}. */
  boolean isActive() {
    return requested != null;
  }

  void requestPageIfDue() {
    Location needed = findNeededRecord();
    if (!Objects.equals(needed, requested)) {
      requested = needed;
      firstRequestNs = lane.nowNs;
      nodesWithoutRecord.clear();
      sendRequest(sourceNode >= 0 ? sourceNode : findNextSource());
    } else if (isActive() && lane.nowNs >= requestDeadlineNs) {
      sendRequest(findNextSource());
    }
  }

  void onRequest(Address sender, ArchiveRequest request) {
    // Not decoded, because this runs on the thread of a leader that has groups waiting.
    OutcomeArchive partition = archive.findPartition(request.epochDay());
    List<Encoded<FinalGroup>> groups =
        partition == null || request.offset() == DROP_QUERY_OFFSET
            ? List.of()
            : partition.readRecords(request.offset(), PAGE_GROUPS);
    boolean isDropped = archive.isDropped(request.epochDay());
    lane.getNetwork()
        .send(
            sender,
            new ArchivePage(shard, request.epochDay(), request.offset(), isDropped, groups));
  }

  void onPage(Address sender, ArchivePage page) {
    Location location = new Location(page.epochDay(), page.offset());
    boolean isNeeded = location.equals(requested) && location.equals(findNeededRecord());
    if (page.isDropped() && (isNeeded || (page.offset() == DROP_QUERY_OFFSET && isActive()))) {
      lane.getMetrics().countEvent("archive_drop_received");
      archive.dropPartition(page.epochDay());
      requestPageIfDue();
      return;
    }
    if (!isNeeded) {
      return;
    }
    if (page.groups().isEmpty()) {
      nodesWithoutRecord.add(sender.index());
      return;
    }
    sourceNode = sender.index();
    nodesWithoutRecord.remove(sourceNode);
    OutcomeArchive partition = archive.getOrCreatePartition(page.epochDay());
    if (page.offset() < partition.getEndOffset()) {
      lane.getMetrics().countEvent("archive_page_repaired");
      partition.repairRecords(page.offset(), page.groups());
      return;
    }
    lane.getMetrics().countEvent("archive_page_received");
    for (Encoded<FinalGroup> group : page.groups()) {
      archive.appendIfAbsent(
          FinalGroup.decodeId(group.createDecoder()), partition.getSize(), group::copyTo);
    }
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
    if (!isActive()) {
      return "rebuilding the index of its archive; no action is needed";
    }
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
    Integer damagedDay = archive.findDamagedEpochDay();
    if (damagedDay != null) {
      // The writer thread may have just finished the repair.
      long offset = archive.getOrCreatePartition(damagedDay).getDamagedOffset();
      if (offset != NO_DAMAGE) {
        return new Location(damagedDay, offset);
      }
    }
    Integer epochDay = archive.findIncompleteEpochDay(targetSizes);
    return epochDay == null
        ? null
        : new Location(epochDay, archive.getOrCreatePartition(epochDay).getEndOffset());
  }

  private int findNextSource() {
    return sourceNodes.isEmpty()
        ? sourceNode
        : Objects.requireNonNullElse(sourceNodes.higher(sourceNode), sourceNodes.first());
  }

  private void sendRequest(int node) {
    sourceNode = node;
    requestDeadlineNs = lane.nowNs + REQUEST_TIMEOUT_NS;
    isWaitingForDisk =
        requested != null
            && requested.offset()
                >= archive.getOrCreatePartition(requested.epochDay()).getEndOffset()
            && archive.isBacklogged();
    if (isWaitingForDisk) {
      queryDropsIfDue();
    } else if (requested != null && node >= 0) {
      sendRequest(node, requested.epochDay(), requested.offset());
    }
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
            new ArchiveRequest(shard, epochDay, offset));
  }
}
