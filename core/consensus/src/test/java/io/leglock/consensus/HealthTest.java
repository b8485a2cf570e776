package io.leglock.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.raft.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthTest {
  private final SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();
  private final int leader = nodes.get(0);
  private final int successor = nodes.get(1);

  @Test
  void shortPausesAndDiskStallsAreNotSlowness() {
    for (int step = 0; step < 1000; step++) {
      if (step % 40 == 0) {
        cluster.getNode(leader).pause(30);
        cluster.getNode(leader).stallDisk(150);
      }
      cluster.runFor(10);
      assertThat(isMuchWorse(leader, successor)).isFalse();
    }
  }

  @Test
  void equalLoadMakesNoReplicaWorse() {
    cluster.setMinSyncMs(40);
    starveNodes(nodes, 5000);

    assertThat(getLeaderReplica().getHealth(leader).isMuchWorseThan(Health.BEST)).isTrue();
    assertThat(isMuchWorse(leader, successor)).isFalse();
  }

  @Test
  void slowDiskIsReportedUntilItRecovers() {
    for (int step = 0; step < 50; step++) {
      cluster.getNode(leader).stallDisk(80);
      cluster.runFor(40);
    }
    assertThat(isMuchWorse(leader, successor)).isTrue();

    cluster.runFor(200);
    assertThat(isMuchWorse(leader, successor)).isFalse();
  }

  @Test
  void formerLeaderReportsItsSlownessForAHoldTimeThatDoubles() {
    for (int holdMs : List.of(10_000, 20_000)) {
      starveNodes(List.of(leader), 2000);
      transferLeadership(successor);
      cluster.runFor(holdMs - 500);
      assertThat(isMuchWorse(leader, successor)).isTrue();

      cluster.runFor(1000);
      assertThat(isMuchWorse(leader, successor)).isFalse();
      transferLeadership(leader);
    }
  }

  @Test
  void holdLastsWhileTheSuccessorIsAsSlow() {
    starveNodes(List.of(leader), 2000);
    transferLeadership(successor);
    starveNodes(List.of(successor), 30_000);

    assertThat(isMuchWorse(successor, nodes.get(2))).isTrue();
    assertThat(isMuchWorse(successor, leader)).isFalse();
  }

  @Test
  void ineligibleFollowerCampaignsLast() {
    cluster.getNode(successor).getMember(0).replica().setLeaderEligible(false);
    cluster.getNode(leader).pause(1_000);
    cluster.awaitNewLeader();

    assertThat(cluster.getNode(successor).getMember(0).replica().getLeaderNode())
        .isEqualTo(nodes.get(2));
  }

  /** Lets the threads of {@code starvedNodes} run once in 16 ms. */
  private void starveNodes(List<Integer> starvedNodes, int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 16) {
      starvedNodes.forEach(node -> cluster.getNode(node).pause(15));
      cluster.runFor(16);
    }
  }

  private void transferLeadership(int node) {
    getLeaderReplica().transferLeadership(node);
    cluster.awaitNewLeader();
  }

  private boolean isMuchWorse(int node, int otherNode) {
    return getLeaderReplica()
        .getHealth(node)
        .isMuchWorseThan(getLeaderReplica().getHealth(otherNode));
  }

  private Replica getLeaderReplica() {
    return cluster.getNode(cluster.listNodesLeaderFirst().get(0)).getMember(0).replica();
  }
}
