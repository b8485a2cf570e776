package io.leglock.gateway.http;

import io.leglock.client.Caller;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.LeaseWaiter;
import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.json.GroupRequest;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.http.Route.Access;
import io.netty.handler.codec.http.HttpMethod;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Submission and status. The client's own token covers every account, so each handler checks the
 * caller's grant.
 */
final class TradingRoutes {
  private static final String GROUPS_PATH = "/v1/groups";

  private final TokenQuota groupQuota = new TokenQuota("group requests", 8_192);
  private final LeglockClient client;
  private final PolicySource policy;
  private final LeaseWaiter leaseWaiter;
  private final LocalOutcomes localOutcomes;
  private final AtomicLong noLeaderCount;

  TradingRoutes(
      LeglockClient client, PolicySource policy, LocalOutcomes localOutcomes, Metrics metrics) {
    this.noLeaderCount = metrics.getNoLeaderCounter();
    this.client = client;
    this.policy = policy;
    this.leaseWaiter = new LeaseWaiter(policy);
    this.localOutcomes = localOutcomes;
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
        new Route(HttpMethod.GET, GROUPS_PATH, Access.TOKEN, this::readStatusByQuery));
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
                              Authorization.getCaller(request),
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
    Authorization.requirePermission(policy, request.grant, Permission.TRADE, group.id().account());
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
    Authorization.requirePermission(policy, grant, Permission.TRADE, group.id().account());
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
                Authorization.parseAccount(
                    policy, request.grant, Permission.READ, request.requireParameter("account")),
                idText)
            .withTradeDate(parseOptionalTradeDate(request));
    policy.getMarkets().getCatalog().validateId(id);
    return groupQuota
        .runRequest(request.grant, () -> client.getStatus(id))
        .thenApply(this::toResponse);
  }

  private static @Nullable LocalDate parseOptionalTradeDate(ApiRequest request) {
    return request.findParameter("tradeDate").map(TradeDates::parseDate).orElse(null);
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
