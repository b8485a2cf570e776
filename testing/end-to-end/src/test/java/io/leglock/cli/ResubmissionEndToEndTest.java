package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.runtime.fault.FaultRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** No answer of a node with a fault suggests that a committed group did not trade. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ResubmissionEndToEndTest {
  private static final String GROUPS_PATH = "/v1/groups";

  private CliCluster cluster;
  private String token;

  @BeforeAll
  void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
    cluster.runCommand("cluster up --fault-control --shards 6 " + CliCluster.SIZE_OPTIONS);
    token = cluster.directory.readAdminToken();
  }

  @BeforeEach
  void restoreClusterAndCommitGroup() {
    cluster.runCommand("cluster up");
    for (String node : List.of("C0", "C1", "C2")) {
      CliCluster.Response response =
          cluster.sendUntilAnswered(node, token, GROUPS_PATH, formatGroup("committed", 30_000));
      assertThat(response.body().path("status").asText()).isEqualTo("COMMITTED");
    }
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void nodeThatWasPausedReturnsTheOutcome() throws InterruptedException {
    CompletableFuture<CliCluster.Response> response;
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      processes.pause("C2");
      response = CompletableFuture.supplyAsync(() -> submitToC2("committed", 30_000));
      Thread.sleep(3_000);
      processes.resume("C2");
    }

    assertThat(response.join().body().toString()).contains("COMMITTED");
  }

  @Test
  void withoutAQuorumNoAnswerReadsLikeAnAbort() {
    cluster.killProcesses("C0", "C1");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> submitToC2("committed", 100).statusCode() == 200 ? "C2 has its lease" : null);

    assertThat(submitToC2("committed", 100).body().path("code").asText()).isEqualTo("UNKNOWN");
    assertThat(submitToC2("new", 100).body().toString())
        .contains("NO_QUORUM", "\"lookedUp\":false");
    assertSubmitResult("committed", 3, "\"status\":\"UNKNOWN\"");
    assertSubmitResult("new", 3, "\"lookedUp\":false");
  }

  @Test
  void refusalAfterALookupExitsLikeAnAbort() {
    cluster.runCommand("limit set A0001 --max-quantity 1");

    assertSubmitResult("over-limit", 1, "\"lookedUp\":true");
    assertSubmitResult("committed", 0, "\"replayed\":true");
  }

  @Test
  void absentIdsAreNotFoundWithADeadVenueAfterTwoNodesRestart() {
    cluster.killProcesses("V01", "C0", "C1");
    try (LocalCluster processes = LocalCluster.openDetached(cluster.directory)) {
      processes.start("C0");
      processes.start("C1");
    }

    for (int index = 0; index < 30; index++) {
      String path = GROUPS_PATH + "/absent-" + index + "?account=A0001";
      assertThat(cluster.sendUntilAnswered("C2", token, path, null).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void nodeThatRefusesForLackOfDiskSpaceIsNotHealthy() throws IOException {
    AdminClient admin = new AdminClient(cluster.directory);
    admin.injectFault("C2", FaultRequest.fillDisk(true));
    try {
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> {
            String status = cluster.tryCommand("cluster status").stdout();
            return status.matches("(?s).*ERROR: [^\n]*disk[^\n]*: C2.*not healthy.*")
                ? null
                : status;
          });
    } finally {
      admin.injectFault("C2", FaultRequest.fillDisk(false));
    }
  }

  private void assertSubmitResult(String id, int expectedExitCode, String expectedText) {
    CliProcess.Result result =
        cluster.tryCommand(
            "submit --timeout-ms 3000 --account A0001 --leg V00:S0001:BUY:10:100.25"
                + " --leg V01:S0002:SELL:10:99.75 --id "
                + id);
    assertThat(result.stdout()).as(result.stderr()).contains(expectedText);
    assertThat(result.exitCode()).isEqualTo(expectedExitCode);
  }

  private CliCluster.Response submitToC2(String id, int timeoutMs) {
    return cluster.sendRequest("C2", token, GROUPS_PATH, formatGroup(id, timeoutMs));
  }

  private static String formatGroup(String id, int timeoutMs) {
    return """
        {"id": "%s", "account": "A0001", "timeoutMs": %d, "legs": [
          {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
          {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
        """
        .formatted(id, timeoutMs);
  }
}
