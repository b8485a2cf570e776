package io.leglock.venue.link;

import io.leglock.venue.settings.VenueSettings;
import java.util.SplittableRandom;

/** A shifted log-normal distribution, clamped at its 99.9th percentile. */
final class LatencyDistribution {
  /** The 99.9th percentile of the standard normal distribution. */
  private static final double Z_999 = 3.0902;

  /** Each interval has a probability of 0.1%, so the last one holds exactly the clamped delays. */
  private static final int INTERVAL_COUNT = 1_000;

  private static final double[] NORMAL_QUANTILES = computeNormalQuantiles();

  private final double[] quantilesNs = new double[INTERVAL_COUNT + 1];

  LatencyDistribution(VenueSettings.Latency settings) {
    double minNs = settings.minMs() * 1e6;
    double medianExcessNs = settings.medianMs() * 1e6 - minNs;
    double maxExcessNs = settings.maxMs() * 1e6 - minNs;
    // StrictMath gives the same result on every JVM, so a simulation replays from its seed.
    double sigma = medianExcessNs > 0 ? StrictMath.log(maxExcessNs / medianExcessNs) / Z_999 : 0;
    for (int index = 1; index < INTERVAL_COUNT; index++) {
      double excessNs = medianExcessNs * StrictMath.exp(sigma * NORMAL_QUANTILES[index]);
      quantilesNs[index] = minNs + Math.min(excessNs, maxExcessNs);
    }
    quantilesNs[0] = quantilesNs[1];
    quantilesNs[INTERVAL_COUNT] = quantilesNs[INTERVAL_COUNT - 1];
  }

  /** Interpolates between two quantiles. */
  long sampleNs(SplittableRandom random) {
    double position = random.nextDouble(INTERVAL_COUNT);
    int index = (int) position;
    double widthNs = quantilesNs[index + 1] - quantilesNs[index];
    return (long) (quantilesNs[index] + (position - index) * widthNs);
  }

  /** Inverts the standard normal CDF by Newton's method, starting from the previous quantile. */
  private static double[] computeNormalQuantiles() {
    double[] quantiles = new double[INTERVAL_COUNT];
    double z = -Z_999;
    for (int index = 1; index < INTERVAL_COUNT; index++) {
      double probability = (double) index / INTERVAL_COUNT;
      for (int iteration = 0; iteration < 5; iteration++) {
        z -= (computeNormalCdf(z) - probability) / computeNormalDensity(z);
      }
      quantiles[index] = z;
    }
    return quantiles;
  }

  /** Sums the power series, which converges quickly in the table's range of {@code z}. */
  private static double computeNormalCdf(double z) {
    double sum = 0;
    double term = z;
    for (int divisor = 3; Math.abs(term) > 1e-12; divisor += 2) {
      sum += term;
      term *= z * z / divisor;
    }
    return 0.5 + sum * computeNormalDensity(z);
  }

  private static double computeNormalDensity(double z) {
    return StrictMath.exp(-z * z / 2) / StrictMath.sqrt(2 * Math.PI);
  }
}
