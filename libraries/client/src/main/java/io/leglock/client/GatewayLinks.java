package io.leglock.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.ConnectionRefusal;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Welcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a trader's one connection. While its gateway is lost, silent, cut off from a shard or not
 * its first choice, it dials one candidate after another, and moves to the first that is better. A
 * busy client also keeps a standby connection, so that its next candidate needs no handshake.
 */
final class GatewayLinks extends Links {
  /** The client's requests. */
  interface Owner {
    boolean hasOpenRequests();

    /** Returns whether a request is open, and each open one is a {@link PageRequest}. */
    boolean awaitsOnlyPages();

    boolean awaitsReply(NodeLink link);

    /** {@code lost} is the previous link if that is still open, but may never answer. */
    void onGatewayChange(@Nullable NodeLink lost, @Nullable NodeLink next, long nowNs);
  }

  /** A client that awaits a reply and receives nothing for this long sends a Hello. It doubles. */
  private static final long MIN_PROBE_DELAY_NS = MILLISECONDS.toNanos(100);

  private static final long MAX_PROBE_DELAY_NS = SECONDS.toNanos(1);

  /**
   * A gateway that leaves a Hello unanswered this long is silent. Each move that silence causes
   * doubles it for a while, so that clients do not circle among gateways that are all slow.
   */
  private static final long MIN_SILENCE_NS = MILLISECONDS.toNanos(150);

  private static final int MAX_SILENCE_DOUBLINGS = 4;
  private static final long SILENCE_MEMORY_NS = SECONDS.toNanos(30);

  /** How long a dial may be pending before the next candidate is dialed too. It doubles. */
  private static final long URGENT_DIAL_GAP_NS = MILLISECONDS.toNanos(500);

  private static final long MAX_URGENT_DIAL_GAP_NS = SECONDS.toNanos(2);
  private static final long OPTIONAL_DIAL_GAP_NS = SECONDS.toNanos(2);
  private static final long MAX_OPTIONAL_DIAL_GAP_NS = SECONDS.toNanos(15);

  /** Clients return to a restarted gateway over this time, while its JIT compiler catches up. */
  private static final long RETURN_PERIOD_NS = SECONDS.toNanos(30);

  /** In a burst of connections, each further dial would only lengthen the queue of handshakes. */
  private static final int MAX_RECENT_DIAL_COUNT = 2;

  private static final long RECENT_DIAL_NS = SECONDS.toNanos(3);

  /** The delay after a failed dial, which doubles with each round through the candidates. */
  private static final long REDIAL_DELAY_NS = MILLISECONDS.toNanos(10);

  private static final long MAX_BUSY_REDIAL_DELAY_NS = MILLISECONDS.toNanos(200);

  /** Each such refusal has cost the gateway a handshake. */
  private static final long REFUSED_REDIAL_DELAY_NS = SECONDS.toNanos(1);

  /** This many failed dials in a row show an outage, even if candidates remain. */
  private static final int MAX_FAILURE_COUNT = 16;

  private static final long CLOSE_CHECK_INTERVAL_NS = MILLISECONDS.toNanos(500);

  /**
   * Above the default start timeout. A live gateway answers every attempt and retries by itself, so
   * an earlier copy would only load a slow one, and make the leader log an abort for a refusal.
   */
  private static final long SUBMISSION_TIMEOUT_NS = MILLISECONDS.toNanos(1_500);

  private final Owner owner;
  private final GatewayCandidates candidates;
  private final Backoff backoff;

  /** The connections that are open or being opened, other than the two below. */
  private final List<NodeLink> otherLinks = new ArrayList<>();

  private @Nullable NodeLink current;
  private @Nullable NodeLink standby;
  private final StandbyDemand standbyDemand = new StandbyDemand();
  private long nextStandbyCheckNs;

  /** How many of the candidates after the current one have failed as the standby. */
  private int failedStandbyCount;

  /** A connection on which the token was rejected. No other gateway would accept it. */
  private @Nullable NodeLink rejectingLink;

