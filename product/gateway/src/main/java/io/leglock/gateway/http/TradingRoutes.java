package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.Caller;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.HaltList;
import io.leglock.client.LeglockClient;
import io.leglock.client.UnconfirmedHaltException;
import io.leglock.gateway.LeaseWaiter;
import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.http.Route.Access;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Submission, status and the kill switch. The client's own token covers every account, so each
 * handler checks the caller's grant.
 */
final class TradingRoutes {
  private static final String GROUPS_PATH = "/v1/groups";
  private static final String KILL_SWITCH_PATH = "/v1/kill-switch";

  private final TokenQuota groupQuota = new TokenQuota("group requests", 8_192);
  private final LeglockClient client;
  private final PolicySource policy;
  private final LeaseWaiter leaseWaiter;
  private final LocalOutcomes localOutcomes;
  private final Executor workers;
  private final AtomicLong noLeaderCount;

  TradingRoutes(
      LeglockClient client,
      PolicySource policy,
      LocalOutcomes localOutcomes,
      Executor workers,
      Metrics metrics) {
    this.noLeaderCount = metrics.getNoLeaderCounter();
    this.client = client;
    this.policy = policy;
    this.leaseWaiter = new LeaseWaiter(policy);
    this.localOutcomes = localOutcomes;
    this.workers = workers;
  }

  List<Route> listRoutes() {
    return List.of(
        new Route(
            HttpMethod.POST,
            GROUPS_PATH,
            Access.TOKEN_WITHOUT_LEASE,
            Route.MAX_BODY_BYTES,
            true,
            this::submitGroup),
        new Route(HttpMethod.GET, GROUPS_PATH + "/{id}", Access.TOKEN, this::readStatusByPath),
        new Route(HttpMethod.GET, GROUPS_PATH, Access.TOKEN, this::readStatusByQuery),
        new Route(HttpMethod.GET, KILL_SWITCH_PATH, Access.ADMIN, this::listHalts),
        new Route(
            HttpMethod.GET, KILL_SWITCH_PATH + "/history", Access.ADMIN, this::listHaltChanges),
        new Route(HttpMethod.PUT, KILL_SWITCH_PATH, Access.ADMIN, this::haltTrading),
        new Route(HttpMethod.DELETE, KILL_SWITCH_PATH, Access.ADMIN, this::liftHalt));
  }

  private CompletableFuture<ApiResponse> submitGroup(ApiRequest request) {
    GroupRequest submission;
    try {
      submission = readSubmission(request, policy.getMarkets());
    } catch (InvalidGroupException | ProblemException e) {
      return answerInvalidSubmission(request, e);
    }
    Duration timeout =
        Objects.requireNonNullElse(submission.timeout(), ClientSettings.DEFAULT_START_TIMEOUT);
    long startDeadlineNs = request.arrivalNs + timeout.toNanos();
    // A stall shortens only the start timeout, because a known ID is answered after that too.
    return leaseWaiter
        .awaitLease(timeout)
        .thenCompose(unused -> startGroup(request.token, submission, startDeadlineNs))
        .thenCompose(localOutcomes::verifyRefusal)
        .thenApply(this::countRefusal)
        .thenApply(this::toSubmissionResponse);
  }

