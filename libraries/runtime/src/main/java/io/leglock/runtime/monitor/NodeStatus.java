package io.leglock.runtime.monitor;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One process's view of itself, served as JSON at {@link #PATH}.
 *
 * @param uptimeMs when {@code metrics} were sampled, so that two samples give exact rates
 * @param shards the replicas on a coordinator; empty on a venue
 * @param recentCounts the increase of the counters of groups, stages and probes in the last 10 s
 * @param overdueLocks empty unless the caller has the venue's status token
 */
public record NodeStatus(
    String name,
    boolean ready,
    @Nullable String waitReason,
    long uptimeMs,
    List<ShardStatus> shards,
    List<Sample> metrics,
    List<Sample> recentCounts,
    List<LockHistory.Entry> overdueLocks) {
  public static final String PATH = "/v1/node";

  /** The current value of one time series. */
  public record Sample(String name, Map<String, String> labels, long value) {
    public Sample {
      Objects.requireNonNull(name, "name");
      labels = Map.copyOf(labels);
    }
  }

  /** A venue is another party, so a status with a missing field must fail as it is decoded. */
  public NodeStatus {
    shards = List.copyOf(shards);
    metrics = List.copyOf(metrics);
    recentCounts = List.copyOf(Objects.requireNonNullElse(recentCounts, List.of()));
    overdueLocks = List.copyOf(Objects.requireNonNullElse(overdueLocks, List.of()));
  }

  /** Returns the value of each series of one metric. */
  public LongStream streamValues(String metricName) {
    return metrics.stream()
        .filter(sample -> sample.name.equals(metricName))
        .mapToLong(Sample::value);
  }

  /** Returns the process names of the venues that do not answer a shard which this node leads. */
  public List<String> listUnreachableVenues() {
    return listVenues("venue_unreachable_shards");
  }

  /** Returns the process names of the venues for which {@code gaugeName} is positive. */
  public List<String> listVenues(String gaugeName) {
    return metrics.stream()
        .filter(sample -> sample.name.equals(gaugeName) && sample.value > 0)
        .map(sample -> sample.labels.getOrDefault("venue", ""))
        .sorted()
        .toList();
  }

  public static List<Sample> sampleMetrics(Metrics metrics) {
    List<Sample> samples = new ArrayList<>();
    metrics.forEach((series, value) -> samples.add(createSample(series, value)));
    return samples;
  }

  public byte[] toJson() {
    return StatusJson.encodeValue(this);
  }

  static Sample createSample(Metrics.Series series, long value) {
    Map<String, String> labels = new TreeMap<>();
    for (int index = 0; index < series.labels().size(); index += 2) {
      labels.put(series.labels().get(index), series.labels().get(index + 1));
    }
    return new Sample(series.name(), labels, value);
  }
}
