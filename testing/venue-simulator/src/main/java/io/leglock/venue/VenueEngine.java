package io.leglock.venue;

import io.leglock.participant.Participant;
import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueSettings;
import io.leglock.storage.log.DurableLog;
import io.leglock.venue.book.Market;
import io.leglock.venue.session.SessionLayer;
import java.util.BitSet;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * A simulated venue without its latency: sessions, a {@link Participant} and a market. The last two
 * run on the venue's faulty clock. Throttle windows run on the host's.
 */
public final class VenueEngine implements Actor {
  private final VenueClock clock;
  private final Market market;
  private final Participant participant;
  private final SessionLayer sessions;
  private final AtomicLong lockedLotsGauge;
  private final BitSet waitingShards = new BitSet();
  private volatile int firstWaitingShard;
  private long hostNs;
  private long timerNs;

  public VenueEngine(
      int venue,
      Topology topology,
      VenueSettings settings,
      ParticipantSettings participantSettings,
      Network network,
      DurableLog log,
      Random random,
      Metrics metrics,
      LongSupplier hostMicros,
      long nowNs) {
    int shardCount = topology.shards().size();
    clock = new VenueClock(settings.clock(), nowNs);
    setTime(nowNs);
    SplittableRandom marketRandom = new SplittableRandom(random.nextLong());
    market = new Market(topology.catalog().symbolCount(), settings.books(), marketRandom, timerNs);
    LongSupplier venueMicros =
        () -> hostMicros.getAsLong() + clock.getWallClockErrorNs(hostNs) / 1_000;
    participant =
        new Participant(
            venue,
            topology,
            participantSettings,
            market,
            network,
            log,
            random,
            metrics,
            hostMicros,
            venueMicros,
            timerNs);
    sessions =
        new SessionLayer(
            shardCount,
            settings.throttle(),
            (sender, message) -> participant.onMessage(sender, message, timerNs),
            this::refreshAccepting,
            participant::getProgress,
            network,
            metrics);
    lockedLotsGauge = metrics.getGauge("locked_lots");
    waitingShards.set(0, shardCount);
    updateSettings(settings);
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    setTime(nowNs);
    participant.onInputDelay(delayNs, timerNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (nowNs != hostNs) {
      setTime(nowNs);
    }
    sessions.onArrival(sender, message, nowNs);
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    setTime(nowNs);
    participant.onDisconnect(peer, timerNs);
  }

  @Override
  public long poll(long nowNs) {
    setTime(nowNs);
    long sessionDeadlineNs = sessions.poll(nowNs);
    long participantDeadlineNs = clock.toHostDeadlineNs(participant.poll(timerNs), nowNs);
    lockedLotsGauge.lazySet(market.getLockedLots());
    return Math.min(sessionDeadlineNs, participantDeadlineNs);
  }

  /** Applies all of {@code settings} but the latency, or throws and applies none. */
  public void updateSettings(VenueSettings settings) {
    sessions.updateSettings(settings.throttle());
    // Peers are assumed to have the same limit. A stricter peer rejects, and ballots retransmit.
    participant.setPeerWindowLimit(settings.throttle().windowLimit());
    market.updateSettings(settings.books(), timerNs);
    clock.updateSettings(settings.clock(), hostNs);
  }

  /** Steps the venue's clock forward or backward. Poll the venue afterwards. */
  public void stepClock(long deltaNs) {
    clock.applyStep(deltaNs);
  }

  public void updateTopology(Topology topology) {
    participant.updateTopology(topology);
  }

  /** Returns why some shard cannot place new locks here. Any thread may call it. */
  public Optional<String> findWaitReason() {
    int shard = firstWaitingShard;
    return shard < 0
        ? Optional.empty()
        : Optional.of(
            "takes no locks from shard " + shard + ": needs its logon, its replay and disk space");
  }

  private void setTime(long nowNs) {
    hostNs = nowNs;
    timerNs = clock.getTimerNs(nowNs);
  }

  private boolean refreshAccepting(int shard) {
    boolean accepting = participant.isAccepting(shard);
    waitingShards.set(shard, !accepting);
    firstWaitingShard = waitingShards.nextSetBit(0);
    return accepting;
  }
}
