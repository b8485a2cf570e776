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
            List.of(recordQueueTimes(98, 1), recordQueueTimes(2, 46)));

    assertThat(stages)
        .containsExactly(
            entry("send_lag", new StageLatency(0.25, 0.5)),
            entry("queue", new StageLatency(1.9, 45)));
  }

  private static Map<String, Double> recordQueueTimes(int groupCount, long durationMs) {
    Metrics metrics = new Metrics();
    StageHistogram histogram = new StageHistogram(metrics, Stage.QUEUE);
    IntStream.range(0, groupCount)
        .forEach(unused -> histogram.recordDuration(durationMs * 1_000_000));
    return ClusterHttpClient.parseMetrics(PrometheusText.encodeMetrics(metrics));
  }
}
