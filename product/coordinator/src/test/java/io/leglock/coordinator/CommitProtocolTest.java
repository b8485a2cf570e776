package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createFill;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommitProtocolTest {
  private static final Group GROUP = ScriptedShard.createGroup(7, "basket-1");
  private static final Outcome COMMITTED =
      Outcome.ofCommit(List.of(createFill(0), createFill(1)))
          .withProvenance(ScriptedShard.PROVENANCE);
  private static final Ballot BALLOT = new Ballot(1, 1, 99);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void revealsEachStepOnlyAfterItIsApplied() {
    script.submitGroup(GROUP);
    script.advanceTime(1);
    assertThat(script.takeVenueMessages(1)).isEmpty();
    script.commitLog();
    assertReserveSent(1_001, 49);

    script.receiveYesVote(1, 0);
    script.receiveYesVote(0, 0);
    script.advanceTime(1);
    assertThat(script.takeVenueMessages(1)).isEmpty();
    script.commitLog();
    assertThat(script.takeVenueMessages(1)).containsExactly(new Confirm(0, 0));

    acknowledgeExecution(0);
    script.advanceTime(1);
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).containsExactly(new SubmitReply(1, COMMITTED));
  }

  @Test
  void releasesOnTheFirstNoVoteAndReportsAfterTheLog() {
    beginGroup();
    script.receiveFrom(1, new Vote(0, 0, new AbortReason(AbortCode.NO_LIQUIDITY, 1, 1), List.of()));
    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 0));
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    assertAborted(new AbortReason(AbortCode.NO_LIQUIDITY, 1, 1));
  }

  @Test
  void repeatsNoReserveThatNothingHasOvertaken() {
    beginGroup();
    script.advanceTime(20);
    script.advanceTime(20);
    assertThat(script.takeVenueMessages(1)).isEmpty();
  }

  @Test
  void repeatsOnlyAnUnansweredReserveAndOnlyOnce() {
    beginGroup();
    script.receiveYesVote(0, 0);
    overtakeReserves();
    script.advanceTime(4);
    assertThat(script.takeVenueMessages(1)).isEmpty();

    script.advanceTime(1);
    script.advanceTime(25);
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertReserveSent(1_015, 34);

    script.receiveYesVote(1, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    acknowledgeExecution(0);
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).containsExactly(new SubmitReply(1, COMMITTED));
  }

  @Test
  void aRepeatedReserveExtendsNoLease() {
    beginGroup();
    script.receiveYesVote(0, 0);
    overtakeReserves();
    script.advanceTime(10);
    script.lane.nowNs += 29 * ScriptedShard.MILLISECOND_NS;
    script.receiveYesVote(1, 0);
    assertAborted(new AbortReason(AbortCode.LEASE_EXPIRED, 1, 1));
  }

  @Test
  void aRepeatedReserveHidesNoAbortReason() {
    beginGroup();
    overtakeReserves();
    script.advanceTime(10);
    AbortReason reason = new AbortReason(AbortCode.NO_LIQUIDITY, 1, 1);
    script.receiveFrom(1, new Vote(0, 0, new AbortReason(AbortCode.LOCK_EXPIRED, 1, 1), List.of()));
    script.receiveFrom(1, new Vote(0, 0, reason, List.of()));
    assertAborted(reason);
  }

  @Test
  void abortsWhenTheLastVoteIsReadAfterAPauseLongerThanTheLease() {
    beginGroup();
    script.receiveYesVote(0, 0);
    script.lane.nowNs += 49 * ScriptedShard.MILLISECOND_NS;
    script.receiveYesVote(1, 0);
    assertAborted(new AbortReason(AbortCode.LEASE_EXPIRED, 1, 1));
  }

  @Test
  void holdsBackOnlyTheWatermarkOfTheVenueThatHasNotAcknowledged() {
    beginGroup();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    acknowledgeExecution(0);
    script.advanceTime(500);
    assertThat(script.lastLogonByVenue.get(0).exceptions())
        .isEqualTo(new WatermarkExceptions(List.of(), List.of(0L)));

    script.commitLog();
    for (int heartbeat = 0; heartbeat < 10; heartbeat++) {
      script.advanceTime(50);
    }
    assertThat(script.lastLogonByVenue.get(0).watermark()).isEqualTo(1);
    assertThat(script.lastLogonByVenue.get(0).exceptions().unsettledSequences())
        .containsExactly(0L);
    assertThat(script.lastLogonByVenue.get(1).watermark()).isZero();
    assertThat(script.lastLogonByVenue.get(2).watermark()).isEqualTo(1);
  }

  @Test
  void countsADuplicatedVoteOnce() {
    beginGroup();
    script.receiveYesVote(1, 0);
    script.receiveYesVote(1, 0);
    script.advanceTime(50);
    assertAborted(new AbortReason(AbortCode.LEASE_EXPIRED, 0, 0));
  }

  @Test
  void abortsWithoutReserveWhenBeginCommitsAfterTheStartTimeout() {
    script.submitGroup(GROUP);
    script.advanceTime(1_001);
    assertAborted(AbortReason.of(AbortCode.START_TIMEOUT));
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  @Test
  void newLeaderAbortsAGroupWhoseCommitWasProposedButLost() {
    beginGroup();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.advanceTime(1);
    script.electLeader();
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);

    script.submitGroup(GROUP);
    assertAborted(AbortReason.of(AbortCode.LEADER_CHANGED));
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  @Test
  void newLeaderConfirmsAnAppliedCommitDecision() {
    decideCommit();
    script.electLeader().advanceTime(1);
    assertThat(script.takeVenueMessages(0)).containsExactly(new Confirm(0, 0));
  }

  @Test
  void reportsAbortWhenTheVenuesOverruleACommitDecision() {
    decideCommit();
    script.receiveFrom(1, new Resolved(0, 0, Verdict.ABORT, 0));
    assertAborted(new AbortReason(AbortCode.LOCK_EXPIRED, 1, 1));
  }

  @Test
  void answersPrepareFromTheAppliedDecisionNotTheProposedOne() {
    beginGroup();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.receiveFrom(1, new Prepare(0, 0, BALLOT));
    assertThat(script.takeVenueMessages(1)).isEmpty();
    script.commitLog();
    assertThat(script.takeVenueMessages(1))
        .containsExactly(
            new Confirm(0, 0),
            new BallotReply(0, 0, Acceptor.COMMIT_DECIDED.promise(BALLOT), false));
  }

  @Test
  void abortsAnUndecidedGroupOnPrepare() {
    beginGroup();
    script.receiveFrom(1, new Prepare(0, 0, BALLOT));
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    assertAborted(new AbortReason(AbortCode.LOCK_EXPIRED, 1, 1));
    assertThat(script.takeVenueMessages(1)).containsExactly(new Release(0, 0), new Forgotten(0, 0));
  }

  @Test
  void answersARelayedInquiryThroughTheSameReplica() {
    decideCommit();
    Address follower = Address.ofCoordinator(2, 0);
    script.shard.onNodeMessage(follower, new Relay(1, false, new Inquiry(0, 0)));
    assertThat(script.takeMessages(follower))
        .containsExactly(new Relay(1, true, new SessionMessage(1, 0, new Confirm(0, 0))));
  }

  @Test
  void resubmissionSendsNothingToVenuesAndDifferentLegsConflict() {
    Group differentLegs = new Group(GROUP.id(), List.of(GROUP.legs().get(1), GROUP.legs().get(0)));
    decideCommit();
    script.submitGroup(differentLegs);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);

    script.submitGroup(GROUP);
    acknowledgeExecution(0);
    script.commitLog();
    script.submitGroup(GROUP);
    assertThat(script.takeMessages(CLIENT)).hasSize(3).containsOnly(new SubmitReply(1, COMMITTED));

    script.submitGroup(differentLegs);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  @Test
  void differentLegsConflictOnlyAfterBeginIsApplied() {
    Group differentLegs = new Group(GROUP.id(), List.of(GROUP.legs().get(1), GROUP.legs().get(0)));
    script.submitGroup(GROUP);
    script.submitGroup(differentLegs);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.OVERLOADED);

    script.commitLog();
    script.submitGroup(differentLegs);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
  }

  @Test
  void ignoresTheAcknowledgementOfAVenueProcessThatHasSinceRestarted() {
    decideCommit();
    script.receiveFrom(1, new ReplayRequest(0, 5, 0, ReplayRequest.FIRST_PAGE));
    script.commitLog();
    script.discardMessages();
    acknowledgeExecution(0);
    acknowledgeExecution(1);
    script.commitLog();
    script.answerLogons();
    script.advanceTime(200);
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(script.takeVenueMessages(1)).containsExactly(createExecution());
  }

  @Test
  void requiresANewAcknowledgementFromAVenueThatRestartedAfterAcknowledging() {
    decideCommit();
    acknowledgeExecution(1);
    script.commitLog();
    script.receiveFrom(1, new ReplayRequest(0, 5, 0, ReplayRequest.FIRST_PAGE));
    acknowledgeExecution(0);
    script.commitLog();
    script.discardMessages();

    script.answerLogons();
    script.advanceTime(200);
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(script.takeVenueMessages(1)).containsExactly(createExecution());

    script.receiveFrom(1, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch() + 1));
    script.commitLog();
    script.receiveFrom(1, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(1)).containsExactly(new Forgotten(0, 0));
  }

  @Test
  void replaysAGroupThatWasSettledJustBeforeTheVenueRestarted() {
    decideCommit();
    acknowledgeExecution(0);
    acknowledgeExecution(1);
    script.receiveFrom(1, new ReplayRequest(0, 5, 0, ReplayRequest.FIRST_PAGE));
    assertThat(script.takeVenueMessages(1)).isEmpty();
    script.commitLog();
    assertThat(script.takeVenueMessages(1))
        .containsExactly(
            new ReplayPage(
                0,
                5,
                ReplayRequest.FIRST_PAGE,
                1,
                1,
                1,
                script.getFirstEpoch() + 1,
                List.of(createExecution()),
                List.of()));
  }

  @Test
  void answersPendingAndNotFoundOnlyAfterAQuorumConfirmsTheLeader() {
    beginGroup();
    script.shard.readStatus(script.createRequester(), GROUP.id());
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).containsExactly(new StatusReply(1, GROUP, null));

    script.shard.readStatus(script.createRequester(), new GroupId(7, "absent"));
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    script.commitLog();
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.NOT_FOUND);
  }

  /** Answers a heartbeat that was sent 10 ms after the RESERVEs. */
  private void overtakeReserves() {
    script.advanceTime(10);
    script.answerLogons();
  }

  private void assertReserveSent(long sentMs, int leaseLeftMs) {
    long sentNs = sentMs * ScriptedShard.MILLISECOND_NS;
    assertThat(script.takeVenueMessages(1))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("clockId")
        .containsExactly(
            new Reserve(0, 0, GROUP.toVenueOrder(1), 50, sentNs, leaseLeftMs, List.of(0, 1)));
  }

  private void beginGroup() {
    script.submitGroup(GROUP);
    script.commitLog();
    script.discardMessages();
  }

  private void decideCommit() {
    beginGroup();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    script.discardMessages();
  }

  private void acknowledgeExecution(int venue) {
    script.receiveFrom(venue, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
  }

  private void assertAborted(AbortReason expected) {
    script.commitLog();
    assertThat(script.takeMessages(CLIENT))
        .containsExactly(
            new SubmitReply(1, Outcome.ofAbort(expected).withProvenance(ScriptedShard.PROVENANCE)));
  }

  private static Execution createExecution() {
    return new Execution(0, 0, GROUP.toVenueOrder(1), List.of(createFill(1)));
  }
}
