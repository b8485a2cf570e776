package io.leglock.participant.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.agrona.collections.LongArrayQueue;

/**
 * The sending side of the session with one peer venue, whose limit the peer states in its
 * heartbeats. The messages that are closest to ending a lock go first: outcomes, then replies and
 * ACCEPTs, then PREPAREs. A message that is already queued is not queued again.
 *
 * <p>The outcome that was queued last goes first. A peer repeats its request until its lock ends,
 * so an outcome that it has since learned from the shard does not delay one that it still needs.
 */
public final class PeerSession {
  /**
   * The peer counts a message when it reads it, which its own stall delays. So a message occupies
   * the window until this long after a later heartbeat's reply, which may overtake it by 40 ms.
   */
  private static final long HOLD_AFTER_REPLY_NS =
      LogonReply.WINDOW_NS + TimeUnit.MILLISECONDS.toNanos(40);

  private static final int HEARTBEATS_PER_FULL_WINDOW = 16;
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long the backlog that a heartbeat reports is assumed to last. */
  private static final long BACKLOG_REPORT_TTL_NS = 2 * HEARTBEAT_INTERVAL_NS;

  private static final long UNRESPONSIVE_AFTER_NS = TimeUnit.SECONDS.toNanos(1);

  /** Retransmissions stop once a quarter of the window is unconfirmed. */
  private static final int WINDOW_TO_RETRANSMISSION_RATIO = 4;

  /** A window waits for its slowest heartbeat, whereas the measured round trip is a fast one. */
  private static final long ROUND_TRIP_JITTER_NS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Twice the longest message delay that the default settings assume. */
  private static final long DEFAULT_ROUND_TRIP_NS = TimeUnit.MILLISECONDS.toNanos(80);

  private static final long ROUND_TRIP_TTL_NS = TimeUnit.SECONDS.toNanos(1);

  private final Address peer;
  private final Network network;
  private final IntSupplier ownWindowLimit;
  private final Predicate<Message> isPendingRequest;
  private final DistinctQueue outcomes = new DistinctQueue(/* isLastInFirstOut= */ true);
  private final DistinctQueue ballotMessages = new DistinctQueue(/* isLastInFirstOut= */ false);
  private final DistinctQueue prepares = new DistinctQueue(/* isLastInFirstOut= */ false);
  private final List<DistinctQueue> queues = List.of(outcomes, ballotMessages, prepares);
  private final LongArrayQueue unconfirmedSendTimesNs = new LongArrayQueue();
  private final LongArrayQueue confirmationTimesNs = new LongArrayQueue();

  /** 0 until the peer has stated it. */
  private int peerWindowLimit;

  /** Whether the last {@link #sendWithinLimit} left messages in the queues. */
  private boolean isWindowFull;

  private int messagesUntilHeartbeat;
  private long nextHeartbeatNs = Long.MIN_VALUE;
  private boolean hasReportedBacklog;

  /** When the first heartbeat since the last reply was sent. */
  private long unansweredSinceNs = Long.MAX_VALUE;

  private long lastPurgeNs = Long.MIN_VALUE;
  private long lastRoundTripNs;
  private long previousRoundTripNs;
  private long roundTripExpiryNs = Long.MIN_VALUE;
  private long peerBacklogStartNs;
  private long peerBacklogExpiryNs = Long.MIN_VALUE;

  PeerSession(
      Address peer,
      Network network,
      IntSupplier ownWindowLimit,
      Predicate<Message> isPendingRequest) {
    this.peer = peer;
    this.network = network;
    this.ownWindowLimit = ownWindowLimit;
    this.isPendingRequest = isPendingRequest;
  }

  /** Returns the lower of the two directions' limits. */
  public int getMinWindowLimit() {
    return Math.min(getSendLimit(), ownWindowLimit.getAsInt());
  }

  /** Returns the shorter of the last two round trips, so that one pause does not count. */
  public long getRoundTripNs(long nowNs) {
    return nowNs < roundTripExpiryNs
        ? Math.min(lastRoundTripNs, previousRoundTripNs)
        : DEFAULT_ROUND_TRIP_NS;
  }

  /** Returns the time from one full window to the next. */
  public long getWindowPeriodNs(long nowNs) {
    return getRoundTripNs(nowNs) + ROUND_TRIP_JITTER_NS + HOLD_AFTER_REPLY_NS;
  }

  /** Returns whether the peer has a message for this venue that it queued by {@code timeNs}. */
  public boolean hasPeerBacklogSince(long timeNs, long nowNs) {
    return nowNs < peerBacklogExpiryNs && peerBacklogStartNs <= timeNs;
  }

  /** Exchanges the limits and measures the round trip, unless a recent heartbeat does. */
  public void sendHeartbeatIfDue(long nowNs) {
    if (nowNs >= nextHeartbeatNs) {
      sendHeartbeat(nowNs);
    }
  }

  /** Asks for the peer's limit about once a second. */
  public void refreshLimit(long nowNs) {
    if (nowNs - ROUND_TRIP_TTL_NS >= nextHeartbeatNs) {
      sendHeartbeat(nowNs);
    }
  }

  /**
   * Returns whether the throttle is delaying messages. Nothing waits for the queue of an
   * unresponsive peer, which may never drain.
   */
  public boolean isBacklogged(long nowNs) {
    return isWindowFull && !isUnresponsive(nowNs);
  }

