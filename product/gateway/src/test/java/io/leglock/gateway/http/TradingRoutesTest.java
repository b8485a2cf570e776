package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.client.FakeCoordinator;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.HaltRequest;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradingRoutesTest extends GatewayFixture {
  @Test
  void submitsAndReadsAGroupWhoseIdNeedsEscaping() throws IOException {
    HttpResponse<String> response = submitGroup(TRADER, "A0007", "a/b +?%");
    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(parseJson(response.body()))
        .isEqualTo(
            parseJson(
                """
            {"id": "a/b +?%", "account": "A0007", "status": "COMMITTED", "reason": null, "legs": [
              {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10,
               "limitPrice": "100.20", "filledQuantity": 10, "averagePrice": "100.20",
                   "fills": [{"quantity": 10, "price": "100.20"}]},
              {"venue": "V03", "symbol": "S0002", "side": "SELL", "quantity": 5,
               "limitPrice": "99.75", "filledQuantity": 5, "averagePrice": "99.75",
                   "fills": [{"quantity": 5, "price": "99.75"}]}]}
            """));
    assertThat(sendGet("/v1/groups/a%2Fb%20+%3F%25?account=A0007", TRADER).body())
        .isEqualTo(response.body());
    assertThat(sendGet("/v1/groups?id=a%2Fb+%2B%3F%25&account=A0007", TRADER).body())
        .isEqualTo(response.body());
  }

  @Test
  void abortNamesItsLegAndVenue() throws IOException {
    JsonNode status = parseJson(submitGroup(TRADER, "A0007", "abort").body());
    assertThat(status.get("status").asText()).isEqualTo("ABORTED");
    assertThat(status.get("reason").asText()).isEqualTo("NO_LIQUIDITY on leg 1 at V03");
    assertThat(status.at("/legs/0/fills").toString()).isEqualTo("[]");
  }

  @Test
  void startedGroupWithNoOutcomeIsPendingAndThenUnknownNeverRefused() throws Exception {
    var submission = CompletableFuture.supplyAsync(() -> submitGroup(TRADER, "A0007", "hold"));
    coordinator.submissions.acquire();
    assertThat(sendGet("/v1/groups/hold?account=A0007", TRADER).body()).contains("\"PENDING\"");
    closeClient();
    assertProblem(submission.join(), 504, "UNKNOWN");
  }

  @Test
  void pendingStatusOmitsTheLimitThatAFixLegDidNotHave() {
    GroupId id = new GroupId(7, "unpriced");
    Leg leg = new Leg(0, 1, Side.SELL, 1, 1);
    coordinator.groups.put(id, new Group(id, List.of(leg, leg), BigDecimal.ZERO));
    coordinator.detailsById.put(id, new OrderDetails(List.of(), 0b10));

    assertThat(sendGet("/v1/groups/unpriced?account=A0007", TRADER).body())
        .contains("PENDING")
        .containsOnlyOnce("limitPrice");
  }

  @ParameterizedTest
  @CsvSource({
    "CONFLICT,422,false",
    "LIMIT_EXCEEDED,403,false",
    "RATE_LIMITED,429,true",
    "HALTED,503,true"
  })
  void mapsClusterErrorsToStatuses(String code, int status, boolean retryable) throws IOException {
    HttpResponse<String> response = submitGroup(TRADER, "A0007", "error-" + code);
    assertProblem(response, status, code);
    assertThat(response.headers().firstValue("Retry-After").isPresent()).isEqualTo(retryable);
  }

  @Test
  void invalidOrUnauthorizedGroupNeverReachesTheCluster() throws IOException {
    String unknownVenue = formatGroup("A0007", "id").replace("V03", "V09");
    assertProblem(sendRequest("POST", "/v1/groups", TRADER, unknownVenue), 400, "legs[1].venue");
    assertProblem(sendRequest("POST", "/v1/groups", TRADER, " ".repeat(5_000_000)), 413, "65536");
    assertProblem(submitGroup("", "A0007", "id"), 401, "missing");
    assertProblem(submitGroup("wrong", "A0007", "id"), 401, "unknown");
    assertProblem(submitGroup(TRADER, "A0008", "id"), 403, "A0008");
    assertThat(coordinator.groups).isEmpty();
  }

  @Test
  void gatewayForbidsAReaderToTradeAndToHalt() throws IOException {
    Grant reader = new Grant("reader", List.of(AccountRange.ALL), Role.READER);
    policy = new AccessPolicy(Map.of(AccessPolicy.hashToken(TRADER), reader), List.of());

    assertProblem(submitGroup(TRADER, "A0007", "id"), 403, "may not trade");
    assertProblem(
        sendRequest("PUT", "/v1/kill-switch?account=A0007", TRADER, ""), 403, "the role reader");
    assertThat(coordinator.groups).isEmpty();
    assertThat(coordinator.haltRequests).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "GET, /v1/groups/id?account=A0007, 404, NOT_FOUND",
    "GET, /v1/groups/id?account=A0008, 403, A0008",
    "GET, /v1/groups/id?account=A0007&account=A0008, 400, expected one",
    "GET, /v1/groups/id?account=A0010, 400, A0010",
    "GET, /v1/groups/id, 400, account is missing",
    "GET, /v1/groups/?account=A0007, 400, id has 0 characters",
    "GET, /v1/outcomes?account=A0008, 403, A0008",
    "GET, /v1/outcomes?cursor=damaged, 400, damaged",
    "PUT, /v1/kill-switch?account=A0008, 403, does not cover account A0008",
    "PUT, /v1/kill-switch, 403, the role trader",
    "DELETE, /v1/kill-switch?haltId=1, 403, the role trader",
    "GET, /v1/limits?account=A0008, 403, A0008",
    "GET, /v1/limits, 400, account is missing",
    "GET, /v1/limits/refusals?account=A0008, 403, A0008",
    "GET, /v1/instruments, 400, venue is missing",
    "GET, /v1/instruments?venue=V09, 400, V09",
    "GET, /v1/instruments?venue=V00&cursor=-1, 400, cursor",
    "GET, /v1/instruments?venue=V00&symbol=XYZ, 404, XYZ",
    "GET, /v1/venues?venue=V00, 400, venue",
    "GET, /v1/cluster, 403, admin",
    "GET, /v1/node, 403, admin",
    "POST, /v1/echo, 403, admin",
    "DELETE, /v1/groups, 405, POST",
    "GET, /v2/groups, 404, UNKNOWN_PATH"
  })
  void explainsEachBadRequest(String method, String path, int status, String expectedText)
      throws IOException {
    assertProblem(sendRequest(method, path, TRADER, ""), status, expectedText);
  }

  @Test
  void feedResumesAndShowsOnlyTheTokensAccounts() throws IOException {
    submitGroup(ADMIN, "A0007", "first");
    submitGroup(ADMIN, "A0008", "other");
    JsonNode page = parseJson(sendGet("/v1/outcomes", TRADER).body());
    assertThat(page.findValuesAsText("id")).containsExactly("first");

    submitGroup(ADMIN, "A0007", "second");
    String nextPath = "/v1/outcomes?cursor=" + page.get("cursor").asText();
    assertThat(parseJson(sendGet(nextPath, TRADER).body()).findValuesAsText("id"))
        .containsExactly("second");
    assertThat(
            parseJson(sendGet("/v1/outcomes?account=A0008", ADMIN).body()).findValuesAsText("id"))
        .containsExactly("other");
  }

  @Test
  void killSwitchNeverTreatsAMisplacedAccountAsAllAccounts() throws IOException {
    assertProblem(sendRequest("PUT", "/v1/kill-switch?acount=A0007", ADMIN, ""), 400, "acount");
    assertProblem(sendRequest("PUT", "/v1/kill-switch?account=", ADMIN, ""), 400, "account");
    assertProblem(sendRequest("PUT", "/v1/kill-switch", ADMIN, "account=A0007"), 400, "body");
    assertThat(sendRequest("PUT", "/v1/kill-switch?account=A0007", ADMIN, "").statusCode())
        .isEqualTo(200);
    assertThat(
            sendRequest("DELETE", "/v1/kill-switch?haltId=" + FakeCoordinator.HALT_ID, ADMIN, "")
                .statusCode())
        .isEqualTo(200);
    assertThat(coordinator.haltRequests)
        .extracting(request -> request.halt().account(), HaltRequest::action)
        .containsOnly(
            tuple(7, HaltRequest.Action.ON),
            tuple(-1, HaltRequest.Action.READ),
            tuple(-1, HaltRequest.Action.OFF_BY_ID));
  }

  @Test
  void listsHaltsWhileOneShardHasNoQuorum() throws IOException {
    assertThat(sendGet("/v1/kill-switch", ADMIN).body())
        .contains("\"halted\":true")
        .doesNotContain("unavailableShards");

    coordinator.haltErrorsByShard.put(1, ErrorCode.NO_QUORUM);
    HttpResponse<String> response = sendGet("/v1/kill-switch", ADMIN);
    assertThat(response.statusCode()).isEqualTo(200);
    JsonNode list = parseJson(response.body());
    assertThat(list.at("/halts/0/haltId").asLong()).isEqualTo(FakeCoordinator.HALT_ID);
    assertThat(list.get("unavailableShards")).hasToString("[1]");
    assertThat(list.at("/halts/0/halted")).hasToString("false");
    assertThat(list.at("/halts/0/author").asText()).isEqualTo("risk");
    assertThat(list.at("/halts/0/changedAt").asText()).isEqualTo("1970-01-01T00:00:01Z");
  }

  @Test
  void namesTheShardsThatMissedAHalt() throws IOException {
    coordinator.unhaltedShards.add(2);

    JsonNode halt = parseJson(sendGet("/v1/kill-switch", ADMIN).body()).at("/halts/0");

    assertThat(halt.get("halted")).hasToString("false");
    assertThat(halt.get("unhaltedShards")).hasToString("[2]");
  }

  @Test
  void listsNoHaltsIfEveryShardFails() throws IOException {
    for (int shard = 0; shard < coordinator.topology.shards().size(); shard++) {
      coordinator.haltErrorsByShard.put(shard, ErrorCode.FORBIDDEN);
    }
    assertThat(sendGet("/v1/kill-switch", ADMIN).body())
        .contains("scripted")
        .doesNotContain("halts");
  }

  private static void assertProblem(HttpResponse<String> response, int status, String expectedText)
      throws IOException {
    assertThat(response.body()).contains(expectedText);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    assertThat(parseJson(response.body()).get("status").asInt()).isEqualTo(status);
  }
}
