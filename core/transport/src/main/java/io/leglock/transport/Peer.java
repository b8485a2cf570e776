package io.leglock.transport;

import io.leglock.protocol.actor.Address;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The outbound queue and the connections of one remote actor. There is normally one connection. A
 * second appears when both ends dial at once, or when the peer redials past a half-open one.
 */
final class Peer {
  private static final long MIN_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A rejected handshake is a configuration error, and under TLS it is costly to repeat. */
  private static final long REJECTED_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long SIMULTANEOUS_DIAL_WINDOW_MS = 1_000;
  private static final Comparator<Address> ADDRESS_ORDER =
      Comparator.comparing(Address::role)
          .thenComparingInt(Address::index)
          .thenComparingInt(Address::lane);

  final Address address;
  final FrameWriter output = new FrameWriter();

  /** Whether the connection stays open while it is idle. */
  boolean isStandby;

  /** The established connections. The first carries all output. */
  private final ArrayDeque<Connection> connections = new ArrayDeque<>(2);

  private final boolean prefersDialedConnection;
  private boolean isDialing;
  private long nextDialNs;
  private long backoffNs = MIN_BACKOFF_NS;

  Peer(Address self, Address address) {
    this.address = address;
    prefersDialedConnection = ADDRESS_ORDER.compare(self, address) < 0;
  }

  @Nullable Connection getActiveConnection() {
    return connections.peekFirst();
  }

  /**
   * Makes {@code connection} the active one, since an older one may be half-open. After a
   * simultaneous dial, both ends instead choose the one that the lower address dialed.
   */
  void addConnection(Connection connection) {
    Connection active = connections.peekFirst();
    if (active != null
        && active.getAgeMs() < SIMULTANEOUS_DIAL_WINDOW_MS
        && active.isDialed() == prefersDialedConnection
        && connection.isDialed() != prefersDialedConnection) {
      connections.addLast(connection);
    } else {
      connections.addFirst(connection);
    }
    if (connection.isDialed()) {
      isDialing = false;
    }
    backoffNs = MIN_BACKOFF_NS;
  }

  /** Removes an established connection, and delays the next dial. */
  void removeConnection(Connection connection, long nowNs) {
    connections.remove(connection);
    nextDialNs = Math.max(nextDialNs, nowNs + MIN_BACKOFF_NS);
  }

  /** Delays the next dial after a refusal. */
  void onRejected(long nowNs) {
    nextDialNs = nowNs + REJECTED_BACKOFF_NS;
  }

  void onDialStarted() {
    isDialing = true;
  }

  void onDialFailed(long nowNs) {
    isDialing = false;
    nextDialNs = nowNs + backoffNs;
    backoffNs = Math.min(2 * backoffNs, MAX_BACKOFF_NS);
  }

  boolean needsDial() {
    return isDisconnected() && output.getByteCount() > 0;
  }

  boolean isDisconnected() {
    return !isDialing && connections.isEmpty();
  }

  long getNextDialNs() {
    return nextDialNs;
  }
}
