package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.PortAllocator;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An edit of an address keeps the revision, and still reaches the processes that keep running. */
class MovedAddressEndToEndTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void runningClientAndGatewayReachTheShardsOfAMovedNode(int gatewayCount, @TempDir Path root)
      throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand(
          "cluster up --nodes 2 --replicas 1 --lanes 1 --gateways %d %s"
              .formatted(gatewayCount, CliCluster.SIZE_OPTIONS));
      try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
        load.awaitCommits();

        cluster.runCommand("cluster down --only C0,C1");
        moveProcess(cluster, "C1");
        cluster.runCommand("cluster up");

        // Each worker repeats its group until that has an outcome, so one lost shard blocks all.
        load.awaitCommits();
        load.stopWorkers();
      }
      assertThat(cluster.directory.readConfig().revision()).isEqualTo(1);
      if (gatewayCount > 0) {
        // The client can fail over to a node, so this shows that the gateway has followed too.
        String token = cluster.directory.readAdminToken();
        assertThat(cluster.sendUntilAnswered("G0", token, "/v1/kill-switch", null).statusCode())
            .isEqualTo(200);
        assertThat(
                cluster
                    .sendUntilAnswered("G0", token, "/v1/cluster", null)
                    .body()
                    .path("processes"))
            .allMatch(process -> process.path("status").isObject());
      }
    }
  }

  private static void moveProcess(CliCluster cluster, String name) throws IOException {
    ProcessConfig process = cluster.directory.readConfig().getProcess(name);
    int port = PortAllocator.findFreePorts(2, Set.of());
    Path file = cluster.directory.configFile();
    Files.writeString(
        file,
        Files.readString(file)
            .replace("port: " + process.port() + "\n", "port: " + port + "\n")
            .replace("httpPort: " + process.httpPort() + "\n", "httpPort: " + (port + 1) + "\n"));
  }
}
