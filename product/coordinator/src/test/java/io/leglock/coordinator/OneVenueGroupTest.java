package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.paxos.Acceptor;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group with a COMMIT decision whose legs are all at venue 2. Its witness is venue 1. */
class OneVenueGroupTest {
  private static final Leg LEG = new Leg(2, 1, Side.BUY, 10, 10_025);
  private static final Group GROUP = new Group(new GroupId(7, "pair-1"), List.of(LEG, LEG));
  private static final List<Fill> FILLS = List.of(new Fill(0, 10, 10_000), new Fill(1, 10, 10_000));

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void decideCommit() {
    script.submitGroup(GROUP);
    script.commitLog();
    script.receiveFrom(2, new Vote(0, 0, null, FILLS));
    script.commitLog();
    script.discardMessages();
  }

  @Test
  void doesNotCommitWhatALostDiskMayHaveReleased() {
    script.receiveFrom(2, new BallotReply(0, 0, Acceptor.INITIAL, true));
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).isEmpty();
  }

  @Test
  void abortsIfTheFirstReportHasAnIntent() {
    script.receiveFrom(2, new IntentReport(0, 0, true));
    script.receiveFrom(2, new IntentReport(0, 0, false));
    assertThat(script.takeVenueMessages(2)).isEmpty();
    script.commitLog();
    Outcome expected =
        Outcome.ofAbort(new AbortReason(AbortCode.LOCK_EXPIRED, 0, 2))
            .withProvenance(ScriptedShard.PROVENANCE);
    assertThat(script.takeMessages(CLIENT)).containsExactly(new SubmitReply(1, expected));
    assertThat(script.takeVenueMessages(2)).containsOnly(new Forgotten(0, 0));
  }

  @Test
  void commitsIfTheFirstReportHasNoIntent() {
    script.receiveFrom(2, new IntentReport(0, 0, false));
    script.receiveFrom(2, new IntentReport(0, 0, true));
    script.commitLog();
    assertThat(script.takeMessages(CLIENT))
        .containsExactly(
            new SubmitReply(1, Outcome.ofCommit(FILLS).withProvenance(ScriptedShard.PROVENANCE)));
    assertThat(script.takeVenueMessages(2))
        .containsOnly(new Execution(0, 0, GROUP.toVenueOrder(2), FILLS));
  }

  @Test
  void holdsTheWitnessWatermarkAndThenListsTheGroupAsUnsettled() {
    advanceToWitnessLogon(100);
    assertThat(script.lastLogonByVenue.get(1).watermark()).isZero();
    advanceToWitnessLogon(500);
    assertThat(script.lastLogonByVenue.get(1).watermark()).isEqualTo(1);
    assertThat(script.lastLogonByVenue.get(1).exceptions().unsettledSequences())
        .containsExactly(0L);
  }

  /** A disconnected venue gets a logon with every heartbeat. */
  private void advanceToWitnessLogon(long durationMs) {
    script.lastLogonByVenue.clear();
    script.shard.onVenueDisconnect(1);
    script.advanceTime(durationMs);
  }
}
