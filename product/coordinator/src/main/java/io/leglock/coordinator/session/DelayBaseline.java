package io.leglock.coordinator.session;

/**
 * Splits a link's round trip into a baseline, which no refusal can shorten, and a queue. The queue
 * may take a seventh of the lease.
 *
 * <p>A lasting rise in latency looks like a queue, but only a queue grows with the load. So while a
 * limit is in force, a periodic probe takes the recent delay as the baseline. The probe fails as
 * soon as a queue builds on top of that.
 */
final class DelayBaseline {
  private static final double QUEUE_SHARE = 1.0 / 7;
  private static final int INITIAL_SAMPLE_COUNT = 4;
  private static final int INTERVALS_TO_FIRST_PROBE = 8;
  private static final int INTERVALS_BETWEEN_PROBES = 48;
  private static final double FAST_GAIN = 1.0 / 2;
  private static final double DECAY_GAIN = 1.0 / 16;
  private static final double SLOW_GAIN = 1.0 / 74;

  private final double leaseNs;
  private double baselineNs;
  private double probeBaselineNs;
  private double recentNs;
  private int initialSampleCount;
  private int intervalsUntilProbe;

  DelayBaseline(long leaseNs) {
    this.leaseNs = (double) leaseNs;
  }

  /** Starts from the mean of a leadership's first samples, and ignores later ones. */
  void recordInitialDelay(long delayNs) {
    if (initialSampleCount < INITIAL_SAMPLE_COUNT && delayNs < leaseNs) {
      baselineNs += (delayNs - baselineNs) / ++initialSampleCount;
      recentNs = baselineNs;
    }
  }

  /** Returns the queueing delay of an interval, as a multiple of the target. */
  double recordInterval(long delayNs, boolean isLimited) {
    if (delayNs < leaseNs) {
      recentNs += FAST_GAIN * (delayNs - recentNs);
    }
    if (recentNs < baselineNs) {
      baselineNs += DECAY_GAIN * (recentNs - baselineNs);
    } else if (!isLimited) {
      baselineNs += SLOW_GAIN * (recentNs - baselineNs);
    }
    if (!isLimited) {
      intervalsUntilProbe = INTERVALS_TO_FIRST_PROBE;
      probeBaselineNs += SLOW_GAIN * (recentNs - probeBaselineNs);
    } else if (--intervalsUntilProbe == 0) {
      intervalsUntilProbe = INTERVALS_BETWEEN_PROBES;
      // Half of the target queue remains, so that the rate rises gently.
      probeBaselineNs = recentNs - QUEUE_SHARE * leaseNs / 2;
    } else if (computeQueueRatio(delayNs) > 1) {
      probeBaselineNs = baselineNs;
    }
    return computeQueueRatio(delayNs);
  }

  double computeQueueRatio(long delayNs) {
    double referenceNs = Math.max(baselineNs, probeBaselineNs);
    return Math.max(0, delayNs - referenceNs) / (QUEUE_SHARE * leaseNs);
  }
}
