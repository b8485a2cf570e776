package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LogDelayLimitTest {
  private final LogDelayLimit limit = new LogDelayLimit();

  @Test
  void followsTheFastestEntryWithinItsBounds() {
    assertThat(applyEntry(10_000)).isEqualTo(80);
    assertThat(applyEntry(2_000)).isEqualTo(60);
    assertThat(applyEntry(300)).isEqualTo(30);
  }

  @Test
  void queueingDoesNotRaiseTheLimit() {
    applyEntry(1_500);

    assertThat(applyEntry(50_000)).isEqualTo(45);
  }

  /** Returns the resulting limit in milliseconds. */
  private long applyEntry(long delayMicros) {
    limit.onEntryApplied(delayMicros * 1_000);
    return limit.getLimitNs() / 1_000_000;
  }
}
