package io.leglock.coordinator;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers the {@link ArchiveTransfer}s of other replicas. A copier thread reads the records. */
final class ArchiveSource {
  private record PageRead(
      Address peer, ArchiveRequest request, CompletableFuture<byte[]> records) {}

  private final LaneContext lane;
  private final ShardArchive archive;

  /** At most one for each peer, which repeats a request that gets no answer. */
  private final List<PageRead> reads = new ArrayList<>();

  ArchiveSource(LaneContext lane, ShardArchive archive) {
    this.lane = lane;
    this.archive = archive;
  }

  void onRequest(Address peer, ArchiveRequest request) {
    OutcomeArchive partition = archive.findPartition(request.epochDay());
    if (partition == null || request.offset() >= partition.getEndOffset()) {
      sendPage(peer, request, new byte[0]);
    } else if (reads.stream().noneMatch(read -> read.peer().equals(peer))) {
      int targetBytes = Math.min(request.targetBytes(), PageSizer.MAX_BYTES);
      reads.add(
          new PageRead(
              peer,
              request,
              archive.notifyOnCompletion(partition.readRecords(request.offset(), targetBytes))));
      sendPages();
    }
  }

  /** Sends the pages whose reads have ended. */
  void sendPages() {
    for (int index = reads.size() - 1; index >= 0; index--) {
      if (reads.get(index).records().isDone()) {
        PageRead read = reads.remove(index);
        sendPage(read.peer(), read.request(), read.records().join());
      }
    }
  }

  private void sendPage(Address peer, ArchiveRequest request, byte[] records) {
    lane.getNetwork()
        .send(
            peer,
            new ArchivePage(
                request.shard(),
                request.epochDay(),
                request.offset(),
                archive.isDropped(request.epochDay()),
                records));
  }
}
