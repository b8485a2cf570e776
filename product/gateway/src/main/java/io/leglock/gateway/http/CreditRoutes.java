package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.credit.CreditUse;
import io.leglock.protocol.group.TradeDates;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.Route;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The use of credit limits. */
final class CreditRoutes {
  private final TokenQuota quota = new TokenQuota("reads of credit", 16);
  private final LeglockClient client;
  private final PolicySource policy;
  private final Executor workers;

  CreditRoutes(LeglockClient client, PolicySource policy, Executor workers) {
    this.client = client;
    this.policy = policy;
    this.workers = workers;
  }

  List<Route> listRoutes() {
    return List.of(new Route(HttpMethod.GET, "/v1/credit", Route.Access.TOKEN, this::listUses));
  }

  private CompletableFuture<ApiResponse> listUses(ApiRequest request) {
    request.validateParameters("account", "tradeDate");
    int account = Authorization.parseOptionalAccount(policy, request, Permission.READ);
    LocalDate date =
        request
            .findParameter("tradeDate")
            .map(TradeDates::parseDate)
            .orElseGet(() -> LocalDate.now(ZoneOffset.UTC));
    return quota.runRequest(
        request.grant,
        () ->
            client
                .listCreditUses(account, date)
                .thenApplyAsync(
                    uses -> ApiResponse.ofJson(out -> writeUses(out, uses, date)), workers));
  }

  private void writeUses(JsonGenerator out, List<CreditUse> uses, LocalDate date)
      throws IOException {
    out.writeStartObject();
    out.writeArrayFieldStart("limits");
    for (CreditUse use : uses) {
      out.writeStartObject();
      for (Map.Entry<String, String> field : use.toFields(date, policy.getMarkets()).entrySet()) {
        out.writeStringField(field.getKey(), field.getValue());
      }
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeEndObject();
  }
}
