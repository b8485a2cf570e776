package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Health;
import io.leglock.consensus.Replica;
import io.leglock.consensus.raft.PeerMessage.HeartbeatReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import io.leglock.protocol.actor.Address;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All durations are simulated time. */
class FailoverTest {
  private final SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();
  private final SimulatedNode leader = cluster.getNode(nodes.get(0));
  private final int term = cluster.getStatus(nodes.get(0)).term();

  @Test
  void shortPausesAndDiskStallsCauseNoElection() {
    for (int round = 0; round < 30; round++) {
      cluster.getNode(round % 3).pause(30);
      cluster.getNodes().forEach(node -> node.stallDisk(150));
      cluster.runFor(207);
    }
    cluster.getNodes().forEach(node -> node.stallDisk(2000));

    assertConvergesInSameTerm();
  }

  @Test
  void pauseOf60MsAfterAnyEntryCausesNoElection() {
    cluster.setLoadedShardCount(0);
    for (int round = 0; round < 300; round++) {
      cluster.runFor(2000 + cluster.getRandom().nextInt(25));
      leader.generateLoad(1);
      cluster.runFor(cluster.getRandom().nextInt(50));
      leader.pause(60);
    }
    cluster.setLoadedShardCount(1);

    assertConvergesInSameTerm();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void followerWithAStalledDiskStartsAtMostOneElection(int loadedShardCount) {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedCluster group = new SimulatedCluster(seed, 5, 5, 1);
      group.startAll();
      group.awaitConvergence();
      group.setLoadedShardCount(loadedShardCount);
      group.runFor(100);
      List<Integer> members = group.listNodesLeaderFirst();
      int stalledNode = members.get(1);
      group.getNode(stalledNode).stallDisk(60_000);
      group.runFor(500);
      Set<Integer> terms = new TreeSet<>();
      group.setFilter(
          (sender, receiver, message) -> {
            if (sender == stalledNode
                && message instanceof VoteRequest request
                && !request.isPreVote()) {
              terms.add(request.term());
            }
            return false;
          });
      group.getNode(members.get(0)).kill();

      // An idle replica has no pending write, so only its own vote reveals the stall.
      assertThat(group.awaitNewLeader()).as("seed %d", seed).isLessThan(200);
      assertThat(terms).as("seed %d", seed).hasSizeLessThanOrEqualTo(1 - loadedShardCount);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300, 500})
  void survivorsWithARoundTripAboveTheTimeoutElectALeader(int roundTripMs) {
    for (int seed = 0; seed < 10; seed++) {
      SimulatedCluster group = new SimulatedCluster(seed, 3, 3, 1);
      group.startAll();
      group.awaitConvergence();
      group.getNode(group.listNodesLeaderFirst().get(0)).kill();
      group.setRoundTripMs(roundTripMs);

      assertThat(group.awaitNewLeader()).as("seed %d", seed).isLessThan(15_000);
      int committedCount = group.getHistory(0).getSize();
      group.runFor(3000);
      assertThat(group.getHistory(0).getSize()).as("seed %d", seed).isGreaterThan(committedCount);
    }
  }

  @Test
  void diskStallOfBothFollowersCausesNoElection() {
    for (int round = 0; round < 10; round++) {
      nodes.subList(1, 3).forEach(node -> cluster.getNode(node).stallDisk(1000));
      assertConvergesInSameTerm();
    }
  }

  @Test
  void diskStallOfTheOnlyRunningFollowerCausesNoElection() {
    cluster.getNode(nodes.get(2)).kill();
    cluster.runFor(50);
    cluster.getNode(nodes.get(1)).stallDisk(1000);
    cluster.runFor(1100);
    cluster.getNode(nodes.get(2)).start();

    assertConvergesInSameTerm();
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    cluster.getNodes().forEach(node -> node.pause(2000));

    assertConvergesInSameTerm();
  }

  @Test
  void returningFollowerCausesNoElectionAndNeedsNoSnapshot() {
    SimulatedNode follower = cluster.getNode(nodes.get(1));
    follower.kill();
    cluster.runFor(1000);
    follower.start();
    assertConvergesInSameTerm();
    cluster.isolateNodes(List.of(nodes.get(1)));
    cluster.runFor(1000);
    cluster.healPartition();

    assertConvergesInSameTerm();
    assertThat(cluster.getEventCount("raft_snapshot_sent")).isZero();
  }

  @Test
  void disconnectStartsAnElectionBeforeTheTimeout() {
    leader.kill();

    assertThat(cluster.awaitNewLeader()).isLessThan(50);
  }

  @Test
  void earlyPreVoteIsAnsweredWhenTheVoterLosesTheLeader() {
    List<Integer> successors = nodes.stream().skip(1).sorted().toList();
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    leader.pause(2000);

    for (int node : successors) {
      cluster
          .getNode(node)
          .deliverEvent(
              host ->
                  host.onDisconnect(Address.ofCoordinator(nodes.get(0), 0), cluster.getNowNs()));
      cluster.runFor(3);
    }

    assertThat(cluster.getStatus(successors.get(0)).term()).isEqualTo(term + 1);
  }

  @Test
  void longerLogCampaignsWithoutItsRankDelay() {
    List<Integer> successors = nodes.stream().skip(1).sorted().toList();
    cluster.setFilter(
        (sender, receiver, message) -> sender == nodes.get(0) && receiver == successors.get(0));
    cluster.runFor(50);
    cluster.setLoadedShardCount(0);
    cluster.runFor(30);

    leader.kill();
    cluster.runFor(6);

    assertThat(cluster.getStatus(successors.get(1)).term()).isEqualTo(term + 1);
  }

