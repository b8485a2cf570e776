package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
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
      CliProcess.Result result = cluster.tryCommand("recover --ledgers " + copies);
      assertThat(result.stderr()).contains("events, but " + data.resolve("V00/ledger"));
      assertThat(result.exitCode()).isEqualTo(2);
    }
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
