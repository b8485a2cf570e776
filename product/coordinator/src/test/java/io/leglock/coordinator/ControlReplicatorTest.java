package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.VENUE_COUNT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A halt, close or drop is confirmed once the venues have stored the sequence number after it. */
class ControlReplicatorTest {
  private final ScriptedShard script = new ScriptedShard();

  /** Has every venue answer its RELEASEs, and returns the highest sequence number among them. */
  static long answerReleases(ScriptedShard script) {
    long highestSequence = -1;
    script.advanceTime(1);
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      for (Message message : script.takeVenueMessages(venue)) {
        if (message instanceof Release release) {
          highestSequence = Math.max(highestSequence, release.sequence());
          script.receiveFrom(venue, new Resolved(0, release.sequence(), Verdict.ABORT, 0));
        }
      }
    }
    script.advanceTime(1);
    return highestSequence;
  }

  @Test
  void haltWaitsForEveryReachableVenueAlthoughAnOpenGroupHoldsTheWatermark() {
    script.electLeader().submitGroup(createGroup(0, "open"));
    script.commitLog();
    script.discardMessages();
    haltAllAccounts();
    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 1));

    script.receiveFrom(0, new Resolved(0, 1, Verdict.ABORT, 0));
    script.receiveFrom(1, new Resolved(0, 1, Verdict.ABORT, 0));
    script.receiveFrom(2, new Resolved(0, 0, Verdict.ABORT, 0));
    script.advanceTime(1);
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    script.shard.onVenueDisconnect(2);
    script.advanceTime(1);
    assertThat(takeHaltReply().isConfirmed()).isTrue();
  }

  @Test
  void haltAppliesAtOnceAndStaysUnconfirmedWithoutAVenue() {
    script.electLeader();
    haltAllAccounts();
    script.submitGroup(createGroup(0, "halted"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.HALTED);

    script.advanceTime(3_000);

    assertThat(takeHaltReply())
        .isEqualTo(new HaltReply(1, List.of(new Halt(-1, 1)), List.of(), 1, false, List.of()));
  }

  @Test
  void haltThatOnlyOneOfThreeVenuesHasStoredIsUnconfirmed() {
    script.electLeader().commitLog();
    haltAllAccounts();
    script.receiveFrom(0, new Resolved(0, 0, Verdict.ABORT, 0));
    script.advanceTime(3_000);

    assertThat(takeHaltReply().isConfirmed()).isFalse();
  }

  @Test
  void venueGetsNoMarkerBeforeItsVerificationIsApplied() {
    script.startNextTerm();
    haltAllAccounts();

    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.advanceTime(100);
    assertThat(script.takeVenueMessages(0)).isEmpty();

    script.commitLog();
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.advanceTime(100);
    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 0));
  }

  @Test
  void repeatedCloseIsNotConfirmedByTheStateOfItsDate() {
    script.electLeader().commitLog();
    TradeDateChange close = new TradeDateChange(20_822, TradeDateStatus.State.CLOSED, 0);
    for (int copy = 0; copy < 2; copy++) {
      script.shard.changeTradeDate(script.createRequester(), new TradeDateRequest(1, 0, close, 0));
      script.commitLog();
    }
    script.advanceTime(3_000);

    assertThat(script.takeMessages(CLIENT))
        .map(reply -> ((TradeDateReply) reply).isConfirmed())
        .containsExactly(false, false);
  }

  private void haltAllAccounts() {
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(1, 0, HaltRequest.Action.ON, new Halt(-1, 0), 0, ""));
    script.commitLog();
    script.advanceTime(1);
  }

  private HaltReply takeHaltReply() {
    List<Message> replies = script.takeMessages(CLIENT);
    assertThat(replies).hasSize(1);
    return (HaltReply) replies.get(0);
  }
}
