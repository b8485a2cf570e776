package io.leglock.runtime.monitor;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One process's view of itself, served as JSON at {@link #PATH}.
 *
 * @param uptimeMs when {@code metrics} were sampled, so that two samples give exact rates
 * @param shards the replicas on a coordinator; empty on a venue
 */
public record NodeStatus(
    String name,
    boolean ready,
    @Nullable String waitReason,
    long uptimeMs,
    List<ShardStatus> shards,
    List<Sample> metrics) {
  public static final String PATH = "/v1/node";

  /** The current value of one time series. */
  public record Sample(String name, Map<String, String> labels, long value) {}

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
