package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HedgeTimersTest {
  private static final long MS = 1_000_000;
  private static final long GROUP_INTERVAL_NS = 50_000;
  private static final int GROUP_COUNT = 400_000;
  private static final int WARM_UP_GROUP_COUNT = 100_000;

  private final HedgeTimers timers = new HedgeTimers(50 * MS, this::hedgeIfOverdue);
  private final long[] voteTimesNs = new long[GROUP_COUNT];
  private long nowNs;
  private int hedgeCount;

  @ParameterizedTest
  @CsvSource({"14, 0", "20, 0.25", "30, 0.33", "55, 0.33"})
  void hedgesOnlyTheSlowestThird(int maxVoteMs, double expectedShare) {
    Random random = new Random(1);
    for (int sequence = 0; sequence < GROUP_COUNT; sequence++) {
      nowNs += GROUP_INTERVAL_NS;
      voteTimesNs[sequence] = nowNs + random.nextLong(maxVoteMs * MS);
      timers.startTimer(sequence, 1, nowNs);
      timers.expireTimers(nowNs);
    }
    assertThat((double) hedgeCount / (GROUP_COUNT - WARM_UP_GROUP_COUNT))
        .isCloseTo(expectedShare, within(0.01));
  }

  private void hedgeIfOverdue(long sequence) {
    if (voteTimesNs[(int) sequence] > nowNs) {
      hedgeCount += sequence < WARM_UP_GROUP_COUNT ? 0 : 1;
      timers.recordOverdueReserve();
    }
  }
}
