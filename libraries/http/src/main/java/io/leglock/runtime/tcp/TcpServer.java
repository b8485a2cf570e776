package io.leglock.runtime.tcp;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ClientQuotas;
import io.leglock.transport.ClientSocketBudget;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The event loops and the listening socket of a gateway, with a limit on its connections. */
public final class TcpServer implements AutoCloseable {
  /** Outcomes arrive in bursts, which several threads send sooner. */
  public static final int TRADING_EVENT_LOOP_COUNT =
      Math.min(1 + Runtime.getRuntime().availableProcessors() / 4, 8);

  private final String protocol;
  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, InputDelay> inputDelays = new HashMap<>();
  private int port;

  /** {@code protocol} is the lowercase prefix of thread names and metrics. */
  public TcpServer(String protocol, int eventLoopCount) {
    this(protocol, eventLoopCount, /* timestampsInput= */ true);
  }

  /**
   * Only a server of requests with a start timeout needs {@code timestampsInput}; see {@link
   * InputDelay}.
   */
  public TcpServer(String protocol, int eventLoopCount, boolean timestampsInput) {
    this.protocol = protocol;
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            eventLoopCount, new DefaultThreadFactory(protocol, true), NioIoHandler.newFactory());
    eventLoops.forEach(loop -> inputDelays.put(loop, new InputDelay(loop, timestampsInput)));
  }

  /** Listens on {@code endpoint}, or closes this server and throws. */
  public void bindPort(
      Endpoint endpoint,
      @Nullable Supplier<SslContext> tls,
      int maxConnections,
      Metrics metrics,
      BiConsumer<SocketChannel, ClientQuotas.ConnectionUsage> initializer) {
    AtomicLong connectionCount = metrics.getGauge(protocol + "_connections");
    ListenerQuota quota = new ListenerQuota(protocol, maxConnections, metrics);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(NioServerSocketChannel.class)
            .handler(new AcceptThrottle(this::getInputDelay))
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
                    if (connectionCount.incrementAndGet() > maxConnections) {
                      ClientQuotas.PROCESS.evictAnonymousConnection(
                          other -> channel.parent().equals(other.parent()));
                    } else if (ClientSocketBudget.PROCESS.isExceeded()) {
                      ClientQuotas.PROCESS.evictAnonymousConnection(other -> true);
                    }
                    channel.attr(ListenerQuota.KEY).set(quota);
                    ClientQuotas.ConnectionUsage usage =
                        ClientQuotas.PROCESS.addConnection(channel, metrics);
                    channel
                        .pipeline()
                        .addLast(new ReadGate(channel, usage, getInputDelay(channel.eventLoop())));
                    if (tls != null) {
                      SslHandler handler = tls.get().newHandler(channel.alloc());
                      // The protocol's idle or logon timeout applies. See
                      // journal/bugs/handshake-burst-never-ends.md.
                      handler.setHandshakeTimeoutMillis(0);
                      channel.pipeline().addLast(handler);
                    }
                    initializer.accept(channel, usage);
                  }
                })
            .bind(endpoint.host(), endpoint.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      String message =
          "cannot serve %s on %s: %s"
              .formatted(protocol.toUpperCase(Locale.ROOT), endpoint, binding.cause());
      throw new UncheckedIOException(new IOException(message, binding.cause()));
    }
    port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
  }

  /** Passes the name and the executor of each event loop. */
  public void registerThreads(BiConsumer<String, Executor> watcher) {
    int loopNumber = 0;
    for (EventExecutor loop : eventLoops) {
      watcher.accept(protocol + " event loop " + ++loopNumber, loop);
    }
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private InputDelay getInputDelay(EventExecutor eventLoop) {
    return Objects.requireNonNull(inputDelays.get(eventLoop));
  }
}
