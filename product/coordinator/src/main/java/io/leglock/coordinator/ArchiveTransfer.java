package io.leglock.coordinator;

import static io.leglock.storage.archive.OutcomeArchive.NO_DAMAGE;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.storage.archive.OutcomeArchive;
import java.util.Collection;
import java.util.List;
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
 * lacks that record or is silent. So a record is repaired if any one replica has it intact.
 */
final class ArchiveTransfer {
  private static final int PAGE_GROUPS = 2_048;
  private static final long NO_OFFSET = -1;
  private static final long REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A source that lacks a recent record may be about to apply it from its log. */
  private static final long LOSS_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  private final int shard;
  private final LaneContext lane;
  private final OutcomeArchive archive;
  private final NavigableSet<Integer> sourceNodes = new TreeSet<>();
  private final Set<Integer> nodesWithoutRecord = new TreeSet<>();
  private int sourceNode = -1;
  private long targetSize;
  private long requestedOffset = NO_OFFSET;
  private long firstRequestNs;
  private long requestDeadlineNs;

  ArchiveTransfer(int shard, LaneContext lane, OutcomeArchive archive) {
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
   * Returns whether {@code outcomeCount} outcomes are durable here, and otherwise requests more:
   * first from {@code preferredNode}, unless that is -1.
   */
  boolean fetchOutcomes(long outcomeCount, int preferredNode) {
    if (archive.getDurableSize() >= outcomeCount) {
      return true;
    }
    targetSize = outcomeCount;
    if (archive.getSize() >= outcomeCount) {
      archive.flush();
    } else if (!isActive()) {
      sourceNode = preferredNode;
      requestPageIfDue();
    }
    return false;
  }

  /** Returns whether a record was needed at the last call of {@link #requestPageIfDue}. */
  boolean isActive() {
    return requestedOffset != NO_OFFSET;
  }

  void requestPageIfDue() {
    long offset = findNeededOffset();
    if (offset != requestedOffset) {
      requestedOffset = offset;
      firstRequestNs = lane.nowNs;
      nodesWithoutRecord.clear();
      sendRequest(sourceNode >= 0 ? sourceNode : findNextSource());
    } else if (isActive() && lane.nowNs >= requestDeadlineNs) {
      sendRequest(findNextSource());
    }
  }

  void onRequest(Address sender, ArchiveRequest request) {
    // Not decoded, because this runs on the thread of a leader that has groups waiting.
    List<Encoded<FinalGroup>> groups = archive.readRecords(request.offset(), PAGE_GROUPS);
    lane.getNetwork().send(sender, new ArchivePage(shard, request.offset(), groups));
  }

  void onPage(Address sender, ArchivePage page) {
    if (page.offset() != requestedOffset || page.offset() != findNeededOffset()) {
      return;
    }
    if (page.groups().isEmpty()) {
      nodesWithoutRecord.add(sender.index());
      return;
    }
    sourceNode = sender.index();
    nodesWithoutRecord.remove(sourceNode);
    if (page.offset() < archive.getEndOffset()) {
      lane.getMetrics().countEvent("archive_page_repaired");
      archive.repairRecords(page.offset(), page.groups());
      return;
    }
    lane.getMetrics().countEvent("archive_page_received");
    for (Encoded<FinalGroup> group : page.groups()) {
      archive.append(FinalGroup.decodeId(group.createDecoder()), group::copyTo);
    }
    if (archive.getSize() >= targetSize) {
      archive.flush();
    }
    requestPageIfDue();
  }

  /** Returns a stop while every other replica has answered that it lacks a needed record. */
  @Nullable ShardStop findStop() {
    if (!isActive()
        || !nodesWithoutRecord.containsAll(sourceNodes)
        || lane.nowNs - firstRequestNs < LOSS_TIMEOUT_NS) {
      return null;
    }
    return new ShardStop(
        ShardStop.Cause.DATA_LOST, describeRecord() + " is damaged or missing on every replica");
  }

  String describeRepair() {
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
    return "the record at offset " + requestedOffset + " of archive/shard-" + shard + ".groups";
  }

  private long findNeededOffset() {
    long damagedOffset = archive.getDamagedOffset();
    if (damagedOffset != NO_DAMAGE) {
      return damagedOffset;
    }
    return archive.getSize() < targetSize ? archive.getEndOffset() : NO_OFFSET;
  }

  private int findNextSource() {
    return sourceNodes.isEmpty()
        ? sourceNode
        : Objects.requireNonNullElse(sourceNodes.higher(sourceNode), sourceNodes.first());
  }

  private void sendRequest(int node) {
    sourceNode = node;
    requestDeadlineNs = lane.nowNs + REQUEST_TIMEOUT_NS;
    if (isActive()
        && node >= 0
        && (requestedOffset < archive.getEndOffset() || !archive.isBacklogged())) {
      lane.getNetwork()
          .send(
              lane.topology.getReplicaAddress(shard, node),
              new ArchiveRequest(shard, requestedOffset));
    }
  }
}
