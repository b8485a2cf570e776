package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputBacklogTest extends GroupScript {
  private static final int SAMPLE_INTERVAL_MS = 30;

  private long nextSequence = GROUP;
  private long leaderClockOffsetMs = 86_400_000;
  private long clockId;

  @Test
  void refusesOnlyEndedLeasesWhileABacklogDrains() {
    assertThat(listRefusedDelays(20, 60, 49, 48, 30, 20, 10)).containsExactly(60, 49);
  }

  @Test
  void refusesHighDelaysFromOneTtlOfGrowthUntilTheDelayIsNormal() {
    assertThat(listRefusedDelays(10, 17, 18, 19, 16, 20, 5, 21)).containsExactly(19, 20);
  }

  @Test
  void refusesHighDelaysThatLastThreeTtls() {
    assertThat(listRefusedDelays(40, 39, 38, 37, 36, 35, 34)).containsExactly(34);
  }

  @Test
  void doesNotTreatSeparateBacklogsAsOverload() {
    assertThat(listRefusedDelays(20, 25, 10, 30, 35, 10, 40, 45)).isEmpty();
  }

  @Test
  void repeatsAYesVoteWhileOverloaded() {
    assertThat(listRefusedDelays(17, 18, 19)).containsExactly(19);
    assertThat(venue.requestVote(GROUP, 0, 1)).isNull();
    assertThat(venue.liquidity.heldCount).isEqualTo(2);
  }

  @Test
  void countsTheTimeBeforeArrivalOnlyDuringABacklog() {
    assertThat(isReserveRefused(8, 0)).isFalse();
    venue.nowNs += 60 * ScriptedVenue.NS_PER_MS;

    assertThat(isReserveRefused(8 + 60, 5)).isFalse();
    // The worst drift takes 0.12 ms off each age.
    assertThat(isReserveRefused(8 + 40, 10)).isTrue();
    assertThat(isReserveRefused(8 + 39, 10)).isFalse();
  }

  @Test
  void adaptsToAClockStep() {
    assertThat(isReserveRefused(0, 0)).isFalse();
    leaderClockOffsetMs -= 20;
    assertThat(listRefusedDelays(10, 40, 10)).containsExactly(40);
    venue.participant.onClockChange(/* driftPpm= */ 0);
    assertThat(listRefusedDelays(10, 41)).isEmpty();
  }

  @Test
  void comparesNoClocksOfDifferentLeaders() {
    assertThat(isReserveRefused(0, 0)).isFalse();
    leaderClockOffsetMs -= 5_000;
    clockId++;
    assertThat(isReserveRefused(0, 10)).isFalse();
  }

  private boolean isReserveRefused(int transitMs, int inputDelayMs) {
    long sentMs =
        venue.nowNs / ScriptedVenue.NS_PER_MS + leaderClockOffsetMs - transitMs - inputDelayMs;
    long sequence = nextSequence++;
    Reserve reserve =
        new Reserve(
            0,
            sequence,
            venue.createOrder(sequence),
            ScriptedVenue.TTL_MS,
            sentMs * ScriptedVenue.NS_PER_MS,
            ScriptedVenue.LEASE_MS,
            List.of(0, 1),
            clockId);
    venue.participant.onInputDelay(inputDelayMs * ScriptedVenue.NS_PER_MS, venue.nowNs);
    Vote vote = (Vote) venue.deliver(LEADER, reserve).get(0);
    return vote.refusal() != null && vote.refusal().code() == AbortCode.VENUE_REFUSED;
  }

  /** Reports each input delay with one RESERVE, and returns those whose RESERVE was refused. */
  private List<Integer> listRefusedDelays(int... delaysMs) {
    List<Integer> refusedDelaysMs = new ArrayList<>();
    for (int delayMs : delaysMs) {
      venue.nowNs += SAMPLE_INTERVAL_MS * ScriptedVenue.NS_PER_MS;
      if (isReserveRefused(0, delayMs)) {
        refusedDelaysMs.add(delayMs);
      }
    }
    return refusedDelaysMs;
  }
}
