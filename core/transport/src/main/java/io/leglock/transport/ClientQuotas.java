package io.leglock.transport;

import io.leglock.protocol.metrics.Metrics;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Shares a process's buffer memory and connections among tokens, over all its listeners. Past a
 * memory limit it closes a connection of the token that holds the most. Connections without a token
 * count as one more. It is thread-safe.
 */
public final class ClientQuotas {
  public static final ClientQuotas PROCESS =
      new ClientQuotas(Math.min(Runtime.getRuntime().maxMemory() / 8, 256L << 20));

  private static final String NO_TOKEN = "";

  /** Byte counts are rounded down to this, so that ordinary traffic takes no lock. */
  private static final int GRANULARITY_BYTES = 8 * 1024;

  private final Map<String, TokenUsage> usageByTokenName = new HashMap<>();
  private final long maxTotalBytes;
  private final long maxTokenBytes;
  private long totalBytes;

  /** What evicted connections hold until their event loops get to close them. */
  private final AtomicLong closingBytes = new AtomicLong();

  ClientQuotas(long maxTotalBytes) {
    this.maxTotalBytes = maxTotalBytes;
    this.maxTokenBytes = maxTotalBytes / 2;
  }

  /** Counts the accepted {@code channel} until it closes. */
  public ConnectionUsage addConnection(Channel channel, Metrics metrics) {
    return addConnection(channel, metrics, /* isEvictable= */ true);
  }

  /**
   * {@link ConnectionLimits} bounds these, so {@link #evictAnonymousConnection} never closes one.
   */
  ConnectionUsage addBinaryConnection(Channel channel, Metrics metrics) {
    return addConnection(channel, metrics, /* isEvictable= */ false);
  }

  synchronized int countConnections(String tokenName) {
    TokenUsage token = usageByTokenName.get(tokenName);
    return token == null ? 0 : token.connections.size();
  }

  private ConnectionUsage addConnection(Channel channel, Metrics metrics, boolean isEvictable) {
    ConnectionUsage usage;
    synchronized (this) {
      usage = new ConnectionUsage(channel, metrics, getTokenUsage(NO_TOKEN), isEvictable);
      usage.token.connections.add(usage);
    }
    var unused = channel.closeFuture().addListener(closed -> usage.stopCounting());
    return usage;
  }

  /** Closes the oldest HTTP or FIX connection in {@code scope} that has shown no token, if any. */
  public void evictAnonymousConnection(Predicate<Channel> scope) {
    Optional<ConnectionUsage> oldest;
    synchronized (this) {
      oldest =
          Optional.ofNullable(usageByTokenName.get(NO_TOKEN)).stream()
              .flatMap(token -> token.connections.stream())
              .filter(usage -> usage.isEvictable && scope.test(usage.channel))
              .findFirst();
      oldest.ifPresent(ConnectionUsage::stopCounting);
    }
    oldest.ifPresent(usage -> usage.closeChannel("client_connection_limit"));
  }

  /** While a byte limit is exceeded, removes the largest connection of the largest token. */
  private synchronized @Nullable ConnectionUsage removeExcessConnection(TokenUsage changed) {
    if (totalBytes <= maxTotalBytes && changed.byteCount <= maxTokenBytes) {
      return null;
    }
    TokenUsage largestToken =
        Collections.max(
            usageByTokenName.values(), Comparator.comparingLong(token -> token.byteCount));
    ConnectionUsage largest =
        Collections.max(
            largestToken.connections, Comparator.comparingLong(usage -> usage.byteCount));
    largest.stopCounting();
    return largest;
  }

  private TokenUsage getTokenUsage(String tokenName) {
    return usageByTokenName.computeIfAbsent(tokenName, TokenUsage::new);
  }

  private static final class TokenUsage {
    final String name;
    final Set<ConnectionUsage> connections = new LinkedHashSet<>();
    long byteCount;
    volatile boolean isNearLimit;

    TokenUsage(String name) {
      this.name = name;
    }
  }

