package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.ClusterHttpClient;
import io.leglock.operations.HostBundles;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Operator commands under load. */
class OperationsEndToEndTest {
  @TempDir Path root;

  @Test
  void keepsOutcomesWhileEveryNodeIsReplaced() throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up " + CliCluster.SIZE_OPTIONS);
      String loadToken = cluster.runCommand("token create load --accounts all");
      try (BackgroundLoad load = new BackgroundLoad(cluster.directory, loadToken)) {
        load.awaitCommits();
        assertThat(cluster.runCommand("node add")).isEqualTo("C3");
        assertThat(cluster.fetchStatus().findValues("votingNodes").toString()).contains("C3");
        cluster.runCommand("node drain C0");
        cluster.killProcesses("C0", "C1");
        load.awaitCommits();

        cluster.runCommand("node replace C1");
        cluster.runCommand("node replace C2");
        cluster.runCommand("cluster down --only C2");
        JsonNode pidBefore = cluster.fetchStatus().at("/processes/3/pid");
        List<String> oldTokens =
            List.of(cluster.directory.readAdminToken(), cluster.directory.readServiceToken("C3"));
        cluster.runCommand("token rotate");
        cluster.runCommand("cluster restart");
        cluster.runCommand("token rotate --finish");
        for (String oldToken : oldTokens) {
          assertThat(cluster.sendUntilAnswered("C3", oldToken, "/v1/outcomes", null).statusCode())
              .isEqualTo(401);
        }
        assertThat(cluster.sendUntilAnswered("C3", loadToken, "/v1/outcomes", null).statusCode())
            .isEqualTo(200);
        load.awaitCommits();
        load.stopLoad();

        JsonNode status = CliCluster.JSON.readTree(cluster.runStatus("--wait", "--json"));
        assertThat(status.at("/processes/3/pid")).isNotEqualTo(pidBefore);
        assertThat(status.findValues("votingNodes"))
            .containsOnly(CliCluster.JSON.readTree("[\"C3\", \"C4\", \"C5\"]"));
        load.assertOutcomesUnchanged(3, 4, 5);
      }
    }
  }

  /** Each host is a loopback address with its own directory. Only Linux routes all of 127/8. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void runsFromHostBundlesOverTls() throws IOException {
    List<String> hostNames = List.of("127.0.0.2", "127.0.0.3", "127.0.0.4");
    Path hostFile = Files.write(root.resolve("hosts.txt"), hostNames);
    int basePort = PortAllocator.findFreePorts(12, Set.of());
    CliCluster operator = new CliCluster(root.resolve("operator"));
    operator.runCommand(
        "cluster init --tls --base-port " + basePort + " " + CliCluster.SIZE_OPTIONS,
        "--hosts",
        hostFile.toString());
    List<CliCluster> hosts =
        hostNames.stream()
            .map(name -> new CliCluster(HostBundles.getBundlePath(operator.directory, name)))
            .toList();
    try {
      for (int index = 0; index < hosts.size(); index++) {
        hosts.get(index).runCommand("cluster up --host " + hostNames.get(index));
      }
      operator.runStatus("--wait");
      try (BackgroundLoad load = new BackgroundLoad(operator.directory)) {
        load.awaitCommits();
        CliCluster lastHost = hosts.get(2);
        lastHost.runCommand("cluster down");
        operator.runCommand("token create desk --accounts A0001");
        ClusterConfig expected = operator.directory.readConfig();
        assertThat(hosts.get(0).directory.readConfig()).isEqualTo(expected);
        assertThat(lastHost.directory.readConfig()).isNotEqualTo(expected);

        lastHost.runCommand("cluster up --host " + hostNames.get(2));
        Polling.waitUntilClear(
            CliCluster.TIMEOUT,
            () -> lastHost.directory.readConfig().equals(expected) ? null : "the config is stale");
        load.awaitCommits();
        load.stopLoad();
        load.assertOutcomesUnchanged(0, 1, 2);
      }
      checkRevocationAtGatewayWithoutNode(operator, hosts.get(0));
    } finally {
      hosts.forEach(CliCluster::close);
    }
  }

  private static void checkRevocationAtGatewayWithoutNode(CliCluster operator, CliCluster host)
      throws IOException {
    String token = operator.runCommand("token create revoked --accounts A0001");
    host.killProcesses("C0");
    int port = PortAllocator.findFreePorts(1, Set.of());
    ClusterConfig config = operator.directory.readConfig();
    ProcessConfig target =
        new ProcessConfig(
            "C0", config.getProcess("C0").host(), 1, port, 0, null, false, null, Map.of());
    ClusterHttpClient http = new ClusterHttpClient(operator.directory, config, () -> token);
    Process gateway =
        CliProcess.createBuilder(
                List.of("gateway", "--http-port=" + port, "--dir=" + host.directory.root()))
            .start();
    try {
      waitForFeedResponse(http, target, "cursor");
      operator.runCommand("token revoke revoked");
      waitForFeedResponse(http, target, "answered 401");
    } finally {
      gateway.destroyForcibly().onExit().join();
    }
  }

  private static void waitForFeedResponse(
      ClusterHttpClient http, ProcessConfig target, String expectedText) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String response;
          try {
            response = new String(http.sendQuery(target, "/v1/outcomes"), StandardCharsets.UTF_8);
          } catch (IOException e) {
            response = e.getMessage();
          }
          return response.contains(expectedText) ? null : response;
        });
  }
}
