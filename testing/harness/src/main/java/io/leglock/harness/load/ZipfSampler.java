package io.leglock.harness.load;

import java.util.SplittableRandom;

/** Draws index {@code i} with probability proportional to {@code 1 / (i + 1)}. Immutable. */
final class ZipfSampler {
  private final double[] cumulative;

  /** For each equal slice of the unit interval, the index at which the search starts. */
  private final int[] guide;

  ZipfSampler(int count) {
    cumulative = new double[count];
    guide = new int[count];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += 1.0 / (index + 1);
      cumulative[index] = sum;
    }
    int slice = 0;
    for (int index = 0; index < count; index++) {
      cumulative[index] /= sum;
      while (slice < count && (double) slice / count < cumulative[index]) {
        guide[slice++] = index;
      }
    }
  }

  int drawIndex(SplittableRandom random) {
    double quantile = random.nextDouble();
    int index = guide[(int) (quantile * guide.length)];
    while (cumulative[index] <= quantile) {
      index++;
    }
    return index;
  }
}
