package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The cluster commands act on the right processes, and report their true state. */
class ClusterCommandEndToEndTest {
  @TempDir static Path root;
  private static CliCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new CliCluster(root.resolve("host"));
    cluster.runCommand("cluster up --nodes 4 --lanes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void startsNoSecondCopyOfAProcess() throws IOException {
    try (CliCluster operator = createOperator("duplicate", cluster.directory.readAdminToken())) {
      operator.assertCommandError("cluster restart --only C1", "C1 already runs at");
      operator.assertCommandError("cluster up --only V00", "V00 already runs at");
    }
  }

  @Test
  void statusReportsARejectedAdminTokenFile() throws IOException {
    try (CliCluster operator = createOperator("revoked", "llk_revoked")) {
      operator.assertCommandError("cluster status", "is rejected: the bearer token is unknown");
    }
  }

  @Test
  void drainedNodeIsNotReady() {
    cluster.runCommand("node drain C3");
    cluster.runCommand("cluster restart --only C3");

    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String reason =
              cluster
                  .sendRequest("C3", cluster.directory.readAdminToken(), "/v1/node", null)
                  .body()
                  .path("waitReason")
                  .asText();
          return reason.contains("the node is drained") ? null : "waitReason is " + reason;
        });
    assertThat(cluster.sendRequest("C3", null, "/ready", null).statusCode()).isEqualTo(503);
  }

  @Test
  void downStopsAProcessWithALongCommandLine() {
    cluster.runCommand("cluster down --only V01");
    ProcessBuilder up =
        CliProcess.createBuilder(
            List.of("cluster", "up", "--only=V01", "--dir=" + cluster.directory.root()));
    up.environment()
        .merge("LEGLOCK_VENUE_OPTIONS", " -Dpadding=" + "x".repeat(5_000), String::concat);
    assertThat(CliProcess.runProcess(up).exitCode()).isZero();

    cluster.runCommand("cluster down --only V01");

    assertThat(new AdminClient(cluster.directory).isListening("V01")).isFalse();
  }

  @Test
  void statusAndDownWorkWithAnInvalidFile() throws IOException {
    CliCluster operator = createOperator("invalid", cluster.directory.readAdminToken());
    Files.writeString(operator.directory.configFile(), "limits: [");

    assertThat(operator.runStatus()).contains("C0");
    operator.runCommand("cluster down");
    operator.assertCommandError("cluster restart", "cluster.yaml");
  }

  private static CliCluster createOperator(String name, String token) throws IOException {
    CliCluster operator = new CliCluster(root.resolve(name));
    operator.directory.writeConfig(cluster.directory.readConfig());
    Files.writeString(operator.directory.getAdminTokenFile(), token);
    return operator;
  }
}
