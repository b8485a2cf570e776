package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.Polling;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpareEndToEndTest {
  @TempDir private Path root;

  @Test
  void spareReplacesADeadNodeWhichReturnsAsASpareOnAnEmptyDisk() throws IOException {
    try (CliCluster cluster = new CliCluster(root.resolve("host"))) {
      cluster.runCommand("cluster up --spares 1 --lanes 1 --shards 2 " + CliCluster.SIZE_OPTIONS);
      String token = cluster.directory.readAdminToken();
      assertThat(submitGroup(cluster, "C1", token, "before")).isEqualTo(200);
      Files.writeString(
          cluster.directory.configFile(), "spareTimeoutSeconds: 5\n", StandardOpenOption.APPEND);
      CliCluster operator = new CliCluster(root.resolve("operator"));
      operator.directory.writeConfig(cluster.directory.readConfig());
      Files.copy(cluster.directory.getAdminTokenFile(), operator.directory.getAdminTokenFile());
      cluster.killProcesses("C0");
      cluster.runCommand("cluster apply");

      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> listSpares(cluster).equals(List.of("C0")) ? null : "C0 is not replaced");
      assertThat(operator.runCommand("cluster status --wait")).containsPattern("C0 +DOWN .* spare");
      // It waits for healthy shards, and the operator's file still has the earlier placement.
      operator.runCommand("cluster restart");
      assertThat(cluster.runCommand("cluster history")).contains("(spare)");

      // The shards now need C3, and it has the earlier outcome.
      cluster.killProcesses("C1");
      assertThat(submitGroup(cluster, "C3", token, "after")).isEqualTo(200);
      assertThat(cluster.runCommand("feed")).contains("before", "after");

      IoUtil.delete(root.resolve("host/data/C0").toFile(), false);
      cluster.runCommand("cluster up --only C0");
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> listSpares(cluster).equals(List.of("C1")) ? null : "C1 is not replaced");
      cluster.runCommand("cluster status --wait");
    }
  }

  private static List<String> listSpares(CliCluster cluster) {
    return cluster.directory.readConfig().listSpares().stream().map(ProcessConfig::name).toList();
  }

  private static int submitGroup(CliCluster cluster, String node, String token, String id) {
    return cluster
        .sendUntilAnswered(node, token, "/v1/groups", HttpEndToEndTest.formatGroup(id, "A0001"))
        .statusCode();
  }
}
