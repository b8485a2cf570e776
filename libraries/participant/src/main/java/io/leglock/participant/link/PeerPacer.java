package io.leglock.participant.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Keeps the traffic to each peer venue within its session throttle, whose limit the peer states in
 * its heartbeats. The messages that are closest to ending a lock go first: outcomes, then replies
 * and ACCEPTs, then PREPAREs. A message that is already queued is not queued again.
 *
 * <p>The outcome that was queued last goes first. A peer repeats its request until its lock ends,
 * so an outcome that it has since learned from the shard does not delay one that it still needs.
 */
public final class PeerPacer {
  private static final int DEFAULT_WINDOW_LIMIT = 500;

  /**
   * The peer counts a message when it reads it, which its own stall delays. So a message occupies
   * the window until this long after a later heartbeat's reply, which may overtake it by 40 ms.
   */
  private static final long HOLD_AFTER_REPLY_NS =
      LogonReply.WINDOW_NS + TimeUnit.MILLISECONDS.toNanos(40);

  /** Keeps a slow or one-way link usable, at the risk of a reject after a longer stall. */
  private static final long HOLD_WITHOUT_REPLY_NS = TimeUnit.MILLISECONDS.toNanos(400);

  private static final int HEARTBEATS_PER_FULL_WINDOW = 16;

  private final Map<Address, PeerSession> sessionsByPeer = new HashMap<>();

  /** The sessions with queued messages. A poll reads no other, since each costs cache misses. */
  private final Set<PeerSession> backloggedSessions = new LinkedHashSet<>();

  private final Map<Address, Integer> windowLimitByPeer = new HashMap<>();
  private final Network network;
  private final Metrics metrics;
  private int ownWindowLimit = DEFAULT_WINDOW_LIMIT;

  public PeerPacer(Network network, Metrics metrics) {
    this.network = network;
    this.metrics = metrics;
  }

  /** Sets this venue's limit, which is also assumed of a peer that has not stated its own. */
  public void setWindowLimit(int windowLimit) {
    ownWindowLimit = windowLimit;
  }

  /** Queues {@code message}, or drops it if the queue is full: the ballot's owner retransmits. */
  public void enqueue(Address peer, Message message) {
    PeerSession session = sessionsByPeer.computeIfAbsent(peer, PeerSession::new);
    if (!session.selectQueue(message).tryAdd(message)) {
      metrics.countEvent("peer_queue_overflow");
    }
    backloggedSessions.add(session);
  }

  /** A reply reveals no state, so it does not wait for the ledger. */
  public void onHeartbeat(Address peer, PeerHeartbeat heartbeat, long nowNs) {
    windowLimitByPeer.put(peer, Math.max(1, heartbeat.windowLimit()));
    PeerSession session = sessionsByPeer.get(peer);
    if (!heartbeat.isReply()) {
      network.send(
          peer, new PeerHeartbeat(heartbeat.sentNs(), /* isReply= */ true, ownWindowLimit));
    } else if (session != null) {
      session.confirmUntil(heartbeat.sentNs(), nowNs);
    }
  }

  /** Returns whether the throttle is delaying messages to {@code peer}. */
  public boolean isBacklogged(Address peer) {
    PeerSession session = sessionsByPeer.get(peer);
    return session != null && session.hasQueuedMessages();
  }

  /** Sends what the throttles allow, and returns the next deadline. */
  public long poll(long nowNs) {
    long deadlineNs = Actor.NO_DEADLINE;
    for (Iterator<PeerSession> sessions = backloggedSessions.iterator(); sessions.hasNext(); ) {
      PeerSession session = sessions.next();
      session.sendWithinLimit(nowNs);
      if (session.hasQueuedMessages()) {
        deadlineNs = Math.min(deadlineNs, session.getNextExpiryNs());
      } else {
        sessions.remove();
      }
    }
    return deadlineNs;
  }

  private final class PeerSession {
    final Address peer;
    final DistinctQueue outcomes = new DistinctQueue(/* isLastInFirstOut= */ true);
    final DistinctQueue ballotMessages = new DistinctQueue(/* isLastInFirstOut= */ false);
    final DistinctQueue prepares = new DistinctQueue(/* isLastInFirstOut= */ false);
    final LongArrayQueue unconfirmedSendTimesNs = new LongArrayQueue();
    final LongArrayQueue confirmationTimesNs = new LongArrayQueue();

    int messagesUntilHeartbeat;

    PeerSession(Address peer) {
      this.peer = peer;
    }

    boolean hasQueuedMessages() {
      return !outcomes.isEmpty() || !ballotMessages.isEmpty() || !prepares.isEmpty();
    }

    DistinctQueue selectQueue(Message message) {
      return switch (message.getType()) {
        case RESOLVED, FORGOTTEN -> outcomes;
        case PREPARE -> prepares;
        default -> ballotMessages;
      };
    }

    int getWindowUsage() {
      return unconfirmedSendTimesNs.size() + confirmationTimesNs.size();
    }

    long getNextExpiryNs() {
      return Math.min(
          getExpiryNs(unconfirmedSendTimesNs, HOLD_WITHOUT_REPLY_NS),
          getExpiryNs(confirmationTimesNs, HOLD_AFTER_REPLY_NS));
    }

    void confirmUntil(long sentNs, long nowNs) {
      removeExpired(unconfirmedSendTimesNs, HOLD_WITHOUT_REPLY_NS, nowNs);
      while (!unconfirmedSendTimesNs.isEmpty() && unconfirmedSendTimesNs.peekLong() <= sentNs) {
        unconfirmedSendTimesNs.pollLong();
        confirmationTimesNs.addLong(nowNs);
      }
    }

    void sendWithinLimit(long nowNs) {
      removeExpired(unconfirmedSendTimesNs, HOLD_WITHOUT_REPLY_NS, nowNs);
      removeExpired(confirmationTimesNs, HOLD_AFTER_REPLY_NS, nowNs);
      if (getWindowUsage() == 0) {
        // A heartbeat follows a window's first message, so that both venues learn the limits.
        messagesUntilHeartbeat = 1;
      }
      int windowLimit = windowLimitByPeer.getOrDefault(peer, ownWindowLimit);
      sendQueued(outcomes, windowLimit, nowNs);
      sendQueued(ballotMessages, windowLimit, nowNs);
      sendQueued(prepares, windowLimit, nowNs);
      if (messagesUntilHeartbeat <= 0) {
        messagesUntilHeartbeat = 1 + windowLimit / HEARTBEATS_PER_FULL_WINDOW;
        network.send(peer, new PeerHeartbeat(nowNs, /* isReply= */ false, ownWindowLimit));
      }
    }

    private void sendQueued(DistinctQueue queue, int windowLimit, long nowNs) {
      while (!queue.isEmpty() && getWindowUsage() < windowLimit) {
        network.send(peer, queue.removeNext());
        unconfirmedSendTimesNs.addLong(nowNs);
        messagesUntilHeartbeat--;
      }
    }
  }

  private static long getExpiryNs(LongArrayQueue timesNs, long holdNs) {
    return timesNs.isEmpty() ? Actor.NO_DEADLINE : timesNs.peekLong() + holdNs;
  }

  private static void removeExpired(LongArrayQueue timesNs, long holdNs, long nowNs) {
    while (getExpiryNs(timesNs, holdNs) <= nowNs) {
      timesNs.pollLong();
    }
  }
}
