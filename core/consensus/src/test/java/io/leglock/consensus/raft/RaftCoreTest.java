package io.leglock.consensus.raft;

import static io.leglock.consensus.raft.ScriptedGroup.toIndex;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Figure numbers refer to the extended Raft paper, and section numbers to Ongaro's thesis. */
class RaftCoreTest {
  private static final byte[] PAYLOAD = {1};

  @Test
  void figure7LeaderGetsNoVoteFromLaterLogsAndOverwritesEveryConflict() {
    ScriptedGroup group = new ScriptedGroup(7, 7);
    group.fillLog(0, 1, 1, 1, 4, 4, 5, 5, 6, 6, 6);
    group.fillLog(1, 1, 1, 1, 4, 4, 5, 5, 6, 6);
    group.fillLog(2, 1, 1, 1, 4);
    group.fillLog(3, 1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 6);
    group.fillLog(4, 1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 7, 7);
    group.fillLog(5, 1, 1, 1, 4, 4, 4, 4);
    group.fillLog(6, 1, 1, 1, 2, 2, 2, 3, 3, 3, 3, 3);

    assertThat(group.runElection(0, 8, 1, 2, 3, 4, 5, 6)).containsExactly(1, 2, 5, 6);
    group.replicateLog(0, 1, 2, 3, 4, 5, 6);

    for (int node = 0; node < 7; node++) {
      assertThat(group.listTerms(node)).containsExactly(1, 1, 1, 4, 4, 5, 5, 6, 6, 6, 8);
    }
    assertThat(group.getCommittedCount(0)).isEqualTo(11);
  }

  @Test
  void figure8EarlierTermOnAMajorityIsUncommittedAndCanBeOverwritten() {
    ScriptedGroup group = createFigure8c();
    assertThat(group.getCommittedCount(0)).isOne();

    assertThat(group.runElection(4, 5, 1, 2, 3)).containsExactly(1, 2, 3);
    group.replicateLog(4, 0, 1, 2, 3);

    assertThat(group.listTerms(0)).containsExactly(1, 3, 5);
  }

  @Test
  void figure8CurrentTermOnAMajorityCommitsEarlierEntries() {
    ScriptedGroup group = createFigure8c();
    group.replicateLog(0, 1, 2);

    assertThat(group.getCommittedCount(0)).isEqualTo(3);
    assertThat(group.runElection(4, 5, 1, 2, 3)).containsExactly(3);
    assertThat(group.getCore(4).isLeader()).isFalse();
  }

  @Test
  void commitFromAPeerEndsTheTermsOfLeadersThatLackIt() {
    ScriptedGroup group = new ScriptedGroup(5, 5);
    group.runElection(0, 1, 1, 2);
    group.replicateLog(0, 1);
    group.runElection(4, 2, 2, 3);
    group.runElection(0, 3, 2, 3);
    group.replicateLog(0, 2, 3);

    group.getCore(1).acceptStoredCommit(3, new LogPosition(1, toIndex(1)));

    assertThat(group.getCommittedCount(1)).isOne();
    assertThat(group.deliverAppend(4, 1, group.createAppend(4, 0, 1))).isFalse();
  }

  @Test
  void voterRepeatsItsOnlyVoteOfATerm() {
    RaftCore voter = new ScriptedGroup(3, 3).getCore(0);
    VoteRequest request = new VoteRequest(2, LogPosition.ORIGIN, false);

    assertThat(voter.grantVote(1, request)).isTrue();
    voter.becomeFollower(2);
    assertThat(voter.grantVote(2, request)).isFalse();
    assertThat(voter.grantVote(1, request)).isTrue();
    assertThat(voter.grantVote(1, new VoteRequest(1, LogPosition.ORIGIN, false))).isFalse();
  }

  @Test
  void candidateCountsNoStaleRepeatedForgottenOrNonMemberVote() {
    ScriptedGroup group = new ScriptedGroup(6, 5);
    RaftCore candidate = group.getCore(0);
    group.runElection(0, 1, 1);
    group.runElection(0, 2, 2, 2, 5);
    candidate.countVote(3, 1);
    candidate.forgetVotes();
    candidate.countVote(4, 2);
    assertThat(candidate.isLeader()).isFalse();

    candidate.countVote(2, 2);
    assertThat(candidate.isLeader()).isTrue();
  }

