package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ledgers that {@code reconcile} and {@code recover} accept. */
class LedgerInputEndToEndTest {
  @Test
  void reconcilesARefilledLedgerAndRefusesStaleCopiesThatAgree(@TempDir Path root)
      throws IOException {
    try (CliCluster cluster = new CliCluster(root.resolve("cluster"))) {
      Path data = root.resolve("cluster/data");
      Path copies = root.resolve("copies");
      cluster.runCommand("cluster up --nodes 1 --replicas 1 --shards 2 " + CliCluster.SIZE_OPTIONS);
      commitGroup(cluster, "early");
      cluster.runCommand("cluster down --only V00,V01");
      RollbackEndToEndTest.replaceData(data, copies, new String[] {"V00", "V01"});
      IoUtil.delete(data.resolve("V01/ledger").toFile(), false);
      cluster.runCommand("cluster up");
      commitGroup(cluster, "later");
      assertThat(cluster.runCommand("reconcile")).isEmpty();

      cluster.runCommand("cluster down");
      IoUtil.delete(data.resolve("C0").toFile(), false);
      cluster.runCommand("cluster up --only C0");
      assertRefusal(
          cluster, "recover --ledgers " + copies, "V00", "it differs from the venue's own ledger");
    }
  }

  @Test
  void acceptsOnlyCopiesThatTheVenuesHostProvesCurrent(@TempDir Path root) throws Exception {
    try (CliCluster cluster = new CliCluster(root.resolve("cluster"))) {
      Path data = root.resolve("cluster/data");
      Path copies = root.resolve("copies");
      cluster.runCommand("cluster up --nodes 1 --replicas 1 --shards 2 " + CliCluster.SIZE_OPTIONS);
      commitGroup(cluster, "early");
      cluster.assertCommandError("ledger serve-digest", "stop V00 first");
      cluster.runCommand("cluster down --only V00,V01");
      RollbackEndToEndTest.replaceData(data, copies, new String[] {"V00", "V01"});
      cluster.runCommand("cluster up");
      commitGroup(cluster, "later");
      assertThat(cluster.runCommand("reconcile")).isEmpty();
      cluster.runCommand("cluster down");
      IoUtil.delete(data.resolve("C0").toFile(), false);

      // The operator's cluster directory has no venue's data, as on another host.
      RollbackEndToEndTest.replaceData(root, root.resolve("operator"), new String[] {"cluster"});
      IoUtil.delete(root.resolve("operator/cluster/data").toFile(), false);
      CliCluster operator = new CliCluster(root.resolve("operator/cluster"));
      cluster.runCommand("cluster up --only C0");
      String command = "recover --ledgers " + copies;
      assertRefusal(operator, command, "V00", "nothing proves that it is current");

      Process digestServer =
          CliProcess.createBuilder(
                  List.of("ledger", "serve-digest", "--dir", cluster.directory.toString()))
              .start();
      try {
        assertThat(digestServer.inputReader().readLine()).contains("V00, V01");
        for (String venue : List.of("V00", "V01")) {
          assertRefusal(operator, command, venue, "it differs from the venue's own ledger");
          RollbackEndToEndTest.replaceData(data, copies, new String[] {venue});
        }
        assertThat(operator.runCommand(command))
            .contains("\"later\",\"finding\":\"rebuilt as COMMITTED")
            .doesNotContain("some legs");
      } finally {
        digestServer.destroyForcibly().waitFor();
      }
      cluster.runCommand("cluster up");
      assertThat(cluster.runCommand("reconcile")).isEmpty();
    }
  }

  private static void assertRefusal(
      CliCluster cluster, String command, String venue, String expectedReason) {
    CliProcess.Result result = cluster.tryCommand(command);
    assertThat(result.stderr())
        .contains(
            venue + "/ledger is incomplete: " + expectedReason, "--accept-incomplete " + venue);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private static void commitGroup(CliCluster cluster, String id) {
    CliCluster.Response response =
        cluster.sendUntilAnswered(
            "C0",
            cluster.directory.readAdminToken(),
            "/v1/groups",
            HttpEndToEndTest.formatGroup(id, "A0007"));
    assertThat(response.body().path("status").asText()).isEqualTo("COMMITTED");
  }
}
