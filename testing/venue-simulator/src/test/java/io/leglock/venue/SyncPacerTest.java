package io.leglock.venue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SyncPacerTest {
  private static final long TICK_NS = 2_000_000;

  @ParameterizedTest
  @CsvSource({"100000, 100", "1000000, 50", "9000000, 25"})
  void syncsLessOftenOnASlowerDisk(long syncNs, int expectedSyncCount) {
    SyncPacer pacer = new SyncPacer(TICK_NS, 0);
    int syncCount = 0;
    for (int tick = 0; tick < 200; tick++) {
      long delayNs = pacer.getDelayNs(tick * TICK_NS);
      if (delayNs == 0) {
        pacer.recordSync(tick * TICK_NS, syncNs);
        syncCount += tick < 100 ? 0 : 1;
      } else {
        assertThat(delayNs).isBetween(TICK_NS, 4 * TICK_NS);
      }
    }
    assertThat(syncCount).isEqualTo(expectedSyncCount);
  }
}
