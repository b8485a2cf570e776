package io.leglock.transport;

import io.leglock.protocol.cluster.Endpoint;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections on the handshake threads. After its handshake, a client's connection moves to
 * the gateway thread that has the fewest, and any other to the lane or venue that owns the port.
 */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that it observes.
public final class Listener implements AutoCloseable {
  /** Supplies this end's identity. */
  private final ActorHost host;

  private final List<ActorHost> clientHosts;
  private final AtomicIntegerArray clientCounts;
  private final AtomicInteger gatewayCount = new AtomicInteger();
  private final ConnectionLimits limits;
  private final Set<Accept> handshakes = ConcurrentHashMap.newKeySet();
  private final List<Channel> serverChannels = new ArrayList<>();

  private Listener(ActorHost host, List<ActorHost> clientHosts) {
    this.host = host;
    this.clientHosts = List.copyOf(clientHosts);
    clientCounts = new AtomicIntegerArray(clientHosts.size());
    limits = host.router.limits;
  }

  /**
   * Listens for the clients of a gateway process.
   *
   * @param gatewayHosts each with {@link HostSettings#forGateway} and a thread of its own
   * @throws UncheckedIOException if {@code bindEndpoint} cannot be bound
   */
  public static Listener openForGateway(Endpoint bindEndpoint, List<ActorHost> gatewayHosts) {
    return open(gatewayHosts.get(0), gatewayHosts, bindEndpoint, bindEndpoint.host());
  }

  static Listener open(
      ActorHost host, List<ActorHost> clientHosts, Endpoint endpoint, String bindHost) {
    Listener listener = new Listener(host, clientHosts);
    // The Unix socket is bound first, since a peer that it refuses would connect over TCP.
    SocketAddress unixAddress = host.settings.findUnixAddress(endpoint);
    if (unixAddress != null) {
      listener.bindAddress(unixAddress, endpoint);
    }
    listener.bindAddress(
        new InetSocketAddress(bindHost, endpoint.port()), new Endpoint(bindHost, endpoint.port()));
    return listener;
  }

  /** Releases the port and ends the open handshakes. Established connections stay. */
  @Override
  public void close() {
    for (Channel channel : serverChannels) {
      channel.close().awaitUninterruptibly(1, TimeUnit.SECONDS);
      // A NIO socket keeps its port until its selector has run again.
      Runnable noTask = () -> {};
      channel.eventLoop().schedule(noTask, 1, TimeUnit.MILLISECONDS).awaitUninterruptibly(1_000);
    }
    handshakes.forEach(accept -> accept.channel.close());
  }

  boolean hasOpenHandshakes() {
    return !handshakes.isEmpty();
  }

  private void bindAddress(SocketAddress address, Endpoint endpoint) {
    HandshakeThreads threads = HandshakeThreads.PROCESS;
    ChannelFuture bound =
        Sockets.createListenerBootstrap(address)
            .group(threads.firstLoop, clientHosts.isEmpty() ? threads.firstLoop : threads.group)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    startHandshake(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      close();
      throw new UncheckedIOException(
          "%s cannot listen on %s: %s".formatted(host.settings.getName(), endpoint, bound.cause()),
          new IOException(bound.cause()));
    }
    serverChannels.add(bound.channel());
  }

  private void startHandshake(Channel channel) {
    Sockets.configureForHandshake(channel.config(), /* mayBeDistant= */ true);
    TlsSettings tls = host.settings.tls();
    Accept accept = new Accept(channel);
    if (tls != null) {
      channel.pipeline().addLast(new TlsAcceptor(tls, accept::tryJoinQueue));
    }
    channel.pipeline().addLast(accept);
    handshakes.add(accept);
    limits.addHandshake(accept);
  }

  private ActorHost admitClient(Channel channel) {
    limits.admitClient(channel);
    int leastIndex = 0;
    for (int index = 1; index < clientHosts.size(); index++) {
      if (clientCounts.get(index) < clientCounts.get(leastIndex)) {
        leastIndex = index;
      }
    }
    int hostIndex = leastIndex;
    clientCounts.incrementAndGet(hostIndex);
    channel.closeFuture().addListener(closed -> clientCounts.decrementAndGet(hostIndex));
    return clientHosts.get(hostIndex);
  }

  private final class Accept extends Handshaker {
    Accept(Channel channel) {
      super(host.router, channel, null);
    }

    boolean tryJoinQueue() {
      boolean isQueued = limits.tryQueueHandshake(this);
      if (!isQueued) {
        closeWithError(
            LinkError.TOO_MANY_CONNECTIONS,
            "the queue of client handshakes is full: add a gateway, or raise its ulimit -n");
      }
      return isQueued;
    }

    @Override
    ActorHost selectHost(Link link) {
      if (link.peerRole() == LinkRole.CLIENT) {
        return admitClient(channel);
      }
      if (link.peerRole() == LinkRole.GATEWAY) {
        limits.admitGateway(channel, gatewayCount);
      }
      return host;
    }

    @Override
    boolean finishHandshake() {
      handshakes.remove(this);
      limits.removeHandshake(this);
      return super.finishHandshake();
    }

    @Override
    void onFailure(@Nullable ErrorFrame refusal) {}
  }
}
