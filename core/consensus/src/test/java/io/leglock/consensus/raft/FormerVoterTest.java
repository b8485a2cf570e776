package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.protocol.cluster.ShardPlacement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A voter has an old or empty disk after former voters have lost their tombstones. */
class FormerVoterTest {
  private static final List<Integer> INITIAL_NODES = List.of(0, 1, 2);
  private static final long STALE_PLACEMENT_MS = 8000;

  private final SimulatedCluster cluster = SimulatedCluster.startShard(6, 3);

  /** The restored node's placement is the current one, its backup's, or neither. */
  static List<List<Integer>> listRestoredPlacements() {
    return List.of(List.of(3, 0, 1), List.of(3, 4, 5), List.of(3));
  }

  @ParameterizedTest
  @MethodSource("listRestoredPlacements")
  void restoredVoterDoesNotTakeErasedFormerVotersForAMajority(List<Integer> placement) {
    moveShard(List.of(3, 4, 5));
    SimulatedNode restored = cluster.getNode(3);
    SimulatedNode.Disk backup = restored.getDisk().copy();
    moveShard(List.of(3, 0, 1));
    restartWithEmptyDisk(4);
    restartWithEmptyDisk(5);
    // Only nodes 0 and 3 get the next entries.
    cluster.isolateNodes(List.of(1));
    cluster.runFor(1000);
    cluster.getNode(0).kill();
    restored.kill();
    restored.replaceDisk(backup);
    useStalePlacement(3, placement);
    cluster.setFilter((sender, receiver, message) -> sender == 1 && message instanceof ProbeReply);
    restored.start();

    assertShardWaitsForNode0();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyVoterDoesNotTakeALaggingAndAnErasedVoterForAMajority(boolean isPlacementStale) {
    moveShard(List.of(3, 4, 5));
    cluster.moveShardWithoutVoter(List.of(3, 4, 0), 4);
    restartWithEmptyDisk(5);
    cluster.getNode(0).kill();
    if (isPlacementStale) {
      useStalePlacement(3, List.of(3, 4, 5));
    }
    restartWithEmptyDisk(3);
    cluster.healPartition();

    assertShardWaitsForNode0();
  }

  @Test
  void restoredVoterDoesNotTakeErasedVotersThatAreAddedBackForAMajority() {
    moveShard(List.of(3, 4, 5));
    SimulatedNode.Disk backup = cluster.getNode(3).getDisk().copy();
    moveShard(List.of(3, 0, 1));
    restartWithEmptyDisk(4);
    restartWithEmptyDisk(5);
    cluster.isolateNodes(List.of(1));
    cluster.runFor(1000);
    cluster.getNode(0).kill();
    cluster.getNode(3).kill();
    cluster.getNode(3).replaceDisk(backup);
    // Nodes 4 and 5 open empty replicas.
    cluster.setDesiredNodes(0, List.of(3, 4, 5));
    cluster.runFor(200);
    cluster.setFilter((sender, receiver, message) -> sender == 1 && message instanceof ProbeReply);
    cluster.getNode(3).start();

    assertShardWaitsForNode0();
  }

  @Test
  void erasedInitialNodeDoesNotVoteInItsFormerMembership() {
    SimulatedNode.Disk backup = cluster.getNode(1).getDisk().copy();
    cluster.moveShardWithoutVoter(List.of(1, 2, 3), 2);
    cluster.getNode(3).kill();
    cluster.getNode(1).kill();
    cluster.getNode(1).replaceDisk(backup);
    cluster.getNode(1).start();
    restartWithEmptyDisk(0);
    cluster.healPartition();

    cluster.assertNoProgress();
    cluster.getNode(3).start();
    cluster.awaitConvergence();
  }

  /** Nodes 0 and 2 have the initial placement, so only node 1 can know of node 3. */
  @Test
  void nodeThatIsErasedAsSoonAsItIsRemovedCausesNoLoss() {
    SimulatedNode.Disk backup = cluster.getNode(0).getDisk().copy();
    cluster.getNode(1).kill();
    cluster.setDesiredNodes(0, List.of(0, 1, 3));
    cluster.runFor(3000);
    if (cluster.getNode(2).getMember(0) != null) {
      cluster.getNode(1).start();
      cluster.runUntil("the removal of node 2", () -> cluster.getNode(2).getMember(0) == null);
      cluster.getNode(1).kill();
      cluster.runFor(1000);
    }
    cluster.getNode(3).kill();
    cluster.getNode(0).kill();
    cluster.getNode(0).replaceDisk(backup);
    INITIAL_NODES.forEach(node -> useStalePlacement(node, INITIAL_NODES));
    restartWithEmptyDisk(2);
    cluster.getNode(0).start();
    cluster.getNode(1).start();

    cluster.assertNoProgress();
    cluster.getNode(3).start();
    cluster.awaitConvergence();
  }

  @Test
  void moveThatWaitsForADeadVoterFinishesOnceThatIsReplacedToo() {
    cluster.getNode(1).kill();
    cluster.setDesiredNodes(0, List.of(0, 1, 3));
    cluster.runFor(3000);
    assertThat(cluster.getStatus(0).votingNodes()).containsExactlyInAnyOrder(0, 1, 2, 3);

    moveShard(List.of(0, 4, 3));
  }

  @Test
  void allReplicasRestartWhileAnErasedVoterIsBeingReplaced() {
    moveShard(List.of(3, 4, 5));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.setDesiredNodes(0, List.of(3, 4, 0));
    cluster.getNode(5).eraseDisk();
    cluster.startAll();
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(3).votingNodes()).containsExactlyInAnyOrder(3, 4, 0);
  }

  /** Node 0 has the only copy of some committed entries. */
  private void assertShardWaitsForNode0() {
    cluster.assertNoProgress();
    assertThat(cluster.getStatus(3).waitReason()).startsWith("waiting for the log positions of");
    cluster.healPartition();
    cluster.getNode(0).start();
    cluster.awaitConvergence();
  }

  private void useStalePlacement(int node, List<Integer> nodes) {
    cluster
        .getNode(node)
        .useStalePlacements(List.of(new ShardPlacement(INITIAL_NODES, nodes)), STALE_PLACEMENT_MS);
  }

  private void restartWithEmptyDisk(int node) {
    cluster.getNode(node).kill();
    cluster.getNode(node).eraseDisk();
    cluster.getNode(node).start();
  }

  private void moveShard(List<Integer> nodes) {
    cluster.setDesiredNodes(0, nodes);
    cluster.awaitConvergence();
  }
}
