package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.message.client.LimitRefusal;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.Route;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** An account's pre-trade limits, and the submissions that they have refused. */
final class LimitRoutes {
  private final TokenQuota refusalQuota = new TokenQuota("refusal lists", 4);
  private final LeglockClient client;
  private final PolicySource policy;
  private final Executor workers;

  LimitRoutes(LeglockClient client, PolicySource policy, Executor workers) {
    this.client = client;
    this.policy = policy;
    this.workers = workers;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/limits", Route.Access.TOKEN, this::readLimits),
        new Route(HttpMethod.GET, "/v1/limits/refusals", Route.Access.TOKEN, this::listRefusals));
  }

  private CompletableFuture<ApiResponse> readLimits(ApiRequest request) {
    request.validateParameters("account");
    int account =
        Authorization.parseAccount(
            policy, request.grant, Permission.READ, request.requireParameter("account"));
    return CompletableFuture.completedFuture(
        ApiResponse.ofJson(out -> writeLimits(out, policy.getPolicy(), account)));
  }

  private static void writeLimits(JsonGenerator out, AccessPolicy current, int account)
      throws IOException {
    AccountLimits limits = current.getLimits(account);
    out.writeStartObject();
    out.writeStringField("account", current.markets().formatAccount(account));
    out.writeStringField("status", current.markets().getAccountStatus(account).name());
    out.writeStringField("maxQuantity", formatDecimal(limits.maxLegQuantity()));
    out.writeFieldName("maxNotional");
    if (limits.maxNotionalByCurrency().isEmpty()) {
      out.writeNull();
    } else {
      out.writeStartObject();
      for (Map.Entry<String, BigDecimal> entry :
          new TreeMap<>(limits.maxNotionalByCurrency()).entrySet()) {
        out.writeStringField(entry.getKey(), formatDecimal(entry.getValue()));
      }
      out.writeEndObject();
    }
    out.writeStringField("priceCollarPercent", formatDecimal(limits.priceCollarPercent()));
    out.writeFieldName("maxGroupsPerSecond");
    if (limits.maxGroupsPerSecond() == Long.MAX_VALUE) {
      out.writeNull();
    } else {
      out.writeNumber(limits.maxGroupsPerSecond());
    }
    out.writeEndObject();
  }

  private static @Nullable String formatDecimal(@Nullable BigDecimal value) {
    return value == null ? null : value.toPlainString();
  }

  private CompletableFuture<ApiResponse> listRefusals(ApiRequest request) {
    request.validateParameters("account");
    int account =
        request
            .findParameter("account")
            .map(name -> Authorization.parseAccount(policy, request.grant, Permission.READ, name))
            .orElse(LeglockClient.ALL_ACCOUNTS);
    return refusalQuota
        .runRequest(
            request.grant,
            () ->
                client
                    .listLimitRefusals(Authorization.getCaller(request), account)
                    .thenApplyAsync(
                        refusals -> ApiResponse.ofJson(out -> writeRefusals(out, refusals)),
                        workers))
        .exceptionallyCompose(Authorization::reportCallerDenial);
  }

  private void writeRefusals(JsonGenerator out, List<LimitRefusal> refusals) throws IOException {
    out.writeStartObject();
    out.writeArrayFieldStart("refusals");
    for (LimitRefusal refusal : refusals) {
      out.writeStartObject();
      out.writeStringField("refusedAt", Instant.ofEpochMilli(refusal.unixTimeMs()).toString());
      out.writeStringField("account", policy.getMarkets().formatAccount(refusal.id().account()));
      out.writeStringField("id", refusal.id().text());
      if (refusal.id().tradeDate() != null) {
        out.writeStringField("tradeDate", String.valueOf(refusal.id().tradeDate()));
      }
      out.writeStringField("submittedBy", refusal.tokenName());
      out.writeStringField("code", refusal.code().name());
      out.writeStringField("detail", refusal.detail());
      out.writeNumberField("count", refusal.count());
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeEndObject();
  }
}
