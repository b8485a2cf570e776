package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first leadership of a {@link ScriptedShard} is a cold start. */
class RollbackTest {
  private ScriptedShard script = new ScriptedShard();

  @Test
  void lateVenueStopsShardThatOvertookItUnderLaterLeader() {
    electLeaderWithoutVenue2();
    waiveVenue2();
    for (int index = 0; index < 3; index++) {
      script.submitGroup(createGroup(0, "new-" + index));
    }
    script.commitLog();
    var reserves = script.takeVenueMessages(0);
    assertThat(reserves).hasSize(3).hasOnlyElementsOfType(Reserve.class);
    long firstSequence = ((Reserve) reserves.get(0)).sequence();
    electLeaderWithoutVenue2();
    for (int heartbeat = 0; heartbeat < 10; heartbeat++) {
      script.advanceTime(50);
    }

    script.receiveFrom(2, new Inquiry(0, 0));
    script.receiveFrom(2, new ReplayRequest(0, 7, 0, ReplayRequest.FIRST_PAGE));
    script.commitLog();
    script.answerLogon(2, script.term, new ShardProgress(1, 0));
    script.commitLog();

    assertStopped(
        script, "venue V02 knows that the shard reached sequence 1, but its replicas were at 0");
    assertThat(script.takeVenueMessages(2)).isEmpty();
    assertThat(script.lastLogonByVenue.get(0).watermark()).isEqualTo(firstSequence + 3);
    assertThat(script.lastLogonByVenue.get(2).watermark()).isZero();
  }

  @Test
  void stopsAShardThatLostOnlyAHalt() {
    for (HaltRequest.Action action :
        List.of(HaltRequest.Action.ON, HaltRequest.Action.ON_WITH_ID)) {
      assertLossStopsShard(
          1,
          () ->
              script.shard.setHalted(
                  script.createRequester(),
                  ScriptedShard.ADMIN,
                  new HaltRequest(1, 0, action, new Halt(1, 1), 0, "")));
    }
  }

  @Test
  void stopsAShardThatLostOnlyTheCloseOfATradeDate() {
    TradeDateChange close = new TradeDateChange(20_822, TradeDateStatus.State.CLOSED, 0);
    assertLossStopsShard(2, () -> script.changeTradeDate(close));
  }

  /** The nodes are restored as soon as the client has its reply, before any heartbeat. */
  private void assertLossStopsShard(long expectedSequence, Runnable lostChange) {
    script = new ScriptedShard().electLeader();
    script.commitLog();
    ScriptedShard restored = restartFromSnapshot(script);
    ScriptedShard restoredLater = restartFromSnapshot(script);
    lostChange.run();
    script.commitLog();
    assertThat(script.takeMessages(ScriptedShard.CLIENT)).isEmpty();
    long storedSequence = ControlReplicatorTest.answerReleases(script);
    assertThat(script.takeMessages(ScriptedShard.CLIENT)).hasSize(1);

    restored.answerLogon(0, restored.term, new ShardProgress(storedSequence + 1, 0));
    restored.commitLog();

    String expectedDetail =
        "venue V00 knows that the shard reached sequence %d, but its replicas were at 0"
            .formatted(expectedSequence);
    assertStopped(restored, expectedDetail);

    // A venue that missed the tombstone gets the same evidence with a watermark.
    for (int heartbeat = 0; heartbeat < 10; heartbeat++) {
      script.advanceTime(50);
    }
    long watermark = script.lastLogonByVenue.get(0).watermark();
    restoredLater.answerLogon(0, restoredLater.term, new ShardProgress(watermark, watermark));
    restoredLater.commitLog();
    assertStopped(restoredLater, expectedDetail);
  }

  @Test
  void skipsSequencesOnceWhileAVenueIsUnverified() {
    electLeaderWithoutVenue2();
    waiveVenue2();
    script.submitGroup(createGroup(0, "first"));
    script.commitLog();
    long firstSequence = ((Reserve) script.takeVenueMessages(0).get(0)).sequence();
    assertThat(firstSequence).isGreaterThanOrEqualTo(SequenceGaps.MIN_LENGTH);

    electLeaderWithoutVenue2();
    script.submitGroup(createGroup(0, "second"));
    script.commitLog();
    assertThat(script.takeVenueMessages(0))
        .filteredOn(Reserve.class::isInstance)
        .extracting("sequence")
        .containsExactly(firstSequence + 1);
  }

