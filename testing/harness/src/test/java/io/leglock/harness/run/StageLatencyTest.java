package io.leglock.harness.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.leglock.harness.load.LoadGenerator;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.runtime.ClusterHttpClient;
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
            new LoadGenerator.SendLagMs(0.25, 0, 0.5, 1, 1),
            List.of(recordLogTimes(98, 1), recordLogTimes(2, 46)),
            2,
            0);

    assertThat(stages)
        .containsExactly(
            entry("send_lag", new StageLatency(0.25, 0, 0.5, 0)),
            entry("begin_log", new StageLatency(1.9, 0.88, 45, 2.5)));
    assertThat(StageLatency.sumStages(stages.values()))
        .containsExactly(entry("mean", 2.15), entry("limit", 2.5));
  }

  private static Map<String, Double> recordLogTimes(int groupCount, long durationMs) {
    Metrics metrics = new Metrics();
    StageHistogram histogram = new StageHistogram(metrics, Stage.BEGIN_LOG);
    IntStream.range(0, groupCount)
        .forEach(unused -> histogram.recordDuration(durationMs * 1_000_000));
    return ClusterHttpClient.parseMetrics(PrometheusText.encodeMetrics(metrics));
  }
}