  @Test
  void pausedLeaderIsReplaced() {
    leader.pause(2000);

    assertThat(cluster.awaitNewLeader()).isLessThan(115);
    cluster.awaitConvergence();
    assertThat(cluster.getStatus(nodes.get(0)).term()).isEqualTo(term + 1);
  }

  @Test
  void leaderThatReceivesNothingIsReplaced() {
    cluster.setFilter((sender, receiver, message) -> receiver == nodes.get(0));

    assertThat(cluster.awaitNewLeader()).isLessThan(200);
    assertThat(cluster.getStatus(nodes.get(0)).waitReason()).contains("needs 2 of C0, C1, C2");
  }

  @Test
  void leaderWithAStalledDiskTransfersLeadership() {
    leader.stallDisk(60_000);
    cluster.awaitNewLeader();

    assertThat(cluster.listNodesLeaderFirst().get(0)).isNotEqualTo(nodes.get(0));
  }

  @Test
  void electionCompletesOnSlowDisks() {
    cluster.setMinSyncMs(400);
    leader.kill();

    assertThat(cluster.awaitNewLeader()).isLessThan(15_000);
  }

  @Test
  void transferMovesLeadershipToItsTarget() {
    leader.getMember(0).replica().transferLeadership(nodes.get(2));

    assertThat(cluster.awaitNewLeader()).isLessThan(50);
    assertThat(cluster.listNodesLeaderFirst()).startsWith(nodes.get(2));
  }

  @Test
  void unfitFollowerIsReportedAndPreventsNoTransfer() {
    Replica replica = leader.getMember(0).replica();
    Replica follower = cluster.getNode(nodes.get(2)).getMember(0).replica();

    follower.setLeaderEligible(false);
    cluster.runFor(100);

    assertThat(nodes)
        .filteredOn(node -> replica.getHealth(node).equals(Health.INELIGIBLE))
        .containsExactly(nodes.get(2));
    assertThat(replica.canTransferLeadership(nodes.get(2))).isTrue();
    follower.setLeaderEligible(true);
    cluster.runFor(100);
    assertThat(nodes).map(replica::getHealth).doesNotContain(Health.INELIGIBLE);
  }

  @Test
  void transferToAnUnreachableNodeIsAbandoned() {
    Replica replica = leader.getMember(0).replica();
    cluster.isolateNodes(List.of(nodes.get(2)));
    replica.transferLeadership(nodes.get(2));
    cluster.runFor(300);

    assertThat(cluster.getEventCount("raft_transfer_abandoned")).isOne();
    assertThat(replica.canTransferLeadership(nodes.get(2))).isFalse();
    cluster.healPartition();
    assertConvergesInSameTerm();
  }

  @Test
  void readRunsOnlyWithAQuorum() {
    CheckedMachine machine = leader.getMember(0).machine();
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    int readCount = machine.getReadCount();

    machine.startRead(leader.getMember(0).replica());
    cluster.runFor(100);
    assertThat(machine.getReadCount()).isEqualTo(readCount + 1);

    cluster.isolateNodes(List.of(nodes.get(0)));
    machine.startRead(leader.getMember(0).replica());
    cluster.runFor(1000);
    assertThat(machine.getReadCount()).isEqualTo(readCount + 1);
  }

  @Test
  void entryOrReadCostsAtMostOneRequestAndOneReplyPerFollower() {
    CheckedMachine machine = leader.getMember(0).machine();
    long messageCount = cluster.getMessageCount();
    int operationCount = machine.getAppliedCount() + machine.getReadCount();
    cluster.runFor(5000);

    assertThat(cluster.getMessageCount() - messageCount)
        .isLessThanOrEqualTo(
            4L * (machine.getAppliedCount() + machine.getReadCount() - operationCount));
  }

  @Test
  void bestLogIsElectedDespiteALowerTerm() {
    isolateCandidate(nodes.get(2));
    cluster.runFor(500);
    leader.kill();
    cluster.healPartition();
    cluster.awaitNewLeader();

    assertThat(cluster.getStatus(nodes.get(1)).leaderNode()).isEqualTo(nodes.get(1));
  }

  @Test
  void candidateAsksAgainInItsTermOncePerDistinctRestartToken() {
    isolateCandidate(nodes.get(2));
    long messageCount = cluster.getMessageCount();
    deliverAlternatingTokens(nodes.get(2));

    assertThat(cluster.getMessageCount() - messageCount).isEqualTo(4);
    assertThat(cluster.getStatus(nodes.get(2)).term()).isEqualTo(term + 1);
  }

  @Test
  void leaderResendsOncePerDistinctRestartToken() {
    long messageCount = cluster.getMessageCount();
    deliverAlternatingTokens(nodes.get(0));

    assertThat(cluster.getMessageCount() - messageCount).isEqualTo(4);
  }

  private void deliverAlternatingTokens(int receiver) {
    for (int count = 0; count < 100; count++) {
      Envelope envelope =
          new Envelope(count % 2, 0, Health.BEST, new HeartbeatReply(term, 0, false));
      cluster.deliverPayload(nodes.get(1), receiver, envelope.encodePayload());
    }
  }

  /** Makes {@code node} a candidate in a term of which no other node knows. */
  private void isolateCandidate(int node) {
    cluster.setFilter(
        (sender, receiver, message) ->
            sender == node
                && (message instanceof VoteRequest || message instanceof HeartbeatReply));
    leader.getMember(0).replica().transferLeadership(node);
    cluster.runUntil("a candidate", () -> cluster.getStatus(node).term() > term);
    cluster.isolateNodes(List.of(node));
  }

  private void assertConvergesInSameTerm() {
    cluster.awaitConvergence();
    assertThat(nodes).allMatch(node -> cluster.getStatus(node).term() == term);
  }
}