  @Test
  void candidateWinsOnlyOnceItsOwnVoteIsDurable() {
    RaftCore candidate = new ScriptedGroup(3, 3).getCore(0);
    candidate.becomeCandidate();
    candidate.countVote(1, 1);
    candidate.countVote(2, 1);
    assertThat(candidate.isLeader()).isFalse();

    candidate.countVote(0, 1);
    assertThat(candidate.isLeader()).isTrue();
  }

  @Test
  void followerRejectsTheLeaderOfAnEarlierTerm() {
    ScriptedGroup group = startGroup(3, 3);
    group.runElection(1, 2, 2);
    group.getCore(0).replicate(PAYLOAD);

    assertThat(group.deliverAppend(0, 2, group.createAppend(0, 1, 2))).isFalse();
  }

  @Test
  void delayedAppendRemovesNoEntry() {
    ScriptedGroup group = startGroup(5, 5);
    group.getCore(0).replicate(PAYLOAD);
    Append delayed = group.createAppend(0, 1, 2);
    group.getCore(0).replicate(PAYLOAD);
    group.replicateLog(0, 1);

    assertThat(group.deliverAppend(0, 1, delayed)).isTrue();
    assertThat(group.listTerms(1)).hasSize(3);
  }

  @Test
  void followerCommitsOnlyEntriesThatMatchTheLeader() {
    ScriptedGroup group = startGroup(3, 3);
    group.getCore(0).replicate(PAYLOAD);
    group.runElection(1, 2, 2);
    group.replicateLog(1, 2);

    assertThat(group.deliverAppend(1, 0, group.createAppend(1, 0, 1))).isTrue();
    group.getCore(0).acceptCommit(new LogPosition(2, toIndex(2)));

    assertThat(group.getCommittedCount(1)).isEqualTo(2);
    assertThat(group.getCommittedCount(0)).isOne();
  }

  @Test
  void reelectedLeaderCountsNoMatchOfItsEarlierTerm() {
    ScriptedGroup group = startGroup(5, 5);
    group.getCore(0).replicate(PAYLOAD);
    group.getCore(0).replicate(PAYLOAD);
    group.replicateLog(0, 1);
    group.runElection(2, 2, 3, 4);
    group.replicateLog(2, 0);
    group.runElection(0, 3, 3, 4);
    group.replicateLog(0, 3);

    assertThat(group.listTerms(0)).containsExactly(1, 2, 3);
    assertThat(group.getCommittedCount(0)).isOne();
  }

  @Test
  void learnerCountsInNoQuorum() {
    ScriptedGroup group = startGroup(4, 3);
    group.getCore(0).changeMembership(new Membership(toIndex(2), List.of(0, 1, 2), List.of(3)));
    group.replicateLog(0, 3);

    assertThat(group.getCommittedCount(0)).isOne();
  }

  /** Section 4.1. */
  @Test
  void membershipTakesEffectWhenLoggedAndBlocksTheNextUntilCommitted() {
    ScriptedGroup group = startGroup(4, 3);
    group.changeVoters(0, 0, 1, 2, 3);
    group.replicateLog(0, 1);
    assertThat(group.getCommittedCount(0)).isOne();
    assertThat(group.getCore(0).canChangeMembership()).isFalse();

    group.replicateLog(0, 3);
    assertThat(group.getCore(0).canChangeMembership()).isTrue();
  }

  @Test
  void overwrittenMembershipFallsBackToThePreviousOne() {
    ScriptedGroup group = startGroup(5, 3);
    group.changeVoters(0, 0, 1, 2, 3);
    group.replicateLog(0, 1, 2, 3);
    group.changeVoters(0, 0, 1, 2, 3, 4);
    // As in a stored log, the commit index precedes both memberships.
    group.deliverAppend(
        0, 4, new Append(1, LogPosition.ORIGIN, group.createAppend(0, 0, 3).entries(), 0, 0));
    group.runElection(1, 2, 2, 3);
    group.replicateLog(1, 4);

    assertThat(group.getCore(4).getEffectiveMembership().voters()).containsExactly(0, 1, 2, 3);
  }

