package io.leglock.client;

import java.util.Random;
import java.util.concurrent.TimeUnit;

/** Exponential delays with jitter, so that the clients of a failed node do not retry in step. */
final class Backoff {
  private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_DOUBLING_COUNT = 16;

  private final long firstDelayNs;
  private final Random random;

  Backoff(long firstDelayNs, Random random) {
    this.firstDelayNs = firstDelayNs;
    this.random = random;
  }

  long computeDelayNs(int attemptCount) {
    int doublingCount = Math.max(0, Math.min(attemptCount - 1, MAX_DOUBLING_COUNT));
    return addJitter(Math.max(firstDelayNs, Math.min(firstDelayNs << doublingCount, MAX_DELAY_NS)));
  }

  long drawDelayNs(long minDelayNs, long maxDelayNs) {
    return minDelayNs + (long) (random.nextDouble() * (double) (maxDelayNs - minDelayNs));
  }

  /** Returns a uniform value from half of {@code delayNs} to all of it. */
  long addJitter(long delayNs) {
    return delayNs - (long) (random.nextDouble() * (double) delayNs / 2);
  }
}
