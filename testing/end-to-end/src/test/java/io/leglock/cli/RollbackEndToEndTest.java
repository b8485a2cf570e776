package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A rollback stops a shard that is behind its venues, and a venue from an abandoned history. */
class RollbackEndToEndTest {
  private static final String[] NODES = {"C0", "C1", "C2"};
  private static final String LOST_GROUP_PATH = "/v1/groups/lost?account=A0007";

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
  void restoredShardStopsWhenVenuesThatItOvertookReturn() throws IOException {
    cluster.runCommand("cluster up --venues 4 --shards 1 --lock-ttl-ms 10000");
    commitGroup("kept", 0);
    cluster.runCommand("cluster down");
    replaceData(root.resolve("data"), root.resolve("copy"), NODES);
    cluster.runCommand("cluster up --only C0,C1,C2,V00,V01");
    cluster.runCommand("cluster waive V02,V03");
    commitGroup("lost", 0);
    cluster.runCommand("cluster down");
    replaceData(root.resolve("copy"), root.resolve("data"), NODES);

    // V02 and V03 were down after the copy, so no running process knows of the lost group.
    cluster.runCommand("cluster up --only C0,C1,C2,V02,V03");
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String problems = cluster.tryCommand("cluster status").stdout();
          return problems.contains("cluster waive V01")
                  && !problems.contains("waive V02")
                  && !problems.contains("waive V03")
              ? null
              : "the status does not name exactly the missing venues: " + problems;
        });
    cluster.assertCommandError("cluster waive C0", "is a coordinator node");
    assertThat(cluster.tryCommand("cluster waive V00").stderr()).contains("still wait for V01");
    assertThat(
            sendRequest("/v1/groups", formatGroup("lost", 2).replace("10000", "500")).statusCode())
        .isNotEqualTo(200);
    cluster.runCommand("cluster waive V01");
    commitGroup("new-1", 2);
    commitGroup("new-2", 2);
    assertThat(sendRequest("/v1/groups", formatGroup("lost", 0)).statusCode()).isNotEqualTo(200);
    assertThat(sendRequest(LOST_GROUP_PATH, null).body().toString())
        .contains("UNKNOWN", "V00 has not logged on");

    String lostLine =
        cluster
            .runCommand("ledger export")
            .lines()
            .filter(line -> line.contains("\"lost\""))
            .findFirst()
            .orElseThrow();
    long lostSequence = CliCluster.JSON.readTree(lostLine).get("sequence").asLong();
    assertThat(cluster.tryCommand("cluster up").stderr())
        .contains(
            "BEHIND_VENUE",
            "reached sequence " + (lostSequence + 1) + ", but its replicas were at 1");
    assertShardStopped();
    assertThat(cluster.fetchStatus().findValues("pid")).hasSize(7).noneMatch(JsonNode::isNull);

    cluster.killProcesses("C0", "C1", "C2", "V00", "V01");
    cluster.tryCommand("cluster up --only C0,C1,C2");
    assertShardStopped();
  }

  @Test
  void emptiedShardStopsWhileItsVenuesKeepRunning() throws IOException {
    cluster.runCommand("cluster up --shards 1 " + CliCluster.SIZE_OPTIONS);
    // The failover gives the venues a higher term than the emptied shard's first.
    cluster.killProcesses(cluster.fetchStatus().at("/shards/0/leader").asText("C0"));
    cluster.runCommand("cluster up");
    commitGroup("lost", 0);
    cluster.killProcesses(NODES);
    for (String node : NODES) {
      IoUtil.delete(root.resolve("data").resolve(node).toFile(), false);
    }

    cluster.tryCommand("cluster up");

    assertThat(sendRequest("/v1/groups", formatGroup("lost", 0)).statusCode()).isNotEqualTo(200);
    assertShardStopped();
    assertThat(cluster.fetchStatus().findValues("pid")).hasSize(5).noneMatch(JsonNode::isNull);
  }

  @Test
  void venueFromAnAbandonedHistoryExitsAndRejoinsOnAnEmptyDisk() throws IOException {
    String[] processes = {"C0", "C1", "C2", "V00", "V01"};
    String[] venue = {"V01"};
    cluster.runCommand("cluster up --shards 1 " + CliCluster.SIZE_OPTIONS);
    commitGroup("kept", 0);
    cluster.runCommand("cluster down");
    replaceData(root.resolve("data"), root.resolve("copy"), processes);
    cluster.runCommand("cluster up");
    commitGroup("lost", 0);
    cluster.runCommand("cluster down");
    replaceData(root.resolve("data"), root.resolve("abandoned"), venue);
    replaceData(root.resolve("copy"), root.resolve("data"), processes);
    cluster.runCommand("cluster up");
    commitGroup("new-1", 0);
    commitGroup("new-2", 0);
    cluster.killProcesses(venue);
    replaceData(root.resolve("abandoned"), root.resolve("data"), venue);

    cluster.tryCommand("cluster up");

    assertThat(Files.readString(root.resolve("logs/V01.log")))
        .contains("abandoned history: shard 0 committed \"new-1\"");
    assertThat(cluster.fetchStatus().get("healthy").asBoolean()).isFalse();

    IoUtil.delete(root.resolve("data/V01").toFile(), false);
    cluster.runCommand("cluster up");
    commitGroup("new-3", 0);
    cluster.runCommand("reconcile");
  }

  private void assertShardStopped() throws IOException {
    String token = cluster.directory.readAdminToken();
    AdminClient admin = new AdminClient(cluster.directory);
    for (String node : NODES) {
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () ->
              admin.isListening(node)
                      && !admin.isReady(node)
                      && Stream.of("/ready", LOST_GROUP_PATH)
                          .map(path -> cluster.sendRequest(node, token, path, null).toString())
                          .allMatch(response -> response.contains("BEHIND_VENUE"))
                  ? null
                  : node + " does not report the stop");
    }
    assertThat(
            List.of(
                sendRequest("/v1/groups", formatGroup("lost", 0)),
                sendRequest("/v1/groups", formatGroup("after-stop", 0)),
                sendRequest(LOST_GROUP_PATH, null),
                sendRequest("/v1/outcomes", null)))
        .allSatisfy(
            response -> {
              assertThat(response.statusCode()).isEqualTo(504);
              assertThat(response.body().toString()).contains("shard 0 is stopped (BEHIND_VENUE)");
            });
    JsonNode status = cluster.fetchStatus();
    assertThat(status.get("healthy").asBoolean()).isFalse();
    assertThat(status.at("/shards/0/state").asText()).isEqualTo("STOPPED");
    assertThat(status.at("/shards/0/problems/0").asText()).contains("BEHIND_VENUE", "venue V0");
    assertThat(admin.fetchMetrics("C0"))
        .containsEntry("leglock_shard_stopped{cause=\"BEHIND_VENUE\",shard=\"0\"}", 1.0);
    assertThat(cluster.runCommand("ledger export").lines())
        .noneMatch(line -> line.contains("after-stop"))
        .filteredOn(line -> line.contains("\"lost\"") && line.contains("RESERVED"))
        .hasSize(2);
  }

  private void commitGroup(String id, int firstVenue) {
    CliCluster.Response response =
        cluster.sendUntilAnswered(
            "C0", cluster.directory.readAdminToken(), "/v1/groups", formatGroup(id, firstVenue));
    assertThat(response.body().get("status").asText()).as("%s", response).isEqualTo("COMMITTED");
  }

  private CliCluster.Response sendRequest(String path, String body) {
    return cluster.sendRequest("C0", cluster.directory.readAdminToken(), path, body);
  }

  private static String formatGroup(String id, int firstVenue) {
    return """
        {"id": "%s", "account": "A0007", "timeoutMs": 10000, "legs": [
          {"venue": "V0%d", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "101"},
          {"venue": "V0%d", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "99"}]}
        """
        .formatted(id, firstVenue, firstVenue + 1);
  }

  static void replaceData(Path source, Path target, String[] names) throws IOException {
    Files.createDirectories(target);
    for (String node : names) {
      IoUtil.delete(target.resolve(node).toFile(), false);
      try (Stream<Path> paths = Files.walk(source.resolve(node))) {
        for (Path path : paths.toList()) {
          Files.copy(path, target.resolve(source.relativize(path)));
        }
      }
    }
  }
}
