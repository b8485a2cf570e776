package io.leglock.runtime.tcp;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrivalClockTest {
  private static final long NS_PER_MS = 1_000_000;

  private final ArrivalClock clock = new ArrivalClock(0);

  @Test
  void inputThatArrivesLateInAPauseIsNotOld() {
    addSample(0, false, 0);
    addSample(0, false, 4_900);
    addSample(300, true, 5_000);
    assertThat(readArrivalMs(300, 0, 5_000)).isEqualTo(4_900);
    addSample(0, true, 5_000);
    assertThat(clock.hasBacklog()).isFalse();
  }

  @Test
  void socketThatIsNeverEmptyDoesNotAge() {
    for (long nowMs = 0; nowMs < 10_000; nowMs += 10) {
      assertThat(readArrivalMs(50_000, 100_000, nowMs)).isEqualTo(Math.max(0, nowMs - 30));
      addSample(100_000, false, nowMs);
    }
  }

  @Test
  void stallCoversTheSendersBufferUntilCongestionEnds() {
    addSample(0, false, 0);
    addSample(100_000, false, 4_900);
    assertThat(readArrivalMs(100_000, 0, 5_000)).isZero();
    addSample(0, true, 5_000);
    assertThat(readArrivalMs(20_000, 0, 5_020)).isZero();
    addSample(0, true, 5_100);
    assertThat(readArrivalMs(300, 0, 5_110)).isEqualTo(5_110);
  }

  @Test
  void burstsOnAnEmptySocketDoNotProlongAStall() {
    addSample(0, false, 0);
    for (long nowMs = 350; nowMs < 700; nowMs += 70) {
      readArrivalMs(40_000, 0, nowMs);
      addSample(0, true, nowMs);
    }
    assertThat(readArrivalMs(40_000, 0, 700)).isEqualTo(700);
  }

  private void addSample(int unreadBytes, boolean isReading, long nowMs) {
    clock.addSample(unreadBytes, isReading, nowMs * NS_PER_MS, nowMs * NS_PER_MS);
  }

  private long readArrivalMs(int byteCount, int unreadBytes, long nowMs) {
    return clock.recordRead(byteCount, unreadBytes, nowMs * NS_PER_MS, nowMs * NS_PER_MS)
        / NS_PER_MS;
  }
}