  /** What one connection holds. */
  public final class ConnectionUsage {
    private final Channel channel;
    private final Metrics metrics;
    private final boolean isEvictable;
    private volatile TokenUsage token;
    private volatile long byteCount;
    private volatile boolean isEvicted;

    private ConnectionUsage(
        Channel channel, Metrics metrics, TokenUsage token, boolean isEvictable) {
      this.isEvictable = isEvictable;
      this.channel = channel;
      this.metrics = metrics;
      this.token = token;
    }

    /** Charges this connection, from now on, to the token that it has presented. */
    public void setTokenName(String tokenName) {
      if (!token.name.equals(tokenName)) {
        updateUsage(tokenName, byteCount);
      }
    }

    /** Records the bytes of input and output in memory. It can close this or another connection. */
    public void setByteCount(long exactBytes) {
      long roundedBytes = exactBytes - exactBytes % GRANULARITY_BYTES;
      if (roundedBytes != byteCount) {
        updateUsage(token.name, roundedBytes);
      }
    }

    /**
     * Returns whether input that was just read may be kept. An event loop reads all its sockets
     * before it closes any, so while closing lags, a token with over its share loses the reader.
     */
    public boolean tryAdmitInput(int inputBytes) {
      if (!isEvicted
          && inputBytes >= GRANULARITY_BYTES
          && closingBytes.get() > maxTokenBytes / 2
          && hasFullShare()) {
        stopCounting();
        closeChannel("client_memory_limit");
      }
      return !isEvicted;
    }

    private boolean hasFullShare() {
      synchronized (ClientQuotas.this) {
        return token.byteCount * usageByTokenName.size() >= totalBytes;
      }
    }

    /** Returns whether the token holds over half of its limit, so that back pressure is due. */
    public boolean isNearLimit() {
      return token.isNearLimit;
    }

    /** Turns true before the channel's own event loop has closed it. */
    public boolean isEvicted() {
      return isEvicted;
    }

    /** Returns the bytes that wait in the process for a full socket. */
    public long getUnsentBytes() {
      return Sockets.getUnsentBytes(channel);
    }

    public boolean hasToken() {
      return !token.name.equals(NO_TOKEN);
    }

    String getTokenName() {
      return token.name;
    }

    /** Returns false if this connection was no longer counted. */
    boolean stopCounting() {
      synchronized (ClientQuotas.this) {
        if (!token.connections.remove(this)) {
          return false;
        }
        addBytes(-byteCount);
        if (token.connections.isEmpty()) {
          usageByTokenName.remove(token.name);
        }
        return true;
      }
    }

    private void updateUsage(String tokenName, long newByteCount) {
      synchronized (ClientQuotas.this) {
        if (!token.name.equals(tokenName) && stopCounting()) {
          token = getTokenUsage(tokenName);
          token.connections.add(this);
          byteCount = 0;
        }
        if (token.connections.contains(this)) {
          addBytes(newByteCount - byteCount);
        }
        byteCount = newByteCount;
      }
      ConnectionUsage excess;
      while ((excess = removeExcessConnection(token)) != null) {
        excess.closeChannel("client_memory_limit");
      }
    }

    private void addBytes(long deltaBytes) {
      totalBytes += deltaBytes;
      token.byteCount += deltaBytes;
      token.isNearLimit = token.byteCount > maxTokenBytes / 2;
    }

    private void closeChannel(String event) {
      isEvicted = true;
      metrics.countEvent(event);
      // Closing in front of the TLS handler skips its wait for the peer to read the backlog.
      ChannelHandlerContext first = channel.pipeline().firstContext();
      long heldBytes = byteCount;
      closingBytes.addAndGet(heldBytes);
      // The handlers are released by a task that follows the close.
      var unused =
          (first == null ? channel.close() : first.close())
              .addListener(
                  closed -> channel.eventLoop().execute(() -> closingBytes.addAndGet(-heldBytes)));
    }
  }
}
