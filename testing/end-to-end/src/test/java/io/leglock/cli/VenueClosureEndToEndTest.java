package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Venues that are closed or dead stop neither a full restart nor the groups of the others. */
class VenueClosureEndToEndTest {
  private static final String TRADE_DATE = "2027-01-08";

  @TempDir private Path root;
  private CliCluster cluster;

  @BeforeEach
  void createCluster() {
    cluster = new CliCluster(root);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void clusterRestartsWithOneDeadVenueAndThenWithAllClosed() throws IOException {
    cluster.runCommand("cluster up --venues 3 --shards 1 --lock-ttl-ms 10000");
    commitGroup("first", "V00", "V02");

    cluster.killProcesses("C0", "C1", "C2", "V02");
    cluster.runCommand("cluster up --only C0,C1,C2");
    commitGroup("without-waiver", "V01", "V01");
    assertThat(sendRequest("/v1/groups/absent?account=A0007", null).statusCode()).isEqualTo(404);

    // A weekday that is three days away is closed now.
    String day = LocalDate.now(ZoneOffset.UTC).plusDays(3).getDayOfWeek().name();
    assertThat(cluster.runCommand("venue schedule V02 --time-zone UTC --days " + day))
        .startsWith("V02: closed until 20");
    cluster.runCommand("venue close V00,V01");
    CliCluster.Response refusal = sendRequest("/v1/groups", formatGroup("refused", "V02", "V00"));
    assertThat(refusal.statusCode()).isEqualTo(503);
    assertThat(refusal.body().toString()).contains("VENUE_CLOSED", "is closed until 20");
    cluster.killProcesses("C0", "C1", "C2", "V00", "V01");
    cluster.runCommand("cluster up --only C0,C1,C2");

    cluster.runCommand("cluster status --wait");
    JsonNode status = cluster.fetchStatus();
    assertThat(status.at("/diagnosis/alerts").findValuesAsText("text"))
        .noneMatch(text -> text.contains("V0"));
    assertThat(status.at("/diagnosis/closedVenues").findValuesAsText("state"))
        .containsExactly("CLOSED", "CLOSED", "CLOSED");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT, () -> countClosedGauges() == 3 ? null : "venue_closed is not 1");
    assertThat(cluster.runCommand("trade-date close " + TRADE_DATE)).contains("CLOSED");
    cluster.runCommand("trade-date reopen " + TRADE_DATE);
    cluster.runCommand("backup " + root.resolve("backup"));

    // The default witness of V01 stays off.
    cluster.runCommand("cluster up --only V01");
    cluster.runCommand("venue open V01");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT, () -> countClosedGauges() == 2 ? null : "V01 is still closed");
    commitGroup("reopened", "V01", "V01");
  }

  private long countClosedGauges() {
    try {
      return new AdminClient(cluster.directory)
          .fetchMetrics("C0").entrySet().stream()
              .filter(entry -> entry.getKey().startsWith("leglock_venue_closed{"))
              .filter(entry -> entry.getValue() == 1)
              .count();
    } catch (IOException e) {
      return -1;
    }
  }

  private void commitGroup(String id, String firstVenue, String secondVenue) {
    CliCluster.Response response =
        cluster.sendUntilAnswered(
            "C0",
            cluster.directory.readAdminToken(),
            "/v1/groups",
            formatGroup(id, firstVenue, secondVenue));
    assertThat(response.body().path("status").asText()).as("%s", response).isEqualTo("COMMITTED");
  }

  private CliCluster.Response sendRequest(String path, String body) {
    return cluster.sendRequest("C0", cluster.directory.readAdminToken(), path, body);
  }

  private static String formatGroup(String id, String firstVenue, String secondVenue) {
    return """
        {"id": "%s", "account": "A0007", "tradeDate": "%s", "timeoutMs": 10000, "legs": [
          {"venue": "%s", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "101"},
          {"venue": "%s", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "99"}]}
        """
        .formatted(id, TRADE_DATE, firstVenue, secondVenue);
  }
}
