package io.leglock.runtime.http;

import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.tcp.TcpServer;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The HTTP server of a coordinator or a venue. It shares no thread with the node's actors. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 16_384;
  private static final int WORKER_COUNT = 4;

  private final TcpServer server;
  private final ThreadPoolExecutor workers;

  public HttpServer(int eventLoopCount) {
    this(new TcpServer("http", eventLoopCount));
  }

  private HttpServer(TcpServer server) {
    this.server = server;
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

  /** Returns a server with one event loop, for requests that have no start timeout. */
  public static HttpServer createForMonitoring() {
    return new HttpServer(new TcpServer("http", 1, /* timestampsInput= */ false));
  }

  /** Returns the threads for handlers that block. */
  public Executor getWorkers() {
    return workers;
  }

  public int getPort() {
    return server.getPort();
  }

  @Override
  public void close() {
    server.close();
    workers.shutdown();
  }

  public void registerThreads(BiConsumer<String, Executor> watcher) {
    server.registerThreads(watcher);
  }

  public void bindPort(
      HttpSettings settings, PolicySource accessPolicy, Metrics metrics, List<Route> routes) {
    bindPort(settings, accessPolicy, metrics, routes, MAX_CONNECTIONS);
  }

  void bindPort(
      HttpSettings settings,
      PolicySource accessPolicy,
      Metrics metrics,
      List<Route> routes,
      int maxConnections) {
    RequestRouter router = new RequestRouter(routes, accessPolicy, metrics);
    server.bindPort(
        settings.listen(),
        settings.serverTls(),
        maxConnections,
        metrics,
        (channel, usage) -> {
          channel.config().setAllowHalfClosure(true);
          RequestDecoder decoder = new RequestDecoder();
          channel
              .pipeline()
              .addLast(
                  decoder,
                  new HttpResponseEncoder(),
                  new HttpConnection(
                      channel, decoder, usage, router, metrics, settings.idleTimeout()));
        });
  }
}
