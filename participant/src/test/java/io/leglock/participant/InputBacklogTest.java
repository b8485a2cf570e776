package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputBacklogTest extends GroupScript {
  private static final int SAMPLE_INTERVAL_MS = 30;

  private long nextSequence = GROUP;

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
  void takesSeparateBacklogsForNoOverload() {
    assertThat(listRefusedDelays(20, 25, 10, 30, 35, 10, 40, 45)).isEmpty();
  }

  @Test
  void repeatsAYesVoteWhileOverloaded() {
    assertThat(listRefusedDelays(17, 18, 19)).containsExactly(19);
    assertThat(venue.requestVote(GROUP, 0, 1)).isNull();
    assertThat(venue.liquidity.heldCount).isEqualTo(2);
  }

  /** Reports each input delay with one RESERVE, and returns those whose RESERVE was refused. */
  private List<Integer> listRefusedDelays(int... delaysMs) {
    List<Integer> refusedDelaysMs = new ArrayList<>();
    long sampleTimeNs = venue.nowNs;
    for (int delayMs : delaysMs) {
      sampleTimeNs += SAMPLE_INTERVAL_MS * ScriptedVenue.NS_PER_MS;
      venue.participant.onInputDelay(delayMs * ScriptedVenue.NS_PER_MS, sampleTimeNs);
      if (venue.requestVote(nextSequence++, 0, 1) == AbortCode.VENUE_REFUSED) {
        refusedDelaysMs.add(delayMs);
      }
    }
    return refusedDelaysMs;
  }
}
