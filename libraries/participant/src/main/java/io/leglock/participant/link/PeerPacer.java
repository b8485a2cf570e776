package io.leglock.participant.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.LongArrayQueue;

/**
 * Keeps the traffic to each peer venue within its session throttle. Replies, ACCEPTs and outcomes
 * go before PREPAREs, because they finish ballots where a PREPARE starts one.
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
  private static final int QUEUE_CAPACITY = 8192;

  private final Map<Address, PeerSession> activeSessions = new LinkedHashMap<>();
  private final Network network;
  private final Metrics metrics;
  private int windowLimit = DEFAULT_WINDOW_LIMIT;

  public PeerPacer(Network network, Metrics metrics) {
    this.network = network;
    this.metrics = metrics;
  }

  public void setWindowLimit(int windowLimit) {
    this.windowLimit = windowLimit;
  }

  /** Queues {@code message}, or drops it if the queue is full: the ballot's owner retransmits. */
  public void enqueue(Address peer, Message message) {
    PeerSession session = activeSessions.computeIfAbsent(peer, PeerSession::new);
    ArrayDeque<Message> queue =
        message instanceof Prepare ? session.prepares : session.priorityMessages;
    if (queue.size() < QUEUE_CAPACITY) {
      queue.add(message);
    } else {
      metrics.countEvent("peer_queue_overflow");
    }
  }

  /** A reply reveals no state, so it does not wait for the ledger. */
  public void onHeartbeat(Address peer, PeerHeartbeat heartbeat, long nowNs) {
    PeerSession session = activeSessions.get(peer);
    if (!heartbeat.isReply()) {
      network.send(peer, new PeerHeartbeat(heartbeat.sentNs(), /* isReply= */ true));
    } else if (session != null) {
      session.confirmUntil(heartbeat.sentNs(), nowNs);
    }
  }

  /** Returns whether the throttle is delaying messages to {@code peer}. */
  public boolean isBacklogged(Address peer) {
    PeerSession session = activeSessions.get(peer);
    return session != null && session.hasQueuedMessages();
  }

  /** Sends what the throttles allow, and returns the next deadline. */
  public long poll(long nowNs) {
    long deadlineNs = Actor.NO_DEADLINE;
    for (Iterator<PeerSession> sessions = activeSessions.values().iterator();
        sessions.hasNext(); ) {
      PeerSession session = sessions.next();
      session.sendWithinLimit(nowNs);
      if (session.getWindowUsage() == 0) {
        sessions.remove();
      } else if (session.hasQueuedMessages()) {
        deadlineNs = Math.min(deadlineNs, session.getNextExpiryNs());
      }
    }
    return deadlineNs;
  }

  private final class PeerSession {
    final Address peer;
    final ArrayDeque<Message> priorityMessages = new ArrayDeque<>();
    final ArrayDeque<Message> prepares = new ArrayDeque<>();
    final LongArrayQueue unconfirmedSendTimesNs = new LongArrayQueue();
    final LongArrayQueue confirmationTimesNs = new LongArrayQueue();
    int sentSinceHeartbeatCount;

    PeerSession(Address peer) {
      this.peer = peer;
    }

    boolean hasQueuedMessages() {
      return !priorityMessages.isEmpty() || !prepares.isEmpty();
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
      while (!unconfirmedSendTimesNs.isEmpty() && unconfirmedSendTimesNs.peekLong() <= sentNs) {
        unconfirmedSendTimesNs.pollLong();
        confirmationTimesNs.addLong(nowNs);
      }
    }

    void sendWithinLimit(long nowNs) {
      removeExpired(unconfirmedSendTimesNs, HOLD_WITHOUT_REPLY_NS, nowNs);
      removeExpired(confirmationTimesNs, HOLD_AFTER_REPLY_NS, nowNs);
      while (hasQueuedMessages() && getWindowUsage() < windowLimit) {
        network.send(
            peer,
            priorityMessages.isEmpty() ? prepares.removeFirst() : priorityMessages.removeFirst());
        unconfirmedSendTimesNs.addLong(nowNs);
        sentSinceHeartbeatCount++;
      }
      if (sentSinceHeartbeatCount > windowLimit / HEARTBEATS_PER_FULL_WINDOW) {
        sentSinceHeartbeatCount = 0;
        network.send(peer, new PeerHeartbeat(nowNs, /* isReply= */ false));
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
