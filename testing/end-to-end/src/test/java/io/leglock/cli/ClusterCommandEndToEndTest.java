package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.YamlFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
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
  void startsNoStoppedProcessOfAnotherHost() throws IOException {
    try (CliCluster operator = createOperator("remote", cluster.directory.readAdminToken())) {
      cluster.runCommand("cluster down --only V01");
      operator.assertCommandError("cluster restart --only V01", "V01 has never run in");
      operator.assertCommandError("cluster up --only V01 --host other", "expected --host other");
    } finally {
      cluster.runCommand("cluster up --only V01");
    }
  }

  @Test
  void statusReportsARejectedAdminTokenFile() throws IOException {
    try (CliCluster operator = createOperator("revoked", "llk_revoked")) {
      operator.assertCommandError("cluster status", "is rejected: the bearer token is unknown");
    }
  }

  @Test
  void statusDoesNotCallANodeWithARejectedCertificateDown() throws IOException {
    try (CliCluster secure = new CliCluster(root.resolve("secure"))) {
      secure.runCommand(
          "cluster up --tls --nodes 1 --lanes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
      Files.copy(
          secure.directory.getAuthorityFiles().venueCaFile(),
          secure.directory.getCaFile(),
          StandardCopyOption.REPLACE_EXISTING);

      assertThat(secure.runStatus())
          .contains("C0 runs, but its status cannot be read: TLS with")
          .doesNotContain("node replace", "no leader serves groups");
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
  void upStartsADrainedNodeOnlyWhileItVotes() throws IOException {
    try (CliCluster moving = new CliCluster(root.resolve("moving"))) {
      moving.runCommand("cluster up --nodes 1 --lanes 1 --shards 1 " + CliCluster.SIZE_OPTIONS);
      moving.runCommand("node add --no-wait");
      // C1 does not run yet, so the move cannot finish, and the wait for the revocation times out.
      ClusterConfig config = moving.directory.readConfig();
      ClusterConfig draining =
          config.withPlacement(
              List.of(config.getProcess("C0").markDrained(), config.getProcess("C1")),
              List.of(new ShardConfig(List.of("C0"), List.of("C1"))));
      Path file = root.resolve("draining.yaml");
      Files.writeString(file, YamlFiles.formatValue(draining.withRevision(config.revision())));
      moving.tryCommand("cluster apply --timeout 5 " + file);
      assertThat(moving.directory.readConfig().getProcess("C0").drained()).isTrue();
      assertThat(moving.fetchStatus().at("/processes/0/state").asText()).isEqualTo("WAITING");
      moving.killProcesses("C0");

      assertThat(moving.tryCommand("cluster up --host 127.0.0.1").stderr()).contains("C0, C1");
      moving.runCommand("node drain C0");
      moving.killProcesses("C0");

      assertThat(moving.tryCommand("cluster up --host 127.0.0.1").stderr())
          .contains("Listening: C1");
      assertThat(moving.fetchStatus().at("/processes/0/state").asText()).isEqualTo("DRAINED");

      // As after a copy of a hosts/HOST from before the drain.
      moving.directory.writeConfig(config);
      moving.runCommand("cluster restart --only C1 --timeout 60");
    }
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
