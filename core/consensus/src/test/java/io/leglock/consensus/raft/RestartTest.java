package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Health;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.raft.PeerMessage.Heartbeat;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestartTest {
  @Test
  void shardWaitsWhenOneReplicaLagsTheLeaderIsDeadAndTheOtherHasAnOldDisk() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    SimulatedNode restarted = cluster.getNode(nodes.get(1));
    SimulatedNode.Disk oldDisk = restarted.getDisk().copy();
    cluster.isolateNodes(List.of(nodes.get(2)));
    cluster.runFor(500);
    cluster.getNode(nodes.get(0)).kill();
    restarted.kill();
    restarted.replaceDisk(oldDisk);
    restarted.start();
    cluster.healPartition();

    cluster.assertNoProgress();
    assertThat(cluster.getStatus(nodes.get(1)).waitReason())
        .contains("log positions of C" + nodes.get(0) + ", because", "start or reconnect");
    cluster.startAll();
    cluster.awaitConvergence();
  }

  @Test
  void probedReplicaDoesNotVoteForALogBelowThePositionsItSaw() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.isolateNodes(List.of(nodes.get(2)));
    cluster.runFor(500);
    cluster.setFilter(
        (sender, receiver, message) -> sender == nodes.get(0) && !(message instanceof ProbeReply));
    restartWithEmptyDisk(cluster.getNode(nodes.get(1)));

    cluster.assertNoProgress();
    assertThat(cluster.getEventCount("raft_vote_fenced")).isPositive();
    cluster.healPartition();
    cluster.awaitConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void minorityOfLostLogsRecoversWhenAllReplicasRestart(int nodeCount) {
    SimulatedCluster cluster = SimulatedCluster.startShard(nodeCount, nodeCount);
    // Later rounds recover only if catching up has durably cleared the earlier losses.
    for (int round = 0; round < 3; round++) {
      for (int node = 0; node < nodeCount; node++) {
        cluster.getNode(node).kill();
      }
      for (int node = round; node < round + nodeCount / 2; node++) {
        restartWithLostLog(cluster.getNode(node));
      }
      cluster.startAll();
      cluster.awaitConvergence();
      cluster.runFor(500);
    }
  }

  @Test
  void majorityOfLostLogsStopsTheShardAlsoAfterRestarts() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.isolateNodes(List.of(nodes.get(2)));
    cluster.runFor(500);
    nodes.subList(0, 2).forEach(node -> restartWithLostLog(cluster.getNode(node)));
    cluster.healPartition();
    cluster.assertNoProgress();

    nodes.forEach(node -> cluster.getNode(node).kill());
    // Only the new logs still record the loss.
    nodes.subList(0, 2).forEach(node -> cluster.getNode(node).getDisk().durableCounts()[0] = 0);
    cluster.startAll();
    cluster.assertNoProgress();
    assertThat(nodes).allMatch(node -> cluster.getStatus(node).stop() != null);
  }

  @Test
  void emptiedMajorityWaitsUntilTheRunningVoterRestarts() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    SimulatedNode running = cluster.getNode(nodes.get(2));
    cluster.setLoadedShardCount(0);
    cluster.runFor(500);
    running.getMember(0).machine().finishColdStart();
    nodes.subList(0, 2).forEach(node -> restartWithEmptyDisk(cluster.getNode(node)));
    cluster.runFor(3_000);

    assertThat(running.getMember(0).replica().hasLiveLeader()).isFalse();
    assertThat(cluster.getStatus(nodes.get(0)).waitReason())
        .contains("empty disks", "restart the other voters");

    running.kill();
    running.start();
    cluster.runFor(3_000);
    assertThat(cluster.getNodes()).allMatch(node -> node.getMember(0).replica().hasLiveLeader());
  }

  @Test
  void emptiedReplicaKeepsItsFloorIfASecondIsEmptiedBeforeItCatchesUp() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    SimulatedNode lagging = cluster.getNode(nodes.get(2));
    lagging.getMember(0).machine().finishColdStart();
    cluster.isolateNodes(List.of(nodes.get(2)));
    cluster.runFor(500);
    cluster.setLoadedShardCount(0);
    cluster.healPartition();
    cluster.setFilter(
        (sender, receiver, message) -> sender == nodes.get(0) && !(message instanceof ProbeReply));
    restartWithEmptyDisk(cluster.getNode(nodes.get(1)));
    cluster.runFor(500);

    restartWithEmptyDisk(cluster.getNode(nodes.get(0)));
    cluster.healPartition();
    cluster.runFor(3_000);

    assertThat(lagging.getMember(0).replica().hasLiveLeader()).isFalse();
  }

  @Test
  void lostLogAmongEmptyDisksDoesNotStartANewShard() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    restartWithLostLog(cluster.getNode(0));
    restartWithEmptyDisk(cluster.getNode(1));
    restartWithEmptyDisk(cluster.getNode(2));
    cluster.assertNoProgress();
    assertThat(cluster.getStatus(1).waitReason()).contains("DATA_LOST", "missing on C0");
  }

  @Test
  void replicaReportsALossThatItLearnsOfAfterItsProbe() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    int follower = nodes.get(2);
    cluster.setFilter(
        (sender, receiver, message) -> receiver == follower && !(message instanceof ProbeReply));
    restartWithLostLog(cluster.getNode(follower));
    cluster.runFor(500);
    assertThat(cluster.getStatus(follower).waitReason()).startsWith("no leader");

    nodes.subList(0, 2).forEach(node -> restartWithLostLog(cluster.getNode(node)));
    cluster.assertNoProgress();
    assertThat(cluster.getStatus(follower).waitReason()).contains("DATA_LOST");
  }

  @Test
  void delayedHeartbeatOfADeadLeaderIsNoEvidenceOfALiveLeader() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    int leader = nodes.get(0);
    SimulatedNode follower = cluster.getNode(nodes.get(1));
    Heartbeat heartbeat = new Heartbeat(cluster.getStatus(leader).term(), LogPosition.ORIGIN, 1);
    cluster.setLoadedShardCount(0);
    cluster.runFor(200);
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.setFilter((sender, receiver, message) -> message instanceof VoteRequest);
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.runFor(500);

    byte[] payload = new Envelope(0, 0, Health.BEST, heartbeat).encodePayload();
    cluster.deliverPayload(leader, nodes.get(1), payload);
    assertThat(follower.getMember(0).replica().getLeaderNode()).isEqualTo(leader);
    assertThat(follower.getMember(0).replica().hasLiveLeader()).isFalse();

    cluster.healPartition();
    cluster.runFor(2000);
    assertThat(cluster.getNodes()).allMatch(node -> node.getMember(0).replica().hasLiveLeader());
  }

  @Test
  void restartedFollowerHasALiveLeaderWithoutAnElection() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    int follower = cluster.listNodesLeaderFirst().get(1);
    int expectedTerm = cluster.getStatus(follower).term();
    cluster.getNode(follower).kill();
    cluster.getNode(follower).start();
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(follower).term()).isEqualTo(expectedTerm);
    assertThat(cluster.getNode(follower).getMember(0).replica().hasLiveLeader()).isTrue();
  }

  @Test
  void leaderThatTwoContinuousVotersElectHasAContinuousMajority() {
    SimulatedCluster cluster = startShardPastColdStart();
    cluster.getNode(cluster.listNodesLeaderFirst().get(0)).kill();
    cluster.awaitNewLeader();

    assertThat(hasContinuousLeader(cluster)).isTrue();
  }

  /** A paused leader still has its term when the restarted voters probe it. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1, 20, 500})
  void leaderOfTwoRestartedVotersHasANewTermAndNoContinuousMajority(long pauseMs) {
    SimulatedCluster cluster = startShardPastColdStart();
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    int oldTerm = cluster.getStatus(nodes.get(0)).term();
    cluster.getNode(nodes.get(0)).pause(pauseMs);
    for (int follower : nodes.subList(1, 3)) {
      cluster.getNode(follower).losePower();
      cluster.getNode(follower).start();
    }
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(nodes.get(0)).term()).isGreaterThan(oldTerm);
    assertThat(hasContinuousLeader(cluster)).isFalse();
  }

  private static SimulatedCluster startShardPastColdStart() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    cluster.getNodes().forEach(node -> node.getMember(0).machine().finishColdStart());
    return cluster;
  }

  private static boolean hasContinuousLeader(SimulatedCluster cluster) {
    return cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .map(node -> node.getMember(0).replica())
        .filter(replica -> replica.getLeaderNode() == replica.getStatus().node())
        .findFirst()
        .orElseThrow()
        .hasContinuousMajority();
  }

  private static void restartWithLostLog(SimulatedNode node) {
    node.kill();
    node.eraseDisk();
    node.getDisk().durableCounts()[0] = 1;
    node.start();
  }

  @Test
  void twoEmptyDisksOfFiveDoNotCountEachOthersReplies() {
    SimulatedCluster cluster = SimulatedCluster.startShard(5, 5);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.isolateNodes(nodes.subList(3, 5));
    cluster.runFor(500);
    cluster.getNode(nodes.get(0)).kill();
    nodes.subList(1, 3).forEach(node -> restartWithEmptyDisk(cluster.getNode(node)));
    cluster.healPartition();

    cluster.assertNoProgress();
    cluster.startAll();
    cluster.awaitConvergence();
  }

  @Test
  void leaderDiscardsAnAcknowledgementThatItsSenderForgot() {
    SimulatedCluster cluster = SimulatedCluster.startShard(5, 5);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    int leader = nodes.get(0);
    cluster.isolateNodes(nodes.subList(0, 2));
    cluster.runFor(40);
    int committedCount = cluster.getHistory(0).getSize();
    cluster.isolateNodes(List.of(leader));
    restartWithEmptyDisk(cluster.getNode(nodes.get(1)));
    cluster.runFor(10);

    // Only the leader and one follower can now store the new entries.
    cluster.setFilter(
        (sender, receiver, message) ->
            (sender == leader || receiver == leader)
                && sender != nodes.get(2)
                && receiver != nodes.get(2));
    cluster.runFor(60);

    assertThat(cluster.getHistory(0).getSize()).isEqualTo(committedCount);
    cluster.healPartition();
    cluster.awaitConvergence();
  }

  @Test
  void fiveReplicasTolerateARestartWhileOneIsDead() {
    SimulatedCluster cluster = SimulatedCluster.startShard(5, 5);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.getNode(nodes.get(1)).kill();
    restartWithEmptyDisk(cluster.getNode(nodes.get(0)));
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(nodes.get(0)).waitReason()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void allReplicasRestartAtOnceWithAMinorityOfEmptyDisks(int replicaCount) {
    SimulatedCluster cluster = SimulatedCluster.startShard(replicaCount, replicaCount);
    cluster.runFor(8000);
    int committedCount = cluster.getHistory(0).getSize();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().subList(0, replicaCount / 2).forEach(SimulatedNode::eraseDisk);
    cluster.startAll();
    cluster.awaitConvergence();

    assertThat(cluster.getNodes())
        .allMatch(node -> node.getMember(0).machine().getAppliedCount() > committedCount);
  }

  @Test
  void replicaCastsNoVoteInATermThatItSaw() {
    Membership members = Membership.createInitial(List.of(0, 1, 2));
    LogPosition position = new LogPosition(6, 40);
    RestartProbe probe = new RestartProbe(0, 1, false);
    probe.addReply(1, createReply(new LogSummary(7, position, members, members)));
    probe.addReply(2, createReply(new LogSummary(6, position, members, members)));
    probe.evaluateReplies(
        new LogSummary(0, LogPosition.ORIGIN, members, members), members.voters());

    assertThat(probe.permitsVote(new VoteRequest(7, position, false))).isFalse();
    assertThat(probe.permitsVote(new VoteRequest(8, position, false))).isTrue();
  }

  @Test
  void replicaThatIsAddedBackDoesNotVoteForALogBelowItsTombstone() {
    SimulatedCluster cluster = SimulatedCluster.startShard(4, 3);
    List<Integer> nodes = cluster.listNodesLeaderFirst();
    cluster.moveShardWithoutVoter(List.of(nodes.get(0), nodes.get(2), 3), nodes.get(2));
    cluster.getNode(3).kill();
    restartWithEmptyDisk(cluster.getNode(nodes.get(0)));
    cluster.healPartition();
    cluster.setDesiredNodes(0, nodes);

    cluster.assertNoProgress();
    cluster.startAll();
    cluster.awaitConvergence();
  }

  @Test
  void lossIsReportedIfOnlyAFormerVoterHasACommittedMembership() {
    Membership initial = Membership.createInitial(List.of(0, 1, 3));
    Membership latest = new Membership(40, List.of(1, 2, 3, 4), List.of());
    LogSummary empty = new LogSummary(0, LogPosition.ORIGIN, initial, initial);
    RestartProbe probe = new RestartProbe(1, 1, /* startedWithLostLog= */ true);
    probe.addReply(0, createReply(new LogSummary(6, new LogPosition(6, 50), latest, latest)));
    List.of(2, 4).forEach(node -> probe.addReply(node, createReply(LogSummary.EMPTY)));
    probe.addReply(3, createReply(new LogSummary(2, new LogPosition(2, 9), initial, initial)));

    assertThat(probe.findUnrecoverableNodes(empty, initial.voters())).containsExactly(1);
  }

  @Test
  void restartedReplicaAndItsPeersExchangeTheirProgress() {
    SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
    int expectedCount = 1_000_000;
    cluster.getNode(0).kill();
    cluster.getNode(0).getDisk().durableCounts()[0] = expectedCount;
    cluster.getNode(0).start();
    cluster.awaitConvergence();
    restartWithEmptyDisk(cluster.getNode(1));
    cluster.awaitConvergence();

    assertThat(cluster.getNodes().subList(1, 3))
        .allMatch(node -> node.getMember(0).machine().getMaxPeerCount() == expectedCount);
  }

  private static ProbeReply createReply(LogSummary summary) {
    return new ProbeReply(
        1, summary, true, false, false, null, LogPosition.ORIGIN, null, new byte[0]);
  }

  private static void restartWithEmptyDisk(SimulatedNode node) {
    node.losePower();
    node.eraseDisk();
    node.start();
  }
}
