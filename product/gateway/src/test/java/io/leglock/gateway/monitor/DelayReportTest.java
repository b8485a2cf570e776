package io.leglock.gateway.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.market.Markets;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.ProbeDelay;
import io.leglock.protocol.metrics.ProbeDelay.Kind;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.runtime.monitor.DelaySampler;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DelayReportTest {
  private static final long MS = 1_000_000;

  private final Map<String, Metrics> metricsByName = new TreeMap<>();
  private long nowNs;

  @Test
  void namesTheSlowDiskAndThreadAndNoOtherProcess() {
    recordDelay("V01", Kind.DISK, "ledger", 31);
    recordDelay("V02", Kind.DISK, "ledger", 10);
    recordDelay("C1", Kind.THREAD, "log-0", 1);
    recordDelay("C1", Kind.THREAD, "log-1", 12);

    assertThat(formatAlert())
        .isEqualTo("Slow in the last 10 s: the disk of V01, 31.0 ms; the thread of C1, 12.0 ms");
  }

  @Test
  void attributesARoundTripThatEveryNodeMeasuresToTheVenue() {
    recordRoundTrips("C0", 2, 40);
    recordRoundTrips("C1", 3, 41);

    assertThat(formatAlert()).endsWith(": the network of V01, 40.0 ms");
  }

  @Test
  void doesNotAlsoAttributeASlowDiskToTheNetwork() {
    recordRoundTrips("C0", 2, 40);
    recordDelay("V01", Kind.DISK, "ledger", 31);

    assertThat(formatAlert()).endsWith(": the disk of V01, 31.0 ms");
  }

  @Test
  void attributesWhatOneNodeAddsToEveryVenueToTheNode() {
    recordRoundTrips("C0", 2, 12);
    recordRoundTrips("C1", 52, 63);

    assertThat(formatAlert()).endsWith(": the network of C1, 50.0 ms");
  }

  @Test
  void countsAStalledThreadAndAPauseButNotTheStart() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    DelaySampler sampler = new DelaySampler(getMetrics("V01"), () -> nowNs);
    sampler.addThread("ledger", tasks::add);
    sampler.addLog("ledger", () -> -1);
    sampler.takeSamples();
    nowNs += 5_000 * MS;
    sampler.takeSamples();
    tasks.remove().run();
    assertThat(DelayReport.listDelays(createStatuses(), Markets.NUMBERED)).isEmpty();

    nowNs += DelaySampler.INTERVAL_NS + 40 * MS;
    sampler.takeSamples();
    tasks.remove().run();
    assertThat(formatAlert()).endsWith(": the thread of V01, 40.0 ms");

    for (int sample = 0; sample < 2; sample++) {
      nowNs += DelaySampler.INTERVAL_NS;
      sampler.takeSamples();
    }
    assertThat(tasks).hasSize(1);
    assertThat(formatAlert()).endsWith(": the thread of V01, 116.5 ms");
  }

  @Test
  void namesTheNodeAtWhichAStageIsLongest() {
    new StageHistogram(getMetrics("C0"), Stage.BEGIN_LOG).recordDuration(2 * MS);
    new StageHistogram(getMetrics("C0"), Stage.BEGIN_LOG).recordDuration(4 * MS);
    new StageHistogram(getMetrics("C1"), Stage.BEGIN_LOG).recordDuration(30 * MS);
    new StageHistogram(getMetrics("V00"), Stage.BEGIN_LOG).recordDuration(900 * MS);

    assertThat(StageReport.listStages(createStatuses()))
        .containsExactly(new StageReport("begin_log", 12, "C1", 30));
  }

  private Metrics getMetrics(String name) {
    Metrics metrics = metricsByName.computeIfAbsent(name, unused -> new Metrics());
    metrics.getGauge("lock_ttl_ms").set(50);
    return metrics;
  }

  private void recordDelay(String name, Kind kind, String target, long delayMs) {
    new ProbeDelay(getMetrics(name), kind, target).recordDelay(delayMs * MS);
  }

  private void recordRoundTrips(String node, long firstVenueMs, long secondVenueMs) {
    recordDelay(node, Kind.NETWORK, "V00", firstVenueMs);
    recordDelay(node, Kind.NETWORK, "V01", secondVenueMs);
  }

  private Map<String, NodeStatus> createStatuses() {
    Map<String, NodeStatus> statuses = new TreeMap<>();
    metricsByName.forEach(
        (name, metrics) -> {
          List<NodeStatus.Sample> samples = NodeStatus.sampleMetrics(metrics);
          statuses.put(
              name, new NodeStatus(name, true, null, 0, List.of(), samples, samples, List.of()));
        });
    return statuses;
  }

  private String formatAlert() {
    return DelayReport.findAlert(DelayReport.listDelays(createStatuses(), Markets.NUMBERED))
        .orElseThrow()
        .text();
  }
}
