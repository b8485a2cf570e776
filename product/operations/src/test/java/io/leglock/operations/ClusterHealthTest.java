package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.monitor.NodeStatus;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterHealthTest {
  private final ClusterConfig config = PlacementPlannerTest.createConfig(3, 1);

  @Test
  void moveLastsUntilTheConfigLogHasMovedToo() {
    assertThat(findMoveProblem(1)).startsWith("shard 0: the config log is moving");
    assertThat(findMoveProblem(0)).isNull();
  }

  @Test
  void detectsAConfigRollbackByItsMetric() {
    assertThat(findRollback(1, "any text")).isEqualTo("any text");
    assertThat(findRollback(0, "the config was rolled back: text alone")).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 50000, 44999, 'C0 has restarted, and does not lead shard 0 yet'",
    "0, 50000, 44999,",
    "1, 49999, 44999,",
    "1, 50000, 45000,"
  })
  void awaitsTheShardsOfARestartedNodeOnlyInABusyCluster(
      int leaderNode, long commitCount, long uptimeMs, String expectedReason) {
    ShardStatus replica =
        new ShardStatus(
            0, leaderNode, leaderNode, 1, 9, List.of(0, 1, 2), null, List.of(), null, List.of());
    NodeStatus.Sample commits = new NodeStatus.Sample("groups_committed", Map.of(), commitCount);
    NodeStatus status =
        new NodeStatus(
            "C0", true, null, uptimeMs, List.of(replica), List.of(), List.of(commits), List.of());

    ClusterHealth health =
        ClusterHealth.assessReports(config, Map.of("C0", new ProcessReport(null, status)));

    assertThat(health.findPendingReturn()).isEqualTo(expectedReason);
  }

  private String findRollback(long rolledBackValue, String waitReason) {
    List<NodeStatus.Sample> samples =
        List.of(new NodeStatus.Sample("config_rolled_back", Map.of(), rolledBackValue));
    ProcessReport report =
        new ProcessReport(
            waitReason,
            new NodeStatus("C0", false, waitReason, 0, List.of(), samples, List.of(), List.of()));
    return ClusterHealth.assessReports(config, Map.of("C0", report, "C1", report, "C2", report))
        .findConfigRollback();
  }

  private String findMoveProblem(long configLogMovingValue) {
    Map<String, ProcessReport> reports =
        Map.of(
            "C0",
            createReport(0, 0),
            "C1",
            createReport(1, configLogMovingValue),
            "C2",
            createReport(2, 0));
    return ClusterHealth.assessReports(config, reports).findShardBelow(ShardHealth.State.DEGRADED);
  }

  private static ProcessReport createReport(int node, long configLogMovingValue) {
    ShardStatus replica =
        new ShardStatus(0, node, 0, 1, 9, List.of(0, 1, 2), null, List.of(), null, List.of());
    NodeStatus.Sample sample =
        new NodeStatus.Sample("config_log_moving", Map.of(), configLogMovingValue);
    return new ProcessReport(
        null,
        new NodeStatus(
            "C" + node, true, null, 0, List.of(replica), List.of(sample), List.of(), List.of()));
  }
}
