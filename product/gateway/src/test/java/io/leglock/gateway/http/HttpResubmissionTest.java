package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.gateway.TestMarkets;
import io.leglock.protocol.access.AccessPolicy;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HttpResubmissionTest extends GatewayFixture {
  @Test
  void waitsForTheLeaseAndReturnsTheOutcome() {
    submitGroup(TRADER, "A0007", "id");
    hasLease = false;
    restoreLeaseLater(policy);

    assertThat(submitWithTimeout("id", 30_000).body()).contains("COMMITTED");
  }

  @Test
  void rejectsATokenThatWasRevokedDuringTheWait() {
    hasLease = false;
    restoreLeaseLater(new AccessPolicy(Map.of(), List.of()));

    assertThat(submitWithTimeout("id", 30_000).statusCode()).isEqualTo(401);
    assertThat(coordinator.groups).isEmpty();
  }

  @Test
  void withoutALeaseAnIdWithALocalOutcomeIsUnknown() throws IOException {
    submitGroup(TRADER, "A0007", "id");
    hasLease = false;

    assertThat(parseJson(submitWithTimeout("id", 1).body()).get("code").asText())
        .isEqualTo("UNKNOWN");
    assertThat(submitGroup("wrong", "A0007", "id").statusCode()).isEqualTo(503);
  }

  @Test
  void refusalSaysWhetherALeaderLookedUpTheId() {
    assertThat(submitGroup(TRADER, "A0007", "error-HALTED").body()).contains("\"lookedUp\":true");
    hasLease = false;
    assertThat(submitWithTimeout("new", 1).body()).contains("NO_QUORUM", "\"lookedUp\":false");
  }

  @Test
  void refusalOfANewTokenOrNameWithoutALeaseIsNotLookedUp() {
    hasLease = false;
    assertThat(submitGroup("new-token", "A0007", "id").body())
        .contains("NO_QUORUM", "\"lookedUp\":false");
    assertThat(submitGroup(TRADER, "new-account", "id").body())
        .contains("NO_QUORUM", "\"lookedUp\":false");
  }

  @Test
  void gatewayWithARevokedTokenDeniesNoOutcome() {
    assertThat(submitWithTimeout("id", 30_000).statusCode()).isEqualTo(200);
    coordinator.isTokenRevoked = true;
    assertThat(submitWithTimeout("id", 30_000).statusCode()).isEqualTo(504);
    assertThat(submitWithTimeout("new", 30_000).body()).contains("NOT_READY", "\"lookedUp\":false");
  }

  @Test
  void symbolThatBecameAmbiguousGetsOnlyItsStoredOutcome() {
    markets = TestMarkets.FIRST;
    coordinator.resubmissionMarkets = TestMarkets.SECOND;
    assertThat(submitSymbol("id", "tpc").body()).contains("COMMITTED");
    markets = TestMarkets.SECOND;
    assertThat(submitSymbol("id", "tpc").body()).contains("COMMITTED");
    assertThat(submitSymbol("new", "tpc").body()).contains("INVALID", "ambiguous");
    assertThat(coordinator.groups).hasSize(1);
  }

  @Test
  void groupUnderNewerMarketsIsNotReportedWithOlderOnes() {
    markets = TestMarkets.SECOND;
    assertThat(submitSymbol("id", "TPc").body()).contains("COMMITTED");
    markets = TestMarkets.FIRST;
    assertThat(sendGet("/v1/outcomes", TRADER).statusCode()).isEqualTo(503);
    assertThat(sendGet("/v1/groups/id?account=A0007", TRADER).statusCode()).isEqualTo(503);
  }

  private HttpResponse<String> submitSymbol(String id, String symbol) {
    return sendRequest(
        "POST", "/v1/groups", TRADER, formatGroup("A0007", id).replace("S0001", symbol));
  }

  private void restoreLeaseLater(AccessPolicy newPolicy) {
    CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              policy = newPolicy;
              hasLease = true;
            });
  }

  private HttpResponse<String> submitWithTimeout(String id, int timeoutMs) {
    String body =
        formatGroup("A0007", id).replace("\"legs", "\"timeoutMs\": " + timeoutMs + ", \"legs");
    return sendRequest("POST", "/v1/groups", TRADER, body);
  }
}
