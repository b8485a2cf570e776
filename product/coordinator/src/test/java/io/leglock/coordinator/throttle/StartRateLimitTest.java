package io.leglock.coordinator.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drives the limit with a model of one thread, whose input delay is known 15 ms later. */
class StartRateLimitTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final StartRateLimit limit = new StartRateLimit(1, 49 * MILLISECOND_NS, 0);
  private final ArrayDeque<Double> reportedDelaysMs =
      new ArrayDeque<>(Collections.nCopies(15, 0.0));
  private long nowNs;
  private double queuedCount;
  private double maxDelayMs;

  @ParameterizedTest
  @ValueSource(ints = {3, 50, 400})
  void holdsAnOverloadedThreadAtItsCapacityWithAShortQueue(int capacityPerMs) {
    runLoad(3_000, 3 * capacityPerMs, capacityPerMs);
    assertThat(runLoad(1_000, 3 * capacityPerMs, capacityPerMs))
        .isGreaterThan(0.97 * capacityPerMs);
    assertThat(maxDelayMs).isLessThan(12);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 400})
  void followsAnyRateThatTheThreadCanServe(int offeredPerMs) {
    runLoad(1_000, offeredPerMs, 2 * offeredPerMs);
    assertThat(runLoad(1_000, offeredPerMs, 2 * offeredPerMs)).isEqualTo(offeredPerMs);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50})
  void recoversFromAnOverload(int offeredPerMsInRecovery) {
    runLoad(2_000, 50, 10);
    runLoad(1_000, offeredPerMsInRecovery, 100);
    assertThat(runLoad(100, 50, 100)).isEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 30, 50})
  void doesNotOscillateWhenTheDelayIsKnown40MsLater(int capacityPerMs) {
    reportedDelaysMs.addAll(Collections.nCopies(25, 0.0));
    runLoad(3_000, 2 * capacityPerMs, capacityPerMs);

    assertThat(runLoad(1_000, 2 * capacityPerMs, capacityPerMs))
        .isGreaterThan(0.97 * capacityPerMs);
    assertThat(maxDelayMs).isLessThan(12);
  }

  @Test
  void stallWithoutAStandingDelayLeavesTheRateUnchanged() {
    runLoad(1_000, 50, 100);
    runLoad(500, 0, 100);
    assertThat(runLoad(100, 50, 100)).isEqualTo(50);
  }

  @Test
  void spreadsABurstAtTheThrottlesRate() {
    limit.setMaxRate(30);
    assertThat(runLoad(1, 10_000, 10_000)).isEqualTo(300);
    assertThat(runLoad(100, 10_000, 10_000)).isEqualTo(30);
    assertThat(limit.isAtMaxRate()).isTrue();
  }

  /** Returns the starts per millisecond. */
  private double runLoad(int durationMs, int offeredPerMs, int capacityPerMs) {
    int startCount = 0;
    maxDelayMs = 0;
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (int index = 0; index < offeredPerMs && limit.allowsStart(Priority.NEW_GROUP); index++) {
        limit.countStart();
        startCount++;
        queuedCount++;
      }
      queuedCount = Math.max(0, queuedCount - capacityPerMs);
      maxDelayMs = Math.max(maxDelayMs, queuedCount / capacityPerMs);
      reportedDelaysMs.add(queuedCount / capacityPerMs);
      nowNs += MILLISECOND_NS;
      limit.refillTokens((long) (reportedDelaysMs.remove() * MILLISECOND_NS), nowNs);
    }
    return (double) startCount / durationMs;
  }
}
