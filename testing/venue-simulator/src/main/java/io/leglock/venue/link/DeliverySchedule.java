package io.leglock.venue.link;

import io.leglock.venue.settings.VenueSettings;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * Chooses the tick on which each message of one direction is delivered: one of the two around its
 * sampled time, in a way that leaves the mean delay unchanged.
 */
final class DeliverySchedule {
  private static final int MAX_EXCESS_TICKS = 4_096;
  private static final int SAMPLES_PER_DRAW = 512;

  private final TickGrid ticks;
  private final SplittableRandom random;
  private final SplittableRandom roundingRandom;

  /** Drawn together, since the distribution's table leaves a quiet venue's cache in each tick. */
  private final long[] samplesNs = new long[SAMPLES_PER_DRAW];

  private int nextSampleIndex = SAMPLES_PER_DRAW;
  private VenueSettings.Latency settings;
  private LatencyDistribution distribution;
  private long minDelayNs;
  private long episodeEndNs = Long.MIN_VALUE;
  private long episodeDelayNs;
  private int episodeOffsetNs;
  private int excessTickCount;
  private long lastDueNs = Long.MIN_VALUE;

  DeliverySchedule(VenueSettings.Latency settings, TickGrid ticks, SplittableRandom random) {
    this.settings = settings;
    this.distribution = new LatencyDistribution(settings);
    this.ticks = ticks;
    this.random = random;
    this.roundingRandom = random.split();
  }

  void updateSettings(VenueSettings.Latency newSettings) {
    settings = newSettings;
    distribution = new LatencyDistribution(newSettings);
    episodeEndNs = Long.MIN_VALUE;
    nextSampleIndex = SAMPLES_PER_DRAW;
  }

  /** Rounds no delay down to less than {@code delayNs}. */
  void setMinDelayNs(long delayNs) {
    minDelayNs = delayNs;
  }

  boolean hasDelay() {
    return settings.medianMs() > 0;
  }

  long computeDueNs(long sentNs) {
    if (settings.episodeMs() == 0) {
      return roundToTick(sentNs, takeSampleNs(), roundingRandom.nextInt(ticks.getTickNs()));
    }
    if (sentNs >= episodeEndNs) {
      episodeEndNs = sentNs + (long) (settings.episodeMs() * 1e6 * random.nextDouble(0.5, 1.5));
      episodeDelayNs = distribution.sampleNs(random);
      episodeOffsetNs = roundingRandom.nextInt(ticks.getTickNs());
    }
    lastDueNs = Math.max(lastDueNs, roundToTick(sentNs, episodeDelayNs, episodeOffsetNs));
    return lastDueNs;
  }

  private long takeSampleNs() {
    if (nextSampleIndex == SAMPLES_PER_DRAW) {
      Arrays.setAll(samplesNs, unused -> distribution.sampleNs(random));
      nextSampleIndex = 0;
    }
    return samplesNs[nextSampleIndex++];
  }

  /**
   * Subtracts {@code offsetNs}, a random part of a tick, which rounding up adds back on average. A
   * message cannot round down to a past tick, so a later message rounds down in its place.
   */
  private long roundToTick(long sentNs, long delayNs, int offsetNs) {
    long laterTickNs = ticks.roundUp(sentNs + delayNs);
    long earlierTickNs = laterTickNs - ticks.getTickNs();
    if (sentNs + delayNs - offsetNs <= earlierTickNs) {
      excessTickCount = Math.min(excessTickCount + 1, MAX_EXCESS_TICKS);
    }
    if (excessTickCount == 0 || earlierTickNs < sentNs + minDelayNs) {
      return laterTickNs;
    }
    excessTickCount--;
    return earlierTickNs;
  }
}
