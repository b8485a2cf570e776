package io.leglock.sdk;

import io.leglock.participant.Participant;
import io.leglock.participant.ParticipantSettings;
import io.leglock.participant.lock.OverdueLockQueue;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.sdk.session.SessionLayer;
import io.leglock.storage.log.DurableLog;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * A venue as an actor: sessions, a {@link Participant} and the {@link Venue}'s books. The last two
 * run on the venue's clock, which tests can skew. Throttle windows run on the host's.
 */
public final class VenueEngine implements Actor {
  private final VenueClock clock;
  private final Venue books;
  private final Participant participant;
  private final SessionLayer sessions;
  private final BitSet waitingShards = new BitSet();
  private volatile int firstWaitingShard;
  private long hostNs;
  private long timerNs;
  private long configExpiryNs = Long.MAX_VALUE;
  private Consumer<ReplayPage> repairPageListener = page -> {};
  private MarketTable knownInstruments = MarketTable.EMPTY;

  public VenueEngine(
      VenueSetup setup,
      Venue.Factory factory,
      ParticipantSettings participantSettings,
      Network network,
      DurableLog log,
      LongSupplier hostMicros) {
    Topology topology = setup.topology();
    VenueConfig settings = setup.settings();
    Metrics metrics = setup.metrics();
    long nowNs = setup.nowNs();
    int shardCount = topology.shards().size();
    clock = new VenueClock(settings.clock(), nowNs);
    setTime(nowNs);
    books = factory.openVenue(setup);
    LongSupplier venueMicros =
        () -> hostMicros.getAsLong() + clock.getWallClockErrorNs(hostNs) / 1_000;
    participant =
        new Participant(
            setup.venue(),
            topology,
            participantSettings,
            new LeasedLiquidity(setup.venue(), books, this::hasConfigLease),
            network,
            log,
            setup.random(),
            metrics,
            hostMicros,
            venueMicros,
            timerNs);
    sessions =
        new SessionLayer(
            shardCount,
            settings.throttle(),
            this::deliverMessage,
            this::refreshAccepting,
            participant::getProgress,
            participant::findAssigningTerm,
            network,
            metrics);
    waitingShards.set(0, shardCount);
    updateSettings(settings);
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    setTime(nowNs);
    participant.onInputDelay(delayNs, timerNs);
  }

  @Override
  public void onStandingDelay(long delayNs) {
    participant.onStandingDelay(delayNs);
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
    long participantDeadlineNs =
        clock.toHostDeadlineNs(Math.min(participant.poll(timerNs), books.poll(timerNs)), nowNs);
    return Math.min(sessionDeadlineNs, participantDeadlineNs);
  }

  /** Applies all of {@code settings}, or throws and applies none. */
  public void updateSettings(VenueConfig settings) {
    sessions.updateSettings(settings.throttle());
    participant.setPeerWindowLimit(settings.throttle().windowLimit());
    books.updateSettings(settings, timerNs);
    clock.updateSettings(settings.clock(), hostNs);
    participant.onClockChange(clock.getDriftPpm());
    LeaseTerms leaseTerms = settings.toLeaseTerms();
    participant.setGrantedTtlMs(leaseTerms.lockTtlMs());
    sessions.setLeaseTerms(leaseTerms);
  }

  /** Steps the venue's clock forward or backward. Poll the venue afterwards. */
  public void stepClock(long deltaNs) {
    clock.applyStep(deltaNs);
    participant.onClockChange(clock.getDriftPpm());
  }

  /** Has the venue refuse new locks from {@code expiryNs} on. Without a call it never does. */
  public void setConfigExpiry(long expiryNs) {
    configExpiryNs = expiryNs;
  }

  /** Records the instruments with which the books were opened. */
  void setKnownInstruments(MarketTable instruments) {
    knownInstruments = instruments;
  }

  public void updateInstruments(MarketTable instruments) {
    setKnownInstruments(instruments);
    books.updateInstruments(instruments, timerNs);
  }

  /** See {@link Participant#requestRepairPage}. {@code listener} gets every later page. */
  void requestRepairPage(
      ReplayRequest request, long minWatermark, boolean isRetry, Consumer<ReplayPage> listener) {
    repairPageListener = listener;
    participant.requestRepairPage(request, minWatermark, isRetry);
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
            "takes no locks from shard "
                + shard
                + ": needs its logon, its replay, disk space and a disk that syncs");
  }

  /**
   * An old disk also has an old config, so a restored trade waits until the books have its
   * instruments. A dropped message is sent again.
   */
  private void deliverMessage(Address sender, Message message) {
    if (message instanceof ReplayPage page) {
      repairPageListener.accept(page);
    }
    if (hasConfigLease() || !hasUnknownInstrument(message)) {
      participant.onMessage(sender, message, timerNs);
    }
  }

  private boolean hasUnknownInstrument(Message message) {
    if (message instanceof ReplayPage page) {
      return page.executions().stream().anyMatch(this::hasUnknownInstrument);
    }
    return message instanceof Execution execution
        && execution.order().legs().stream()
            .map(leg -> leg.leg().symbol())
            .anyMatch(
                symbol ->
                    Catalog.isNamed(symbol) && knownInstruments.findInstrument(symbol) == null);
  }

  private void setTime(long nowNs) {
    hostNs = nowNs;
    timerNs = clock.getTimerNs(nowNs);
  }

  private boolean hasConfigLease() {
    return hostNs < configExpiryNs;
  }

  private boolean refreshAccepting(int shard) {
    boolean accepting = participant.isAccepting(shard) && hasConfigLease();
    waitingShards.set(shard, !accepting);
    firstWaitingShard = waitingShards.nextSetBit(0);
    return accepting;
  }

  OverdueLockQueue getOverdueLocks() {
    return participant.getOverdueLocks();
  }
}
