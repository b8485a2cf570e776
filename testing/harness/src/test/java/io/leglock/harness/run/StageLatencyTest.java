package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.leglock.operations.ClusterHttpClient;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.runtime.monitor.PrometheusText;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageLatencyTest {
  @Test
  void mergesTheHistogramsOfAllProcesses() {
    Map<String, StageLatency> stages =
        StageLatency.computeStages(
            List.of(
                recordTimes("begin_log", 98, 1),
                recordTimes("begin_log", 2, 46),
                recordTimes("send_lag", 1, 2)),
            2,
            0);

    assertThat(stages)
        .containsExactly(
            entry("send_lag", new StageLatency(2, 1.75, 2, 0)),
            entry("begin_log", new StageLatency(1.9, 0.88, 45, 2.5)));
    assertThat(StageLatency.sumStages(stages.values()))
        .containsExactly(entry("mean", 3.9), entry("limit", 2.5));
  }

  private static Map<String, Double> recordTimes(String stage, int groupCount, long durationMs) {
    Metrics metrics = new Metrics();
    StageHistogram histogram = new StageHistogram(metrics, stage);
    IntStream.range(0, groupCount)
        .forEach(unused -> histogram.recordDuration(durationMs * 1_000_000));
    return ClusterHttpClient.parseMetrics(PrometheusText.encodeMetrics(metrics));
  }
}