  /**
   * Returns whether to repeat a request, whose original may still be queued or in transit. One for
   * an unresponsive peer waits in the queue until the peer returns.
   */
  public boolean admitRetransmission(long nowNs) {
    if (isUnresponsive(nowNs)
        || (!isWindowFull
            && WINDOW_TO_RETRANSMISSION_RATIO * unconfirmedSendTimesNs.size() <= getSendLimit())) {
      return true;
    }
    sendHeartbeatIfDue(nowNs);
    return false;
  }

  private boolean isUnresponsive(long nowNs) {
    return nowNs - UNRESPONSIVE_AFTER_NS >= unansweredSinceNs;
  }

  boolean tryEnqueue(Message message, long nowNs) {
    DistinctQueue queue =
        switch (message.getType()) {
          case RESOLVED, FORGOTTEN -> outcomes;
          case PREPARE -> prepares;
          default -> ballotMessages;
        };
    return queue.tryAdd(message, nowNs);
  }

  /** A reply reveals no state, so it does not wait for the ledger. */
  void onHeartbeat(PeerHeartbeat heartbeat, long nowNs) {
    peerWindowLimit = Math.max(1, heartbeat.windowLimit());
    if (heartbeat.isReply()) {
      confirmUntil(heartbeat.sentNs(), nowNs);
      return;
    }
    network.send(
        peer,
        new PeerHeartbeat(heartbeat.sentNs(), /* isReply= */ true, ownWindowLimit.getAsInt()));
    if (heartbeat.backlogAgeNs() > 0) {
      peerBacklogStartNs = nowNs - heartbeat.backlogAgeNs();
      peerBacklogExpiryNs = nowNs + BACKLOG_REPORT_TTL_NS;
    }
  }

  /** Returns the next deadline, which is {@link Actor#NO_DEADLINE} only if nothing is queued. */
  long sendWithinLimit(long nowNs) {
    while (getNextExpiryNs() <= nowNs) {
      confirmationTimesNs.pollLong();
    }
    purgeIfUnresponsive(nowNs);
    queues.forEach(queue -> sendQueued(queue, nowNs));
    isWindowFull = hasQueuedMessages();
    if (messagesUntilHeartbeat <= 0 || (isWindowFull && !hasReportedBacklog)) {
      sendHeartbeat(nowNs);
    }
    sendHeartbeatIfDue(nowNs);
    return isWindowFull ? Math.min(getNextExpiryNs(), nextHeartbeatNs) : Actor.NO_DEADLINE;
  }

  private void sendQueued(DistinctQueue queue, long nowNs) {
    int sendLimit = getSendLimit();
    while (!queue.isEmpty()
        && unconfirmedSendTimesNs.size() + confirmationTimesNs.size() < sendLimit) {
      Message message = queue.removeNext();
      boolean isBallotRequest = message instanceof Prepare || message instanceof Accept;
      if (!isBallotRequest || isPendingRequest.test(message)) {
        network.send(peer, message);
        unconfirmedSendTimesNs.addLong(nowNs);
        messagesUntilHeartbeat--;
      }
    }
  }

  /** A peer that returns repeats its requests, and old answers would delay the new ones. */
  private void purgeIfUnresponsive(long nowNs) {
    if (nowNs - UNRESPONSIVE_AFTER_NS >= Math.max(unansweredSinceNs, lastPurgeNs)) {
      lastPurgeNs = nowNs;
      queues.forEach(queue -> queue.removeAddedBy(nowNs - UNRESPONSIVE_AFTER_NS, isPendingRequest));
    }
  }

  public void sendHeartbeat(long nowNs) {
    messagesUntilHeartbeat = 1 + getSendLimit() / HEARTBEATS_PER_FULL_WINDOW;
    nextHeartbeatNs = nowNs + HEARTBEAT_INTERVAL_NS;
    unansweredSinceNs = Math.min(unansweredSinceNs, nowNs);
    hasReportedBacklog = isWindowFull;
    long oldestNs = Math.min(ballotMessages.getNextAddTimeNs(), prepares.getNextAddTimeNs());
    long backlogAgeNs = isWindowFull && oldestNs <= nowNs ? Math.max(1, nowNs - oldestNs) : 0;
    network.send(
        peer,
        new PeerHeartbeat(nowNs, /* isReply= */ false, ownWindowLimit.getAsInt(), backlogAgeNs));
  }

  private void confirmUntil(long sentNs, long nowNs) {
    unansweredSinceNs = Long.MAX_VALUE;
    long roundTripNs = Math.max(0, nowNs - sentNs);
    previousRoundTripNs = nowNs < roundTripExpiryNs ? lastRoundTripNs : DEFAULT_ROUND_TRIP_NS;
    lastRoundTripNs = roundTripNs;
    roundTripExpiryNs = nowNs + ROUND_TRIP_TTL_NS;
    while (!unconfirmedSendTimesNs.isEmpty() && unconfirmedSendTimesNs.peekLong() <= sentNs) {
      unconfirmedSendTimesNs.pollLong();
      confirmationTimesNs.addLong(nowNs);
    }
  }

  private int getSendLimit() {
    return peerWindowLimit > 0 ? peerWindowLimit : ownWindowLimit.getAsInt();
  }

  private boolean hasQueuedMessages() {
    return !outcomes.isEmpty() || !ballotMessages.isEmpty() || !prepares.isEmpty();
  }

  private long getNextExpiryNs() {
    return confirmationTimesNs.isEmpty()
        ? Actor.NO_DEADLINE
        : confirmationTimesNs.peekLong() + HOLD_AFTER_REPLY_NS;
  }
}
