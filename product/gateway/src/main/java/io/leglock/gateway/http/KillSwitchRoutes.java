package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.HaltList;
import io.leglock.client.LeglockClient;
import io.leglock.client.UnconfirmedHaltException;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.access.Role;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.http.Route.Access;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The kill switch. Each request carries the caller's token, which the leaders check again. */
final class KillSwitchRoutes {
  private static final String KILL_SWITCH_PATH = "/v1/kill-switch";

  private final TokenQuota quota = new TokenQuota("kill switch requests", 64);
  private final LeglockClient client;
  private final PolicySource policy;
  private final Executor workers;

  KillSwitchRoutes(LeglockClient client, PolicySource policy, Executor workers) {
    this.client = client;
    this.policy = policy;
    this.workers = workers;
  }

  List<Route> listRoutes() {
    return List.of(
        createRoute(HttpMethod.GET, KILL_SWITCH_PATH, this::listHalts),
        createRoute(HttpMethod.GET, KILL_SWITCH_PATH + "/history", this::listHaltChanges),
        createRoute(HttpMethod.PUT, KILL_SWITCH_PATH, this::haltTrading),
        createRoute(HttpMethod.DELETE, KILL_SWITCH_PATH, this::liftHalt));
  }

  /** The quota keeps traders and readers from filling the client that a halt by risk needs. */
  private Route createRoute(HttpMethod method, String path, Route.Handler handler) {
    return new Route(
        method,
        path,
        Access.TOKEN,
        request ->
            (request.grant.role().isRateLimited()
                    ? quota.runRequest(request.grant, () -> handler.handleRequest(request))
                    : handler.handleRequest(request))
                .exceptionallyCompose(Authorization::reportCallerDenial));
  }

  private CompletableFuture<ApiResponse> listHalts(ApiRequest request) {
    request.validateParameters();
    return client
        .listAvailableHalts(Authorization.getCaller(request))
        .thenApply(halts -> ApiResponse.ofJson(out -> writeHalts(out, halts)));
  }

  private CompletableFuture<ApiResponse> listHaltChanges(ApiRequest request) {
    request.validateParameters();
    return client
        .listHaltChanges(Authorization.getCaller(request))
        .thenApplyAsync(
            changes -> ApiResponse.ofJson(out -> writeHaltChanges(out, changes)), workers);
  }

  private CompletableFuture<ApiResponse> haltTrading(ApiRequest request) {
    request.validateParameters("account");
    return client
        .haltTradingOnBehalfOf(
            Authorization.getCaller(request),
            parseSwitchAccount(request),
            request.headers.get("Idempotency-Key"))
        .thenApply(halt -> ApiResponse.ofJson(out -> writeHalt(out, halt, true)))
        .exceptionallyCompose(this::answerUnconfirmedHalt);
  }

  private CompletableFuture<ApiResponse> answerUnconfirmedHalt(Throwable failure) {
    return failure.getCause() instanceof UnconfirmedHaltException unconfirmed
        ? CompletableFuture.completedFuture(
            ApiResponse.ofJson(
                HttpResponseStatus.ACCEPTED, out -> writeHalt(out, unconfirmed.getHalt(), true)))
        : CompletableFuture.failedFuture(failure);
  }

  /** A resent request has the same bytes as a new one, so only {@code haltId} can order it. */
  private CompletableFuture<ApiResponse> liftHalt(ApiRequest request) {
    request.validateParameters("account", "haltId");
    int account = parseSwitchAccount(request);
    String haltId = request.findParameter("haltId").orElse("");
    if (!haltId.matches("[0-9]{1,18}")) {
      throw ProblemException.ofInvalid(
          "query parameter haltId is %s: expected the number that PUT or GET %s returned"
              .formatted(haltId.isEmpty() ? "missing" : '"' + haltId + '"', KILL_SWITCH_PATH));
    }
    Halt halt = new Halt(account, Long.parseLong(haltId));
    return client
        .liftHaltOnBehalfOf(Authorization.getCaller(request), halt)
        .thenApply(unused -> ApiResponse.ofJson(out -> writeHalt(out, halt, false)));
  }

  private int parseSwitchAccount(ApiRequest request) {
    if (request.body.length > 0) {
      throw ProblemException.ofInvalid("the body is not empty: pass account as a query parameter");
    }
    return Authorization.parseOptionalAccount(policy, request, Permission.HALT);
  }

  private void writeHalts(JsonGenerator out, HaltList list) throws IOException {
    out.writeStartObject();
    out.writeArrayFieldStart("halts");
    for (Halt halt : list.halts()) {
      List<Integer> unhaltedShards =
          list.unhaltedShardsByAccount().getOrDefault(halt.account(), List.of());
      out.writeStartObject();
      writeSwitchState(out, halt.account(), list.isHaltedOnEveryShard(halt.account()));
      out.writeNumberField("haltId", halt.haltId());
      writeShards(out, "unhaltedShards", unhaltedShards);
      out.writeStringField(
          "role", list.ownerByAccount().getOrDefault(halt.account(), Role.ADMIN).formatName());
      HaltChange change = list.changeByAccount().get(halt.account());
      if (change != null) {
        writeHaltAuthor(out, change);
      }
      out.writeEndObject();
    }
    out.writeEndArray();
    writeShards(out, "unavailableShards", list.unavailableShards());
    out.writeEndObject();
  }

  private static void writeHaltAuthor(JsonGenerator out, HaltChange change) throws IOException {
    out.writeStringField("author", change.author());
    out.writeStringField("changedAt", Instant.ofEpochMilli(change.unixTimeMs()).toString());
  }

  private static void writeShards(JsonGenerator out, String field, List<Integer> shards)
      throws IOException {
    if (!shards.isEmpty()) {
      out.writeArrayFieldStart(field);
      for (int shard : shards) {
        out.writeNumber(shard);
      }
      out.writeEndArray();
    }
  }

  private void writeHalt(JsonGenerator out, Halt halt, boolean halted) throws IOException {
    out.writeStartObject();
    writeSwitchState(out, halt.account(), halted);
    out.writeNumberField("haltId", halt.haltId());
    out.writeEndObject();
  }

  private void writeHaltChanges(JsonGenerator out, List<HaltChange> changes) throws IOException {
    out.writeStartObject();
    out.writeArrayFieldStart("changes");
    for (HaltChange change : changes) {
      out.writeStartObject();
      writeSwitchState(out, change.account(), change.halted());
      writeHaltAuthor(out, change);
      out.writeEndObject();
    }
    out.writeEndArray();
    out.writeEndObject();
  }

  private void writeSwitchState(JsonGenerator out, int account, boolean halted) throws IOException {
    out.writeStringField(
        "account",
        account == LeglockClient.ALL_ACCOUNTS ? null : policy.getMarkets().formatAccount(account));
    out.writeBooleanField("halted", halted);
  }
}
