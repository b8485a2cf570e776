package io.leglock.gateway.http;

import io.leglock.client.LeglockClient;
import io.leglock.gateway.InputDelay;
import io.leglock.gateway.TcpServer;
import io.leglock.gateway.monitor.ClusterMonitor;
import io.leglock.protocol.cluster.ShardStatus;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The HTTP server of a coordinator or a venue. It shares no thread with the node's actors. */
public final class HttpGateway implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int WORKER_COUNT = 4;

  private final TcpServer server;
  private final InputDelay inputDelay;
  private final ThreadPoolExecutor workers;

  private HttpGateway(int eventLoopCount) {
    server = new TcpServer("http", eventLoopCount);
    inputDelay = server.measureInputDelay();
    workers =
        new ThreadPoolExecutor(
            WORKER_COUNT,
            WORKER_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(MAX_CONNECTIONS),
            new DefaultThreadFactory("http-worker", true));
    workers.allowCoreThreadTimeOut(true);
  }

  /** Serves the whole API. The token of {@code client} must be an admin's, for all accounts. */
  public static HttpGateway startCoordinator(
      HttpSettings settings,
      NodeInfo node,
      LeglockClient client,
      Supplier<List<ShardStatus>> shardStatuses) {

    HttpGateway gateway = new HttpGateway(TcpServer.TRADING_EVENT_LOOP_COUNT);
    Executor workers = gateway.workers;
    List<Route> routes =
        new ArrayList<>(
            new TradingRoutes(client, node.catalog(), workers, gateway.inputDelay).listRoutes());
    routes.addAll(
        new MonitoringRoutes(node, shardStatuses, workers)
            .listNodeRoutes(Route.Access.ADMIN_WITHOUT_LEASE));
    routes.addAll(
        MonitoringRoutes.listOperatorRoutes(
            new ClusterMonitor(node.httpUrls(), settings.authorities(), workers)));
    gateway.bindPort(settings, node, routes);
    return gateway;
  }

  /** Serves the monitoring and admin routes. A venue's status has only public data. */
  public static HttpGateway startVenue(HttpSettings settings, NodeInfo node) {
    HttpGateway gateway = new HttpGateway(1);
    gateway.bindPort(
        settings,
        node,
        new MonitoringRoutes(node, List::of, gateway.workers).listNodeRoutes(Route.Access.PUBLIC));
    return gateway;
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
    workers.shutdown();
  }

  private void bindPort(HttpSettings settings, NodeInfo node, List<Route> routes) {
    RequestRouter router = new RequestRouter(routes, node.accessPolicy());
    server.bindPort(
        settings.listen(),
        settings.serverTls(),
        MAX_CONNECTIONS,
        node.metrics(),
        (channel, usage) -> {
          channel.config().setAllowHalfClosure(true);
          RequestDecoder decoder = new RequestDecoder();
          channel
              .pipeline()
              .addLast(
                  decoder,
                  new HttpResponseEncoder(),
                  new HttpConnection(
                      channel,
                      decoder,
                      usage,
                      router,
                      node.metrics(),
                      inputDelay,
                      settings.idleTimeout()));
        });
  }
}
