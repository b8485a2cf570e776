package io.leglock.consensus.raft;

import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.StoredShard;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Bounds the lane's log. It starts a segment, has every shard repeat its state there, idle shards
 * too, and then deletes the earlier segments. Snapshots are spread over ticks, so that they do not
 * add up to a pause. A checkpoint also replaces the segments that a scrub found damaged.
 */
final class Checkpointer {
  private static final int MAX_SPREAD_TICKS = 32;

  private final ConsensusContext context;
  private final DurableLog log;
  private final ArrayDeque<RaftReplica> waitingReplicas = new ArrayDeque<>();
  private final List<RaftReplica> syncingReplicas = new ArrayList<>();
  private boolean isRunning;
  private long segment;
  private long checkpointEndBytes;
  private int replicasPerTick;

  Checkpointer(ConsensusContext context, DurableLog log) {
    this.context = context;
    this.log = log;
    if (log.listSegments().size() > 1) {
      // The last checkpoint was interrupted, so the next one is due now.
      checkpointEndBytes = -context.settings().checkpointBytes();
    }
  }

  void onTick(List<RaftReplica> replicas, Map<Integer, StoredShard> closedShards) {
    if (!isRunning) {
      if (log.getSegmentBytes() - checkpointEndBytes < context.settings().checkpointBytes()
          && !log.hasDamagedSegment()) {
        return;
      }
      isRunning = true;
      segment = log.startSegment();
      closedShards.forEach((shard, stored) -> stored.rewrite(new ShardLog(log, shard)));
      waitingReplicas.addAll(replicas);
      replicasPerTick = 1 + replicas.size() / MAX_SPREAD_TICKS;
    }
    for (int count = 0; count < replicasPerTick && !waitingReplicas.isEmpty(); count++) {
      RaftReplica replica = waitingReplicas.removeFirst();
      replica.beginCheckpoint();
      syncingReplicas.add(replica);
    }
    syncingReplicas.removeIf(RaftReplica::tryFinishCheckpoint);
    if (waitingReplicas.isEmpty() && syncingReplicas.isEmpty()) {
      log.deleteSegmentsBefore(segment);
      checkpointEndBytes = log.getSegmentBytes();
      isRunning = false;
      context.metrics().countEvent("raft_checkpoint");
    }
  }
}
