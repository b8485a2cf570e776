package io.leglock.gateway.monitor;

import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.RecentCounts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/**
 * The mean duration of one {@link Stage} of the committed groups of the last seconds.
 *
 * @param slowestProcess the node or gateway that measured the highest mean, {@code slowestMeanMs}
 */
public record StageReport(
    String stage, double meanMs, String slowestProcess, double slowestMeanMs) {
  /** Returns the stages that have a sample, in their order. */
  static List<StageReport> listStages(Map<String, NodeStatus> statusesByName) {
    List<NodeStatus.Sample> allSamples = new ArrayList<>();
    Map<String, Map<String, Double>> meansByProcess = new TreeMap<>();
    statusesByName.forEach(
        (name, status) -> {
          if (!ProcessConfig.getRoleOf(name).equals("venue")) {
            allSamples.addAll(status.recentCounts());
            meansByProcess.put(name, computeMeansByStage(status.recentCounts()));
          }
        });
    Map<String, Double> clusterMeans = computeMeansByStage(allSamples);
    List<StageReport> reports = new ArrayList<>();
    for (Stage stage : Stage.values()) {
      String label = stage.getLabel();
      Double meanMs = clusterMeans.get(label);
      if (meanMs != null) {
        Map<String, Double> means = new TreeMap<>();
        meansByProcess.forEach((name, stages) -> means.put(name, stages.getOrDefault(label, -1.0)));
        Map.Entry<String, Double> slowest =
            Collections.max(means.entrySet(), Map.Entry.comparingByValue());
        reports.add(new StageReport(label, meanMs, slowest.getKey(), slowest.getValue()));
      }
    }
    return reports;
  }

  private static Map<String, Double> computeMeansByStage(List<NodeStatus.Sample> samples) {
    return new RecentCounts(samples)
        .computeMeansMs(StageHistogram.NAME + "_sum", StageHistogram.NAME + "_bucket", "stage");
  }

  public String formatText() {
    return String.format(
        Locale.ROOT, "%s %.1f ms (%.1f at %s)", stage, meanMs, slowestMeanMs, slowestProcess);
  }
}
