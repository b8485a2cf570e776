package io.leglock.sdk.session;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.VenueConfig.Overflow;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/** Applies the window limit and the overflow policy to the messages of any session. */
final class SessionThrottle {
  /** A session queues one second of messages at its limit, and rejects the rest. */
  private static final int MAX_BACKLOG_WINDOWS = 10;

  private static final long DISCONNECT_NS = 1_000_000_000;

  private final SlidingWindow window = new SlidingWindow();
  private final Set<Session> backloggedSessions = new LinkedHashSet<>();
  private final Network receiver;
  private final Network network;
  private final Metrics metrics;
  private final AtomicLong coordinatorRejects;
  private final AtomicLong peerRejects;
  private VenueConfig.Throttle settings;

  SessionThrottle(
      VenueConfig.Throttle settings, Network receiver, Network network, Metrics metrics) {
    this.settings = settings;
    this.receiver = receiver;
    this.network = network;
    this.metrics = metrics;
    this.coordinatorRejects = metrics.getCounter("throttle_rejects", "sender", "coordinator");
    this.peerRejects = metrics.getCounter("throttle_rejects", "sender", "peer");
  }

  int getWindowLimit(Session session) {
    return settings.windowLimit() / session.sharingCount;
  }

  void updateSettings(VenueConfig.Throttle newSettings) {
    settings = newSettings;
  }

  int getWindowUsage(Session session, long nowNs) {
    return window.getUsage(session, nowNs);
  }

  void admitMessage(Session session, Address sender, int term, GroupMessage body, long nowNs) {
    int backlogSize = session.getBacklogSize();
    if (session.isClosed(nowNs)) {
      countReject(sender);
    } else if (backlogSize == 0 && window.tryAcquire(session, getWindowLimit(session), nowNs)) {
      receiver.send(sender, body);
    } else if (settings.overflow() == Overflow.QUEUE
        && backlogSize < MAX_BACKLOG_WINDOWS * getWindowLimit(session)) {
      session
          .getBacklog()
          .add(new Session.QueuedMessage(sender, term, (GroupMessage) body.toRecord()));
      backloggedSessions.add(session);
    } else {
      rejectMessage(sender, body);
      if (settings.overflow() == Overflow.DISCONNECT) {
        session.closeUntil(nowNs + DISCONNECT_NS);
        metrics.countEvent("session_disconnected_by_throttle");
      }
    }
  }

  void rejectMessage(Address sender, GroupMessage body) {
    countReject(sender);
    network.send(sender, new Throttled(body.shard(), body.sequence()));
  }

  /** Delivers the queued messages that fit their windows, and returns when the next one may. */
  long drainBacklogs(long nowNs) {
    for (Iterator<Session> sessions = backloggedSessions.iterator(); sessions.hasNext(); ) {
      Session session = sessions.next();
      Queue<Session.QueuedMessage> backlog = session.getBacklog();
      while (!backlog.isEmpty() && window.tryAcquire(session, getWindowLimit(session), nowNs)) {
        Session.QueuedMessage message = backlog.remove();
        receiver.send(message.sender(), message.body());
      }
      if (backlog.isEmpty()) {
        sessions.remove();
      }
    }
    return backloggedSessions.isEmpty() ? Actor.NO_DEADLINE : window.getNextExpiryNs();
  }

  private void countReject(Address sender) {
    (sender.role() == Address.Role.VENUE ? peerRejects : coordinatorRejects).incrementAndGet();
  }
}
