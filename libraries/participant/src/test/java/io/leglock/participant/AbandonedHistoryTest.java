package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.time.LocalDate;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AbandonedHistoryTest extends GroupScript {
  private static final long WATERMARK = GROUP + 2;

  @BeforeEach
  void restartAfterForgottenExecution() {
    executeGroup(GROUP);
    venue.sendLogon(0, WATERMARK);
    venue.restart(venue.log.crash());
  }

  @Test
  void stopsAtEveryStartIfTheShardCommittedAnotherIdWithTheSameSequence() {
    Execution other = new Execution(0, GROUP, venue.createOrder(GROUP + 1), List.of());
    for (int startCount = 0; startCount < 3; startCount++) {
      assertThat(venue.lastReplayRequest.watermark()).isLessThanOrEqualTo(GROUP);
      assertThatThrownBy(() -> venue.completeReplay(WATERMARK, other))
          .hasMessageContainingAll("abandoned history", other.order().id().text());
      venue.restart(venue.log.crash());
    }
  }

  @Test
  void stopsIfTheLedgerLacksAnExecutionBelowItsWatermark() {
    assertThatThrownBy(() -> venue.completeReplay(WATERMARK, venue.createExecution(GROUP + 1)))
        .hasMessageContaining("abandoned history");
  }

  @Test
  void reportsTheHistoryOfItsWatermarkAndStopsIfTheShardLacksIt() {
    venue.completeReplay(WATERMARK);
    venue.deliver(
        LEADER,
        new Logon(
            0, 1, 0, 5_000, WatermarkExceptions.NONE, List.of(), ScriptedVenue.NODES, 0, 0, 77, 0));
    for (int startCount = 0; startCount < 3; startCount++) {
      venue.restart(venue.log.crash());
      ReplayRequest request = venue.lastReplayRequest;
      ReplayPage page =
          new ReplayPage(
              0,
              request.incarnation(),
              request.position(),
              0,
              0,
              9_000,
              0,
              List.of(),
              List.of(),
              true,
              List.of(),
              0);

      assertThat(request.ledgerMark()).isEqualTo(new HistoryMark(77, 5_000));
      assertThatThrownBy(() -> venue.deliver(LEADER, page))
          .hasMessageContaining("abandoned history");
    }
  }

  @Test
  void acknowledgesInTheEpochOfASecondLeaderOfOneTerm() {
    venue.completeReplay(WATERMARK);
    executeGroup(WATERMARK);
    venue.deliver(
        LEADER,
        new Logon(
            0, 1, 6, 0, WatermarkExceptions.NONE, List.of(), ScriptedVenue.NODES, 0, 11, 0, 0));
    venue.deliver(
        LEADER,
        new Logon(
            0, 1, 5, 0, WatermarkExceptions.NONE, List.of(), ScriptedVenue.NODES, 0, 12, 0, 0));

    assertThat(venue.deliver(LEADER, new Confirm(0, WATERMARK)))
        .containsExactly(new Resolved(0, WATERMARK, Verdict.COMMIT, 5));
  }

  @Test
  void acceptsAMissingExecutionThatARecoveryStored() {
    venue.completeReplay(WATERMARK + ReplayPage.MIN_SEQUENCE_GAP, venue.createExecution(GROUP + 1));
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  @Test
  void acceptsAMissingExecutionOfADroppedTradeDate() {
    venue.tradeDate = LocalDate.of(2027, 1, 8);
    Execution dropped = venue.createExecution(GROUP + 1);
    venue.droppedEpochDays = List.of(dropped.order().id().epochDay());
    venue.completeReplay(WATERMARK, dropped);
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  @Test
  void acceptsAnExecutionInAnEarlierSegment() {
    venue.completeReplay(WATERMARK, venue.createExecution(GROUP));
    executeGroup(WATERMARK);
    venue.log.startSegment();
    venue.pollAndSync();
    venue.restart(venue.log.crash());
    venue.completeReplay(WATERMARK + 1, venue.createExecution(WATERMARK));
    venue.sendLogon(0, WATERMARK + 1);
    venue.restart(venue.log.crash());
    assertThat(venue.lastReplayRequest.watermark()).isEqualTo(WATERMARK + 1);
    venue.completeReplay(WATERMARK + 1, venue.createExecution(WATERMARK));
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  @Test
  void acceptsMoreExecutionsThanItKeepsIdsOf() {
    long endSequence = 3_000;
    venue.completeReplay(WATERMARK);
    LongStream.range(WATERMARK, endSequence).forEach(this::executeGroup);
    venue.restart(venue.log.crash());
    venue.completeReplay(
        endSequence,
        LongStream.range(WATERMARK, endSequence)
            .mapToObj(venue::createExecution)
            .toArray(Execution[]::new));
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  private void executeGroup(long sequence) {
    assertThat(venue.requestVote(sequence, 0, 1)).isNull();
    venue.deliver(LEADER, new Confirm(0, sequence));
  }
}
