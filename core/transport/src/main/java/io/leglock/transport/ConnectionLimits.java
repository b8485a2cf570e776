package io.leglock.transport;

import io.netty.channel.Channel;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the connections that a process accepts. At a limit the new connection is refused, and
 * those that work stay. Nodes and venues are never refused. It is thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // addListener returns the future that it observes.
public final class ConnectionLimits {
  public static final ConnectionLimits PROCESS =
      new ConnectionLimits((int) Math.min(ClientSocketBudget.PROCESS.getMaxSocketCount(), 1 << 16));

  private static final String CLIENT_LIMIT_FORMAT =
      "the process has its limit of %d client connections: add a gateway, or raise its ulimit -n";
  private static final int MAX_GATEWAYS_PER_LANE = 4_096;
  private static final long REFUSAL_MEMORY_NS = 10_000_000_000L;

  final int maxClientCount;

  /** Leaves room for the clients of other tokens. */
  final int maxTokenClientCount;

  private final int maxTextClientCount;
  private final int maxGatewayCount;
  private final int maxClientAndHandshakeCount;
  private final AtomicInteger clientCount = new AtomicInteger();
  private final Set<Handshaker> handshakes = new LinkedHashSet<>();
  private final Set<Handshaker> queuedHandshakes = new HashSet<>();
  private volatile long lastRefusalNs;

  /**
   * A sixteenth of {@code maxSocketCount} is always left to the clients of HTTP and FIX, and an
   * eighth to their connections that have no token yet.
   */
  ConnectionLimits(int maxSocketCount) {
    maxClientCount = maxSocketCount / 4 * 3;
    maxTokenClientCount = maxClientCount - Math.max(1, maxClientCount / 16);
    maxTextClientCount = maxClientCount + maxSocketCount / 16;
    maxGatewayCount = Math.min(MAX_GATEWAYS_PER_LANE, maxSocketCount / 8);
    maxClientAndHandshakeCount = maxSocketCount / 8 * 7;
  }

  /** At the limit, the oldest handshake that is not queued is ended, so a node can connect. */
  void addHandshake(Handshaker handshake) {
    ClientSocketBudget.PROCESS.countChannel(handshake.channel);
    Handshaker oldest;
    synchronized (this) {
      handshakes.add(handshake);
      if (clientCount.get() + queuedHandshakes.size() + handshakes.size()
          <= maxClientAndHandshakeCount) {
        if (ClientSocketBudget.PROCESS.isExceeded()) {
          ClientQuotas.PROCESS.evictAnonymousConnection(channel -> true);
        }
        return;
      }
      oldest = handshakes.iterator().next();
      handshakes.remove(oldest);
    }
    oldest
        .channel
        .eventLoop()
        .execute(
            () ->
                oldest.closeWithError(
                    LinkError.TOO_MANY_CONNECTIONS,
                    "the process has too many open handshakes: raise its ulimit -n"));
  }

  /**
   * Returns whether a client's handshake may join the queue, where no later one ends it. The last
   * sockets are kept for connections whose role is still unknown.
   */
  synchronized boolean tryQueueHandshake(Handshaker handshake) {
    return clientCount.get() + queuedHandshakes.size()
            < (maxClientCount + maxClientAndHandshakeCount + 1) / 2
        && handshakes.remove(handshake)
        && queuedHandshakes.add(handshake);
  }

  synchronized void removeHandshake(Handshaker handshake) {
    queuedHandshakes.remove(handshake);
    handshakes.remove(handshake);
  }

  void admitClient(Channel channel) {
    admitChannel(channel, clientCount, maxClientCount, CLIENT_LIMIT_FORMAT);
  }

  /** Counts an HTTP or FIX connection until it closes, or returns why it is refused. */
  public Optional<String> tryAdmitTextClient(Channel channel, String tokenName) {
    Optional<String> tokenRefusal = findTokenRefusal(tokenName);
    if (tokenRefusal.isPresent()) {
      return tokenRefusal;
    }
    try {
      admitChannel(channel, clientCount, maxTextClientCount, CLIENT_LIMIT_FORMAT);
      return Optional.empty();
    } catch (LinkException e) {
      return Optional.of(e.getDetail());
    }
  }

  /** Returns why the token may have no further connection of any protocol. */
  Optional<String> findTokenRefusal(String tokenName) {
    return ClientQuotas.PROCESS.countConnections(tokenName) < maxTokenClientCount
        ? Optional.empty()
        : Optional.of(
            "token \"%s\" has its limit of %d connections to this process"
                .formatted(tokenName, maxTokenClientCount));
  }

  /** {@code gatewayCount} belongs to one lane. */
  void admitGateway(Channel channel, AtomicInteger gatewayCount) {
    admitChannel(
        channel, gatewayCount, maxGatewayCount, "the lane has its limit of %d gateway connections");
  }

  /** While this is true, a connection that shows no token in time is closed to make room. */
  boolean hasRecentRefusal() {
    return ActorHost.getNowNs() - lastRefusalNs < REFUSAL_MEMORY_NS;
  }

  private void admitChannel(Channel channel, AtomicInteger count, int maxCount, String format) {
    if (count.incrementAndGet() > maxCount) {
      count.decrementAndGet();
      lastRefusalNs = ActorHost.getNowNs();
      throw new LinkException(LinkError.TOO_MANY_CONNECTIONS, format.formatted(maxCount));
    }
    channel.closeFuture().addListener(closed -> count.decrementAndGet());
  }
}
