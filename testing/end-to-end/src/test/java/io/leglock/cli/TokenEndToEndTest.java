package io.leglock.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.configlog.ConfigRoutes;
import io.leglock.operations.HostBundles;
import io.leglock.operations.LocalCluster;
import io.leglock.runtime.RecoveryMarkers;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** No admin token outlives its revocation, or reaches a venue. */
class TokenEndToEndTest {
  private static final String CLUSTER_UP =
      "cluster up --lanes 1 --shards 1 " + CliCluster.SIZE_OPTIONS;

  private CliCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void nodeThatStartsWithoutItsPeersServesNoRecoveryRoute() {
    cluster.runCommand(CLUSTER_UP);
    cluster.killProcesses("C0", "C1", "C2");
    cluster.runCommand("cluster up --only C2");

    for (String path :
        List.of(
            ConfigRoutes.REPORT_PATH,
            ConfigRoutes.REINSTATE_PATH,
            ConfigRoutes.MARKET_TABLE_PATH,
            ConfigRoutes.MARKET_TABLE_PULL_PATH,
            RecoveryMarkers.PREPARE_PATH,
            RecoveryMarkers.JOIN_PATH,
            RecoveryMarkers.COMPLETE_PATH)) {
      assertThat(
              cluster.sendRequest("C2", cluster.directory.readAdminToken(), path, "0").statusCode())
          .as(path)
          .isEqualTo(503);
    }
  }

  @Test
  void rotationAndDrainRevokeTokensUnderOtherNames() throws IOException {
    cluster.runCommand(CLUSTER_UP + " --nodes 4");
    String adminToken = cluster.runCommand("token create operator --accounts all --admin");
    Files.writeString(cluster.directory.getAdminTokenFile(), adminToken);
    String serviceToken = cluster.directory.readServiceToken("C3");

    cluster.runCommand("token rotate");
    assertThat(fetchStatusCodes(adminToken, serviceToken)).containsExactly(200, 200);
    cluster.runCommand("node drain C3");
    List<Integer> afterDrain = fetchStatusCodes(adminToken, serviceToken);
    cluster.runCommand("token rotate --finish");

    assertThat(List.of(afterDrain, fetchStatusCodes(adminToken, serviceToken)))
        .containsExactly(List.of(200, 401), List.of(401, 401));
  }

  @Test
  void rotationDoesNotFinishWhileAFileHasAnOldToken() throws IOException {
    cluster.runCommand(CLUSTER_UP + " --nodes 1");
    String serviceToken = cluster.directory.readServiceToken("C0");
    cluster.runCommand("token rotate");
    // This is the state after an interruption between the commit and the write of the file.
    Files.writeString(cluster.directory.getServiceTokenFile("C0"), serviceToken);

    assertThat(cluster.tryCommand("token rotate --finish").stderr())
        .contains("service.token", "nothing was revoked");
    assertThat(cluster.sendUntilAnswered("C0", serviceToken, "/v1/outcomes", null).statusCode())
        .isEqualTo(200);

    cluster.runCommand("token rotate");
    cluster.runCommand("token rotate --finish");
  }

  @Test
  void rotationDoesNotFinishWhileABundleHasAnOldToken() throws IOException {
    cluster.runCommand(CLUSTER_UP + " --nodes 1");
    String serviceToken = cluster.directory.readServiceToken("C0");
    cluster.runCommand("token rotate");
    String host = cluster.directory.readConfig().getProcess("C0").host();
    Path file =
        new ClusterDirectory(HostBundles.getBundlePath(cluster.directory, host))
            .getServiceTokenFile("C0");
    Files.createDirectories(file.getParent());
    Files.writeString(file, serviceToken);

    assertThat(cluster.tryCommand("token rotate --finish").stderr())
        .contains(file.toString(), "nothing was revoked");

    String adminToken = cluster.directory.readAdminToken();
    cluster.runCommand("token rotate");
    Path operatorBundle =
        Files.createDirectory(HostBundles.getBundlePath(cluster.directory, "operator"));
    Path adminFile = new ClusterDirectory(operatorBundle).getAdminTokenFile();
    Files.writeString(adminFile, adminToken);

    assertThat(cluster.tryCommand("token rotate --finish").stderr())
        .contains(adminFile.toString(), "nothing was revoked");

    cluster.runCommand("token rotate");
    cluster.runCommand("token rotate --finish");
  }

  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "it reads /proc")
  void restartsAVenueWithoutGivingItOrNeedingAnAdminToken() throws IOException {
    cluster.runCommand(CLUSTER_UP + " --nodes 1");
    String token = cluster.directory.readAdminToken();
    Files.delete(cluster.directory.getAdminTokenFile());
    Files.delete(cluster.directory.getServiceTokenFile("C0"));
    ProcessBuilder restart =
        CliProcess.createBuilder(
            List.of("cluster", "restart", "--only=V00", "--dir=" + cluster.directory.root()));
    restart.environment().put("LEGLOCK_TOKEN", token);

    assertThat(CliProcess.runProcess(restart).exitCode()).isZero();
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      Path environmentFile =
          Path.of("/proc/" + processes.findPid("V00").orElseThrow() + "/environ");
      // A failure message must not print the environment.
      boolean hasToken = new String(Files.readAllBytes(environmentFile), UTF_8).contains(token);
      assertThat(hasToken).as("V00 has the admin token").isFalse();
    }
    cluster.runCommand("cluster restart --only V00");
  }

  private List<Integer> fetchStatusCodes(String... tokens) {
    return Stream.of(tokens)
        .map(token -> cluster.sendUntilAnswered("C0", token, "/v1/node", null).statusCode())
        .toList();
  }
}
