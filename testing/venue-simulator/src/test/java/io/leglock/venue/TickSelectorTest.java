package io.leglock.venue;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TickSelectorTest {
  private static final long IDLE_SYNC_NS = 250_000;

  private final TickSelector selector = new TickSelector();

  @ParameterizedTest
  @ValueSource(longs = {100_000, 1_500_000, 3_000_000})
  void keepsTheShortTickOnADiskWithoutAQueue(long syncNs) {
    assertThat(recordSyncs(1_000, syncNs)).isEqualTo(SimulatedVenue.TICK_NS);
  }

  @Test
  void ignoresOneSlowSync() {
    recordSyncs(100, IDLE_SYNC_NS);
    assertThat(recordSyncs(1, 1_000_000_000)).isEqualTo(SimulatedVenue.TICK_NS);
  }

  @Test
  void lengthensTheTickUntilTheQueueHasGone() {
    recordSyncs(100, IDLE_SYNC_NS);
    assertThat(recordSyncs(300, 1_200_000)).isEqualTo(4_000_000);
    assertThat(recordSyncs(500, 750_000)).isEqualTo(4_000_000);
    assertThat(recordSyncs(300, 1_500_000)).isEqualTo(6_000_000);
    assertThat(recordSyncs(300, 50_000_000)).isEqualTo(TickSelector.MAX_TICK_NS);
    assertThat(recordSyncs(450, 1_030_000)).isEqualTo(6_000_000);
    assertThat(recordSyncs(100, IDLE_SYNC_NS)).isEqualTo(SimulatedVenue.TICK_NS);
  }

  private int recordSyncs(int syncCount, long durationNs) {
    int tickNs = 0;
    for (int index = 0; index < syncCount; index++) {
      tickNs = selector.recordSync(durationNs);
    }
    return tickNs;
  }
}
