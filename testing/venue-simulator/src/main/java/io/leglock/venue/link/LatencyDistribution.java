package io.leglock.venue.link;

import io.leglock.venue.settings.VenueSettings;
import java.util.SplittableRandom;

/** A shifted log-normal distribution, clamped at its 99.9th percentile. */
final class LatencyDistribution {
  /** The 99.9th percentile of the standard normal distribution. */
  private static final double Z_999 = 3.0902;

  private static final int BATCH_SIZE = 512;

  private final double minNs;
  private final double medianExcessNs;
  private final double maxExcessNs;
  private final double sigma;

  /** Sampling in batches keeps the code and tables of the functions in the cache. */
  private final long[] samplesNs = new long[BATCH_SIZE];

  private int sampleIndex;

  LatencyDistribution(VenueSettings.Latency settings) {
    minNs = settings.minMs() * 1e6;
    medianExcessNs = settings.medianMs() * 1e6 - minNs;
    maxExcessNs = settings.maxMs() * 1e6 - minNs;
    sigma = medianExcessNs > 0 ? StrictMath.log(maxExcessNs / medianExcessNs) / Z_999 : 0;
  }

  long sampleNs(SplittableRandom random) {
    if (sampleIndex == 0) {
      for (int index = 0; index < samplesNs.length; index++) {
        samplesNs[index] = computeSampleNs(random);
      }
    }
    long sampleNs = samplesNs[sampleIndex];
    sampleIndex = (sampleIndex + 1) % BATCH_SIZE;
    return sampleNs;
  }

  private long computeSampleNs(SplittableRandom random) {
    // StrictMath gives the same result on every JVM, so a simulation replays from its seed.
    double excessNs = medianExcessNs * StrictMath.exp(sigma * random.nextGaussian());
    return (long) (minNs + Math.min(excessNs, maxExcessNs));
  }
}
