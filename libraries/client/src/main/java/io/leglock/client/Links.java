package io.leglock.client;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.Hello;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Welcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a client's connections, and selects the one for each attempt: {@link GatewayLinks} for a
 * trader, and {@link ShardLinks} for a gateway or an operator's tool.
 *
 * <p>A Hello's request ID is its negated send time, which tells it from other requests and gives
 * each answer its round trip.
 */
abstract class Links {
  static final long HELLO_INTERVAL_NS = TimeUnit.SECONDS.toNanos(4);
  static final long MIN_HELLO_GAP_NS = TimeUnit.MILLISECONDS.toNanos(50);

  /** What a redirect says about its shard. */
  enum LeaderState {
    /** The next attempt can go to the leader. */
    READY,
    /** The leader is not yet connected, or the gateway has deferred the request. */
    PENDING,
    /** The shard has no leader, or the leader is down. */
    ABSENT
  }

  final Network network;
  final Map<Address, NodeLink> links = new LinkedHashMap<>();
  @Nullable Topology topology;
  private final String token;

  Links(String token, Network network) {
    this.token = token;
    this.network = network;
  }

  static boolean isHelloId(long requestId) {
    return requestId < 0;
  }

  abstract void applyTopology(Topology newTopology, long nowNs);

  /** Returns whether some request could be sent now. */
  abstract boolean isReady();

  /** Returns a link that can take the next attempt of {@code request}, or else prepares one. */
  abstract @Nullable NodeLink selectLink(Request request, long nowNs);

  /** Returns whether every peer that could take {@code request} is down, and none is only slow. */
  abstract boolean isUnreachable(Request request, long nowNs);

  abstract LeaderState acceptRedirect(
      NodeLink sender, Request request, Redirect redirect, long nowNs);

  /** Returns whether the open requests of the notice's shard should go to {@code sender}. */
  abstract boolean acceptNotice(NodeLink sender, LeaderNotice notice);

  /** Reports that {@code link} has left an attempt of {@code request} unanswered. */
  abstract void suspectLink(NodeLink link, Request request);

  /** Sends a Hello soon, to test {@code link} or to sample its clock. */
  abstract void probeLink(NodeLink link);

  /** Precedes the handling of each message. */
  void onInput(NodeLink link, boolean isWelcome, long nowNs) {
    link.silentSinceNs = NodeLink.NEVER;
  }

  abstract void onWelcome(NodeLink link, Welcome welcome, long nowNs);

  /** Reports that the peer does not accept the token, although the connection is open. */
  abstract void onTokenRejected(NodeLink link, long nowNs);

  abstract void onDisconnect(NodeLink link, long nowNs);

  /** Returns whether a peer reports an outage only once it has applied rule C2 itself. */
  boolean hasConfirmedOutageReports() {
    return false;
  }

  /** Takes a stall of this process, in which it could receive nothing, off each peer's silence. */
  void discountStall(long stallNs, long nowNs) {
    for (NodeLink link : links.values()) {
      link.silentSinceNs = postponeStart(link.silentSinceNs, stallNs, nowNs);
    }
  }

  static long postponeStart(long startNs, long delayNs, long nowNs) {
    return startNs == NodeLink.NEVER ? startNs : Math.min(startNs + delayNs, nowNs);
  }

  long getAttemptTimeoutNs(Request request) {
    return Dispatcher.ATTEMPT_TIMEOUT_NS;
  }

  /** Precedes the first {@link #selectLink} of a request with a shard. */
  void onRequestRouted(Request request) {}

  /** Returns a connected follower of {@code shard}, or {@link ClientActor#ANY_NODE}. */
  int selectFollower(int shard) {
    return ClientActor.ANY_NODE;
  }

  /** Precedes {@link #onDisconnect}. */
  void onConnectionRefused(NodeLink link, ConnectionRefusal reason, long nowNs) {}

  /** Returns when to call it again. */
  abstract long poll(long nowNs);

  final NodeLink getLink(Address address) {
    return links.computeIfAbsent(address, NodeLink::new);
  }

  /** The first Welcome of a connection has the topology, whose endpoints a restart can change. */
  final void sendHello(NodeLink link, long nowNs) {
    link.isRequested = false;
    link.lastHelloNs = nowNs;
    link.silentSinceNs = Math.min(link.silentSinceNs, nowNs);
    link.unansweredHelloCount++;
    long version = topology == null || !link.clock.hasSample() ? 0 : topology.version();
    network.send(link.address, new Hello(-nowNs, token, version));
  }

  /**
   * Returns whether {@code welcome} answers a current Hello. A first sample with a long round trip
   * would shorten start timeouts, so the link is then ready only after the answer to a new Hello.
   */
  final boolean trySampleClock(NodeLink link, Welcome welcome, long nowNs) {
    long sentNs = -welcome.requestId();
    if (sentNs <= 0 || sentNs < link.minHelloNs) {
      return false;
    }
    long roundTripNs = nowNs - sentNs;
    boolean isFirstSample = !link.clock.hasSample();
    boolean isSampleLoose = isFirstSample && roundTripNs > 2 * MIN_HELLO_GAP_NS;
    link.roundTripNs = isFirstSample ? roundTripNs : Math.min(link.roundTripNs, roundTripNs);
    link.minHelloNs = isSampleLoose ? nowNs : sentNs + 1;
    link.clock.addSample(sentNs, welcome.nodeNs(), nowNs);
    link.isReady = !isSampleLoose;
    link.isRequested |= isSampleLoose;
    link.hasFailedDial = false;
    link.unansweredHelloCount = 0;
    return true;
  }

  /** Forgets the connection's authentication and clock, since the peer may have restarted. */
  final void resetLink(NodeLink link, long nowNs) {
    link.clock.clearSamples();
    link.presentedTokens.clear();
    link.minHelloNs = nowNs;
    link.isReady = false;
  }
}