  /** The error in section 4.1 as published: changes of two terms could have disjoint majorities. */
  @Test
  void leaderChangesMembershipOnlyAfterACommitInItsTerm() {
    ScriptedGroup group = startGroup(6, 4);
    group.changeVoters(0, 0, 1, 2, 3, 4);
    group.replicateLog(0, 4);
    group.runElection(1, 2, 2, 3);
    group.replicateLog(1, 2);

    // Nodes 1, 2 and 5 would commit this, and nodes 0, 3 and 4 would then overwrite it.
    assertThatThrownBy(() -> group.changeVoters(1, 0, 1, 2, 3, 5))
        .hasMessageContaining("precedes a commit in term 2");
    group.replicateLog(1, 3);
    group.changeVoters(1, 0, 1, 2, 3, 5);
    group.replicateLog(1, 2, 5);

    assertThat(group.getCommittedCount(1)).isEqualTo(3);
    assertThat(group.runElection(0, 3, 3, 4)).containsExactly(4);
    assertThat(group.getCore(0).isLeader()).isFalse();
  }

  /** Section 4.2.2. */
  @Test
  void removedVoterLeadsUntilItsRemovalCommitsAndDoesNotCountItself() {
    ScriptedGroup group = startGroup(2, 2);
    RaftCore removed = group.getCore(0);
    group.changeVoters(0, 1);
    assertThat(group.runElection(1, 2, 0)).isEmpty();
    assertThat(removed.mayLead()).isTrue();
    group.runElection(0, 3);
    assertThat(removed.isLeader()).isFalse();

    group.runElection(0, 4, 1);
    group.replicateLog(0);
    assertThat(group.getCommittedCount(0)).isOne();
    group.replicateLog(0, 1);
    assertThat(group.getCommittedCount(0)).isEqualTo(3);
    assertThat(removed.mayLead()).isFalse();
  }

  /** Section 5.1. */
  @Test
  void snapshotSetsTheMembershipAndAnAppendMayOverlapIt() {
    ScriptedGroup group = startGroup(4, 3);
    group.changeVoters(0, 0, 1, 2, 3);
    group.replicateLog(0, 1, 2);
    LogPosition position = group.getLog(0).getLastPosition();
    group.getLog(3).reset(position);
    group
        .getCore(3)
        .onSnapshotInstalled(
            new SnapshotImage(position, group.getCore(0).getCommittedMembership(), PAYLOAD));
    group.getCore(0).replicate(PAYLOAD);

    assertThat(group.deliverAppend(0, 3, group.createAppend(0, 0, 3))).isTrue();
    assertThat(group.getLog(3).getLastIndex()).isEqualTo(toIndex(3));
    assertThat(group.getCore(3).getCommittedMembership().voters()).contains(3);
  }

  /**
   * Returns a group in which node 0 leads term 1, and all voters have committed its first entry.
   */
  private static ScriptedGroup startGroup(int nodeCount, int voterCount) {
    ScriptedGroup group = new ScriptedGroup(nodeCount, voterCount);
    int[] followers = IntStream.range(1, voterCount).toArray();
    group.runElection(0, 1, followers);
    group.replicateLog(0, followers);
    group.replicateLog(0, followers);
    return group;
  }

  /** Node 0 leads term 4 and has its entry of term 2 on a majority. Node 4 has one of term 3. */
  private static ScriptedGroup createFigure8c() {
    ScriptedGroup group = startGroup(5, 5);
    group.runElection(0, 2, 1, 2);
    group.replicateLog(0, 1);
    group.runElection(4, 3, 2, 3);
    group.runElection(0, 4, 1, 2);
    group.replicateLog(0);
    group.deliverAppend(0, 1, group.createAppend(0, 1, 2));
    group.deliverAppend(0, 2, group.createAppend(0, 1, 2));
    return group;
  }
}
