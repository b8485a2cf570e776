package io.leglock.sdk.session;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.path.PathProbe;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.SessionMessageView;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Answers logons, and passes each arriving group message through the throttle of its session. A
 * shard's sessions belong to the highest term that has logged on. With fewer sessions than shards,
 * each shard has a fixed share of one, which it sees as a session with a lower limit. Each peer
 * venue has one session.
 */
public final class SessionLayer {
  private static final long WINDOWS_PER_SECOND = 1_000_000_000 / LogonReply.WINDOW_NS;

  private final int[] termsByShard;
  private final Session[][] sessionsByShard;
  private final Int2ObjectHashMap<Session> sessionsByPeer = new Int2ObjectHashMap<>();
  private final SessionThrottle throttle;
  private final Network receiver;
  private final IntPredicate isAccepting;
  private final Function<Logon, ShardProgress> progressSource;
  private final IntFunction<TermStart> termSource;
  private final Network network;
  private final Metrics metrics;
  private final AtomicLong messageCounter;
  private long unpublishedMessageCount;
  private LeaseTerms leaseTerms = LeaseTerms.DEFAULT;

  /**
   * Creates the sessions of {@code shardCount} shards.
   *
   * @param receiver gets the admitted messages, with their sender and no session envelope
   * @param isAccepting whether the venue takes new locks from a shard
   * @param progressSource what the venue has seen of a shard
   * @param termSource the {@link LogonReply#assigningTerm} of a shard
   */
  public SessionLayer(
      int shardCount,
      VenueConfig.Throttle settings,
      Network receiver,
      IntPredicate isAccepting,
      Function<Logon, ShardProgress> progressSource,
      IntFunction<TermStart> termSource,
      Network network,
      Metrics metrics) {
    this.termsByShard = new int[shardCount];
    this.throttle = new SessionThrottle(settings, receiver, network, metrics);
    this.receiver = receiver;
    this.isAccepting = isAccepting;
    this.progressSource = progressSource;
    this.termSource = termSource;
    this.network = network;
    this.metrics = metrics;
    this.messageCounter = metrics.getCounter("session_messages");
    this.sessionsByShard = new Session[shardCount][0];
    updateSettings(settings);
  }

  /** Sessions that remain keep their windows. Leaders learn the change from their next logon. */
  public void updateSettings(VenueConfig.Throttle settings) {
    int shardCount = termsByShard.length;
    settings.validateShardCount(shardCount);
    throttle.updateSettings(settings);
    for (int shard = 0; shard < shardCount; shard++) {
      int sessionCount =
          Math.max(1, (settings.sessionCount() + shardCount - 1 - shard) / shardCount);
      Session[] sessions = Arrays.copyOf(sessionsByShard[shard], sessionCount);
      for (int index = sessionsByShard[shard].length; index < sessionCount; index++) {
        sessions[index] = new Session();
      }
      sessions[0].sharingCount = settings.countSharingShards(shard, shardCount);
      sessionsByShard[shard] = sessions;
    }
    metrics
        .getGauge("session_capacity_per_second")
        .set(WINDOWS_PER_SECOND * settings.sessionCount() * settings.windowLimit());
  }

  /** Leaders learn the change from their next logon. */
  public void setLeaseTerms(LeaseTerms terms) {
    leaseTerms = terms;
  }

  public void onArrival(Address sender, Message message, long nowNs) {
    if (message instanceof SessionMessageView || message instanceof SessionMessage) {
      onSessionMessage(sender, SessionMessageView.of(message), nowNs);
      return;
    }
    ShardMessage shardMessage = message.asShardMessage();
    boolean knownShard = shardMessage != null && isKnownShard(shardMessage.shard());
    boolean fromShard = knownShard && sender.role() == Address.Role.COORDINATOR;
    boolean fromPeer = knownShard && sender.role() == Address.Role.VENUE;
    if (fromShard && message instanceof Logon logon) {
      onLogon(sender, logon, nowNs);
    } else if (fromShard && message instanceof PathProbe probe) {
      network.send(sender, probe.createEcho());
    } else if ((fromShard && isStoredData(message))
        || (fromPeer && message instanceof Throttled)
        || (sender.role() == Address.Role.VENUE && message instanceof PeerHeartbeat)) {
      // Session administration is not counted, so two venues never reject each other's rejects.
      receiver.send(sender, message);
    } else if (fromPeer && message instanceof GroupMessage body) {
      Session session = sessionsByPeer.computeIfAbsent(sender.index(), unused -> new Session());
      throttle.admitMessage(session, sender, 0, body, nowNs);
    } else {
      metrics.countEvent("venue_unexpected_message");
    }
  }

  /** Such a message answers the venue's own request, and any replica may send it in any term. */
  private static boolean isStoredData(Message message) {
    return message instanceof ReplayPage
        || message instanceof Execution
        || message instanceof Forgotten;
  }

  /** Delivers queued messages, publishes metrics and returns the next deadline. */
  public long poll(long nowNs) {
    messageCounter.addAndGet(unpublishedMessageCount);
    unpublishedMessageCount = 0;
    return throttle.drainBacklogs(nowNs);
  }

  private boolean isKnownShard(int shard) {
    return shard >= 0 && shard < termsByShard.length;
  }

  private void onSessionMessage(Address sender, SessionMessageView message, long nowNs) {
    int shard = message.shard();
    if (sender.role() != Address.Role.COORDINATOR || !isKnownShard(shard)) {
      metrics.countEvent("venue_unexpected_message");
      return;
    }
    if (message.term() < termsByShard[shard]) {
      metrics.countEvent("session_stale_term");
      return;
    }
    unpublishedMessageCount++;
    Session[] sessions = sessionsByShard[shard];
    if (message.session() < 0 || message.session() >= sessions.length) {
      throttle.rejectMessage(sender, message.body());
    } else {
      Session session = sessions[message.session()];
      throttle.admitMessage(session, sender, message.term(), message.body(), nowNs);
    }
  }

  private void onLogon(Address sender, Logon logon, long nowNs) {
    int shard = logon.shard();
    Session[] sessions = sessionsByShard[shard];
    int windowUsage = 0;
    for (Session session : sessions) {
      if (logon.term() > termsByShard[shard]) {
        session.transferToTerm(logon.term());
      }
      windowUsage += throttle.getWindowUsage(session, nowNs);
    }
    if (logon.term() < termsByShard[shard]) {
      // It is still answered, because a shard that was rolled back has lost its terms too.
      metrics.countEvent("session_stale_term");
    } else {
      termsByShard[shard] = logon.term();
      receiver.send(sender, logon);
    }
    network.send(
        sender,
        new LogonReply(
            shard,
            termsByShard[shard],
            logon.sentNs(),
            isAccepting.test(shard),
            sessions.length,
            throttle.getWindowLimit(sessions[0]),
            windowUsage,
            progressSource.apply(logon),
            leaseTerms,
            termSource.apply(shard)));
  }
}