  private boolean isSilent;
  private boolean wasBusy;
  private long lastInputNs;
  private long probeDelayNs = MIN_PROBE_DELAY_NS;
  private int silenceDoublings;
  private long lastSilentMoveNs;
  private long outageStartNs = NodeLink.NEVER;
  private int dialCount;
  private int failureCount;
  private long lastFailureNs = NodeLink.NEVER;
  private long minDialNs;
  private long nextDialNs;
  private long nextCloseCheckNs;

  GatewayLinks(List<Address> seeds, String token, Network network, Random random, Owner owner) {
    super(token, network);
    this.owner = owner;
    candidates = new GatewayCandidates(seeds, network, random.nextLong());
    backoff = new Backoff(REDIAL_DELAY_NS, random);
  }

  @Override
  void applyTopology(Topology newTopology, long nowNs) {
    topology = newTopology;
    if (candidates.applyTopology(newTopology)) {
      releaseStandby();
      restartSearch(current == null ? nextDialNs : nowNs);
    }
  }

  @Override
  boolean isReady() {
    return current != null && !isSilent;
  }

  @Override
  @Nullable NodeLink selectLink(Request request, long nowNs) {
    if (isReady()) {
      return current;
    }
    if (lastFailureNs != NodeLink.NEVER) {
      nextDialNs = Math.min(nextDialNs, lastFailureNs + MAX_BUSY_REDIAL_DELAY_NS);
    }
    return null;
  }

  @Override
  boolean isUnreachable(Request request, long nowNs) {
    return !isReady()
        && ((failureCount >= Math.min(candidates.getCount(), MAX_FAILURE_COUNT) && current == null)
            || nowNs - NodeLink.OUTAGE_SILENCE_NS >= outageStartNs)
        && otherLinks.stream()
            .allMatch(link -> link.silentSinceNs == NodeLink.NEVER || link.isDown(nowNs));
  }

  @Override
  boolean hasConfirmedOutageReports() {
    return true;
  }

  @Override
  void discountStall(long stallNs, long nowNs) {
    super.discountStall(stallNs, nowNs);
    outageStartNs = postponeStart(outageStartNs, stallNs, nowNs);
  }

  @Override
  void onRequestRouted(Request request) {
    standbyDemand.countRequest();
  }

  @Override
  long getAttemptTimeoutNs(Request request) {
    return request.needsLookup() ? SUBMISSION_TIMEOUT_NS : super.getAttemptTimeoutNs(request);
  }

  /** A gateway redirects only to defer a request, which says nothing about its shard. */
  @Override
  LeaderState acceptRedirect(NodeLink sender, Request request, Redirect redirect, long nowNs) {
    return LeaderState.PENDING;
  }

  @Override
  boolean acceptNotice(NodeLink sender, LeaderNotice notice) {
    return false;
  }

  /** {@link #poll} has already probed a gateway that sends nothing. */
  @Override
  void suspectLink(NodeLink link, Request request) {}

  @Override
  void probeLink(NodeLink link) {
    if (link.unansweredHelloCount == 0) {
      link.nextHelloNs = Math.min(link.nextHelloNs, link.lastHelloNs + MIN_HELLO_GAP_NS);
    }
  }

  @Override
  void onInput(NodeLink link, boolean isWelcome, long nowNs) {
    super.onInput(link, isWelcome, nowNs);
    if (link.equals(current)) {
      lastInputNs = nowNs;
      probeDelayNs =
          isWelcome ? Math.min(2 * probeDelayNs, MAX_PROBE_DELAY_NS) : MIN_PROBE_DELAY_NS;
      isSilent = false;
      outageStartNs = NodeLink.NEVER;
    }
  }

