package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ContendedVenueTest {
  private static final int OTHER_VENUE = 0;
  private static final int CONTENDED_VENUE = 1;
  private static final int CONFLICT_COUNT = 4;
  private static final long SEQUENCE = CONFLICT_COUNT;
  private static final Confirm CONFIRM = new Confirm(0, SEQUENCE);
  private static final Release RELEASE = new Release(0, SEQUENCE);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void beginGroupAfterConflicts() {
    for (int sequence = 0; sequence < CONFLICT_COUNT; sequence++) {
      beginGroup(sequence);
      assertReserveSent(CONTENDED_VENUE);
      receiveNoVote(CONTENDED_VENUE, sequence);
    }
    beginGroup(SEQUENCE);
    assertReserveSent(OTHER_VENUE);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).isEmpty();
  }

  @Test
  void reservesAfterTheOtherVotes() {
    receiveAllYesVotes();
    assertThat(script.takeVenueMessages(OTHER_VENUE)).containsExactly(CONFIRM);
    script.advanceTime(20);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).containsExactly(CONFIRM);
  }

  @Test
  void reservesAfterAQuarterOfTheLeaseWhichStillCountsFromTheFirstReserve() {
    script.advanceTime(12);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).isEmpty();
    script.advanceTime(1);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE))
        .extracting(message -> ((Reserve) message).leaseLeftMs())
        .containsExactly(36);
    script.receiveYesVote(OTHER_VENUE, SEQUENCE);
    script.lane.nowNs += 36 * ScriptedShard.MILLISECOND_NS;
    script.receiveYesVote(CONTENDED_VENUE, SEQUENCE);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).containsExactly(RELEASE);
  }

  @Test
  void timesTheRepeatOfADeferredReserveFromItsOwnSending() {
    script.advanceTime(13);
    assertReserveSent(CONTENDED_VENUE);
    script.advanceTime(9);
    script.answerLogons();
    script.advanceTime(5);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).isEmpty();
    script.answerLogons();
    script.advanceTime(5);
    assertReserveSent(CONTENDED_VENUE);
  }

  @Test
  void sendsNothingToTheContendedVenueAfterAnotherVotesNo() {
    receiveNoVote(OTHER_VENUE, SEQUENCE);
    script.advanceTime(20);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).isEmpty();
  }

  @Test
  void sendsNoReserveAfterAPauseLongerThanTheLease() {
    script.advanceTime(49);
    assertThat(script.takeVenueMessages(OTHER_VENUE)).containsExactly(RELEASE);
    assertThat(script.takeVenueMessages(CONTENDED_VENUE)).isEmpty();
  }

  @Test
  void reservesAtOnceWhenTheConflictsHaveDecayed() {
    script.advanceTime(1_000);
    script.answerLogons();
    script.commitLog();
    beginGroup(SEQUENCE + 1);
    assertReserveSent(CONTENDED_VENUE);
  }

  private void beginGroup(long sequence) {
    script.discardMessages();
    script.submitGroup(ScriptedShard.createGroup((int) sequence, "basket"));
    script.commitLog();
  }

  private void receiveAllYesVotes() {
    script.receiveYesVote(OTHER_VENUE, SEQUENCE);
    assertReserveSent(CONTENDED_VENUE);
    script.receiveYesVote(CONTENDED_VENUE, SEQUENCE);
    script.commitLog();
  }

  private void receiveNoVote(int venue, long sequence) {
    AbortReason reason = new AbortReason(AbortCode.LIQUIDITY_LOCKED, venue, venue);
    script.receiveFrom(venue, new Vote(0, sequence, reason, List.of()));
  }

  private void assertReserveSent(int venue) {
    assertThat(script.takeVenueMessages(venue)).singleElement().isInstanceOf(Reserve.class);
  }
}
