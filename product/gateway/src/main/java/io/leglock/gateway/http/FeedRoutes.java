package io.leglock.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.client.FeedBatch;
import io.leglock.client.LeglockClient;
import io.leglock.gateway.json.GroupJson;
import io.leglock.gateway.stream.EventLoopFeeds;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.access.Permission;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.ResponseStream;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.http.Route.Access;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The outcome feed, as pages and as server-sent events. */
final class FeedRoutes {
  private final TokenQuota pageQuota = new TokenQuota("feed reads", 8);
  private final TokenQuota streamQuota = new TokenQuota("feed streams", 64);
  private final FeedReadQueue pageReads = FeedReadQueue.createForHeap();
  private final FeedHub hub;
  private final EventLoopFeeds feeds;
  private final PolicySource policy;
  private final Executor workers;

  FeedRoutes(FeedHub hub, PolicySource policy, Executor workers) {
    this.hub = hub;
    this.policy = policy;
    this.workers = workers;
    feeds = new EventLoopFeeds(hub, policy);
  }

  List<Route> listRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/outcomes", Access.TOKEN, this::readPage),
        new Route(HttpMethod.GET, "/v1/outcomes/stream", Access.TOKEN, this::openStream));
  }

  /** Throws if {@code batch} has names that this node has yet to get, as after a partition. */
  static void writeBatch(JsonGenerator out, FeedBatch batch, Markets markets) throws IOException {
    out.writeStartObject();
    out.writeStringField("cursor", batch.cursor());
    out.writeBooleanField("atEnd", batch.atEnd());
    out.writeArrayFieldStart("groups");
    for (FinalGroup entry : batch.groups()) {
      if (!markets.hasDefinitions(entry.group())) {
        throw new ProblemException(ErrorCode.NO_QUORUM, PolicySource.NO_LEASE_REASON);
      }
      GroupJson.writeStatus(out, entry.group(), entry.outcome(), markets);
    }
    out.writeEndArray();
    out.writeEndObject();
  }

  private CompletableFuture<ApiResponse> readPage(ApiRequest request) {
    FeedFilter filter = parseFilter(request);
    String cursor = request.findParameter("cursor").orElse(LeglockClient.FIRST_CURSOR);
    // A page can have thousands of groups, so no event loop decodes or encodes it.
    return pageQuota.runRequest(
        request.grant,
        () ->
            pageReads.runRead(
                () ->
                    hub.readBatch(request.grant.name(), cursor, filter, workers)
                        .thenApplyAsync(
                            batch ->
                                ApiResponse.ofJson(
                                    out -> writeBatch(out, batch, policy.getMarkets())),
                            workers)));
  }

  /** A client that reconnects repeats its URL, so the header overrides the parameter. */
  private CompletableFuture<ApiResponse> openStream(ApiRequest request) {
    FeedFilter filter = parseFilter(request);
    String lastEventId = request.headers.get("Last-Event-ID", "");
    String cursor =
        lastEventId.isEmpty()
            ? request.findParameter("cursor").orElse(LeglockClient.FIRST_CURSOR)
            : lastEventId;
    return CompletableFuture.completedFuture(
        ApiResponse.ofStream(
            "text/event-stream", response -> startEvents(request, cursor, filter, response)));
  }

  private void startEvents(
      ApiRequest request, String cursor, FeedFilter filter, ResponseStream response) {
    EventStream events = new EventStream(response, request, policy, workers);
    try {
      var unused =
          streamQuota.runRequest(
              request.grant,
              () -> {
                events.attachFeed(
                    feeds.openStream(
                        response.getEventLoop(), request.grant.name(), cursor, filter, events));
                return response.getCloseFuture();
              });
    } catch (RuntimeException e) {
      events.endWithError(e);
    }
  }

  private FeedFilter parseFilter(ApiRequest request) {
    request.validateParameters("account", "cursor", "since", "tradeDate");
    AccountSet accounts =
        request
            .findParameter("account")
            .map(
                name ->
                    AccountSet.ofAccount(
                        Authorization.parseAccount(policy, request.grant, Permission.READ, name)))
            .orElseGet(() -> AccountSet.of(request.grant.accounts()));
    return FeedFilter.of(
            request
                .findParameter("since")
                .map(text -> FieldChecks.parseTime("since", text))
                .orElse(null),
            request.findParameter("tradeDate").map(TradeDates::parseDate).orElse(null))
        .withAccounts(accounts);
  }
}
