package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All running nodes have empty disks, and an initial node is gone. */
class BootstrapTest {
  private static final List<Integer> NODES = List.of(0, 2, 3);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 6, 3, 1);

  static List<List<Integer>> listPlacements() {
    return List.of(NODES, List.of(3, 4, 5), List.of(3), List.of(0, 2, 3, 4, 5));
  }

  @ParameterizedTest
  @MethodSource("listPlacements")
  void oneReplicaStartsTheShardOnTheDesiredNodes(List<Integer> nodes) {
    startNodes(nodes, nodes);
    cluster.assertNoProgress();
    bootstrapOn(nodes.subList(0, 1));
    cluster.awaitConvergence();

    nodes.forEach(node -> cluster.getNode(node).kill());
    startNodes(nodes, nodes);
    cluster.awaitConvergence();
  }

  @Test
  void bootstrapCanBeInterruptedAndRepeatedOnEveryReplica() {
    for (int round = 0; round < 10; round++) {
      startNodes(NODES, NODES);
      bootstrapOn(NODES);
      cluster.runFor(round / 3);
      NODES.forEach(node -> cluster.getNode(node).losePower());
    }
    startNodes(NODES, NODES);
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(0).votingNodes()).hasSameElementsAs(NODES);
  }

  @Test
  void silentDesiredNodePreventsABootstrap() {
    startNodes(NODES, List.of(0, 3));

    assertNoBootstrapOn(List.of(0, 3));
  }

  @Test
  void lostLogPreventsABootstrap() {
    cluster.getNode(2).getDisk().durableCounts()[0] = 1;
    startNodes(NODES, NODES);

    assertNoBootstrapOn(NODES);
  }

  @Test
  void logWithEntriesPreventsABootstrap() {
    cluster.startAll();
    cluster.awaitConvergence();
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNode(0).eraseDisk();
    startNodes(NODES, NODES);

    assertNoBootstrapOn(NODES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void startsAboveTheTombstonesOfFormerVoters(int requestCount) {
    List<Integer> nodes = List.of(3, 4, 5);
    startWithTombstones(nodes, nodes);
    cluster.assertNoProgress();

    bootstrapOn(nodes.subList(0, requestCount));
    cluster.awaitConvergence();

    nodes.forEach(node -> cluster.getNode(node).kill());
    startNodes(nodes, nodes);
    cluster.awaitConvergence();
    cluster.setDesiredNodes(0, List.of(0, 4, 5));
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void replicasThatSeeDifferentTombstonesStartOneLog(int informedNode) {
    List<Integer> nodes = List.of(3, 4, 5);
    writeTombstone(0, 5, nodes);
    writeTombstone(1, 9, nodes);
    cluster.setFilter((sender, receiver, message) -> sender == 1 && receiver != informedNode);
    startNodes(nodes, List.of(0, 1));
    startNodes(nodes, nodes);

    bootstrapOn(nodes);
    cluster.healPartition();

    cluster.awaitConvergence();
  }

  @Test
  void tombstoneWhoseVotersMayHaveLogsPreventsABootstrap() {
    startWithTombstones(List.of(3, 4, 5), List.of(3));

    assertNoBootstrapOn(List.of(3));
  }

  @Test
  void formerVoterJoinsALogThatRestartedBehindItsTombstone() {
    startNodes(List.of(0, 1, 2), List.of(0, 1, 2));
    cluster.awaitConvergence();
    writeTombstone(3, cluster.getStatus(0).term(), List.of(0, 1, 2));

    startNodes(List.of(0, 1, 3), List.of(3));

    cluster.awaitConvergence();
  }

  private void startWithTombstones(List<Integer> voters, List<Integer> desiredNodes) {
    List<Integer> formerVoters = List.of(0, 1, 2);
    formerVoters.forEach(node -> writeTombstone(node, 7, voters));
    startNodes(desiredNodes, formerVoters);
    startNodes(desiredNodes, desiredNodes);
  }

  private void writeTombstone(int node, int term, List<Integer> voters) {
    MemoryLog log = cluster.getNode(node).getDisk().log();
    Membership membership = new Membership(100, voters, List.of());
    new ShardLog(log, 0)
        .writeTombstone(
            new LogSummary(term, new LogPosition(term, 1_000_000_000), membership, membership));
    log.flush();
    log.completeSync();
  }

  private void startNodes(List<Integer> desiredNodes, List<Integer> runningNodes) {
    cluster.setDesiredNodes(0, desiredNodes);
    runningNodes.forEach(node -> cluster.getNode(node).start());
    cluster.runFor(200);
  }

  private void bootstrapOn(List<Integer> nodes) {
    nodes.forEach(node -> cluster.getNode(node).getMember(0).replica().bootstrapOnDesiredNodes());
  }

  private void assertNoBootstrapOn(List<Integer> nodes) {
    bootstrapOn(nodes);
    cluster.assertNoProgress();
    assertThat(cluster.getEventCount("raft_bootstrapped")).isZero();
  }
}
