package io.leglock.coordinator;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.storage.archive.OutcomeArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Copies archived outcomes to a replica that is too far behind for the log. The replica installs a
 * snapshot only after this, so an archive never has a gap and any voter can lead.
 */
final class ArchiveTransfer {
  private static final int PAGE_GROUPS = 2_048;
  private static final long REQUEST_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int shard;
  private final LaneContext lane;
  private final OutcomeArchive archive;
  private long requestDeadlineNs;
  private long targetSize;

  ArchiveTransfer(int shard, LaneContext lane, OutcomeArchive archive) {
    this.shard = shard;
    this.lane = lane;
    this.archive = archive;
  }

  /**
   * Returns whether {@code outcomeCount} outcomes are durable here, and otherwise requests more.
   */
  boolean fetchOutcomes(long outcomeCount, int sourceNode) {
    if (archive.getDurableSize() >= outcomeCount) {
      return true;
    }
    targetSize = outcomeCount;
    if (archive.getSize() >= outcomeCount) {
      archive.flush();
    } else if (lane.nowNs >= requestDeadlineNs) {
      requestPage(lane.topology.getReplicaAddress(shard, sourceNode));
    }
    return false;
  }

  void onRequest(Address sender, ArchiveRequest request) {
    // Not decoded, because this runs on the thread of a leader that has groups waiting.
    List<Encoded<FinalGroup>> groups = new ArrayList<>();
    archive.scanGroups(
        request.position(), PAGE_GROUPS, in -> groups.add(Encoded.copyRemaining(in)));
    lane.getNetwork().send(sender, new ArchivePage(shard, request.position(), groups));
  }

  void onPage(Address sender, ArchivePage page) {
    if (page.position() != archive.getSize() || page.groups().isEmpty()) {
      return;
    }
    lane.getMetrics().countEvent("archive_page_received");
    for (Encoded<FinalGroup> group : page.groups()) {
      archive.append(FinalGroup.decodeId(group.createDecoder()), group::copyTo);
    }
    if (archive.getSize() < targetSize) {
      requestPage(sender);
    } else {
      archive.flush();
    }
  }

  private void requestPage(Address source) {
    if (!archive.isBacklogged()) {
      requestDeadlineNs = lane.nowNs + REQUEST_TIMEOUT_NS;
      lane.getNetwork().send(source, new ArchiveRequest(shard, archive.getSize()));
    }
  }
}
