package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.ShardLog;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.MemoryLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Node 3 has the archive of a shard, which may have been recovered since it left that node. */
class FormerReplicaTest {
  private static final List<Integer> OTHER_NODES = List.of(0, 1, 2);
  private static final List<Integer> NODES_WITH_SELF = List.of(0, 1, 3);
  private static final AccessPolicy POLICY = new AccessPolicy(Map.of(), List.of());
  private static final Group GROUP = ScriptedShard.createGroup(0, "stale");
  private static final int DROPPED_EPOCH_DAY = 20_000;

  @TempDir private Path directory;
  private final MemoryLog log = new MemoryLog();

  @BeforeEach
  void writeArchives() throws IOException {
    try (ArchiveStore store = openStore()) {
      for (int shard : List.of(0, 1)) {
        ShardArchive archive = store.openArchive(shard);
        for (Group group : List.of(GROUP, GROUP.withTradeDate(LocalDate.of(2027, 1, 4)))) {
          archive.appendIfAbsent(
              group.id(), 0, new FinalGroup(0, group, Outcome.ofCommit(List.of())));
        }
        archive.markJoined();
        archive.dropPartition(DROPPED_EPOCH_DAY);
      }
    }
  }

  @Test
  void startsWithAnEmptyArchiveWhenTheShardReturns() throws IOException {
    try (ArchiveStore store = openStore()) {
      startLane(store, OTHER_NODES).updateConfiguration(createTopology(NODES_WITH_SELF), POLICY);
    }
    assertOnlyFirstArchiveIsEmpty();
  }

  @Test
  void startsWithAnEmptyArchiveIfTheShardReturnedWhileTheNodeWasDown() throws IOException {
    new ShardLog(log, 0).writeTombstone(LogSummary.EMPTY);
    log.flush();
    log.completeSync();
    try (ArchiveStore store = openStore()) {
      startLane(store, NODES_WITH_SELF);
    }
    assertOnlyFirstArchiveIsEmpty();
  }

  @Test
  void deletesTheArchiveOfAFormerReplicaThatLostItsLog() throws IOException {
    try (ArchiveStore store = openStore()) {
      removeReplica(store);
    }
    try (ArchiveStore store = openStore()) {
      startLane(store, NODES_WITH_SELF);
    }
    try (ArchiveStore store = openStore()) {
      ShardArchive archive = store.openArchive(0);
      assertThat(archive.getSize()).isZero();
      assertThat(archive.hasJoined()).isTrue();
      archive.appendIfAbsent(GROUP.id(), 0, new FinalGroup(0, GROUP, Outcome.ofCommit(List.of())));
    }

    // It is a current replica again.
    try (ArchiveStore store = openStore()) {
      startLane(store, NODES_WITH_SELF);
    }
    try (ArchiveStore store = openStore()) {
      assertThat(store.openArchive(0).getSize()).isEqualTo(1);
    }
  }

  /** An earlier release removed the replica, so its archive has no removal marker. */
  @Nested
  class RemovalWithoutAMarker {
    @BeforeEach
    void removeReplicaAndRestartWithoutALog() throws IOException {
      try (ArchiveStore store = openStore()) {
        removeReplica(store);
      }
      Files.delete(directory.resolve("shard-0.removed"));
      try (ArchiveStore store = openStore()) {
        startLane(store, NODES_WITH_SELF);
      }
    }

    @Test
    @ExpectedToFail(
        value = "journal/bugs/former-replica-loses-tombstone.md: only the log had the removal",
        withExceptions = AssertionError.class)
    void deletesTheArchive() throws IOException {
      try (ArchiveStore store = openStore()) {
        assertThat(store.openArchive(0).getSize()).isZero();
      }
    }
  }

  /**
   * Runs four lanes until node 3, whose archive is in {@code store}, has learned of its removal.
   */
  private static void removeReplica(ArchiveStore store) {
    record Delivery(Address sender, Address receiver, Message message) {}
    Deque<Delivery> deliveries = new ArrayDeque<>();
    List<CoordinatorLane> lanes = new ArrayList<>();
    List<MemoryLog> logs = new ArrayList<>();
    for (int node = 0; node < 4; node++) {
      Address self = Address.ofCoordinator(node, 0);
      logs.add(new MemoryLog());
      lanes.add(
          new CoordinatorLane(
              self,
              createTopology(node == 3 ? NODES_WITH_SELF : OTHER_NODES),
              POLICY,
              new ShardSettings(50),
              (receiver, message) ->
                  deliveries.add(new Delivery(self, receiver, message.toRecord())),
              logs.get(node),
              (node == 3 ? store : ArchiveStore.createInMemory())::openArchive,
              new Random(node),
              new Metrics(),
              () -> 1,
              0));
    }
    lanes.get(3).updateConfiguration(createTopology(OTHER_NODES), POLICY);
    for (long nowNs = 0; nowNs < 10_000_000_000L; nowNs += 1_000_000) {
      for (int node = 0; node < lanes.size(); node++) {
        lanes.get(node).onInputEnd(nowNs);
        lanes.get(node).poll(nowNs);
        logs.get(node).completeSync();
      }
      while (!deliveries.isEmpty()) {
        Delivery delivery = deliveries.remove();
        if (delivery.receiver().role() == Address.Role.COORDINATOR) {
          lanes
              .get(delivery.receiver().index())
              .onMessage(delivery.sender(), delivery.message(), nowNs);
        }
      }
    }
    assertThat(lanes.get(3).getShardStatuses()).isEmpty();
  }

  @Test
  void keepsTheArchiveOfACurrentReplicaThatLostItsLog() throws IOException {
    try (ArchiveStore store = openStore()) {
      startLane(store, NODES_WITH_SELF);
    }
    try (ArchiveStore store = openStore()) {
      assertThat(store.openArchive(0).getSize()).isEqualTo(2);
    }
  }

  private void assertOnlyFirstArchiveIsEmpty() throws IOException {
    try (ArchiveStore store = openStore()) {
      ShardArchive archive = store.openArchive(0);
      assertThat(archive.getSize()).isZero();
      assertThat(archive.find(GROUP.id())).isNull();
      assertThat(archive.isDropped(DROPPED_EPOCH_DAY)).isFalse();
      assertThat(archive.hasJoined()).isFalse();
      assertThat(store.openArchive(1).getSize()).isEqualTo(2);
    }
  }

  private ArchiveStore openStore() throws IOException {
    return ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults());
  }

  private CoordinatorLane startLane(ArchiveStore store, List<Integer> nodes) {
    return new CoordinatorLane(
        Address.ofCoordinator(3, 0),
        createTopology(nodes),
        POLICY,
        new ShardSettings(50),
        (receiver, message) -> {},
        log.crash(),
        store::openArchive,
        new Random(1),
        new Metrics(),
        () -> 1,
        0);
  }

  private static Topology createTopology(List<Integer> nodes) {
    return new Topology(
        1,
        new Catalog(2, 10, 10),
        1,
        List.of(),
        List.of(),
        List.of(new ShardPlacement(OTHER_NODES, nodes)));
  }
}
