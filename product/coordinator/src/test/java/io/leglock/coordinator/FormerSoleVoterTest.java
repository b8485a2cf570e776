package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A shard of one replica has moved from node 0 to node 1. Node 0 restarts on an older disk. */
class FormerSoleVoterTest {
  private static final AccessPolicy POLICY = new AccessPolicy(Map.of(), List.of());

  private record Delivery(Address sender, Address receiver, Message message) {}

  private final Deque<Delivery> deliveries = new ArrayDeque<>();
  private final CoordinatorLane[] lanes = new CoordinatorLane[2];
  private final MemoryLog[] logs = new MemoryLog[2];
  private boolean isPartitioned;
  private long nowNs;

  @BeforeEach
  void moveShardAndRestoreItsFormerHost() {
    startLane(0, new MemoryLog());
    startLane(1, new MemoryLog());
    runFor(3_000);
    MemoryLog oldLog = logs[0].copy();
    for (CoordinatorLane lane : lanes) {
      lane.updateConfiguration(createTopology(1), POLICY);
    }
    runFor(10_000);
    assertThat(lanes[0].getShardStatuses()).isEmpty();
    assertThat(getCurrentStatus().votingNodes()).containsExactly(1);

    startLane(0, oldLog);
    lanes[0].setPolicyExpiry(0);
  }

  @Test
  void shardRunsAfterAPartitionOfFourSeconds() {
    partitionFormerHost(4_000);

    assertThat(getCurrentStatus().stop()).isNull();
    assertThat(getCurrentStatus().leaderNode()).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/former-node-restarts-shard.md: it leads after 5 s without a lease",
      withExceptions = AssertionError.class)
  void shardRunsAfterAPartitionOfSixSeconds() {
    partitionFormerHost(6_000);

    assertThat(getCurrentStatus().stop()).isNull();
    assertThat(getCurrentStatus().leaderNode()).isEqualTo(1);
  }

  /** Node 0 gets the current placement and a config lease when the partition ends. */
  private void partitionFormerHost(int durationMs) {
    isPartitioned = true;
    runFor(durationMs);
    isPartitioned = false;
    lanes[0].updateConfiguration(createTopology(1), POLICY);
    lanes[0].setPolicyExpiry(Long.MAX_VALUE);
    runFor(10_000);
  }

  private ShardStatus getCurrentStatus() {
    return lanes[1].getShardStatuses().get(0);
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      nowNs += 1_000_000;
      for (int node = 0; node < lanes.length; node++) {
        lanes[node].onInputEnd(nowNs);
        lanes[node].poll(nowNs);
        logs[node].completeSync();
      }
      while (!deliveries.isEmpty()) {
        Delivery delivery = deliveries.remove();
        if (!isPartitioned && delivery.receiver().role() == Address.Role.COORDINATOR) {
          lanes[delivery.receiver().index()].onMessage(
              delivery.sender(), delivery.message(), nowNs);
        }
      }
    }
  }

  private void startLane(int node, MemoryLog log) {
    Address self = Address.ofCoordinator(node, 0);
    logs[node] = log;
    lanes[node] =
        new CoordinatorLane(
            self,
            createTopology(0),
            POLICY,
            new ShardSettings(50),
            (receiver, message) -> deliveries.add(new Delivery(self, receiver, message.toRecord())),
            log,
            ArchiveStore.createInMemory()::openArchive,
            new Random(node),
            new Metrics(),
            () -> 1,
            nowNs);
  }

  private static Topology createTopology(int desiredNode) {
    return new Topology(
        1,
        new Catalog(2, 10, 10),
        1,
        List.of(),
        List.of(),
        List.of(new ShardPlacement(List.of(0), List.of(desiredNode))));
  }
}
