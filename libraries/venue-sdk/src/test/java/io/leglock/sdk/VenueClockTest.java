package io.leglock.sdk;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.runtime.config.VenueConfig;
import org.junit.jupiter.api.Test;

class VenueClockTest {
  private static final long SECOND_NS = 1_000_000_000;

  private final VenueClock clock = new VenueClock(new VenueConfig.Clock(-5_000, 500), SECOND_NS);

  @Test
  void driftAffectsBothClocksAndOffsetOnlyTheWallClock() {
    assertThat(clock.getTimerNs(3 * SECOND_NS)).isEqualTo(3 * SECOND_NS + 1_000_000);
    assertThat(clock.getWallClockErrorNs(3 * SECOND_NS)).isEqualTo(-5 * SECOND_NS + 1_000_000);
  }

  @Test
  void timerClockFollowsOnlyForwardSteps() {
    clock.applyStep(2 * SECOND_NS);
    clock.applyStep(-7 * SECOND_NS);
    assertThat(clock.getTimerNs(SECOND_NS)).isEqualTo(3 * SECOND_NS);
    assertThat(clock.getWallClockErrorNs(SECOND_NS)).isEqualTo(-10 * SECOND_NS);
  }

  @Test
  void changeOfDriftIsContinuousAndRescalesDeadlines() {
    long timerNs = clock.getTimerNs(3 * SECOND_NS);
    clock.updateSettings(new VenueConfig.Clock(-5_000, -500_000), 3 * SECOND_NS);
    assertThat(clock.getTimerNs(3 * SECOND_NS)).isEqualTo(timerNs);
    assertThat(clock.toHostDeadlineNs(timerNs + SECOND_NS, 3 * SECOND_NS)).isEqualTo(5 * SECOND_NS);
  }
}
