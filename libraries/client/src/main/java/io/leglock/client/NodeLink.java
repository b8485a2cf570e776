package io.leglock.client;

import io.leglock.protocol.actor.Address;

/**
 * The client's view of its connection to one coordinator lane. {@link NodeLinks} changes it.
 *
 * <pre>
 * not ready -> ready       on Welcome
 * ready -> not ready       on a disconnect, a rejected token or an unanswered Hello
 * </pre>
 */
final class NodeLink {
  final Address address;
  final NodeClock clock = new NodeClock();

  /** Whether the connection is authenticated and the clock is sampled. */
  boolean isReady;

  boolean isSeed;
  boolean hostsReplica;

  /** Whether a request has needed this link since its last Hello. */
  boolean isRequested;

  int unansweredHelloCount;
  long lastHelloNs;
  long nextHelloNs;

  /** Until this time, a recent answer shows that the node works. */
  long trustedUntilNs = Long.MIN_VALUE;

  /** Of the requests whose first attempt this node has answered. */
  long highestAnsweredSequence;

  /** The answer to a Hello sent before this time describes an earlier connection or sample. */
  long minHelloNs;

  NodeLink(Address address) {
    this.address = address;
  }
}
