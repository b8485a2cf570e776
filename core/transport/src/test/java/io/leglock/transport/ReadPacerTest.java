package io.leglock.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadPacerTest {
  private static final long MILLISECOND_NS = 1_000_000;
  private static final long WORK_NS = 10_000;

  private final ReadPacer pacer = new ReadPacer();
  private long nowNs;

  @Test
  void pacesOnlyWhileReadsAreFrequent() {
    pacer.setInterval(MILLISECOND_NS);
    assertThat(measureLastDelayNs(ReadPacer.MIN_READS_PER_MS - 1)).isZero();
    assertThat(measureLastDelayNs(ReadPacer.MIN_READS_PER_MS + 1))
        .isEqualTo(MILLISECOND_NS - WORK_NS);
    assertThat(measureLastDelayNs(1)).isZero();
  }

  @Test
  void aLongIterationIsFollowedByNoSleep() {
    pacer.setInterval(MILLISECOND_NS);
    assertThat(measureLastDelayNs(100)).isPositive();

    assertThat(pacer.startIteration(nowNs + MILLISECOND_NS)).isZero();
  }

  @Test
  void aThreadWithoutAnIntervalNeverSleeps() {
    assertThat(measureLastDelayNs(100)).isZero();
  }

  /** Runs a loop for 100 ms, and returns the delay before its last iteration. */
  private long measureLastDelayNs(int readsPerMs) {
    long gapNs = MILLISECOND_NS / readsPerMs;
    long nextReadNs = nowNs;
    long delayNs = 0;
    for (long endNs = nowNs + 100 * MILLISECOND_NS; nowNs < endNs; nowNs += WORK_NS) {
      delayNs = pacer.startIteration(nowNs);
      for (nowNs += delayNs; nextReadNs <= nowNs; nextReadNs += gapNs) {
        pacer.countRead();
      }
    }
    return delayNs;
  }
}