  @Override
  void onWelcome(NodeLink link, Welcome welcome, long nowNs) {
    if (link.equals(current) && welcome.unreachableShardCount() > link.unreachableShardCount) {
      restartSearch(nowNs + backoff.addJitter(MIN_HELLO_GAP_NS));
    }
    link.unreachableShardCount = welcome.unreachableShardCount();
    if (link.equals(standby) && link.unreachableShardCount > 0) {
      failStandby();
    }
    if (!trySampleClock(link, welcome, nowNs)) {
      return;
    }
    rejectingLink = null;
    link.nextHelloNs = nowNs + backoff.addJitter(HELLO_INTERVAL_NS);
    if (link.equals(current) || !otherLinks.contains(link)) {
      return;
    }
    if (!link.isReady) {
      sendHello(link, nowNs);
      nextDialNs = Math.max(nextDialNs, nowNs + link.roundTripNs);
    } else if (isBetter(link)) {
      moveTo(link, nowNs);
    }
  }

  @Override
  void onTokenRejected(NodeLink link, long nowNs) {
    if (link.equals(current)) {
      moveTo(null, nowNs);
      resetLink(link, nowNs);
      rejectingLink = link;
    } else if (current == null) {
      rejectingLink = link;
      lastFailureNs = nowNs;
    }
  }

  @Override
  void onConnectionRefused(NodeLink link, ConnectionRefusal reason, long nowNs) {
    if (failureCount + 1 >= candidates.getCount()) {
      minDialNs = nowNs + backoff.addJitter(REFUSED_REDIAL_DELAY_NS);
    }
  }

  @Override
  void onDisconnect(NodeLink link, long nowNs) {
    if (link.equals(current)) {
      moveTo(null, nowNs);
      probeStandby(nowNs);
    }
    if (link.equals(standby)) {
      standby = null;
      failedStandbyCount++;
    }
    if (link.equals(rejectingLink)) {
      rejectingLink = null;
    }
    if (otherLinks.remove(link) && !link.isReady) {
      link.hasFailedDial = true;
      failureCount++;
      int roundCount = failureCount / candidates.getCount();
      if (!isReady()) {
        lastFailureNs = nowNs;
        long delayNs = backoff.computeDelayNs(1 + roundCount);
        nextDialNs =
            nowNs
                + (owner.hasOpenRequests() ? Math.min(delayNs, MAX_BUSY_REDIAL_DELAY_NS) : delayNs);
      } else if (dialCount < countSearchedCandidates()) {
        nextDialNs = nowNs + backoff.computeDelayNs(1);
      }
    }
    resetLink(link, nowNs);
    link.silentSinceNs = NodeLink.NEVER;
    link.unansweredHelloCount = 0;
    link.lastHelloNs = 0;
  }

  @Override
  long poll(long nowNs) {
    long deadlineNs = current == null ? Actor.NO_DEADLINE : watchGateway(current, nowNs);
    if (!isReady()) {
      outageStartNs = Math.min(outageStartNs, nowNs);
    }
    if (needsSearch()) {
      if (nowNs >= Math.max(nextDialNs, minDialNs)) {
        dialCandidate(nowNs);
      }
      deadlineNs = Math.min(deadlineNs, Math.max(nextDialNs, minDialNs));
    }
    if (nowNs >= nextStandbyCheckNs) {
      checkStandby(nowNs);
    }
    if (standby != null) {
      deadlineNs = Math.min(deadlineNs, nextStandbyCheckNs);
    }
    if (!otherLinks.isEmpty() && isReady()) {
      if (nowNs >= nextCloseCheckNs) {
        closeUnusedLinks(nowNs);
      }
      deadlineNs = Math.min(deadlineNs, nextCloseCheckNs);
    }
    return deadlineNs;
  }

  /** Selects, releases or refreshes the standby. */
  private void checkStandby(long nowNs) {
    nextStandbyCheckNs = nowNs + backoff.addJitter(HELLO_INTERVAL_NS);
    if (!standbyDemand.finishWindow(nowNs)) {
      releaseStandby();
    } else if (standby != null && standby.unansweredHelloCount > 0) {
      failStandby();
    } else if (standby == null && current != null && !isSilent && !network.hasDialBacklog()) {
      Address address = candidates.findWorse(current.address, failedStandbyCount);
      standby = address == null ? null : getLink(address);
      otherLinks.remove(standby);
    }
    if (standby != null) {
      sendHello(standby, nowNs);
    }
  }

