package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.Caller;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.AtomicFiles;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Gateway processes as members of a cluster. */
class GatewayEndToEndTest {
  @TempDir Path root;
  private CliCluster cluster;

  @BeforeEach
  void startCluster() {
    cluster = new CliCluster(root.resolve("host"));
    cluster.runCommand("cluster up --nodes 1 --lanes 1 --gateways 2 " + CliCluster.SIZE_OPTIONS);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void gatewayForwardsOnlyForTheTokensThatItHasChecked() throws IOException {
    JsonNode status = fetchProcessStatus("G1");
    assertThat(status.path("role").asText()).isEqualTo("gateway");
    assertThat(status.path("state").asText()).isEqualTo("READY");
    assertThat(status.path("pid").isNumber()).isTrue();

    String deskToken = cluster.runCommand("token create desk --accounts A0007").strip();
    CliCluster.Response committed = submitGroup("G0", deskToken, "first", "A0007");
    assertThat(committed.body().path("status").asText()).as("%s", committed).isEqualTo("COMMITTED");
    assertThat(submitGroup("G0", deskToken, "other", "A0008").statusCode()).isEqualTo(403);
    assertThat(
            cluster
                .sendUntilAnswered("G1", deskToken, "/v1/groups/first?account=A0007", null)
                .body())
        .isEqualTo(committed.body());
    assertThat(cluster.sendUntilAnswered("G1", deskToken, "/v1/outcomes", null).body().toString())
        .contains("\"first\"");

    String serviceToken = cluster.directory.readServiceToken("G0");
    assertThat(submitGroup("C0", serviceToken, "own", "A0007").statusCode()).isEqualTo(403);
    assertThat(cluster.sendRequest("C0", serviceToken, "/v1/kill-switch", null).statusCode())
        .isEqualTo(403);
    assertThat(cluster.sendRequest("C0", serviceToken, "/v1/config/pull", "").statusCode())
        .isEqualTo(403);
    assertLaneChecksTheCaller(serviceToken, deskToken);
    String adminToken = cluster.directory.readAdminToken();
    assertThat(cluster.sendUntilAnswered("G0", adminToken, "/v1/kill-switch", null).statusCode())
        .isEqualTo(200);

    cluster.killProcesses("G1");
    cluster.runCommand("token revoke desk");
    assertThat(submitGroup("G0", deskToken, "second", "A0007").statusCode()).isEqualTo(401);
    assertThat(fetchProcessStatus("G1").path("state").asText()).isEqualTo("DOWN");

    try (CliCluster gatewayHost = new CliCluster(root.resolve("gateway"))) {
      gatewayHost.directory.writeConfig(cluster.directory.readConfig().withoutPolicy());
      AtomicFiles.writeSecret(gatewayHost.directory.getServiceTokenFile("G1"), "unknown");
      // The data of another process makes this no first start, which would create a class archive.
      Files.createDirectories(root.resolve("gateway/data/V00"));
      gatewayHost.runCommand("cluster up --only G1");
      assertThat(fetchProcessStatus("G1").path("waitReason").asText())
          .contains("service.token is revoked");
    }

    cluster.runCommand("cluster up");
    assertThat(submitGroup("G1", deskToken, "second", "A0007").statusCode()).isEqualTo(401);
    assertThat(submitGroup("G1", adminToken, "second", "A0007").statusCode()).isEqualTo(200);
  }

  @Test
  void gatewaysAreReplacedAndTheirTokensRotatedUnderLoad() throws IOException {
    try (BackgroundLoad load = new BackgroundLoad(cluster.directory)) {
      load.awaitCommits();
      assertThat(cluster.runCommand("gateway replace G0").strip()).isEqualTo("G2");
      cluster.killProcesses("G1");
      cluster.runCommand("gateway drain G1");
      cluster.runCommand("cluster down --only G0");
      load.awaitCommits();
      load.stopLoad();
    }
    assertThat(cluster.directory.readConfig().toTopology().gateways())
        .containsExactly(cluster.directory.readConfig().getProcess("G2").getEndpoint());
    assertThat(cluster.runCommand("token list"))
        .contains("service-G2\tgateway")
        .doesNotContain("service-G0", "service-G1");
    cluster.assertCommandError("token revoke service-G2", "drain the gateway first");
    cluster.assertCommandError("gateway drain C0", "C0 is a coordinator: expected a gateway");

    cluster.runCommand("token rotate");
    cluster.runCommand("cluster restart");
    cluster.runCommand("token rotate --finish");
    assertThat(submitGroup("G2", cluster.directory.readAdminToken(), "last", "A0007").statusCode())
        .isEqualTo(200);
    assertThat(cluster.runStatus("--wait"))
        .containsPattern("G0 +DRAINED")
        .containsPattern("G2 +READY")
        .contains("Cluster version 7. Supported: 7 at C0 G2.", "The cluster is healthy");
  }

  private void assertLaneChecksTheCaller(String serviceToken, String deskToken) {
    Group group =
        new Group(
            new GroupId(8, "forged"),
            List.of(new Leg(0, 1, Side.BUY, 1, 10_025), new Leg(1, 1, Side.SELL, 1, 9_975)));
    try (LeglockClient client =
        ClusterClients.connectToShards(
            cluster.directory, cluster.directory.readConfig(), serviceToken)) {
      for (String name : List.of("desk", "service-G0", "admin")) {
        assertThat(client.trySubmitOnBehalfOf(name, group, Duration.ofMillis(200)).join().outcome())
            .isNull();
        assertThatThrownBy(client.haltTradingOnBehalfOf(name, 7)::join)
            .hasMessageContaining("FORBIDDEN");
      }
      long deadlineNs = System.nanoTime() + CliCluster.TIMEOUT.toNanos();
      for (Caller caller : List.of(new Caller("desk", deskToken), new Caller("admin", deskToken))) {
        assertThat(
                client
                    .trySubmitBefore(caller, group, OrderDetails.NONE, deadlineNs)
                    .join()
                    .errorCode())
            .isEqualTo(ErrorCode.FORBIDDEN);
        assertThatThrownBy(client.haltTradingOnBehalfOf(caller, 8, null)::join)
            .hasMessageContaining("FORBIDDEN");
      }
      assertThat(client.trySubmit(group, Duration.ofMillis(200)).join().outcome()).isNull();
      assertThat(client.getStatus(group.id()).join().status()).isEqualTo(GroupStatus.NOT_FOUND);
    }
  }

  private JsonNode fetchProcessStatus(String name) throws IOException {
    return StreamSupport.stream(cluster.fetchStatus().path("processes").spliterator(), false)
        .filter(process -> process.path("name").asText().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private CliCluster.Response submitGroup(String process, String token, String id, String account) {
    return cluster.sendUntilAnswered(
        process,
        token,
        "/v1/groups",
        """
        {"id": "%s", "account": "%s", "timeoutMs": 10000, "legs": [
          {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "100.25"},
          {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "99.75"}]}
        """
            .formatted(id, account));
  }
}
