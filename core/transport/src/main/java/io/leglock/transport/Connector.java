package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Dials for one host, on a handshake thread. Each dial ends in a link or a failure at the host. */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that it observes.
final class Connector {
  private final ActorHost host;
  private final HostSettings settings;

  Connector(ActorHost host, HostSettings settings) {
    this.host = host;
    this.settings = settings;
  }

  void dialPeer(Address address, Endpoint endpoint) {
    EventLoop loop =
        settings.role() == LinkRole.CLIENT
            ? HandshakeThreads.PROCESS.group.next()
            : HandshakeThreads.PROCESS.firstLoop;
    DialBacklog.PROCESS.addDial();
    Runnable dial =
        () -> {
          DialBacklog.PROCESS.recordProgress(ActorHost.getNowNs());
          dialSocket(loop, address, endpoint, settings.findUnixAddress(endpoint));
        };
    // A venue dials only the peers that it needs, so its dials precede the connections it accepts.
    if (getPriority(address) == HandshakePriority.MEMBER && settings.role() != LinkRole.VENUE) {
      loop.execute(
          () -> HandshakeThreads.PROCESS.queueHandshake(loop, HandshakePriority.MEMBER, dial));
    } else {
      loop.execute(dial);
    }
  }

  private HandshakePriority getPriority(Address address) {
    if (settings.role() == LinkRole.CLIENT) {
      return HandshakePriority.CLIENT;
    }
    return settings.role() == LinkRole.COORDINATOR && address.role() == Address.Role.COORDINATOR
        ? HandshakePriority.URGENT
        : HandshakePriority.MEMBER;
  }

  /** Dials over TCP if {@code unixAddress} is null or refuses, as a peer without epoll does. */
  private void dialSocket(
      EventLoop loop, Address address, Endpoint endpoint, @Nullable SocketAddress unixAddress) {
    Dial dial = openSocket(loop, address, endpoint, unixAddress != null);
    if (dial == null) {
      reportFailure(address, null);
      return;
    }
    HostResolver.PROCESS
        .resolveHost(endpoint.host())
        .whenComplete(
            (hostAddress, failure) -> {
              // An unresolved address fails the connect on the event loop.
              SocketAddress remote =
                  failure == null
                      ? new InetSocketAddress(hostAddress, endpoint.port())
                      : InetSocketAddress.createUnresolved(endpoint.host(), endpoint.port());
              dial.channel
                  .connect(unixAddress != null ? unixAddress : remote)
                  .addListener(
                      result -> {
                        if (unixAddress != null
                            && result.cause() instanceof ConnectException
                            && dial.finishHandshake()) {
                          dial.channel.close();
                          dialSocket(loop, address, endpoint, null);
                        } else if (!result.isSuccess()) {
                          dial.closeChannel(null);
                        }
                      });
            });
  }

  /** Returns null if no socket can be opened, as at the descriptor limit. */
  private @Nullable Dial openSocket(
      EventLoop loop, Address address, Endpoint endpoint, boolean isUnix) {
    Channel channel = null;
    try {
      channel = Sockets.createChannel(isUnix);
      // On the loop's own thread, registration completes at once.
      return loop.register(channel).isSuccess() ? attachHandlers(channel, address) : null;
    } catch (RuntimeException e) {
      // The host would otherwise wait for this dial for ever.
      host.router.metrics.reportError(
          channel == null ? LinkError.TOO_MANY_CONNECTIONS : LinkError.UNEXPECTED_EXCEPTION,
          endpoint.toString(),
          e.toString());
      if (channel != null) {
        channel.close();
      }
      return null;
    }
  }

  private Dial attachHandlers(Channel channel, Address address) {
    // Only a program outside the cluster starts without its ID.
    Sockets.configureForHandshake(channel.config(), settings.clusterId().isEmpty());
    TlsSettings tls = settings.tls();
    if (tls != null) {
      channel.pipeline().addLast(tls.createDialerHandler(channel.alloc(), getPriority(address)));
    }
    Dial dial = new Dial(channel, address);
    channel.pipeline().addLast(dial);
    return dial;
  }

  private void reportFailure(Address address, @Nullable ErrorFrame refusal) {
    DialBacklog.PROCESS.removeDial();
    host.execute(() -> host.router.onDialFailed(address, refusal));
  }

  private final class Dial extends Handshaker {
    private final Address address;

    Dial(Channel channel, Address address) {
      super(host.router, channel, address);
      this.address = address;
    }

    @Override
    ActorHost selectHost(Link link) {
      DialBacklog.PROCESS.removeDial();
      return host;
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) throws Exception {
      DialBacklog.PROCESS.recordProgress(ActorHost.getNowNs());
      super.channelReadComplete(context);
    }

    @Override
    void onFailure(@Nullable ErrorFrame refusal) {
      reportFailure(address, refusal);
    }
  }
}