  /** The client moves once the standby has answered, since it may have failed too. */
  private void probeStandby(long nowNs) {
    if (standby != null) {
      sendHello(standby, nowNs);
      releaseStandby();
    }
  }

  private void failStandby() {
    failedStandbyCount++;
    releaseStandby();
  }

  /** Leaves the connection to the search, or else to {@link #closeUnusedLinks}. */
  private void releaseStandby() {
    if (standby != null) {
      otherLinks.add(standby);
      standby = null;
    }
  }

  /** Sends the Hellos of {@code link}, and notices its silence. Returns when to call it again. */
  private long watchGateway(NodeLink link, long nowNs) {
    boolean isBusy = owner.hasOpenRequests();
    if (!wasBusy) {
      lastInputNs = nowNs;
    }
    wasBusy = isBusy;
    long helloNs = link.nextHelloNs;
    if (isBusy && link.silentSinceNs == NodeLink.NEVER) {
      helloNs = Math.min(helloNs, lastInputNs + probeDelayNs + link.roundTripNs);
    }
    if (nowNs >= helloNs) {
      sendHello(link, nowNs);
      link.nextHelloNs = nowNs + MAX_PROBE_DELAY_NS + link.roundTripNs;
      helloNs = link.nextHelloNs;
    }
    if (isSilent || link.silentSinceNs == NodeLink.NEVER) {
      return helloNs;
    }
    // A large reply delays the Welcome behind it.
    long silenceStartNs = Math.max(link.silentSinceNs, network.getLastPartialInputNs(link.address));
    long silenceEndNs =
        silenceStartNs
            + (isBusy ? MIN_SILENCE_NS << getSilenceDoublings(nowNs) : MAX_PROBE_DELAY_NS)
            + 2 * link.roundTripNs;
    // After one TCP retransmission timeout, another gateway would send each page a second time.
    if (nowNs >= silenceEndNs && owner.awaitsOnlyPages()) {
      silenceEndNs = silenceStartNs + PageRequest.STALL_TIMEOUT_NS;
    }
    if (nowNs < silenceEndNs) {
      return Math.min(helloNs, silenceEndNs);
    }
    isSilent = true;
    restartSearch(nowNs);
    probeStandby(nowNs);
    return helloNs;
  }

  private int getSilenceDoublings(long nowNs) {
    return nowNs - lastSilentMoveNs < SILENCE_MEMORY_NS ? silenceDoublings : 0;
  }

  private boolean needsSearch() {
    return countSearchedCandidates() > 0;
  }

  private int countSearchedCandidates() {
    return current == null || isSilent || current.unreachableShardCount > 0
        ? candidates.getCount()
        : candidates.getRank(current.address);
  }

  private boolean isBetter(NodeLink link) {
    if (current == null || isSilent) {
      return true;
    }
    return link.unreachableShardCount == current.unreachableShardCount
        ? hasBetterRank(link.address, current)
        : link.unreachableShardCount < current.unreachableShardCount;
  }

  private boolean hasBetterRank(Address candidate, NodeLink link) {
    return candidates.getRank(candidate) < candidates.getRank(link.address);
  }

  private boolean mayBeBetter(Address candidate) {
    return current == null
        || (!candidate.equals(current.address)
            && (isSilent
                || current.unreachableShardCount > 0
                || hasBetterRank(candidate, current)));
  }

