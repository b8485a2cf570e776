package io.leglock.protocol.actor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopMeterTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final LoopMeter meter = new LoopMeter();
  private long nowNs = 1_000 * MILLISECOND_NS;

  @Test
  void threadThatNeverSleepsReportsTwoIterations() {
    assertThat(runIterations(200, 0, 5_000)).isBetween(9 * MILLISECOND_NS, 10 * MILLISECOND_NS);
  }

  @Test
  void threadThatStillSleepsReportsNothingDespiteLongIterations() {
    assertThat(runIterations(200, 3_000, 10_000)).isZero();
  }

  @Test
  void busyThreadWithShortIterationsReportsLittle() {
    assertThat(runIterations(5_000, 0, 100)).isBetween(1L, MILLISECOND_NS / 5);
  }

  @Test
  void onePauseOfAHalfBusyThreadReportsNothing() {
    runIterations(500, 500, 500);
    assertThat(runIterations(1, 0, 100_000)).isZero();
  }

  @Test
  void delayEndsSoonAfterTheOverload() {
    runIterations(200, 0, 10_000);
    assertThat(runIterations(25, 500, 500)).isZero();
  }

  /** Returns the standing delay after the last iteration. */
  private long runIterations(int count, long sleepMicros, long busyMicros) {
    long delayNs = 0;
    for (int index = 0; index < count; index++) {
      nowNs += sleepMicros * 1_000;
      meter.onEvent(nowNs);
      nowNs += busyMicros * 1_000;
      meter.onEvent(nowNs);
      delayNs = meter.finishIteration(nowNs);
    }
    return delayNs;
  }
}
