package io.leglock.transport;

import io.leglock.protocol.actor.Address.Role;
import io.leglock.protocol.cluster.Endpoint;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDomainSocketChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerDomainSocketChannel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.DomainSocketAddress;
import io.netty.channel.unix.Errors;
import io.netty.util.NetUtil;
import io.netty.util.UncheckedBooleanSupplier;
import java.net.InetAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** Chooses between epoll and NIO, and holds every socket option. */
final class Sockets {
  /** Whether the kernel closes a connection whose data stays unacknowledged. */
  static final boolean HAS_USER_TIMEOUT = Epoll.isAvailable();

  /** Below TCP's first SYN retransmission at 1 s, so that a new attempt replaces the backoff. */
  private static final int CONNECT_TIMEOUT_MS = 500;

  /** For a program that may be on another continent. It allows one SYN retransmission. */
  private static final int DISTANT_CONNECT_TIMEOUT_MS = 2_500;

  /** Allows two retransmissions. See {@link #adjustUserTimeout} for a paused peer. */
  private static final int NODE_USER_TIMEOUT_MS = 700;

  private static final int CLIENT_USER_TIMEOUT_MS = 10_000;
  private static final int HANDSHAKE_KEEPALIVE_SECONDS = 1;
  private static final int KEEPALIVE_SECONDS = 15;

  /** The largest size that the pooled allocator serves from its thread cache. */
  static final int READ_BUFFER_BYTES = 32 * 1024;

  private static final int MAX_NODE_READS_PER_ITERATION = 16;

  /** Netty's default on NIO. */
  static final int MAX_ACCEPTS_PER_ITERATION = 16;

  static {
    if (Epoll.isAvailable()) {
      // Otherwise the first failed read or write initializes this class, and deoptimizes the loop.
      int unused = Errors.ERRNO_EAGAIN_NEGATIVE;
    }
  }

  private Sockets() {}

  static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /**
   * Returns the Unix socket that serves the same listener as {@code endpoint}, or null unless that
   * is a loopback address on Linux. The abstract name is scoped like the port, and disappears with
   * its process.
   */
  static @Nullable SocketAddress findUnixAddress(Endpoint endpoint) {
    return Epoll.isAvailable() && hasLoopbackAddress(endpoint)
        ? new DomainSocketAddress("\0leglock-" + endpoint)
        : null;
  }

  static boolean hasLoopbackAddress(Endpoint endpoint) {
    InetAddress address = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
    return address != null && address.isLoopbackAddress();
  }

  static Channel createChannel(boolean isUnix) {
    if (isUnix) {
      return new EpollDomainSocketChannel();
    }
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerBootstrap createListenerBootstrap(SocketAddress address) {
    ServerBootstrap bootstrap = new ServerBootstrap().option(ChannelOption.SO_REUSEADDR, true);
    if (!Epoll.isAvailable()) {
      return bootstrap.channel(NioServerSocketChannel.class);
    }
    return bootstrap
        .channel(
            address instanceof DomainSocketAddress
                ? EpollServerDomainSocketChannel.class
                : EpollServerSocketChannel.class)
        .option(ChannelOption.RECVBUF_ALLOCATOR, new AcceptBatchAllocator());
  }

  static void configureForHandshake(ChannelConfig config, boolean mayBeDistant) {
    config.setAllocator(PooledByteBufAllocator.DEFAULT);
    // A read that leaves the buffer partly empty ends the batch, with no further read for EAGAIN.
    config.setRecvByteBufAllocator(
        new FixedRecvByteBufAllocator(READ_BUFFER_BYTES).maxMessagesPerRead(1));
    config.setConnectTimeoutMillis(mayBeDistant ? DISTANT_CONNECT_TIMEOUT_MS : CONNECT_TIMEOUT_MS);
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    setTimeouts(
        config,
        mayBeDistant ? CLIENT_USER_TIMEOUT_MS : NODE_USER_TIMEOUT_MS,
        HANDSHAKE_KEEPALIVE_SECONDS);
  }

  static int getMaxReadsPerIteration(Role peerRole) {
    return peerRole == Role.CLIENT ? 1 : MAX_NODE_READS_PER_ITERATION;
  }

  /** Returns the user timeout in milliseconds, which grows with the round trip. */
  static int configureForPeer(Channel channel, Role peerRole) {
    ChannelConfig config = channel.config();
    boolean isClient = peerRole == Role.CLIENT;
    int maxBacklogBytes = LinkPolicy.getMaxBacklogBytes(peerRole);
    config.setWriteBufferWaterMark(new WriteBufferWaterMark(maxBacklogBytes, maxBacklogBytes));
    config
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(getMaxReadsPerIteration(peerRole));
    long roundTripMs =
        channel instanceof EpollSocketChannel socket ? socket.tcpInfo().rtt() / 1_000 : 0;
    int userTimeoutMs =
        isClient
            ? CLIENT_USER_TIMEOUT_MS
            : (int) Math.min(NODE_USER_TIMEOUT_MS + 6 * roundTripMs, CLIENT_USER_TIMEOUT_MS);
    setTimeouts(config, userTimeoutMs, KEEPALIVE_SECONDS);
    return userTimeoutMs;
  }

  /**
   * Linux also applies the user timeout to a full receive window, which would cut off a paused
   * node. So it is suspended while the kernel of a silent node has answered the last transmission.
   * Returns whether it is suspended.
   */
  static boolean adjustUserTimeout(Channel channel, int userTimeoutMs, boolean isPeerSilent) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return false;
    }
    EpollTcpInfo info = socket.tcpInfo();
    // Both values are ages in milliseconds.
    boolean isPaused = isPeerSilent && info.lastAckRecv() <= info.lastDataSent();
    socket.config().setTcpUserTimeout(isPaused ? 0 : userTimeoutMs);
    return isPaused;
  }

  /** Returns the bytes that wait in the process for a full socket. */
  static long getUnsentBytes(Channel channel) {
    if (!channel.isActive()) {
      return 0;
    }
    return channel.isWritable()
        ? Math.max(
            0, channel.config().getWriteBufferHighWaterMark() - channel.bytesBeforeUnwritable())
        : channel.config().getWriteBufferLowWaterMark() + channel.bytesBeforeWritable();
  }

  private static void setTimeouts(ChannelConfig config, int userTimeoutMs, int keepaliveSeconds) {
    if (HAS_USER_TIMEOUT) {
      config.setOption(EpollChannelOption.TCP_USER_TIMEOUT, userTimeoutMs);
      config.setOption(EpollChannelOption.TCP_KEEPIDLE, keepaliveSeconds);
      config.setOption(EpollChannelOption.TCP_KEEPINTVL, keepaliveSeconds);
    }
  }

  /**
   * By default an epoll listener accepts one connection per iteration, because Netty takes each
   * accept for a partial read. A busy host would need seconds for its accept queue.
   */
  private static final class AcceptBatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
    AcceptBatchAllocator() {
      super(MAX_ACCEPTS_PER_ITERATION);
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return 0; // A listener allocates no buffer.
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier unused) {
          return super.continueReading(UncheckedBooleanSupplier.TRUE_SUPPLIER);
        }
      };
    }
  }
}
