package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.cli.CliCluster.Response;
import io.leglock.configlog.ConfigRoutes;
import io.leglock.runtime.fault.FaultRequest;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The public interface of a cluster that {@code cluster up} started. */
class HttpEndToEndTest {
  private static CliCluster cluster;
  private static String adminToken;

  @BeforeAll
  static void startCluster(@TempDir Path root) {
    cluster = new CliCluster(root.resolve("directory with spaces"));
    cluster.runCommand("cluster up " + CliCluster.SIZE_OPTIONS);
    adminToken = cluster.directory.readAdminToken();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void givesOneOutcomeOnEveryNode() {
    String group = formatGroup("basket-1", "A0007");
    Response first = submitGroup(adminToken, group);
    assertCommitted(first);
    assertThat(first.body().at("/legs/1/fills/0/quantity").asInt()).isPositive();

    assertThat(cluster.sendUntilAnswered("C1", adminToken, "/v1/groups", group))
        .isEqualTo(new Response(200, first.contentType(), /* isReplayed= */ true, first.body()));
    assertThat(
            cluster.sendUntilAnswered("C2", adminToken, "/v1/groups/basket-1?account=A0007", null))
        .isEqualTo(first);
    assertProblem(submitGroup(adminToken, group.replace("S0002", "S0003")), 422, "legs");
  }

  @Test
  void abortsGroupWithUnfillableLeg() {
    Response response =
        submitGroup(adminToken, formatGroup("unfillable", "A0007").replace("99.75", "150.00"));
    assertThat(response.body().path("status").asText()).isEqualTo("ABORTED");
    assertThat(response.body().at("/legs/0/fills")).isEmpty();
  }

  @Test
  void rejectsBadRequestsAndStartsNothing() {
    String group = formatGroup("bad", "A0007");
    assertProblem(submitGroup(null, group), 401, "");
    assertProblem(submitGroup("wrong", group), 401, "");
    assertProblem(submitGroup(adminToken, "{"), 400, "");
    assertProblem(
        submitGroup(adminToken, group.replace("V01", "V07")), 400, "legs[1].venue \"V07\"");
    assertProblem(
        submitGroup(adminToken, group.replace("99.75", "99.755")),
        400,
        "legs[1].limitPrice 99.755");
    assertProblem(
        submitGroup(adminToken, group.replace(": 10,", ": 0,")),
        400,
        "legs[0].quantity 0 is outside 1 to 1000000000");
    assertProblem(
        cluster.sendUntilAnswered("C0", adminToken, "/v1/groups/bad?account=A0007", null), 404, "");
  }

  @Test
  void hasNoFaultControlByDefault() {
    for (String name : List.of("C0", "V00")) {
      assertProblem(
          cluster.sendRequest(name, adminToken, FaultRequest.PATH, "{\"diskFull\": true}"),
          404,
          "");
    }
  }

  @Test
  void scopesAndRevokesTokens() {
    String token = cluster.runCommand("token create desk --accounts A0100-A0199");
    assertCommitted(submitGroup(token, formatGroup("scoped", "A0100")));
    assertProblem(submitGroup(token, formatGroup("scoped", "A0200")), 403, "");
    assertProblem(cluster.sendRequest("C0", token, ConfigRoutes.CHANGE_PATH, "{}"), 403, "");

    cluster.runCommand("token revoke desk");
    assertProblem(submitGroup(token, formatGroup("scoped", "A0100")), 401, "");
    cluster.assertCommandError("token revoke admin", "admin.token");
  }

  @Test
  void enforcesLimitsUntilRemoved() {
    String group = formatGroup("limited", "A0300");
    cluster.runCommand("limit set A0300 --max-quantity 9");
    assertThat(cluster.sendRequest("C0", adminToken, "/v1/groups", group).body().toString())
        .contains("LIMIT_EXCEEDED");

    cluster.runCommand("limit remove A0300");
    assertCommitted(submitGroup(adminToken, group));
  }

  @Test
  void refusesOnlyNewGroupsWhileKillSwitchIsOn() {
    String earlier = formatGroup("before-halt", "A0400");
    String later = formatGroup("during-halt", "A0400");
    assertCommitted(submitGroup(adminToken, earlier));
    cluster.runCommand("kill-switch on");
    try {
      assertThat(cluster.sendRequest("C1", adminToken, "/v1/groups", later).body().toString())
          .contains("HALTED");
      assertCommitted(submitGroup(adminToken, earlier));
    } finally {
      cluster.runCommand("kill-switch off");
    }
    assertCommitted(submitGroup(adminToken, later));
  }

  @Test
  void reportsBadCommandsInOneLine() {
    cluster.assertCommandError(
        "cluster up --venues 3", "--venues is 3, but the existing cluster has 2");
    cluster.assertCommandError("cluster up --venues many", "'many'");
    cluster.assertCommandError("cluster down --only C7", "process \"C7\" is unknown");
    cluster.assertCommandError("node drain C0", "replica count 3 exceeds the 2");
  }

  @Test
  void refusesSecondProcessOnOneDataDirectory() {
    CliProcess.Result result =
        CliProcess.runCommand(
            List.of(
                "venue", "--name", "V00", "--config", cluster.directory.configFile().toString()));
    assertThat(result.stderr()).contains("is in use by another process").hasLineCount(1);
    assertThat(result.exitCode()).isEqualTo(2);
  }

  private static Response submitGroup(String token, String group) {
    return cluster.sendUntilAnswered("C0", token, "/v1/groups", group);
  }

  private static void assertCommitted(Response response) {
    assertThat(response.body().path("status").asText()).as("%s", response).isEqualTo("COMMITTED");
  }

  private static void assertProblem(Response response, int expectedCode, String expectedDetail) {
    assertThat(response.statusCode()).as("%s", response).isEqualTo(expectedCode);
    assertThat(response.contentType()).startsWith("application/problem+json");
    assertThat(response.body().path("detail").asText()).isNotEmpty().contains(expectedDetail);
  }

  static String formatGroup(String id, String account) {
    return """
        {"id": "%s", "account": "%s", "timeoutMs": 30000, "legs": [
          {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
          {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
        """
        .formatted(id, account);
  }
}
