package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.NameFormat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoppingLeaderEndToEndTest {
  /** A vote takes 4 s, which is twice the timeout of a handover with no open group. */
  private static final String SCENARIO =
      """
      cluster: {venueCount: 2}
      workload: {rate: 100}
      venues:
        overrides:
          V01: {latency: {minMs: 2000, medianMs: 2005, maxMs: 2020}}
      """;

  private static final String GROUP =
      """
      {"id": "slow", "account": "A0007", "timeoutMs": 30000, "legs": [
        {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "101"},
        {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "99"}]}
      """;

  @Test
  void waitsForASlowVoteBeforeItExits(@TempDir Path root) throws IOException {
    Path scenarioFile = Files.writeString(root.resolve("scenario.yaml"), SCENARIO);
    try (CliCluster cluster = new CliCluster(root.resolve("cluster"))) {
      cluster.runCommand(
          "cluster up --shards 1 --gateways 1 --lock-ttl-ms 20000 --scenario",
          scenarioFile.toString());
      cluster.runCommand("cluster status --wait");
      String token = cluster.directory.readAdminToken();
      JsonNode status = cluster.fetchStatus();

      CompletableFuture<CliCluster.Response> response =
          CompletableFuture.supplyAsync(
              () -> cluster.sendUntilAnswered("G0", token, "/v1/groups", GROUP));
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> {
            JsonNode body =
                cluster.sendRequest("G0", token, "/v1/groups/slow?account=A0007", null).body();
            return body.path("status").asText().equals("PENDING") ? null : body.toString();
          });
      int leader = NameFormat.COORDINATOR.parse(status.at("/shards/0/leader").asText());
      CliProcess.sendSignal("TERM", status.at("/processes/" + leader + "/pid").asLong());

      JsonNode outcome = response.join().body();
      assertThat(outcome.path("status").asText()).as("%s", outcome).isEqualTo("COMMITTED");
    }
  }
}
