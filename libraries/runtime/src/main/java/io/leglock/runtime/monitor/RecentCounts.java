package io.leglock.runtime.monitor;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The increases of counters in the last {@link ProcessMonitor#WINDOW_SECONDS}. */
public record RecentCounts(List<NodeStatus.Sample> samples) {
  public RecentCounts selectLabel(String label, String value) {
    return new RecentCounts(
        samples.stream().filter(sample -> value.equals(sample.labels().get(label))).toList());
  }

  /** Returns the sum of the counter {@code name} for each value of {@code label}. */
  public Map<String, Long> sumByLabel(String name, String label) {
    Map<String, Long> sums = new TreeMap<>();
    for (NodeStatus.Sample sample : samples) {
      if (sample.name().equals(name)) {
        sums.merge(sample.labels().getOrDefault(label, ""), sample.value(), Long::sum);
      }
    }
    return sums;
  }

  /**
   * Divides {@code sumName}, in microseconds, by {@code countName}, for each value of {@code
   * label}.
   */
  public Map<String, Double> computeMeansMs(String sumName, String countName, String label) {
    Map<String, Long> sumsMicros = sumByLabel(sumName, label);
    Map<String, Double> means = new TreeMap<>();
    sumByLabel(countName, label)
        .forEach(
            (value, count) -> {
              if (count > 0) {
                means.put(value, sumsMicros.getOrDefault(value, 0L) / 1e3 / count);
              }
            });
    return means;
  }
}
