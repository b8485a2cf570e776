package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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
    bootstrapOn(List.of(3));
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
