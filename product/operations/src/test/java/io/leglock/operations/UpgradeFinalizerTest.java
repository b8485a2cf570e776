package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UpgradeFinalizerTest {
  private static final ProcessConfig GATEWAY =
      new ProcessConfig("G0", "gateway", 1, 2, 0, null, false, null, Map.of());

  private final ClusterConfig config =
      PlacementPlannerTest.createConfig(3, 1).withGateways(List.of(GATEWAY));
  private final Map<String, ProcessReport> reports =
      new HashMap<>(
          Map.of(
              "C0",
              createReport(8),
              "C1",
              createReport(8),
              "C2",
              createReport(8),
              "G0",
              createReport(8)));

  @Test
  void needsNoReportOfAVenue() {
    assertThatCode(() -> UpgradeFinalizer.requireSupport(config, reports, 8))
        .doesNotThrowAnyException();
  }

  @Test
  void namesAProcessOfAnEarlierRelease() {
    reports.put("G0", createReport(7));

    assertThatThrownBy(() -> UpgradeFinalizer.requireSupport(config, reports, 8))
        .hasMessage("G0 supports the cluster version 7: expected 8, so upgrade it first");
  }

  @Test
  void refusesWhileAProcessIsDownUnlessItIsDrained() {
    reports.put("G0", new ProcessReport("cannot connect", null));
    ClusterConfig drained = config.withGateways(List.of(GATEWAY.markDrained()));

    assertThatThrownBy(() -> UpgradeFinalizer.requireSupport(config, reports, 8))
        .hasMessageStartingWith("G0 does not answer");
    assertThatCode(() -> UpgradeFinalizer.requireSupport(drained, reports, 8))
        .doesNotThrowAnyException();
  }

  @Test
  void ignoresASpareOnlyWhileItIsDown() {
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    nodes.add(
        new ProcessConfig("C3", "spare", 1, 20, 0, null, false, null, Map.of()).withSpare(true));
    ClusterConfig withSpare = config.withPlacement(nodes, config.shards());

    reports.put("C3", new ProcessReport("cannot connect", null));
    assertThatCode(() -> UpgradeFinalizer.requireSupport(withSpare, reports, 8))
        .doesNotThrowAnyException();
    reports.put("C3", createReport(7));
    assertThatThrownBy(() -> UpgradeFinalizer.requireSupport(withSpare, reports, 8))
        .hasMessageStartingWith("C3 supports the cluster version 7");
  }

  private static ProcessReport createReport(int maxVersion) {
    List<NodeStatus.Sample> metrics =
        List.of(
            new NodeStatus.Sample("min_cluster_version", Map.of(), 7),
            new NodeStatus.Sample("max_cluster_version", Map.of(), maxVersion));
    return new ProcessReport(
        null, new NodeStatus("", true, null, 0, List.of(), metrics, List.of(), List.of()));
  }
}
