package io.leglock.gateway.http;

import io.leglock.gateway.http.Route.Access;
import io.leglock.gateway.monitor.ClusterMonitor;
import io.leglock.gateway.monitor.NodeStatus;
import io.leglock.gateway.monitor.PrometheusText;
import io.leglock.protocol.cluster.ShardStatus;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Health, metrics, node status, the operator page and the process's own admin routes. */
final class MonitoringRoutes {
  private static final int MAX_ADMIN_BODY_BYTES = 4 << 20;
  private static final String TEXT_TYPE = "text/plain; charset=utf-8";
  private static final ApiResponse OK =
      ApiResponse.ofBytes(TEXT_TYPE, "ok\n".getBytes(StandardCharsets.UTF_8));

  /** The page loads nothing from elsewhere, and the browser refuses to parse any string as HTML. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'";

  private final NodeInfo node;
  private final Supplier<List<ShardStatus>> shardStatuses;
  private final Executor workers;
  private final long startNs = System.nanoTime();

  MonitoringRoutes(NodeInfo node, Supplier<List<ShardStatus>> shardStatuses, Executor workers) {
    this.node = node;
    this.shardStatuses = shardStatuses;
    this.workers = workers;
  }

  /** Returns the routes of every process. */
  List<Route> listNodeRoutes(Access statusAccess) {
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
            request -> runOnWorker(this::readNodeStatus)));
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

  /** Returns the routes that only a coordinator has. */
  static List<Route> listOperatorRoutes(ClusterMonitor monitor) {
    return List.of(
        new Route(
            HttpMethod.GET,
            "/v1/cluster",
            Access.ADMIN_WITHOUT_LEASE,
            request ->
                monitor
                    .fetchClusterJson(request.token)
                    .thenApply(json -> ApiResponse.ofBytes(ApiResponse.JSON_TYPE, json))),
        loadResource("/", "operator.html", "text/html; charset=utf-8"),
        loadResource("/operator.css", "operator.css", "text/css; charset=utf-8"),
        loadResource("/operator.js", "operator.js", "text/javascript"),
        loadResource("/cluster-model.js", "cluster-model.js", "text/javascript"),
        loadResource("/widgets.js", "widgets.js", "text/javascript"),
        loadResource("/openapi.yaml", "openapi.yaml", "application/yaml"));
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

  private ApiResponse readMetrics() {
    return ApiResponse.ofBytes(
        PrometheusText.CONTENT_TYPE, PrometheusText.encodeMetrics(node.metrics()));
  }

  private ApiResponse readNodeStatus() {
    Optional<String> waitReason = node.waitReason().get();
    NodeStatus status =
        new NodeStatus(
            node.name(),
            waitReason.isEmpty(),
            waitReason.orElse(null),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs),
            shardStatuses.get(),
            NodeStatus.sampleMetrics(node.metrics()));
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

  private static Route loadResource(String path, String fileName, String contentType) {
    try (InputStream in = MonitoringRoutes.class.getResourceAsStream(fileName)) {
      byte[] body = Objects.requireNonNull(in, fileName).readAllBytes();
      Map<CharSequence, String> headers =
          Map.of(HttpHeaderNames.CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY);
      return Route.ofConstant(
          path, new ApiResponse(HttpResponseStatus.OK, contentType, body, headers));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
