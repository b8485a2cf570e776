package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.lock.BallotSchedule;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BallotStaggerTest {
  private static final long MS = 1_000_000;

  @Test
  void secondVenueWaitsForTheFirstVenuesPrepareToLeaveASlowDisk() {
    BallotSchedule first = new BallotSchedule(0, 100 * MS, new Random(1), 0);
    BallotSchedule second = new BallotSchedule(1, 100 * MS, new Random(1), 0);
    assertThat(first.isDue(150 * MS)).isTrue();
    assertThat(second.isDue(350 * MS)).isFalse();
    assertThat(second.isDue(380 * MS)).isTrue();
  }
}
