package io.leglock.venue.book;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The order flow that makers expect and outside takers add to: Zipf symbols, Pareto quantities. */
final class DemandModel {
  /** The mean of Pareto(minimum 10, exponent 1.5) clamped to 1,000: 10 + 20 * (1 - 0.1). */
  static final double MEAN_LOTS = 28;

  private static final double MIN_LOTS = 10;
  private static final double MAX_LOTS = 1_000;
  private static final double PARETO_EXPONENT = 1.5;

  private final double[] cumulativeWeights;
  private final double totalWeight;

  DemandModel(int symbolCount) {
    cumulativeWeights = new double[symbolCount];
    double weightSum = 0;
    for (int symbol = 0; symbol < symbolCount; symbol++) {
      weightSum += 1.0 / (symbol + 1);
      cumulativeWeights[symbol] = weightSum;
    }
    totalWeight = weightSum;
  }

  double getSymbolShare(int symbol) {
    return 1 / ((symbol + 1) * totalWeight);
  }

  int sampleSymbol(SplittableRandom random) {
    int index = Arrays.binarySearch(cumulativeWeights, random.nextDouble(totalWeight));
    return index < 0 ? -index - 1 : index;
  }

  static long sampleLots(SplittableRandom random) {
    double lots = MIN_LOTS * StrictMath.exp(random.nextExponential() / PARETO_EXPONENT);
    return Math.round(Math.min(lots, MAX_LOTS));
  }
}
