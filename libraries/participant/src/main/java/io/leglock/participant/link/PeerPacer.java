package io.leglock.participant.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;

/** Keeps the traffic to each peer venue within its session throttle; see {@link PeerSession}. */
public final class PeerPacer {
  private static final int DEFAULT_WINDOW_LIMIT = 500;

  private final Int2ObjectHashMap<PeerSession> sessionsByPeer = new Int2ObjectHashMap<>();

  /** The sessions with queued messages. A poll reads no other, since each costs cache misses. */
  private final Set<PeerSession> backloggedSessions = new LinkedHashSet<>();

  private final Network network;
  private final Predicate<Message> isPendingRequest;
  private final Metrics metrics;
  private int ownWindowLimit = DEFAULT_WINDOW_LIMIT;
  private boolean hasNewLimit;

  /** {@code isPendingRequest} tests whether an open lock still needs the answer to a message. */
  public PeerPacer(Network network, Predicate<Message> isPendingRequest, Metrics metrics) {
    this.network = network;
    this.isPendingRequest = isPendingRequest;
    this.metrics = metrics;
  }

  /** Sets this venue's limit, which is also assumed of a peer that has not stated its own. */
  public void setWindowLimit(int windowLimit) {
    hasNewLimit |= windowLimit != ownWindowLimit;
    ownWindowLimit = windowLimit;
  }

  /** Returns true once after each change of this venue's limit. */
  public boolean takeLimitChange() {
    boolean hasChanged = hasNewLimit;
    hasNewLimit = false;
    return hasChanged;
  }

  public PeerSession getSession(int venue) {
    PeerSession session = sessionsByPeer.get(venue);
    if (session == null) {
      session =
          new PeerSession(Address.ofVenue(venue), network, () -> ownWindowLimit, isPendingRequest);
      sessionsByPeer.put(venue, session);
    }
    return session;
  }

  /** Queues {@code message}, or drops it if the queue is full: the ballot's owner retransmits. */
  public void enqueue(Address peer, Message message, long nowNs) {
    PeerSession session = getSession(peer.index());
    if (!session.tryEnqueue(message, nowNs)) {
      metrics.countEvent("peer_queue_overflow");
    }
    backloggedSessions.add(session);
  }

  public void onHeartbeat(Address peer, PeerHeartbeat heartbeat, long nowNs) {
    getSession(peer.index()).onHeartbeat(heartbeat, nowNs);
  }

  /** Sends what the throttles allow, and returns the next deadline. */
  public long poll(long nowNs) {
    long deadlineNs = Actor.NO_DEADLINE;
    for (Iterator<PeerSession> sessions = backloggedSessions.iterator(); sessions.hasNext(); ) {
      long sessionDeadlineNs = sessions.next().sendWithinLimit(nowNs);
      if (sessionDeadlineNs == Actor.NO_DEADLINE) {
        sessions.remove();
      }
      deadlineNs = Math.min(deadlineNs, sessionDeadlineNs);
    }
    return deadlineNs;
  }
}
