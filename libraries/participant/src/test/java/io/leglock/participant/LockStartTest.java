package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static io.leglock.participant.ScriptedVenue.NS_PER_MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a yes vote says about the start and the TTL of its lock. */
class LockStartTest {
  private static final long LEADER_OFFSET_NS = 86_400_000 * NS_PER_MS;

  private final ScriptedVenue venue = new ScriptedVenue(0);
  private long nextSequence;
  private long clockId = 7;

  @Test
  void losesOnlyTheFastestTransitAndTheDrift() {
    assertThat(measureErrorMicros(9)).isEqualTo(9_000);
    assertThat(measureErrorMicros(2)).isEqualTo(2_000);
    venue.nowNs += 100 * NS_PER_MS;
    assertThat(measureErrorMicros(30)).isEqualTo(2_200);
  }

  @Test
  void usesNoSampleOlderThanOneSecond() {
    measureErrorMicros(2);
    venue.nowNs += 1_100 * NS_PER_MS;
    assertThat(measureErrorMicros(30)).isEqualTo(30_000);
  }

  @Test
  void usesNoSampleOfAnotherClock() {
    measureErrorMicros(2);
    clockId++;
    assertThat(measureErrorMicros(30)).isEqualTo(30_000);
  }

  @Test
  void usesNoSampleFromBeforeAClockStep() {
    measureErrorMicros(2);
    venue.participant.onClockChange(/* driftPpm= */ 0);
    assertThat(measureErrorMicros(30)).isEqualTo(30_000);
  }

  @Test
  void takesNoSampleOnAClockThatRunsTooFast() {
    venue.participant.onClockChange(/* driftPpm= */ 1_001);
    measureErrorMicros(2);
    assertThat(measureErrorMicros(30)).isEqualTo(30_000);
  }

  @Test
  void takesNoSampleAtAMessageTimeThatPrecedesAPause() {
    long timeBeforePauseNs = venue.nowNs;
    venue.nowNs += 40 * NS_PER_MS;
    venue.participant.onMessage(LEADER, createReserve(nextSequence++, 2), timeBeforePauseNs);
    venue.pollAndSync();
    assertThat(measureErrorMicros(30)).isEqualTo(2_000);
  }

  @Test
  void answersASecondCopyWithTheStartAndTheTtlOfTheFirst() {
    venue.participant.setGrantedTtlMs(80);
    Vote first = (Vote) venue.deliver(LEADER, createReserve(0, 2)).get(0);
    venue.participant.setGrantedTtlMs(200);
    venue.nowNs += 20 * NS_PER_MS;
    assertThat(first.grantedTtlMs()).isEqualTo(80);
    assertThat(venue.deliver(LEADER, createReserve(0, 1))).containsExactly(first);
  }

  @Test
  void endsEachLockAtTheTtlThatItWasGranted() {
    for (int ttlMs : List.of(120, 20, LeaseTerms.CLUSTER_TTL)) {
      venue.participant.setGrantedTtlMs(ttlMs);
      measureErrorMicros(1);
    }
    long startMicros = venue.nowNs / 1_000;
    venue.advanceMs(130);

    assertThat(venue.readLedger())
        .filteredOn(event -> event.event() == LockEvent.RESERVED)
        .extracting(LedgerEvent::grantedTtlMs)
        .containsExactly(120, 20, LeaseTerms.CLUSTER_TTL);
    assertThat(venue.readLedger())
        .filteredOn(event -> event.event() == LockEvent.IN_DOUBT)
        .extracting(event -> event.sequence() + " at " + (event.hostMicros() - startMicros))
        .containsExactly("1 at 20000", "2 at 50000", "0 at 120000");
  }

  /** Returns by how much the reported start of a new lock precedes its true start. */
  private long measureErrorMicros(int transitMs) {
    Vote vote = (Vote) venue.deliver(LEADER, createReserve(nextSequence++, transitMs)).get(0);
    return (venue.nowNs + LEADER_OFFSET_NS - vote.lockStartNs()) / 1_000;
  }

  private Reserve createReserve(long sequence, int transitMs) {
    long sentNs = venue.nowNs + LEADER_OFFSET_NS - transitMs * NS_PER_MS;
    return new Reserve(
        0,
        sequence,
        venue.createOrder(sequence),
        ScriptedVenue.TTL_MS,
        sentNs,
        ScriptedVenue.LEASE_MS,
        List.of(0, 1),
        clockId);
  }
}
