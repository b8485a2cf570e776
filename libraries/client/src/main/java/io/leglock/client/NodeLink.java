package io.leglock.client;

import io.leglock.protocol.actor.Address;
import java.util.concurrent.TimeUnit;

/**
 * The client's view of its connection to one gateway or coordinator lane. {@link Links} changes it.
 *
 * <pre>
 * not ready -> ready       on Welcome
 * ready -> not ready       on a disconnect, a rejected token or a lane's unanswered Hello
 * </pre>
 */
final class NodeLink {
  static final long NEVER = Long.MAX_VALUE;

  /** A peer that sends nothing for this long counts as down, and no longer as slow. */
  static final long OUTAGE_SILENCE_NS = TimeUnit.SECONDS.toNanos(5);

  final Address address;
  final NodeClock clock = new NodeClock();
  final PresentedTokens presentedTokens = new PresentedTokens();

  /** Whether the connection is authenticated and the clock is sampled. */
  boolean isReady;

  boolean isSeed;
  boolean hostsReplica;

  /** Whether a request has needed this link since its last Hello. */
  boolean isRequested;

  /** Whether the last attempt to connect ended in a disconnect. */
  boolean hasFailedDial;

  /** From the peer's last Welcome. */
  int unreachableShardCount;

  int unansweredHelloCount;
  long lastHelloNs;
  long nextHelloNs;

  /** The time of the first Hello after which no message has arrived, or {@link #NEVER}. */
  long silentSinceNs = NEVER;

  /** The time of the first submission after which no message has arrived, or {@link #NEVER}. */
  long awaitedSinceNs = NEVER;

  /** Until this time, no new tunnel is opened to this lane. */
  long nextTunnelNs;

  /** The shortest of this connection. Every timeout on the link is longer by it. */
  long roundTripNs;

  /** Until this time, a recent answer shows that the node works. */
  long trustedUntilNs = Long.MIN_VALUE;

  long sentAttemptCount;

  /** The node reads in order, so an answer shows that it has read every earlier attempt. */
  long readAttemptCount;

  /** The answer to a Hello sent before this time describes an earlier connection or sample. */
  long minHelloNs;

  NodeLink(Address address) {
    this.address = address;
  }

  boolean isDown(long nowNs) {
    return hasFailedDial || nowNs - OUTAGE_SILENCE_NS >= silentSinceNs;
  }
}
