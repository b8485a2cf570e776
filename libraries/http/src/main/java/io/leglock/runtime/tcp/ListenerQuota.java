package io.leglock.runtime.tcp;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.transport.ClientQuotas;
import io.leglock.transport.ConnectionLimits;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the connections of one listener that have shown a token. At a limit the newcomer is
 * refused. The listener's remaining sockets stay open to anyone, so that it can say why. It is
 * thread-safe.
 */
public final class ListenerQuota {
  static final AttributeKey<ListenerQuota> KEY = AttributeKey.valueOf("listenerQuota");

  private final Map<String, Integer> countsByTokenName = new HashMap<>();
  private final String protocol;
  private final Metrics metrics;
  private final int maxTotalCount;
  private final int maxTokenCount;
  private int totalCount;

  ListenerQuota(String protocol, int maxSocketCount, Metrics metrics) {
    this.protocol = protocol.toUpperCase(Locale.ROOT);
    this.metrics = metrics;
    maxTotalCount = leaveReserve(maxSocketCount);
    maxTokenCount = leaveReserve(maxTotalCount);
  }

  /** Charges a connection of a {@link TcpServer} to a token, or returns why it must be closed. */
  public static Optional<String> tryAdmitToken(
      Channel channel, ClientQuotas.ConnectionUsage usage, String tokenName) {
    if (!usage.hasToken()) {
      ListenerQuota quota = channel.attr(KEY).get();
      Optional<String> refusal = quota.tryAddConnection(channel, tokenName);
      if (refusal.isPresent()) {
        quota.metrics.countEvent("client_connection_limit");
        return refusal;
      }
    }
    usage.setTokenName(tokenName);
    return Optional.empty();
  }

  private synchronized Optional<String> tryAddConnection(Channel channel, String tokenName) {
    if (totalCount >= maxTotalCount) {
      return Optional.of(
          "the process has its limit of %d %s connections: add a gateway"
              .formatted(maxTotalCount, protocol));
    }
    if (countsByTokenName.getOrDefault(tokenName, 0) >= maxTokenCount) {
      return Optional.of(
          "token \"%s\" has its limit of %d %s connections to this process"
              .formatted(tokenName, maxTokenCount, protocol));
    }
    Optional<String> refusal = ConnectionLimits.PROCESS.tryAdmitTextClient(channel, tokenName);
    if (refusal.isEmpty()) {
      totalCount++;
      countsByTokenName.merge(tokenName, 1, Integer::sum);
      var unused = channel.closeFuture().addListener(closed -> removeConnection(tokenName));
    }
    return refusal;
  }

  private synchronized void removeConnection(String tokenName) {
    totalCount--;
    countsByTokenName.computeIfPresent(tokenName, (name, count) -> count == 1 ? null : count - 1);
  }

  private static int leaveReserve(int count) {
    return count - Math.max(1, count / 16);
  }
}
