package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Opens a host's sockets: its listener, and the connections that it dials. */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that it observes.
final class Connector {

  private final Router router;
  private final EventLoop loop;
  private final @Nullable TlsSettings tls;
  private final boolean usesUnixSockets;

  Connector(Router router, EventLoop loop, HostSettings settings) {
    this.router = router;
    this.loop = loop;
    this.tls = settings.tls();
    this.usesUnixSockets = settings.usesUnixSockets();
  }

  ChannelFuture bindListener(SocketAddress address) {
    return Sockets.createListenerBootstrap(address)
        .group(loop)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                attachConnection(channel, new Connection(router, channel, null));
              }
            })
        .bind(address);
  }

  /** Starts to connect. Returns false if no socket can be opened, as at the descriptor limit. */
  boolean dialPeer(Address address, Endpoint endpoint) {
    return dialSocket(address, endpoint, findUnixAddress(endpoint));
  }

  /** Dials over TCP if {@code unixAddress} is null or refuses, as a peer without epoll does. */
  private boolean dialSocket(
      Address address, Endpoint endpoint, @Nullable SocketAddress unixAddress) {
    Channel channel;
    try {
      channel = Sockets.createChannel(unixAddress != null);
    } catch (ChannelException e) {
      router.metrics.reportError(LinkError.TOO_MANY_CONNECTIONS, endpoint.toString(), e.toString());
      return false;
    }
    // On the loop's own thread, registration completes at once.
    if (!loop.register(channel).isSuccess()) {
      return false;
    }
    Connection connection = new Connection(router, channel, address);
    attachConnection(channel, connection);
    HostResolver.PROCESS
        .resolveHost(endpoint.host())
        .whenComplete(
            (hostAddress, failure) -> {
              // An unresolved address fails the connect on the event loop.
              SocketAddress remote =
                  failure == null
                      ? new InetSocketAddress(hostAddress, endpoint.port())
                      : InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
              channel
                  .connect(unixAddress != null ? unixAddress : remote)
                  .addListener(
                      result -> {
                        if (unixAddress != null
                            && result.cause() instanceof ConnectException
                            && dialSocket(address, endpoint, null)) {
                          connection.discardDial();
                        } else if (!result.isSuccess()) {
                          connection.close();
                        }
                      });
            });
    return true;
  }

  @Nullable SocketAddress findUnixAddress(Endpoint endpoint) {
    return usesUnixSockets ? Sockets.findUnixAddress(endpoint) : null;
  }

  private void attachConnection(Channel channel, Connection connection) {
    Sockets.configureForHandshake(channel.config());
    if (tls != null) {
      channel.pipeline().addLast(tls.createHandler(channel.alloc(), connection.isDialed()));
    }
    channel.pipeline().addLast(connection);
    router.onOpened(connection);
  }
}
