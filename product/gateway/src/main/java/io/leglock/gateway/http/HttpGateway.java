package io.leglock.gateway.http;

import io.leglock.client.LeglockClient;
import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.monitor.ClusterMonitor;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.http.ApiResponse;
import io.leglock.runtime.http.HttpServer;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.http.Route;
import io.leglock.runtime.monitor.MonitoringRoutes;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.runtime.tcp.TcpServer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Assembles the HTTP API of a coordinator node: trading, monitoring and the operator page. */
public final class HttpGateway {
  /** The page loads nothing from elsewhere, and the browser refuses to parse any string as HTML. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'";

  private HttpGateway() {}

  /** Serves the whole API. The token of {@code client} must be an admin's, for all accounts. */
  public static HttpServer startCoordinator(
      HttpSettings settings,
      NodeInfo node,
      LeglockClient client,
      FeedHub feedHub,
      LocalOutcomes localOutcomes,
      Supplier<List<ShardStatus>> shardStatuses) {
    HttpServer server = new HttpServer(TcpServer.TRADING_EVENT_LOOP_COUNT);
    Executor workers = server.getWorkers();
    List<Route> routes =
        new ArrayList<>(
            new TradingRoutes(client, node.accessPolicy(), localOutcomes, node.metrics())
                .listRoutes());
    routes.addAll(new KillSwitchRoutes(client, node.accessPolicy(), workers).listRoutes());
    routes.addAll(new LimitRoutes(client, node.accessPolicy(), workers).listRoutes());
    routes.addAll(new CreditRoutes(client, node.accessPolicy(), workers).listRoutes());
    routes.addAll(new MarketRoutes(client, node.accessPolicy(), workers).listRoutes());
    routes.addAll(new FeedRoutes(feedHub, node.accessPolicy(), workers).listRoutes());
    routes.addAll(
        new MonitoringRoutes(node, shardStatuses, workers)
            .listNodeRoutes(Route.Access.ADMIN_WITHOUT_LEASE));
    routes.addAll(
        listOperatorRoutes(
            new ClusterMonitor(
                node.members(),
                () -> node.accessPolicy().getPolicy().markets(),
                settings.authorities(),
                workers)));
    node.bindServer(server, settings, routes);
    return server;
  }

  private static List<Route> listOperatorRoutes(ClusterMonitor monitor) {
    return List.of(
        new Route(
            HttpMethod.GET,
            "/v1/cluster",
            Route.Access.ADMIN_WITHOUT_LEASE,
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

  private static Route loadResource(String path, String fileName, String contentType) {
    try (InputStream in = HttpGateway.class.getResourceAsStream(fileName)) {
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
