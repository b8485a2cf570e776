package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.runtime.config.ClusterConfig;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The example strategy, on the Python client and a TLS cluster. */
class PythonClientEndToEndTest {
  private static final String SINGLE_BASKETS = "--baskets=40 --max-group-baskets=1";

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void strategyKeepsItsPositionsThroughItsCrashAndANodesCrash(@TempDir Path root)
      throws IOException, InterruptedException {
    try (CliCluster cluster = new CliCluster(root.resolve("cluster"))) {
      cluster.runCommand(
          "cluster up --tls --lock-ttl-ms 10000 --markets ../../examples/markets.yaml");
      Path database = root.resolve("positions.db");

      Process first = startStrategy(cluster, database, SINGLE_BASKETS, "C0");
      readCommits(first.inputReader(), 3);
      first.destroyForcibly().waitFor();

      Process second = startStrategy(cluster, database, SINGLE_BASKETS, "C0", "C1");
      try {
        readCommits(second.inputReader(), 2);
        cluster.killProcesses("C0");
        assertThat(second.inputReader().lines().toList())
            .endsWith("positions: ESH7 -40, IVV 4000, SPY 12000, VOO 4400");
        assertThat(second.waitFor()).isZero();
      } finally {
        second.destroyForcibly();
      }
      assertThat(cluster.runCommand("feed").lines().filter(line -> line.contains("COMMITTED")))
          .hasSize(40);

      Process third = startStrategy(cluster, database, "--baskets=1040", "C1");
      try {
        // The first group is larger than the books, and the second has the size that they showed.
        List<String> lines =
            third
                .inputReader()
                .lines()
                .dropWhile(line -> line.contains(" ABORTED ") && !line.contains("NO_LIQUIDITY"))
                .limit(2)
                .toList();
        assertThat(lines.get(0)).contains(" baskets=1000 ABORTED NO_LIQUIDITY");
        JsonNode aborted =
            CliCluster.JSON.readTree(
                cluster
                    .tryCommand(
                        "status --account index-arb/basis " + lines.get(0).split(" ", -1)[0])
                    .stdout());
        long legQuantity =
            aborted.get("legs").get(aborted.get("reasonLegIndex").asInt()).get("quantity").asLong();
        long expectedSize = 1_000 * aborted.get("availableQuantity").asLong() / legQuantity;
        assertThat(lines.get(1))
            .contains(" baskets=" + (expectedSize == 0 ? 1_000 : expectedSize) + " ");
      } finally {
        third.destroyForcibly();
      }
    }
  }

  private static Process startStrategy(
      CliCluster cluster, Path database, String options, String... nodes) throws IOException {
    ClusterConfig config = cluster.directory.readConfig();
    List<String> command =
        new ArrayList<>(
            List.of(
                "../../examples/index_arbitrage.py",
                "--database=" + database,
                "--ca-file=" + cluster.directory.root().resolve("ca.pem")));
    command.addAll(List.of(options.split(" ")));
    for (String node : nodes) {
      command.add(config.getHttpUrl(config.getProcess(node)));
    }
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("PYTHONPATH", "../../libraries/python-client");
    builder.environment().put("LEGLOCK_TOKEN", cluster.directory.readAdminToken());
    return builder.start();
  }

  private static void readCommits(BufferedReader output, int count) throws IOException {
    List<String> lines = new ArrayList<>();
    while (lines.stream().filter(line -> line.contains(" COMMITTED ")).count() < count) {
      String line = output.readLine();
      assertThat(line).as("the output after %s", lines).isNotNull();
      lines.add(line);
    }
  }
}
