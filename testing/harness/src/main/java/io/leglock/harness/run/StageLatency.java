package io.leglock.harness.run;

import io.leglock.harness.load.LoadGenerator;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.DoubleUnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The duration of one stage of the committed groups, in milliseconds.
 *
 * @param limit the least mean on this hardware: the injected delay, one idle round trip for each
 *     exchange, and {@link #SYNC_MS} for each sync that the protocol requires
 */
record StageLatency(double mean, double p50, double p99, double limit) {
  private static final double SYNC_MS = 0.5;
  private static final Pattern SERIES =
      Pattern.compile(
          "leglock_"
              + StageHistogram.NAME
              + "_(?:sum|bucket)\\{stage=\"(\\w+)\"(?:,le=\"(.+)\")?}");

  /**
   * Returns the stages in order, from the Prometheus series of every process.
   *
   * @param gatewayRoundTripMs 0 if the gateways are part of the nodes
   */
  static Map<String, StageLatency> computeStages(
      List<Map<String, Double>> processMetrics, double roundTripMs, double gatewayRoundTripMs) {
    Map<String, Double> sumMicrosByStage = new HashMap<>();
    Map<String, NavigableMap<Double, Double>> bucketsByStage = new HashMap<>();
    for (Map<String, Double> metrics : processMetrics) {
      metrics.forEach(
          (name, value) -> {
            Matcher series = SERIES.matcher(name);
            if (!series.matches()) {
              return;
            }
            if (series.group(2) == null) {
              sumMicrosByStage.merge(series.group(1), value, Double::sum);
            } else {
              bucketsByStage
                  .computeIfAbsent(series.group(1), unused -> new TreeMap<>())
                  .merge(
                      Double.valueOf(series.group(2).replace("+Inf", "Infinity")),
                      value,
                      Double::sum);
            }
          });
    }
    Map<String, StageLatency> stages = new LinkedHashMap<>();
    BiConsumer<String, DoubleUnaryOperator> addStage =
        (label, computeLimitMs) -> {
          NavigableMap<Double, Double> buckets = bucketsByStage.get(label);
          if (buckets != null) {
            double count = buckets.lastEntry().getValue();
            double meanMs = sumMicrosByStage.getOrDefault(label, 0.0) / count / 1_000;
            stages.put(
                label,
                ofMs(
                    meanMs,
                    interpolateRank(buckets, 0.5 * count) / 1_000,
                    interpolateRank(buckets, 0.99 * count) / 1_000,
                    computeLimitMs.applyAsDouble(meanMs)));
          }
        };
    addStage.accept(LoadGenerator.SEND_LAG_STAGE, meanMs -> 0);
    for (Stage stage : Stage.values()) {
      addStage.accept(
          stage.getLabel(),
          meanMs ->
              switch (stage) {
                case CLIENT, VOTE_NETWORK, CONFIRM_NETWORK -> roundTripMs;
                case GATEWAY -> gatewayRoundTripMs;
                case BEGIN_LOG, DECISION_LOG, OUTCOME_LOG -> roundTripMs + SYNC_MS;
                case VOTE_FSYNC, CONFIRM_FSYNC -> SYNC_MS;
                case VOTE_INJECTED, CONFIRM_INJECTED -> meanMs;
                case QUEUE, VOTE_ENGINE, CONFIRM_ENGINE, ARCHIVE_SYNC -> 0;
              });
    }
    return stages;
  }

  /** Returns the sums of the stages' means and limits. */
  static Map<String, Double> sumStages(Collection<StageLatency> stages) {
    Map<String, Double> sums = new LinkedHashMap<>();
    sums.put("mean", roundMs(stages.stream().mapToDouble(StageLatency::mean).sum()));
    sums.put("limit", roundMs(stages.stream().mapToDouble(StageLatency::limit).sum()));
    return sums;
  }

  private static StageLatency ofMs(double mean, double p50, double p99, double limit) {
    return new StageLatency(roundMs(mean), roundMs(p50), roundMs(p99), roundMs(limit));
  }

  private static double roundMs(double ms) {
    return Math.rint(100 * ms) / 100;
  }

  /** {@code buckets} maps each upper bound to its cumulative count. */
  private static double interpolateRank(NavigableMap<Double, Double> buckets, double rank) {
    double lowerBound = 0;
    double lowerCount = 0;
    for (Map.Entry<Double, Double> bucket : buckets.headMap(Double.POSITIVE_INFINITY).entrySet()) {
      if (bucket.getValue() >= rank) {
        return lowerBound
            + (bucket.getKey() - lowerBound)
                * (rank - lowerCount)
                / (bucket.getValue() - lowerCount);
      }
      lowerBound = bucket.getKey();
      lowerCount = bucket.getValue();
    }
    return lowerBound;
  }
}
