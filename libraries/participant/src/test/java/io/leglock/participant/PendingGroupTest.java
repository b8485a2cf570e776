package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A watermark passes a group that waits for a dead peer, and the venue keeps that group's state.
 */
class PendingGroupTest extends GroupScript {
  private static final long WATERMARK = 1_000_000;

  @Test
  void keepsTheLockAndReplaysOnlyItAndTheGroupsFromTheWatermarkOn() {
    venue.requestVote(GROUP, 0, 1);
    venue.requestVote(GROUP + 1, 0, 1);
    deliverLogon(WATERMARK, List.of(), List.of(GROUP));
    assertThat(venue.liquidity.heldCount).isEqualTo(1);

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      venue.restart(venue.log.crash());
      venue.deliver(LEADER, venue.createPage(1, 2, WATERMARK));
      assertThat(venue.lastReplayRequest.watermark()).isEqualTo(WATERMARK - 1_024);
      assertThat(venue.lastReplayRequest.pendingSequences()).containsExactly(GROUP);
      assertThat(venue.deliver(PEER, PEER_PREPARE)).singleElement().isInstanceOf(BallotReply.class);
    }
  }

  @Test
  void restoresTheExecutionOfAPendingGroupWhoseLockTheLedgerLost() {
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP + 1);
    deliverLogon(GROUP + 9, List.of(), List.of(GROUP));
    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 9, venue.createExecution(GROUP));
    assertThat(venue.readEvents(GROUP)).containsExactly(EXECUTED);
  }

  @Test
  void keepsTheVerdictOfAPendingGroupThroughCheckpoints() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, CONFIRM);
    deliverLogon(WATERMARK, List.of(), List.of(GROUP));
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      venue.restart(venue.log.crash());
      venue.completeReplay(WATERMARK, venue.createExecution(GROUP));
      assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(COMMITTED);
    }
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, EXECUTED);
  }

  @Test
  void releasesTheLockOnceTheSameWatermarkNoLongerListsIt() {
    venue.requestVote(GROUP, 0, 1);
    deliverLogon(WATERMARK, List.of(), List.of(GROUP));
    deliverLogon(WATERMARK, List.of(), List.of());
    assertThat(venue.liquidity.heldCount).isZero();
  }

  @Test
  void makesNoGroupPendingAgainOnADelayedLogon() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, CONFIRM);
    deliverLogon(WATERMARK, List.of(GROUP), List.of(GROUP + 2));
    deliverLogon(WATERMARK, List.of(), List.of(GROUP, GROUP + 1));

    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(COMMITTED);
    assertThat(venue.deliver(LEADER, venue.createReserve(GROUP + 1, 0, 1)))
        .containsExactly(new Forgotten(0, GROUP + 1));
  }

  @Test
  void reportsALostOutcomeOnlyIfARestoredShardListsAForgottenGroup() {
    deliverLogon(WATERMARK, List.of(), List.of(GROUP));
    assertThat(venue.participant.getProgress(createLogon(0, List.of(), List.of(GROUP))))
        .isEqualTo(new ShardProgress(WATERMARK, GROUP));
    assertThat(venue.participant.getProgress(createLogon(0, List.of(), List.of(GROUP, GROUP + 5))))
        .isEqualTo(new ShardProgress(WATERMARK, GROUP + 6));

    Logon staleLogon = createLogon(0, List.of(), List.of(GROUP, GROUP + 5));
    venue.deliver(LEADER, new Logon(0, 2, 0, 0, List.of(), List.of(), ScriptedVenue.NODES, 0));
    assertThat(venue.participant.getProgress(staleLogon).watermark()).isEqualTo(GROUP);
  }

  private void deliverLogon(long watermark, List<Long> unsettled, List<Long> pending) {
    venue.advanceMs(100);
    venue.deliver(LEADER, createLogon(watermark, unsettled, pending));
  }

  private static Logon createLogon(long watermark, List<Long> unsettled, List<Long> pending) {
    WatermarkExceptions exceptions = new WatermarkExceptions(unsettled, pending);
    return new Logon(0, 1, 0, watermark, exceptions, List.of(), ScriptedVenue.NODES, 0, 0, 0, 0);
  }
}
