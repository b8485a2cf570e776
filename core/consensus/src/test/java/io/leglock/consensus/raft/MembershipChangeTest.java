package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.consensus.Replica;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipChangeTest {
  private static final List<Integer> INITIAL_NODES = List.of(0, 1, 2);
  private static final List<Integer> OTHER_NODES = List.of(3, 4, 5);

  private final SimulatedCluster cluster = SimulatedCluster.startShard(6, 3);

  @Test
  void removedReplicaIsNotStoredAndCanBeAddedBack() {
    moveShard(OTHER_NODES);
    cluster.getNode(0).kill();
    cluster.getNode(0).start();
    assertThat(cluster.getNode(0).listStoredShards()).isEmpty();

    moveShard(INITIAL_NODES);
  }

  @Test
  void deadLeaderIsReplacedByAnotherNode() {
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.getNode(nodes.get(0)).kill();

    moveShard(List.of(3, nodes.get(1), nodes.get(2)));
  }

  @Test
  void newMembersRestartAtOnceWithoutTheInitialNodes() {
    moveShard(OTHER_NODES);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNode(3).eraseDisk();
    OTHER_NODES.forEach(node -> cluster.getNode(node).start());
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(3).votingNodes()).hasSameElementsAs(OTHER_NODES);
  }

  @Test
  void initialNodesThatAreAddedBackDoNotBootstrapASecondGroup() {
    moveShard(OTHER_NODES);
    cluster.isolateNodes(INITIAL_NODES);
    cluster.setDesiredNodes(0, INITIAL_NODES);
    cluster.runFor(3000);

    assertThat(INITIAL_NODES).allMatch(node -> cluster.getStatus(node).leaderNode() < 0);
    cluster.healPartition();
    cluster.awaitConvergence();
  }

  /** Section 4.2.2 of Ongaro's thesis. */
  @Test
  void leaderThatCommitsItsOwnRemovalHandsOver() {
    moveShard(List.of(0, 1));
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    ShardStatus status = cluster.getStatus(0);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    Membership removal = new Membership(status.appliedIndex() + 1, List.of(1), List.of());
    MemoryLog log = cluster.getNode(0).getDisk().log();
    new ShardLog(log, 0).writeEntry(new Entry(status.term(), removal.index(), null, removal), 0);
    log.flush();
    log.completeSync();

    cluster.setDesiredNodes(0, List.of(1));
    cluster.startAll();
    cluster.awaitNewLeader();
    assertThat(cluster.getStatus(0).leaderNode()).isZero();
    assertThat(cluster.getStatus(0).votingNodes()).containsExactly(1);

    cluster.setLoadedShardCount(1);
    cluster.awaitConvergence();
  }

  @Test
  void slowNodeReplacesADeadOneUnderLoad() {
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.getNode(nodes.get(2)).kill();
    cluster.getNode(3).setExtraSyncMs(200);

    moveShard(List.of(nodes.get(0), nodes.get(1), 3));
  }

  @Test
  void soleVoterMovesToASlowNode() {
    moveShard(List.of(0));
    cluster.getNode(3).setExtraSyncMs(300);

    moveShard(List.of(3));
  }

  @Test
  void undesiredLeaderLeavesTheTransferToAMachineThatPerformsIt() {
    moveShard(List.of(0));
    SimulatedNode.Member leader = cluster.getNode(0).getMember(0);
    leader.machine().performsHandover = true;
    cluster.setDesiredNodes(0, List.of(3));
    cluster.runFor(3000);
    assertThat(cluster.getStatus(0).votingNodes()).containsExactly(0, 3);
    assertThat(leader.machine().isLeader()).isTrue();

    leader.replica().transferLeadership(3);
    cluster.awaitConvergence();
  }

  @Test
  void newReplicaKnowsTheVotersOfASnapshotWhoseSenderIsDown() {
    moveShard(List.of(3));
    cluster.runFor(1000);
    cluster.setDesiredNodes(0, List.of(4));
    cluster.runUntil("a replica", () -> cluster.getNode(4).getMember(0) != null);
    cluster.getNode(4).getMember(0).machine().canInstallSnapshot = false;
    cluster.runFor(1000);
    cluster.getNode(3).kill();
    cluster.runFor(1000);

    assertThat(cluster.getNode(4).listKnownVoters()).containsExactly(3);
  }

  @Test
  void formerSoleVoterOnAnOldDiskDoesNotLeadBeforeItHasThePlacement() {
    moveShard(List.of(0));
    cluster.runFor(100);
    SimulatedNode former = cluster.getNode(0);
    SimulatedNode.Disk oldDisk = former.getDisk().copy();
    List<ShardPlacement> oldPlacements = cluster.copyPlacements();
    moveShard(List.of(3));
    former.kill();
    former.replaceDisk(oldDisk);
    former.useStalePlacements(oldPlacements, 1000);
    former.start();
    CheckedMachine machine = former.getMember(0).machine();
    machine.hasCurrentPlacement = false;
    int leadershipCount = cluster.getHistory(0).getLeadershipCount();
    cluster.runFor(1001);
    machine.hasCurrentPlacement = true;

    cluster.awaitConvergence();
    assertThat(cluster.getHistory(0).getLeadershipCount()).isEqualTo(leadershipCount);
  }

  @Test
  void runningVoterStaysUntilItsReplacementIsComplete() {
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    CheckedMachine machine = addIncompleteNode(List.of(nodes.get(0), nodes.get(1), 3), 3);
    cluster.runFor(8_000);

    assertThat(cluster.getStatus(3).votingNodes()).containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(cluster.getNode(nodes.get(0)).getMember(0).replica().canTransferLeadership(3))
        .isFalse();
    machine.isComplete = true;
    moveShard(List.of(nodes.get(0), nodes.get(1), 3));
  }

  @Test
  void deadVoterStaysOnlyWhileAMajorityOfTheOthersIsIncomplete() {
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    int leader = nodes.get(0);
    cluster.getNode(nodes.get(2)).kill();
    CheckedMachine machine = addIncompleteNode(List.of(leader, nodes.get(1), 3), 3);
    cluster.runFor(8_000);
    assertThat(cluster.getStatus(3).votingNodes())
        .containsExactlyInAnyOrder(leader, nodes.get(1), 3);

    cluster.getNode(nodes.get(1)).kill();
    addIncompleteNode(List.of(leader, 3, 4), 4);
    cluster.runFor(8_000);
    assertThat(cluster.getStatus(3).votingNodes())
        .containsExactlyInAnyOrder(leader, nodes.get(1), 3, 4);

    machine.isComplete = true;
    moveShard(List.of(leader, 3, 4));
  }

  @Test
  void onlyAReplicaWithAnEmptyLogDefersTheFilesOfASnapshot() {
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    SimulatedNode follower = cluster.getNode(nodes.get(2));
    for (boolean isErased : List.of(false, true)) {
      long installCount = cluster.getEventCount("raft_snapshot_installed");
      follower.kill();
      cluster.runFor(5_000);
      if (isErased) {
        follower.eraseDisk();
      }
      follower.start();
      cluster.awaitConvergence();

      assertThat(cluster.getEventCount("raft_snapshot_installed")).isGreaterThan(installCount);
      assertThat(follower.getMember(0).machine().hasDeferredFiles).isEqualTo(isErased);
    }
  }

  @Test
  void rejectsDuplicateDesiredNodes() {
    Replica replica = cluster.getNode(0).getMember(0).replica();

    assertThatThrownBy(() -> replica.setDesiredNodes(List.of(1, 1)))
        .hasMessageContaining("nodes [1, 1] of shard 0");
  }

  private CheckedMachine addIncompleteNode(List<Integer> desiredNodes, int node) {
    cluster.setDesiredNodes(0, desiredNodes);
    cluster.runUntil("the new replica opens", () -> !cluster.getNode(node).getMembers().isEmpty());
    CheckedMachine machine = cluster.getNode(node).getMember(0).machine();
    machine.isComplete = false;
    return machine;
  }

  private void moveShard(List<Integer> nodes) {
    cluster.setDesiredNodes(0, nodes);
    cluster.awaitConvergence();
    assertThat(cluster.getStatus(nodes.get(0)).votingNodes()).hasSameElementsAs(nodes);
  }
}