  @Test
  void boundAndStopSurviveSnapshotsAndLaterColdStarts() {
    electLeaderWithoutVenue2();
    waiveVenue2();
    script.submitGroup(createGroup(0, "new"));
    script.commitLog();
    ScriptedShard restarted = restartFromSnapshot(script);

    restarted.answerLogon(2, restarted.term, new ShardProgress(1, 0));
    restarted.commitLog();

    assertStopped(
        restartFromSnapshot(restarted),
        "venue V02 knows that the shard reached sequence 1, but its replicas were at 0");
  }

  @Test
  void notFoundNeedsEveryVenueAfterColdStartAndNoneAfterFailover() {
    electLeaderWithoutVenue2();
    assertThat(readErrorCodes("absent")).containsExactly(ErrorCode.UNKNOWN);

    script.answerLogon(2, script.term, ShardProgress.NONE);
    assertThat(readErrorCodes("absent")).containsExactly(ErrorCode.NOT_FOUND);

    script.startNextTerm();
    assertThat(readErrorCodes("absent")).containsExactly(ErrorCode.NOT_FOUND);
  }

  @Test
  void leaderFromBeforeTheRestartDoesNotEndColdStart() {
    script.electLeader().commitLog();
    byte[] snapshot = script.shard.lifecycle.takeSnapshot().data();
    script = new ScriptedShard();
    script.shard.lifecycle.installSnapshot(snapshot);
    script.term = 1;
    script.hasLiveLeader = false;
    script.shard.lifecycle.runMaintenance(false);

    script.hasLiveLeader = true;
    electLeaderWithoutVenue2();

    assertThat(readErrorCodes("absent")).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void undecidedGroupOfCopyIsNotAbortedIfItsVenueSawItFinish() {
    script.electLeader().submitGroup(createGroup(0, "undecided"));
    script.commitLog();
    script = restartFromSnapshot(script);
    script.advanceTime(1);
    assertThat(script.lastLogonByVenue.get(0).undecidedSequences()).containsExactly(0L);
    script.answerLogon(2, script.term, new ShardProgress(1, 1));
    assertThat(readErrorCodes("undecided")).containsExactly(ErrorCode.UNKNOWN);

    script.answerLogon(0, script.term, new ShardProgress(1, 1));
    script.commitLog();

    assertStopped(
        script,
        "venue V00 knows that sequence 0 has an outcome, but the shard's replicas had none");
    assertThat(script.shard.getOutcomeCount()).isZero();
  }

  @Test
  void undecidedGroupOfCopyWaitsForTheVenueThatExecutedIt() {
    restartWithUndecidedGroup();
    script.receiveFrom(0, new Prepare(0, 0, new Ballot(1, 0, 1)));
    assertThat(readErrorCodes("undecided")).containsExactly(ErrorCode.UNKNOWN);

    script.answerLogon(1, script.term, new ShardProgress(1, 1));
    script.commitLog();
    assertThat(script.shard.lifecycle.getStop()).isNotNull();
    assertThat(script.shard.getOutcomeCount()).isZero();
  }

  @Test
  void undecidedGroupWithDeadVenueAbortsAfterOneStep() {
    restartWithUndecidedGroup();
    script.advanceTime(300);
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isOne();
  }

  @Test
  void venueThatExecutedAnAbortedGroupStopsTheShardWhenItReturns() {
    restartWithUndecidedGroup();
    script.advanceTime(300);
    // The abort is proposed, and not yet applied.
    script.advanceTime(50);
    assertThat(script.lastLogonByVenue.get(1).undecidedSequences()).containsExactly(0L);
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isOne();

    byte[] snapshot = script.shard.lifecycle.takeSnapshot().data();
    script.shard.lifecycle.installSnapshot(snapshot);
    script.startNextTerm();
    script.advanceTime(50);
    assertThat(script.lastLogonByVenue.get(0).undecidedSequences()).isEmpty();
    assertThat(script.lastLogonByVenue.get(1).undecidedSequences()).containsExactly(0L);

    script.answerLogon(1, script.term, new ShardProgress(1, 1));
    script.commitLog();
    assertStopped(
        script,
        "venue V01 knows that sequence 0 has an outcome, but the shard's replicas had none");
  }

  @Test
  void replyToALogonOfTheLostHistoryVerifiesNoVenue() {
    electLeaderWithoutVenue2();
    script.receiveFrom(
        2,
        new LogonReply(0, script.term, script.lane.nowNs - 1, true, 1, 500, 0, ShardProgress.NONE));

    assertThat(readErrorCodes("absent")).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void rebuiltShardSendsFillsToTheVenueThatStillHoldsItsLock() {
    rebuildShard();
    script.answerLogon(1, script.term, new ShardProgress(6, 5));
    script.commitLog();
    script.advanceTime(300);

    assertThat(script.shard.getOutcomeCount()).isOne();
    assertThat(script.takeVenueMessages(1)).isNotEmpty().hasOnlyElementsOfType(Execution.class);
    assertThat(script.lastLogonByVenue.get(1).watermark()).isLessThanOrEqualTo(5);
  }

  @Test
  void shardThatWasRebuiltFromAnOldLedgerCopyStopsAgain() {
    rebuildShard();
    script.answerLogon(1, script.term, new ShardProgress(7, 5));
    script.commitLog();

    assertStopped(
        script, "venue V01 knows that the shard reached sequence 7, but its replicas were at 6");
  }

  private void rebuildShard() {
    script.startNextTerm();
    script.answerLogon(0, script.term, new ShardProgress(6, 5));
    script.commitLog();
    List<FinalGroup> lost =
        List.of(
            new FinalGroup(
                5,
                createGroup(0, "lost"),
                Outcome.ofCommit(List.of(new Fill(0, 1, 1), new Fill(1, 1, 1)))));
    RecoveryChange outcomes = new RecoveryChange(ShardControls.NONE, lost, lost, List.of());
    for (int copy = 0; copy < 2; copy++) {
      script.shard.onRecoveryRequest(
          script.createRequester(), new RecoveryRequest(1, 0, false, outcomes, 0, List.of()));
    }
    script.commitLog();
    RecoveryChange resumption =
        new RecoveryChange(ShardControls.NONE, lost, lost, List.of(6L, 6L, 0L));
    script.shard.onRecoveryRequest(
        script.createRequester(), new RecoveryRequest(2, 0, false, resumption, 0, List.of()));
    script.commitLog();
    assertThat(script.shard.lifecycle.getStop()).isNull();
    script.startNextTerm();
  }

  private void restartWithUndecidedGroup() {
    script.electLeader().submitGroup(createGroup(0, "undecided"));
    script.commitLog();
    script = restartFromSnapshot(script);
    script.answerLogon(0, script.term, new ShardProgress(1, 0));
  }

  @Test
  void lostTermsAloneCauseElectionAndNoStop() {
    script.startNextTerm();

    script.answerLogon(0, script.term + 1, ShardProgress.NONE);
    script.commitLog();

    assertThat(script.hasResigned).isTrue();
    assertThat(script.shard.lifecycle.getStop()).isNull();
  }

  private void electLeaderWithoutVenue2() {
    script.startNextTerm();
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.answerLogon(1, script.term, ShardProgress.NONE);
    script.commitLog();
  }

  private void waiveVenue2() {
    script.shard.waiveVenues(script.createRequester(), new WaiverRequest(1, 0, List.of(2)));
    script.commitLog();
  }

  private List<ErrorCode> readErrorCodes(String id) {
    script.shard.readStatus(script.createRequester(), new GroupId(0, id));
    script.commitLog();
    return script.takeErrorCodes();
  }

  private static ScriptedShard restartFromSnapshot(ScriptedShard source) {
    ScriptedShard restarted = new ScriptedShard();
    restarted.shard.lifecycle.installSnapshot(source.shard.lifecycle.takeSnapshot().data());
    restarted.term = source.term;
    restarted.startNextTerm();
    return restarted;
  }

  private static void assertStopped(ScriptedShard script, String expectedDetail) {
    assertThat(script.shard.lifecycle.getStop())
        .isEqualTo(new ShardStop(ShardStop.Cause.BEHIND_VENUE, expectedDetail));
  }
}