  /** A symbol may have become ambiguous since the group began, so its ID is looked up. */
  private CompletableFuture<ApiResponse> answerInvalidSubmission(
      ApiRequest request, RuntimeException error) {
    // An expired policy may lack a new name or a new grant.
    if (!policy.hasLease()) {
      noLeaderCount.incrementAndGet();
      throw new ProblemException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
    Group group = readSubmission(request, policy.getMarkets().forResubmission(List.of())).group();
    return groupQuota
        .runRequest(
            request.grant,
            () ->
                client
                    .getStatus(group.id())
                    .thenCompose(
                        stored -> {
                          if (stored.group() == null) {
                            throw error;
                          }
                          // Submitting an ID that has begun starts nothing.
                          return client.trySubmitBefore(
                              getCaller(request),
                              group,
                              OrderDetails.NONE,
                              System.nanoTime() + ClientSettings.DEFAULT_START_TIMEOUT.toNanos());
                        }))
        .thenApply(this::toSubmissionResponse);
  }

  private GroupRequest readSubmission(ApiRequest request, Markets markets) {
    request.validateParameters();
    GroupRequest submission = GroupJson.readRequest(request.body, markets);
    if (submission.atMicros() != null) {
      throw ProblemException.ofInvalid(
          "atMicros " + submission.atMicros() + " is valid only in a trace file");
    }
    Group group = submission.group();
    markets.validateGroup(group);
    authorizeAccount(policy, request.grant, group.id().account());
    return submission;
  }

  private CompletableFuture<GroupResult> startGroup(
      String token, GroupRequest submission, long startDeadlineNs) {
    Group group = submission.group();
    if (!policy.hasLease()) {
      return refuseGroup(group, ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
    Grant grant = policy.getPolicy().findGrant(token);
    if (grant == null) {
      throw new ProblemException(ErrorCode.UNAUTHENTICATED, "the bearer token is unknown");
    }
    authorizeAccount(policy, grant, group.id().account());
    return groupQuota.runRequest(
        grant,
        () ->
            client.trySubmitBefore(
                new Caller(grant.name(), token),
                group,
                submission.toOrderDetails(),
                startDeadlineNs),
        detail -> refuseGroup(group, ErrorCode.RATE_LIMITED, detail));
  }

  private static Caller getCaller(ApiRequest request) {
    return new Caller(request.grant.name(), request.token);
  }

  private static CompletableFuture<GroupResult> refuseGroup(
      Group group, ErrorCode code, String detail) {
    return CompletableFuture.completedFuture(GroupResult.ofError(group.id(), group, code, detail));
  }

  private CompletableFuture<ApiResponse> readStatusByPath(ApiRequest request) {
    request.validateParameters("account", "tradeDate");
    return readStatus(request, request.uri.path().substring(GROUPS_PATH.length() + 1));
  }

  /** For the IDs "." and "..", which HTTP clients remove from a path. */
  private CompletableFuture<ApiResponse> readStatusByQuery(ApiRequest request) {
    request.validateParameters("account", "id", "tradeDate");
    return readStatus(request, request.requireParameter("id"));
  }

  private CompletableFuture<ApiResponse> readStatus(ApiRequest request, String idText) {
    GroupId id =
        new GroupId(
                parseAccount(policy, request.grant, request.requireParameter("account")), idText)
            .withTradeDate(parseOptionalTradeDate(request));
    policy.getMarkets().getCatalog().validateId(id);
    return groupQuota
        .runRequest(request.grant, () -> client.getStatus(id))
        .thenApply(this::toResponse);
  }

  private CompletableFuture<ApiResponse> listHalts(ApiRequest request) {
    request.validateParameters();
    return client
        .listAvailableHalts()
        .thenApply(halts -> ApiResponse.ofJson(out -> writeHalts(out, halts)));
  }

  private CompletableFuture<ApiResponse> listHaltChanges(ApiRequest request) {
    request.validateParameters();
    return client
        .listHaltChanges()
        .thenApplyAsync(
            changes -> ApiResponse.ofJson(out -> writeHaltChanges(out, changes)), workers);
  }

  private CompletableFuture<ApiResponse> haltTrading(ApiRequest request) {
    request.validateParameters("account");
    return client
        .haltTradingOnBehalfOf(
            getCaller(request), parseSwitchAccount(request), request.headers.get("Idempotency-Key"))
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
        .liftHaltOnBehalfOf(getCaller(request), halt)
        .thenApply(unused -> ApiResponse.ofJson(out -> writeHalt(out, halt, false)));
  }

  private int parseSwitchAccount(ApiRequest request) {
    if (request.body.length > 0) {
      throw ProblemException.ofInvalid("the body is not empty: pass account as a query parameter");
    }
    return parseOptionalAccount(request);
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

  private static @Nullable LocalDate parseOptionalTradeDate(ApiRequest request) {
    return request.findParameter("tradeDate").map(TradeDates::parseDate).orElse(null);
  }

  private int parseOptionalAccount(ApiRequest request) {
    return request
        .findParameter("account")
        .map(name -> parseAccount(policy, request.grant, name))
        .orElse(LeglockClient.ALL_ACCOUNTS);
  }

  static int parseAccount(PolicySource policy, Grant grant, String name) {
    int account = policy.getMarkets().parseAccount(name);
    policy.getMarkets().getCatalog().validateId(new GroupId(account, name));
    authorizeAccount(policy, grant, account);
    return account;
  }

  private static void authorizeAccount(PolicySource policy, Grant grant, int account) {
    if (!grant.allowsAccount(account)) {
      throw new ProblemException(
          ErrorCode.FORBIDDEN,
          "token \""
              + grant.name()
              + "\" does not cover account "
              + policy.getMarkets().formatAccount(account));
    }
  }

  private ApiResponse toSubmissionResponse(GroupResult result) {
    ErrorCode code = result.errorCode();
    if (code == null || code == ErrorCode.CONFLICT || result.status() == GroupStatus.UNKNOWN) {
      return toResponse(result);
    }
    ProblemException problem = ProblemException.ofClusterError(code, result.detail());
    problem.setLookedUp(result.lookedUp());
    return problem.toResponse();
  }

  private ApiResponse toResponse(GroupResult result) {
    if (result.errorCode() != null) {
      return ProblemException.ofClusterError(result.errorCode(), result.detail()).toResponse();
    }
    Group group = Objects.requireNonNull(result.group());
    requireDefinitions(group);
    return ApiResponse.ofDeferredJson(
        out -> {
          out.writeStartObject();
          GroupJson.writeStatusFields(
              out, group, result.outcome(), result.orderDetails(), policy.getMarkets());
          out.writeEndObject();
        },
        result.replayed() ? Map.of("idempotent-replayed", "true") : Map.of());
  }

  /** A read that spans a partition can return a group with names that this node has yet to get. */
  private void requireDefinitions(Group group) {
    if (!policy.getMarkets().hasDefinitions(group)) {
      throw new ProblemException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
    }
  }

  private GroupResult countRefusal(GroupResult result) {
    if (result.errorCode() == ErrorCode.NO_QUORUM) {
      noLeaderCount.incrementAndGet();
    }
    return result;
  }
}
