package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.protocol.message.replica.ArchiveRequest;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.log.MemoryLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Node 0 restarts with the log of a shard, in a lane with real Raft replicas. */
class OpeningReplicaTest {
  private static final long STEP_NS = 10 * ScriptedShard.MILLISECOND_NS;
  private static final AccessPolicy POLICY = new AccessPolicy(Map.of(), List.of());

  private final Map<Integer, ArchiveRequest> requestsByNode = new HashMap<>();
  private MemoryLog log = new MemoryLog();
  private CoordinatorLane lane;
  private long nowNs = 1;

  @Test
  void asksTheStoredVotersForARecordThatTheDesiredNodesLack() {
    ScriptedShard source = new ScriptedShard().electLeader();
    source.submitGroup(ScriptedShard.createGroup(0, "lost"));
    source.commitLog();
    source.electLeader().commitLog();
    Membership voters = new Membership(1, List.of(0, 1, 2), List.of());
    new ShardLog(log, 0)
        .writeSnapshot(
            new SnapshotImage(
                new LogPosition(5, 5), voters, source.shard.lifecycle.takeSnapshot().data()));
    startLane(List.of(0, 1, 2), List.of(0, 3, 4));

    for (int step = 0; step < 50; step++) {
      runFor(100);
      for (int node : List.of(3, 4)) {
        ArchiveRequest request = requestsByNode.remove(node);
        if (request != null) {
          lane.onMessage(
              Address.ofCoordinator(node, 0),
              new ArchivePage(0, request.epochDay(), request.offset(), false, new byte[0]),
              nowNs);
        }
      }
    }

    assertThat(getStatus().stop()).isNull();
    assertThat(requestsByNode).containsKeys(1, 2);
  }

  @Test
  void soleVoterLeadsOnceItsConfigIsConfirmed() {
    startLane(List.of(0), List.of(0));
    lane.setPolicyExpiry(0);
    runFor(3_000);
    assertThat(getStatus().leaderNode()).isNegative();

    lane.setPolicyExpiry(Long.MAX_VALUE);
    runFor(300);
    assertThat(getStatus().leaderNode()).isZero();
  }

  @Test
  void soleVoterLeadsWithoutAConfigLeaseAfterATimeout() {
    startLane(List.of(0), List.of(0));
    lane.setPolicyExpiry(0);
    runFor(5_300);

    assertThat(getStatus().leaderNode()).isZero();
  }

  private ShardStatus getStatus() {
    return lane.getShardStatuses().get(0);
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      nowNs += STEP_NS;
      lane.poll(nowNs);
      log.completeSync();
    }
  }

  private void startLane(List<Integer> initialNodes, List<Integer> nodes) {
    log.flush();
    log.completeSync();
    log = log.crash();
    lane =
        new CoordinatorLane(
            Address.ofCoordinator(0, 0),
            new Topology(
                1,
                new Catalog(ScriptedShard.VENUE_COUNT, 10, 10),
                1,
                List.of(),
                List.of(),
                List.of(new ShardPlacement(initialNodes, nodes))),
            POLICY,
            new ShardSettings(50),
            (receiver, message) -> {
              if (message instanceof ArchiveRequest request) {
                requestsByNode.put(receiver.index(), request);
              }
            },
            log,
            ArchiveStore.createInMemory()::openArchive,
            new Random(1),
            new Metrics(),
            () -> 1,
            nowNs);
  }
}
