package io.leglock.harness.load;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Draws index {@code i} with probability proportional to {@code 1 / (i + 1)}. Immutable. */
final class ZipfSampler {
  private final int[] indexes;
  private final double[] cumulative;
  private final double totalWeight;

  /** For each equal slice of the unit interval, the index at which the search starts. */
  private final int[] guide;

  ZipfSampler(int count) {
    this(IntStream.range(0, count).toArray());
  }

  /** Draws only from {@code indexes}. */
  ZipfSampler(int[] indexes) {
    this.indexes = indexes;
    int count = indexes.length;
    cumulative = new double[count];
    guide = new int[count];
    double sum = 0;
    for (int index = 0; index < count; index++) {
      sum += getWeight(indexes[index]);
      cumulative[index] = sum;
    }
    totalWeight = sum;
    int slice = 0;
    for (int index = 0; index < count; index++) {
      cumulative[index] /= sum;
      while (slice < count && (double) slice / count < cumulative[index]) {
        guide[slice++] = index;
      }
    }
  }

  static double getWeight(int index) {
    return 1.0 / (index + 1);
  }

  double getTotalWeight() {
    return totalWeight;
  }

  int drawIndex(SplittableRandom random) {
    double quantile = random.nextDouble();
    int index = guide[(int) (quantile * guide.length)];
    while (cumulative[index] <= quantile) {
      index++;
    }
    return indexes[index];
  }
}