  private void dialCandidate(long nowNs) {
    int maxDialCount = isReady() || network.hasDialBacklog() ? 1 : MAX_RECENT_DIAL_COUNT;
    boolean mayOpen = countRecentDials(nowNs) < maxDialCount;
    Address address =
        rejectingLink != null
            ? rejectingLink.address
            : candidates.findNext(
                candidate -> mayBeBetter(candidate) && (mayOpen || isPending(candidate)));
    if (address != null) {
      NodeLink link = getLink(address);
      if (link.equals(standby)) {
        releaseStandby();
      }
      if (!otherLinks.contains(link)) {
        otherLinks.add(link);
      }
      sendHello(link, nowNs);
    }
    lastFailureNs = NodeLink.NEVER;
    nextDialNs = nowNs + drawDialGapNs(++dialCount);
  }

  private long countRecentDials(long nowNs) {
    return otherLinks.stream()
        .filter(link -> !link.isReady && mayBeBetter(link.address))
        .filter(
            link ->
                link.silentSinceNs != NodeLink.NEVER && nowNs - link.silentSinceNs < RECENT_DIAL_NS)
        .count();
  }

  private boolean isPending(Address candidate) {
    return otherLinks.stream().anyMatch(link -> link.address.equals(candidate));
  }

  /** Once a working gateway has been compared with each candidate, the search slows down. */
  private long drawDialGapNs(int count) {
    int repeatCount = count - countSearchedCandidates();
    if (current == null || isSilent || (current.unreachableShardCount > 0 && repeatCount < 0)) {
      return backoff.addJitter(
          doubleDelayNs(URGENT_DIAL_GAP_NS, count - 1 - failureCount, MAX_URGENT_DIAL_GAP_NS));
    }
    if (repeatCount >= 0 && current.unreachableShardCount == 0) {
      return backoff.drawDelayNs(OPTIONAL_DIAL_GAP_NS, RETURN_PERIOD_NS);
    }
    return backoff.addJitter(
        doubleDelayNs(OPTIONAL_DIAL_GAP_NS, repeatCount + 1, MAX_OPTIONAL_DIAL_GAP_NS));
  }

  private static long doubleDelayNs(long delayNs, int doublingCount, long maxDelayNs) {
    return Math.min(delayNs << Math.max(0, Math.min(doublingCount, Byte.SIZE)), maxDelayNs);
  }

  private void restartSearch(long startNs) {
    candidates.rewind();
    dialCount = 0;
    failureCount = 0;
    lastFailureNs = NodeLink.NEVER;
    nextDialNs = startNs;
  }

  private void moveTo(@Nullable NodeLink next, long nowNs) {
    NodeLink previous = current;
    boolean isPreviousLost =
        previous != null && next != null && (isSilent || previous.unreachableShardCount > 0);
    if (isSilent && next != null) {
      silenceDoublings = Math.min(getSilenceDoublings(nowNs) + 1, MAX_SILENCE_DOUBLINGS);
      lastSilentMoveNs = nowNs;
    }
    if (previous != null) {
      otherLinks.add(previous);
    }
    otherLinks.remove(next);
    current = next;
    isSilent = false;
    lastInputNs = nowNs;
    probeDelayNs = MIN_PROBE_DELAY_NS;
    nextCloseCheckNs = nowNs + CLOSE_CHECK_INTERVAL_NS;
    if (next != null) {
      releaseStandby();
      failedStandbyCount = 0;
      outageStartNs = NodeLink.NEVER;
      links.values().forEach(link -> link.hasFailedDial = false);
    }
    restartSearch(nowNs + backoff.computeDelayNs(1));
    owner.onGatewayChange(isPreviousLost ? previous : null, next, nowNs);
  }

  /** A pending dial stays open if it may lead to a better gateway. */
  private void closeUnusedLinks(long nowNs) {
    nextCloseCheckNs = nowNs + CLOSE_CHECK_INTERVAL_NS;
    for (NodeLink link : List.copyOf(otherLinks)) {
      boolean isPending = link.unansweredHelloCount > 0 && mayBeBetter(link.address);
      if (!isPending && !owner.awaitsReply(link)) {
        otherLinks.remove(link);
        resetLink(link, nowNs);
        network.closeConnection(link.address);
      }
    }
  }
}
