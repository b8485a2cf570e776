package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.metrics.Metrics;
import io.netty.channel.Channel;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts a host's traffic and errors. Each kind of error is logged at most every 10 seconds. */
final class LinkMetrics {
  private static final Logger LOG = LoggerFactory.getLogger(ActorHost.class);
  private static final long LOG_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

  final AtomicLong droppedMessageCount;

  private final AtomicLong sentBytes;
  private final AtomicLong receivedBytes;
  private final AtomicLong writeCount;
  private final AtomicLong connectionCount;
  private final String self;
  private final Metrics metrics;
  private final Map<LinkError, Long> nextLogNs = new EnumMap<>(LinkError.class);

  // The threads of a process share the counters, so a host adds to them once for each turn.
  private long pendingSentBytes;
  private long pendingReceivedBytes;
  private long pendingWriteCount;

  LinkMetrics(String self, Metrics metrics) {
    this.self = self;
    this.metrics = metrics;
    sentBytes = metrics.getCounter("link_sent_bytes");
    receivedBytes = metrics.getCounter("link_received_bytes");
    writeCount = metrics.getCounter("link_writes");
    droppedMessageCount = metrics.getCounter("link_dropped_messages");
    connectionCount = metrics.getGauge("link_connections");
    metrics.getGauge("wire_version").set(VersionRange.SUPPORTED.max());
    metrics.getGauge("min_wire_version").set(VersionRange.SUPPORTED.min());
    List.of(LinkError.values()).forEach(this::getErrorCounter);
  }

  /** Counts {@code channel} until it closes. */
  void countChannel(Channel channel) {
    connectionCount.incrementAndGet();
    var unused = channel.closeFuture().addListener(closed -> connectionCount.decrementAndGet());
  }

  void recordRead(int byteCount) {
    pendingReceivedBytes += byteCount;
  }

  void recordWrite(int byteCount) {
    pendingSentBytes += byteCount;
    pendingWriteCount++;
  }

  void publishTraffic() {
    if (pendingWriteCount > 0) {
      sentBytes.addAndGet(pendingSentBytes);
      writeCount.addAndGet(pendingWriteCount);
      pendingSentBytes = 0;
      pendingWriteCount = 0;
    }
    if (pendingReceivedBytes > 0) {
      receivedBytes.addAndGet(pendingReceivedBytes);
      pendingReceivedBytes = 0;
    }
  }

  void reportError(LinkError error, String peerName, String detail) {
    countError(error, "closed the connection to", peerName, detail);
  }

  void reportDroppedMessage(Address sender, String detail) {
    countError(LinkError.MALFORMED_FRAME, "dropped a message from", sender.toString(), detail);
  }

  private synchronized void countError(
      LinkError error, String action, String peerName, String detail) {
    long count = getErrorCounter(error).incrementAndGet();
    long nowNs = ActorHost.getNowNs();
    if (nowNs >= nextLogNs.getOrDefault(error, 0L)) {
      nextLogNs.put(error, nowNs + LOG_INTERVAL_NS);
      // The detail can quote a peer's text, which must not forge log lines.
      String description =
          "%s: %s: %.300s"
              .formatted(peerName, error.getLabel(), detail)
              .replaceAll("\\P{Print}", "?");
      LOG.warn("{} {} {} (occurrence {})", self, action, description, count);
    }
  }

  private AtomicLong getErrorCounter(LinkError error) {
    return metrics.getCounter("link_errors", "error", error.getLabel());
  }
}
