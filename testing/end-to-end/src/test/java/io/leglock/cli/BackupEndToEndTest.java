package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The runbook's backup, recovery and reconciliation, under load. */
class BackupEndToEndTest {
  private static final String[] NODES = {"C0", "C1", "C2"};

  @Test
  void recoversEveryOutcomeAfterAllCoordinatorsLoseTheirDisks(@TempDir Path root)
      throws IOException {
    try (CliCluster cluster = new CliCluster(root)) {
      cluster.runCommand("cluster up --shards 2 " + CliCluster.SIZE_OPTIONS);
      Path backup = root.resolve("backup");
      Path emptyLedgers = root.resolve("empty-ledgers");
      RollbackEndToEndTest.replaceData(
          root.resolve("data"), emptyLedgers, new String[] {"V00", "V01"});
      try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
        load.awaitCommits();
        cluster.runCommand("backup " + backup);
        JsonNode saved = submitGroup(cluster, "saved", "100.25");
        assertThat(cluster.tryCommand("backup " + backup).stderr())
            .contains("000002, an incremental backup");
        assertThat(CliProcess.runCommand(List.of("backup", "--verify", backup.toString())).stderr())
            .contains("The backup is whole: links 1 to 2");
        cluster.assertCommandError("recover", "stop the venues first");
        JsonNode lost = submitGroup(cluster, "lost", "100.25");
        assertThat(submitGroup(cluster, "aborted", "1.00").toString()).contains("NO_LIQUIDITY");
        String dated =
            HttpEndToEndTest.formatGroup("dated", "A0007")
                .replaceFirst("\\{", "{\"tradeDate\": \"2027-01-04\", ");
        assertThat(submitJson(cluster, dated).toString()).contains("COMMITTED");
        cluster.runCommand("trade-date close 2027-01-04");
        cluster.runCommand("trade-date export 2027-01-04 --output " + root.resolve("export"));
        cluster.runCommand("trade-date drop 2027-01-04 --export " + root.resolve("export"));
        cluster.runCommand("ledger drop 2027-01-04 --output " + root.resolve("export"));
        load.awaitCommits();

        // The venues die too, so that their open locks stay open.
        cluster.killProcesses("V00", "C0", "C1", "C2", "V01");
        for (String node : NODES) {
          IoUtil.delete(root.resolve("data").resolve(node).toFile(), false);
        }
        startUntilStopped(cluster);
        cluster.assertCommandError("backup " + root.resolve("stopped"), "would lack outcomes");
        CliProcess.Result comparison = cluster.tryCommand("reconcile");
        assertThat(comparison.stdout()).contains("\"lost\"", "\"saved\"", "no outcome");
        assertThat(comparison.exitCode()).isOne();

        cluster.runCommand("cluster down --only V00,V01");
        assertDamageRefused(cluster, backup);
        assertBackupAloneRestoresSavedGroup(cluster, backup, emptyLedgers);
        assertThat(cluster.runCommand("recover --backup " + backup))
            .contains(
                "\"lost\",\"finding\":\"rebuilt as COMMITTED",
                "\"aborted\",\"finding\":\"rebuilt as ABORTED")
            .doesNotContain("\"saved\"", "ran twice");
        cluster.runCommand("cluster up");
        assertThat(cluster.runStatus()).containsIgnoringCase("kill switch");
        cluster.runCommand("kill-switch off");
        assertThat(submitJson(cluster, dated).toString()).contains("TRADE_DATE_DROPPED");
        assertThat(saved.has("tag")).isTrue();
        assertThat(submitGroup(cluster, "saved", "100.25")).isEqualTo(saved);
        assertThat(submitGroup(cluster, "lost", "100.25").get("legs")).isEqualTo(lost.get("legs"));
        assertThat(submitGroup(cluster, "aborted", "1.00").toString()).contains("REASON_LOST");
        load.awaitCommits();
        assertThat(cluster.runCommand("reconcile")).isEmpty();
        load.stopLoad();
        load.assertFillsUnchanged();
      }
      cluster.runCommand("cluster down");
      assertThat(
              cluster
                  .runCommand("ledger export")
                  .lines()
                  .filter(line -> line.contains("RESERVED"))
                  .map(line -> line.substring(0, line.indexOf("RESERVED"))))
          .isNotEmpty()
          .doesNotHaveDuplicates();
    }
  }

  private static void startUntilStopped(CliCluster cluster) {
    cluster.tryCommand("cluster up");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String status = cluster.runStatus("--json");
          return status.split("\"STOPPED\"", -1).length == 3 ? null : status;
        });
  }

  private static void assertBackupAloneRestoresSavedGroup(
      CliCluster cluster, Path backup, Path emptyLedgers) {
    assertThat(
            cluster.runCommand(
                "recover --accept-incomplete V00,V01 --backup "
                    + backup
                    + " --ledgers "
                    + emptyLedgers))
        .isEmpty();
    startUntilStopped(cluster);
    CliProcess.Result comparison = cluster.tryCommand("reconcile");
    assertThat(comparison.stdout()).contains("\"lost\"", "no outcome").doesNotContain("\"saved\"");
    assertThat(comparison.exitCode()).isOne();
    cluster.runCommand("cluster down --only V00,V01");
  }

  private static void assertDamageRefused(CliCluster cluster, Path backup) throws IOException {
    Path file = backup.resolve("000001/shard-0.outcomes");
    byte[] intact = Files.readAllBytes(file);
    byte[] damaged = intact.clone();
    damaged[damaged.length - 5] ^= 1;
    Files.write(file, damaged);
    assertThat(cluster.tryCommand("recover --backup " + backup).stderr())
        .contains("cannot read " + file);
    cluster.assertCommandError("backup --verify " + backup, "cannot read " + file);
    Files.write(file, intact);
  }

  private static JsonNode submitGroup(CliCluster cluster, String id, String buyLimit) {
    String body = HttpEndToEndTest.formatGroup(id, "A0007").replace("100.25", buyLimit);
    return submitJson(
        cluster, body.replaceFirst("\\{", "{\"tag\": \"" + UUID.randomUUID() + "\", "));
  }

  private static JsonNode submitJson(CliCluster cluster, String body) {
    return cluster
        .sendUntilAnswered("C0", cluster.directory.readAdminToken(), "/v1/groups", body)
        .body();
  }
}
