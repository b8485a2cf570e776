package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.TimeoutNow;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads, transfers and elections among five replicas. Sections refer to Ongaro's thesis. */
class LeadershipTest {
  private final SimulatedCluster cluster = SimulatedCluster.startShard(5, 5);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();
  private final int leader = nodes.get(0);
  private final int successor = nodes.get(1);
  private final SimulatedNode.Member member = cluster.getNode(leader).getMember(0);
  private final int term = cluster.getStatus(leader).term();

  /** Section 6.4. */
  @Test
  void deposedLeaderConfirmsNoReadWithRepliesThatPrecedeIt() {
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    int readCount = member.machine().getReadCount();
    cluster.holdMessages((sender, receiver, message) -> receiver == leader);
    cluster.runFor(50);
    cluster.isolateNodes(List.of(leader));
    cluster.getNode(leader).pause(1000);
    cluster.runFor(1000);
    assertThat(cluster.getStatus(successor).term()).isGreaterThan(term);
    assertThat(member.machine().isLeader()).isTrue();

    cluster.getNode(leader).deliverEvent(host -> member.machine().startRead(member.replica()));
    cluster.runFor(1);
    cluster.releaseMessages();
    cluster.runFor(1000);

    assertThat(member.machine().getReadCount()).isEqualTo(readCount);
  }

  /** Section 6.4. */
  @Test
  void newLeaderServesNoReadBeforeACommitInItsTerm() {
    cluster.setFilter(
        (sender, receiver, message) -> message instanceof AppendReply reply && reply.term() > term);
    member.replica().transferLeadership(successor);
    cluster.runUntil("the election", () -> cluster.getStatus(successor).leaderNode() == successor);
    SimulatedNode.Member elected = cluster.getNode(successor).getMember(0);
    int readCount = elected.machine().getReadCount();

    elected.machine().startRead(elected.replica());
    cluster.runFor(100);

    assertThat(elected.machine().getReadCount()).isEqualTo(readCount);
  }

  /** Section 3.10. */
  @Test
  void transferRefusesProposalsAndWaitsForItsTargetsLog() {
    cluster.holdMessages(
        (sender, receiver, message) -> receiver == successor && message instanceof Append);
    assertThat(member.machine().proposeEntry(member.replica(), 0)).isTrue();
    member.replica().transferLeadership(successor);
    cluster.runFor(50);
    assertThat(member.machine().proposeEntry(member.replica(), 0)).isFalse();
    assertThat(cluster.getStatus(successor).term()).isEqualTo(term);

    cluster.releaseMessages();
    cluster.runFor(20);
    assertThat(cluster.listNodesLeaderFirst()).startsWith(successor);
  }

  @Test
  void timeoutNowOfAnEarlierTermStartsNoElection() {
    cluster.holdMessages((sender, receiver, message) -> message instanceof TimeoutNow);
    member.replica().transferLeadership(nodes.get(4));
    cluster.runFor(20);
    cluster.getNode(leader).kill();
    cluster.awaitNewLeader();
    int newTerm = cluster.getStatus(successor).term();

    cluster.releaseMessages();
    cluster.awaitConvergence();

    assertThat(cluster.getStatus(nodes.get(4)).term()).isEqualTo(newTerm);
  }

  /** Followers exchange no messages, so each vote brings a restart token that is new. */
  @Test
  void transferAfterARestartNeedsOneTerm() {
    cluster.getNode(nodes.get(4)).kill();
    cluster.getNode(nodes.get(4)).start();
    cluster.awaitConvergence();
    member.replica().transferLeadership(successor);

    assertThat(cluster.awaitNewLeader()).isLessThan(15);
    assertThat(cluster.getStatus(successor).term()).isEqualTo(term + 1);
  }

  @Test
  void candidateDiscardsAVoteThatItsSenderForgot() {
    int voter = nodes.get(2);
    cluster.holdMessages(
        (sender, receiver, message) -> sender == successor && receiver == nodes.get(3));
    cluster.setFilter(
        (sender, receiver, message) ->
            message instanceof VoteRequest && (receiver == leader || receiver == nodes.get(4)));
    member.replica().transferLeadership(successor);
    cluster.runUntil("a vote", () -> cluster.getStatus(voter).term() > term);
    cluster.isolateNodes(List.of(successor, voter));
    cluster.runFor(5);
    cluster.isolateNodes(List.of(successor));
    cluster.getNode(voter).losePower();
    cluster.getNode(voter).eraseDisk();
    cluster.getNode(voter).start();
    cluster.runFor(10);
    assertThat(cluster.getStatus(voter).term()).isEqualTo(term);

    cluster.isolateNodes(List.of(successor, nodes.get(3)));
    cluster.releaseMessages();
    cluster.runFor(20);

    assertThat(cluster.getStatus(nodes.get(3)).term()).isEqualTo(term + 1);
    assertThat(cluster.getStatus(successor).leaderNode()).isNegative();
  }

  @Test
  void electionWaitsForTheDiskOfTheCandidateAndOfItsVoters() {
    cluster.setLoadedShardCount(0);
    for (List<Integer> stalledNodes : List.of(List.of(successor), nodes.subList(1, 5))) {
      int target = stalledNodes.size() == 1 ? successor : leader;
      cluster.runFor(100);
      stalledNodes.forEach(node -> cluster.getNode(node).stallDisk(50));
      SimulatedNode current = cluster.getNode(cluster.listNodesLeaderFirst().get(0));
      current.deliverEvent(host -> current.getMember(0).replica().transferLeadership(target));

      assertThat(
              cluster.runUntil(
                  "the election", () -> cluster.getStatus(target).leaderNode() == target))
          .isBetween(50L, 55L);
    }
  }

  /** Sections 4.2.3 and 9.6. */
  @Test
  void followersThatHearTheLeaderGrantNoPreVote() {
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    cluster.setFilter((sender, receiver, message) -> sender == leader && receiver == successor);
    cluster.runFor(2000);

    assertThat(cluster.getStatus(successor).leaderNode()).isNegative();
    assertThat(nodes).allMatch(node -> cluster.getStatus(node).term() == term);
  }
}
