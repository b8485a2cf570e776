package io.leglock.runtime.monitor;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.http.ApiRequest;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.http.ProblemException;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.http.Route.Access;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Health, metrics, node status, the operator page and the process's own admin routes. */
public final class MonitoringRoutes {
  /** The largest body is the config that a recovery reinstates, with its history. */
  private static final int MAX_ADMIN_BODY_BYTES = 64 << 20;

  private static final String TEXT_TYPE = "text/plain; charset=utf-8";
  private static final ApiResponse OK =
      ApiResponse.ofBytes(TEXT_TYPE, "ok\n".getBytes(StandardCharsets.UTF_8));

  private final NodeInfo node;
  private final Supplier<List<ShardStatus>> shardStatuses;
  private final Executor workers;
  private final long startNs = System.nanoTime();

  public MonitoringRoutes(
      NodeInfo node, Supplier<List<ShardStatus>> shardStatuses, Executor workers) {
    this.node = node;
    this.shardStatuses = shardStatuses;
    this.workers = workers;
  }

  /** Serves the monitoring and admin routes. A venue's status has only public data. */
  public static HttpServer startVenueServer(HttpSettings settings, NodeInfo node) {
    HttpServer server = HttpServer.createForMonitoring();
    node.bindServer(
        server,
        settings,
        new MonitoringRoutes(node, List::of, server.getWorkers()).listNodeRoutes(Access.PUBLIC));
    return server;
  }

  /** Returns the routes of every process. */
  public List<Route> listNodeRoutes(Access statusAccess) {
    List<Route> routes = new ArrayList<>();
    routes.add(Route.ofConstant("/health", OK));
    routes.add(new Route(HttpMethod.GET, "/ready", Access.PUBLIC, request -> checkReadiness()));
    routes.add(
        new Route(
            HttpMethod.GET, "/metrics", Access.PUBLIC, request -> runOnWorker(this::readMetrics)));
    routes.add(
        new Route(
            HttpMethod.GET,
            NodeStatus.PATH,
            statusAccess,
            request -> runOnWorker(() -> readNodeStatus(request.token))));
    node.adminRoutes()
        .forEach(
            (path, command) ->
                routes.add(
                    new Route(
                        HttpMethod.POST,
                        path,
                        Access.ADMIN_WITHOUT_LEASE,
                        MAX_ADMIN_BODY_BYTES,
                        false,
                        request -> runOnWorker(() -> runAdminCommand(command, request)))));
    return routes;
  }

  private CompletableFuture<ApiResponse> runOnWorker(Supplier<ApiResponse> task) {
    return CompletableFuture.supplyAsync(task, workers);
  }

  private CompletableFuture<ApiResponse> checkReadiness() {
    return CompletableFuture.completedFuture(
        node.waitReason()
            .get()
            .map(reason -> new ProblemException(503, "NOT_READY", reason).toResponse())
            .orElse(OK));
  }

  private Metrics refreshMetrics() {
    node.metrics().getGauge("clock_timestamp_seconds").set(Instant.now().getEpochSecond());
    return node.metrics();
  }

  private ApiResponse readMetrics() {
    return ApiResponse.ofBytes(
        PrometheusText.CONTENT_TYPE, PrometheusText.encodeMetrics(refreshMetrics()));
  }

  private ApiResponse readNodeStatus(String token) {
    Optional<String> waitReason = node.waitReason().get();
    NodeStatus status =
        new NodeStatus(
            node.name(),
            waitReason.isEmpty(),
            waitReason.orElse(null),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs),
            shardStatuses.get(),
            NodeStatus.sampleMetrics(refreshMetrics()),
            node.monitor().listRecentCounts(),
            node.accessPolicy().getPolicy().findGrant(token) != null
                ? node.monitor().listOverdueLocks()
                : List.of());
    return ApiResponse.ofBytes(ApiResponse.JSON_TYPE, status.toJson());
  }

  private static ApiResponse runAdminCommand(NodeInfo.AdminHandler command, ApiRequest request) {
    try {
      return ApiResponse.ofBytes(
          ApiResponse.JSON_TYPE, command.handleRequest(request.token, request.body));
    } catch (IllegalArgumentException e) {
      return ProblemException.ofInvalid(e.getMessage()).toResponse();
    }
  }
}
