package io.leglock.harness.run;

import io.leglock.harness.load.LoadGenerator;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The duration of one stage of the committed groups, in milliseconds. */
record StageLatency(double mean, double p99) {
  private static final Pattern SERIES =
      Pattern.compile(
          "leglock_"
              + StageHistogram.NAME
              + "_(?:sum|bucket)\\{stage=\"(\\w+)\"(?:,le=\"(.+)\")?}");

  /** Returns the stages in order, from the Prometheus series of every process. */
  static Map<String, StageLatency> computeStages(
      LoadGenerator.SendLagMs sendLag, List<Map<String, Double>> processMetrics) {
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
    stages.put("send_lag", ofMicros(sendLag.mean() * 1_000, sendLag.p99() * 1_000));
    for (Stage stage : Stage.values()) {
      NavigableMap<Double, Double> buckets = bucketsByStage.get(stage.getLabel());
      if (buckets != null) {
        double count = buckets.lastEntry().getValue();
        stages.put(
            stage.getLabel(),
            ofMicros(
                sumMicrosByStage.getOrDefault(stage.getLabel(), 0.0) / count,
                interpolateRank(buckets, 0.99 * count)));
      }
    }
    return stages;
  }

  private static StageLatency ofMicros(double meanMicros, double p99Micros) {
    return new StageLatency(Math.rint(meanMicros / 10) / 100, Math.rint(p99Micros / 10) / 100);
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
