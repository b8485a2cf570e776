package io.leglock.harness.run;

import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.monitor.PrometheusText;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Sums the increase of the counters and histograms of each process on this host, across restarts.
 * Thread-safe.
 */
final class CounterCollector {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private static final Pattern CUMULATIVE_SERIES =
      Pattern.compile("^\\w+_(total|bucket|sum|count)\\b");

  /** Stands for the process name and the PID of the load generator. */
  private static final String LOAD_NAME = "load";

  private static final long LOAD_PID = 0;

  private final LocalCluster cluster;
  private final List<String> names;
  private final Map<Long, Map<String, Double>> lastValuesByPid = new HashMap<>();
  private final Map<String, Map<String, Double>> increasesByProcess = new TreeMap<>();

  CounterCollector(LocalCluster cluster, List<String> names) {
    this.names = names;
    this.cluster = cluster;
  }

  void readAllProcesses() {
    names.parallelStream().forEach(this::readProcess);
  }

  /** Adds what the counters of {@code name} gained since they were last read. */
  void readProcess(String name) {
    cluster.findPid(name).ifPresent(pid -> addValues(name, pid, fetchValues(name)));
  }

  void readLoadGenerator(List<Metrics> threadMetrics) {
    Map<String, Double> sums = new HashMap<>();
    for (Metrics metrics : threadMetrics) {
      ClusterHttpClient.parseMetrics(PrometheusText.encodeMetrics(metrics))
          .forEach((series, value) -> sums.merge(series, value, Double::sum));
    }
    addValues(LOAD_NAME, LOAD_PID, sums);
  }

  /** Returns the current sum of the series that start with {@code prefix}, over all processes. */
  double fetchGaugeSum(String prefix) {
    return names.stream().mapToDouble(name -> sumSeries(fetchValues(name), prefix)).sum();
  }

  synchronized Map<String, Map<String, Double>> getIncreasesByProcess() {
    Map<String, Map<String, Double>> increases = new TreeMap<>(increasesByProcess);
    increases.remove(LOAD_NAME);
    return increases;
  }

  synchronized Map<String, Double> getLoadIncreases() {
    return increasesByProcess.getOrDefault(LOAD_NAME, Map.of());
  }

  synchronized void resetSums() {
    increasesByProcess.clear();
  }

  private Map<String, Double> fetchValues(String name) {
    Map<String, Double> values = new HashMap<>();
    Polling.waitUntilClear(
        READ_TIMEOUT,
        () -> {
          try {
            values.putAll(cluster.getAdminClient().fetchMetrics(name));
            return null;
          } catch (IOException e) {
            return cluster.isRunning(name) ? "cannot read the metrics of " + name + ": " + e : null;
          }
        });
    return values;
  }

  private synchronized void addValues(String name, long pid, Map<String, Double> values) {
    Map<String, Double> previous = lastValuesByPid.getOrDefault(pid, Map.of());
    lastValuesByPid.put(pid, values);
    Map<String, Double> sums = increasesByProcess.computeIfAbsent(name, unused -> new TreeMap<>());
    values.forEach(
        (series, value) -> {
          double increase = value - previous.getOrDefault(series, 0.0);
          if (increase > 0 && CUMULATIVE_SERIES.matcher(series).find()) {
            sums.merge(series, increase, Double::sum);
          }
        });
  }

  static double sumSeries(Map<String, ? extends Number> values, String prefix) {
    return values.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix))
        .mapToDouble(entry -> entry.getValue().doubleValue())
        .sum();
  }
}
