package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.LeglockClient;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.client.Halt;
import io.leglock.server.ClusterClients;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each role through each interface of a real node and a real gateway. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RolesEndToEndTest {
  private static final String SWITCH_PATH = "/v1/kill-switch?account=A0007";

  private CliCluster cluster;
  private final Map<String, String> tokenByRole = new HashMap<>();

  @BeforeAll
  void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root);
    cluster.runCommand(
        "cluster up --fix --nodes 1 --lanes 1 --shards 2 --gateways 1 " + CliCluster.SIZE_OPTIONS);
    for (String options :
        List.of("reader --accounts all", "risk --accounts all", "trader --accounts A0007,A0009")) {
      String role = options.substring(0, options.indexOf(' '));
      tokenByRole.put(
          role, cluster.runCommand("token create " + options + " --role " + role).strip());
    }
    tokenByRole.put("admin", cluster.directory.readAdminToken());
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"reader", "risk"})
  void forbidsTradingAndAdministration(String role, @TempDir Path inputDirectory) throws Exception {
    Group group = TradingFixture.createGroup(7, role);
    String denial = "has the role " + role + ", which may not trade";
    for (String process : List.of("C0", "G0")) {
      assertForbidden(
          cluster.sendUntilAnswered(
              process, tokenByRole.get(role), "/v1/groups", formatGroup(role, "A0007")),
          denial);
    }
    try (LeglockClient client = connectClient(role)) {
      assertThat(client.submit(group, CliCluster.TIMEOUT).join().detail()).contains(denial);
      assertThatThrownBy(client.setTradeDateClosed(LocalDate.of(2027, 1, 8), true)::join)
          .hasMessageContaining("not an admin token");
    }
    int fixPort = cluster.directory.readConfig().getProcess("G0").fixPort();
    try (FixTrader session = new FixTrader(fixPort, role, tokenByRole.get(role), Map.of())) {
      assertThat(session.submitGroup(group).getText()).contains("FORBIDDEN", denial);
    }
    Path groupFile =
        Files.writeString(inputDirectory.resolve("group.json"), formatGroup(role, "A0007"));
    assertCommandFails(role, "submit " + groupFile, denial);
    assertCommandFails(role, "limit set all --max-rate 1", "not an admin token");
    assertForbidden(
        cluster.sendUntilAnswered("C0", tokenByRole.get(role), "/v1/config/pull", "{}"),
        "not an admin token");
    assertThat(sendRequest(role, "GET", "/v1/groups/" + role + "?account=A0007").statusCode())
        .isEqualTo(404);
    assertThat(sendRequest(role, "GET", "/v1/outcomes").statusCode()).isEqualTo(200);
  }

  @Test
  void traderLiftsItsOwnHaltAndNeverThatOfRisk() {
    assertThat(liftHalt("trader", haltAccount("trader")).statusCode()).isEqualTo(200);
    assertForbidden(sendRequest("trader", "PUT", "/v1/kill-switch"), "for all accounts");
    assertForbidden(sendRequest("trader", "PUT", "/v1/kill-switch?account=A0008"), "A0008");
    assertForbidden(sendRequest("reader", "PUT", SWITCH_PATH), "has the role reader");
    assertCommandFails("reader", "kill-switch on", "has the role reader");

    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          CliProcess.Result result = tryCommand("risk", "kill-switch on --account A0007");
          return result.exitCode() == 0 ? null : result.stderr();
        });
    long haltId = haltAccount("trader");
    assertForbidden(liftHalt("trader", haltId), "that the role risk set");
    assertForbidden(liftHalt("reader", haltId), "has the role reader");
    assertCommandFails("trader", "kill-switch off --account A0007", "that the role risk set");
    try (LeglockClient trader = connectClient("trader");
        LeglockClient reader = connectClient("reader")) {
      assertThatThrownBy(trader.liftHalt(new Halt(7, haltId))::join)
          .hasMessageContaining("that the role risk set");
      assertThatThrownBy(reader.haltTrading(7)::join).hasMessageContaining("has the role reader");
    }
    JsonNode halt = sendRequest("trader", "GET", "/v1/kill-switch").body().at("/halts/0");
    assertThat(halt.path("halted").asBoolean()).isTrue();
    assertThat(halt.path("role").asText()).isEqualTo("risk");

    haltId = haltAccount("admin");
    assertForbidden(liftHalt("risk", haltId), "that the role admin set");
    assertThat(liftHalt("admin", haltId).statusCode()).isEqualTo(200);
    assertThat(liftHalt("risk", haltAccount("risk")).statusCode()).isEqualTo(200);
    assertThat(sendRequest("reader", "GET", "/v1/kill-switch").body().path("halts")).isEmpty();
  }

  @Test
  void showsLimitsAndKeepsTheirRefusalsThroughACrash() {
    cluster.runCommand("limit set A0009-A0010 --max-quantity 0.00000001");
    assertThat(
            sendRequest("trader", "GET", "/v1/limits?account=A0009")
                .body()
                .path("maxQuantity")
                .asText())
        .isEqualTo("0.00000001");
    assertForbidden(sendRequest("trader", "GET", "/v1/limits?account=A0010"), "A0010");
    // A gateway's repeated attempt gets an abort instead of the refusal, and the same record.
    cluster.sendUntilAnswered(
        "G0", tokenByRole.get("trader"), "/v1/groups", formatGroup("own", "A0009"));
    cluster.sendUntilAnswered(
        "G0", tokenByRole.get("admin"), "/v1/groups", formatGroup("other", "A0010"));
    waitForValues("risk", "/v1/limits/refusals", "id", Set.of("own", "other"));

    cluster.killProcesses("C0");
    cluster.runCommand("cluster up");

    waitForValues("trader", "/v1/limits/refusals", "id", Set.of("own"));
    assertThat(tryCommand("risk", "limit refusals --account A0010").stdout())
        .contains("\tA0010\t-\tother\tadmin\t1\tLIMIT_EXCEEDED\tlegs[0].quantity 1 exceeds")
        .doesNotContain("A0009");
  }

  @Test
  void traderReadsInstrumentsAndVenueStates() {
    JsonNode page = sendRequest("trader", "GET", "/v1/instruments?venue=V01&symbol=S0002").body();
    assertThat(page.at("/instruments/0/tickSize").asText()).isEqualTo("0.01");
    waitForValues("trader", "/v1/venues", "state", Set.of("OPEN"));

    cluster.killProcesses("V01");
    waitForValues("trader", "/v1/venues", "state", Set.of("OPEN", "UNAVAILABLE"));

    cluster.runCommand("cluster up");
    waitForValues("trader", "/v1/venues", "state", Set.of("OPEN"));
  }

  @Test
  void listsRolesAndRejectsAnUnknownOne() {
    assertThat(cluster.runCommand("token list"))
        .contains("reader\treader\tall", "risk\trisk\tall", "trader\ttrader\t");
    cluster.assertCommandError(
        "token create x --accounts all --role gateway", "--role is \"gateway\"");
  }

  private void waitForValues(String role, String path, String field, Set<String> expectedValues) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          JsonNode body = sendRequest(role, "GET", path).body();
          return Set.copyOf(body.findValuesAsText(field)).equals(expectedValues)
              ? null
              : body.toString();
        });
  }

  private long haltAccount(String role) {
    CliCluster.Response response = sendRequest(role, "PUT", SWITCH_PATH);
    assertThat(response.statusCode()).as("%s", response).isIn(200, 202);
    return response.body().path("haltId").asLong();
  }

  private CliCluster.Response liftHalt(String role, long haltId) {
    return sendRequest(role, "DELETE", SWITCH_PATH + "&haltId=" + haltId);
  }

  private CliCluster.Response sendRequest(String role, String method, String path) {
    return cluster.sendUntilAnswered("G0", tokenByRole.get(role), method, path, null);
  }

  private LeglockClient connectClient(String role) {
    return ClusterClients.connectClient(
        cluster.directory, cluster.directory.readConfig(), tokenByRole.get(role));
  }

  private CliProcess.Result tryCommand(String role, String command) {
    ProcessBuilder builder = CliProcess.createBuilder(List.of(command.split(" ")));
    builder.environment().put("LEGLOCK_DIR", cluster.directory.root().toString());
    builder.environment().put("LEGLOCK_TOKEN", tokenByRole.get(role));
    return CliProcess.runProcess(builder);
  }

  private void assertCommandFails(String role, String command, String expectedText) {
    CliProcess.Result result = tryCommand(role, command);
    assertThat(result.stdout() + result.stderr()).contains(expectedText);
    assertThat(result.exitCode()).isNotZero();
  }

  private static void assertForbidden(CliCluster.Response response, String expectedText) {
    assertThat(response.body().path("detail").asText()).as("%s", response).contains(expectedText);
    assertThat(response.statusCode()).isEqualTo(403);
  }

  private static String formatGroup(String id, String account) {
    return """
        {"id": "%s", "account": "%s", "timeoutMs": 10000, "legs": [
          {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 1, "limitPrice": "100.25"},
          {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 1, "limitPrice": "99.75"}]}
        """
        .formatted(id, account);
  }
}
