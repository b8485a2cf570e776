package io.leglock.participant;

import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.link.LeaderClock;
import io.leglock.participant.link.Outbox;
import io.leglock.participant.link.PeerPacer;
import io.leglock.participant.link.ShardLink;
import io.leglock.participant.lock.BackfillScheduler;
import io.leglock.participant.lock.BallotBudget;
import io.leglock.participant.lock.Checkpoint;
import io.leglock.participant.lock.ConfirmBatch;
import io.leglock.participant.lock.Lock;
import io.leglock.participant.lock.LockTable;
import io.leglock.participant.lock.LockTimers;
import io.leglock.participant.lock.OverdueLockQueue;
import io.leglock.participant.lock.RecentAborts;
import io.leglock.participant.lock.ReplayScheduler;
import io.leglock.participant.lock.SyncDelaySampler;
import io.leglock.participant.lock.VenueAcceptor;
import io.leglock.participant.lock.VenueContext;
import io.leglock.participant.lock.VenueShardState;
import io.leglock.participant.lock.VerdictHandler;
import io.leglock.participant.lock.WitnessLink;
import io.leglock.participant.voting.InputBacklog;
import io.leglock.participant.voting.PendingReserve;
import io.leglock.participant.voting.ReserveHandler;
import io.leglock.participant.voting.ReserveQueue;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.IntentRequest;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The venue side of the commit protocol, which a venue embeds in front of its books.
 *
 * <p>The host owns the sessions. It unwraps each {@code SessionMessage}, applies its throttle,
 * answers {@link Logon} itself, and passes on logons, replay pages and bare group messages. It
 * calls {@link #poll} after each batch: nothing is written or sent before that. The time of a poll
 * must be read after the batch has arrived.
 */
public final class Participant implements Actor {
  /** A sync that outlasts the TTL by this much is a stalled disk, with which no vote is in time. */
  private static final long MAX_STALL_AFTER_TTL_MS = 1_000;

  private final List<VenueShardState> shards = new ArrayList<>();
  private final ParticipantSettings settings;
  private final Metrics metrics;
  private final LedgerWriter ledger;
  private final PeerPacer peerPacer;
  private final Outbox outbox;
  private final SyncDelaySampler syncDelay;
  private final LockTable lockTable;
  private final LockTimers timers;
  private final ReserveQueue reserves;
  private final VenueAcceptor acceptor;
  private final ConfirmBatch confirms;
  private final WitnessLink witnessLink;
  private final VerdictHandler verdictHandler;
  private final InputBacklog backlog = new InputBacklog();
  private int lastTtlMs;
  private final ReplayScheduler replays;
  private final BackfillScheduler backfills;

  /**
   * Reads the last segment of {@code log}, and restores its open locks in {@code liquidity}.
   *
   * @param hostMicros unskewed Unix time, for ledger timestamps
   * @param venueMicros the venue's own clock, for ledger timestamps
   */
  public Participant(
      int venue,
      Topology topology,
      ParticipantSettings settings,
      Liquidity liquidity,
      Network network,
      DurableLog log,
      Random random,
      Metrics metrics,
      LongSupplier hostMicros,
      LongSupplier venueMicros,
      long nowNs) {
    this.settings = settings;
    this.metrics = metrics;
    ledger = new LedgerWriter(venue, log, hostMicros, venueMicros);
    peerPacer = new PeerPacer(network, this::isPendingRequest, metrics);
    outbox = new Outbox(ledger, network, peerPacer, metrics);
    syncDelay = new SyncDelaySampler(ledger);
    BallotBudget ballotBudget = new BallotBudget(venue, peerPacer, syncDelay);
    lockTable =
        new LockTable(
            liquidity,
            ledger,
            ballotBudget,
            new RecentAborts(venue),
            settings.maxOpenLocks(),
            metrics);
    witnessLink = new WitnessLink(venue, lockTable, outbox, peerPacer, metrics);
    witnessLink.updateCatalog(topology.catalog());
    // The time keeps incarnations distinct even if the host reuses the seed of random.
    long incarnation = (random.nextLong() ^ hostMicros.getAsLong()) & Long.MAX_VALUE;
    VenueContext context =
        new VenueContext(
            venue,
            incarnation,
            lockTable,
            outbox,
            syncDelay,
            peerPacer,
            ballotBudget,
            witnessLink,
            random,
            metrics);
    timers = new LockTimers(context);
    reserves = new ReserveQueue(context, new ReserveHandler(context, backlog), liquidity);
    acceptor = new VenueAcceptor(lockTable, witnessLink, metrics);
    confirms = new ConfirmBatch(acceptor, outbox);
    replays = new ReplayScheduler(shards, nowNs);
    backfills = new BackfillScheduler(shards, ledger, backlog, metrics);
    verdictHandler = new VerdictHandler(lockTable, metrics);
    restoreShards(
        Checkpoint.readState(log, venue, topology.shards().size(), incarnation),
        topology,
        incarnation,
        nowNs);
  }

  /**
   * Returns whether the replay of {@code shard} is complete, the disk syncs and there is capacity
   * for new locks.
   */
  public boolean isAccepting(int shard) {
    return shards.get(shard).replay.isComplete()
        && lockTable.hasCapacity(shards.get(shard))
        && syncDelay.getStallNs()
            <= TimeUnit.MILLISECONDS.toNanos(lastTtlMs + MAX_STALL_AFTER_TTL_MS);
  }

  /** Returns what this venue has seen of a shard, for the reply to its {@code logon}. */
  public ShardProgress getProgress(Logon logon) {
    return shards.get(logon.shard()).getProgress(logon);
  }

  /** Returns the last term of {@code shard} of which this venue knows a sequence number. */
  public TermStart findAssigningTerm(int shard) {
    return shards.get(shard).findAssigningTerm();
  }

  /**
   * Requests a page for the repair of the ledger, unless the shard's watermark is below {@code
   * minWatermark} or has a gap. The host takes the page, which this participant ignores.
   */
  public void requestRepairPage(ReplayRequest request, long minWatermark, boolean isRetry) {
    VenueShardState shard = shards.get(request.shard());
    if (shard.replay.isComplete()
        && !shard.finishedGroups.hasGap()
        && shard.getLowWatermark() >= minWatermark) {
      shard.link.send(request, isRetry);
    }
  }

  public void updateTopology(Topology topology) {
    shards.forEach(shard -> shard.link.updateTopology(topology));
    witnessLink.updateCatalog(topology.catalog());
  }

  /** Sets the messages that this venue accepts from a peer in any 100 ms. The default is 500. */
  public void setPeerWindowLimit(int windowLimit) {
    peerPacer.setWindowLimit(windowLimit);
  }

  /** Sets the TTL of later locks. With {@link LeaseTerms#CLUSTER_TTL}, each RESERVE names it. */
  public void setGrantedTtlMs(int ttlMs) {
    lockTable.setGrantedTtlMs(ttlMs);
  }

  /**
   * Call it if the clock of {@code nowNs} has stepped forward or changed its rate, which an
   * operating system's monotonic clock does not.
   *
   * @param driftPpm by how much the clock now runs faster than true time
   */
  public void onClockChange(double driftPpm) {
    shards.forEach(
        shard -> shard.link.getLeaderClock().onClockChange(driftPpm <= LeaderClock.MAX_DRIFT_PPM));
  }

  @Override
  public void onInputDelay(long delayNs, long nowNs) {
    backlog.recordDelay(delayNs, nowNs);
  }

  @Override
  public void onStandingDelay(long delayNs) {
    backlog.setStandingDelay(delayNs);
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    if (sender.role() == Address.Role.VENUE && message instanceof PeerHeartbeat heartbeat) {
      peerPacer.onHeartbeat(sender, heartbeat, nowNs);
      return;
    }
    ShardMessage shardMessage = message.asShardMessage();
    int shardIndex = shardMessage == null ? -1 : shardMessage.shard();
    if (sender.role() == Address.Role.CLIENT || shardIndex < 0 || shardIndex >= shards.size()) {
      metrics.countEvent("venue_unexpected_message");
      return;
    }
    VenueShardState shard = shards.get(shardIndex);
    boolean isFromShard = sender.role() == Address.Role.COORDINATOR;
    MessageType type = message.getType();
    if (isFromShard && type == MessageType.CONFIRM) {
      confirms.addConfirm(shard, sender, getSequence(message), nowNs);
      return;
    }
    if (isFromShard && type == MessageType.RESERVE) {
      ReserveView reserve = ReserveView.of(message);
      lastTtlMs = lockTable.getTtlMs(reserve);
      shard.link.getLeaderClock().onReserve(reserve);
      long ageNs = backlog.measureAgeNs(reserve, shard.link.getLeaderClock(), nowNs);
      reserves.onReserve(
          new PendingReserve(shard, sender, reserve, reserve.copyVenues(), nowNs, ageNs), nowNs);
      return;
    }
    confirms.answerConfirms(nowNs);
    GroupMessage reply =
        isFromShard
            ? handleShardMessage(shard, sender, message, nowNs)
            : handleResolutionMessage(shard, sender, message.toRecord(), nowNs);
    if (reply != null) {
      outbox.send(sender, reply);
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    shards.forEach(shard -> shard.link.onDisconnect(peer, nowNs));
  }

  @Override
  public long poll(long nowNs) {
    for (int index = 0; index < shards.size(); index++) {
      shards.get(index).link.getLeaderClock().poll(nowNs);
    }
    confirms.answerConfirms(nowNs);
    long deadlineNs = reserves.poll(nowNs);
    deadlineNs = Math.min(deadlineNs, timers.poll(shards, nowNs));
    deadlineNs = Math.min(deadlineNs, replays.poll(nowNs));
    deadlineNs = Math.min(deadlineNs, backfills.poll(nowNs));
    if (ledger.isSegmentFull(settings.segmentBytes()) && !Checkpoint.isOversized(shards)) {
      ledger.startSegment(
          () -> Checkpoint.writeState(shards, ledger, /* includesVerdicts= */ true));
    }
    ledger.flush();
    lockTable.publishMetrics();
    syncDelay.poll(nowNs);
    witnessLink.poll(nowNs);
    outbox.sendDurableMessages(nowNs);
    return Math.min(deadlineNs, peerPacer.poll(nowNs));
  }

  /** Handles what only a shard may send, and returns the reply if there is one. */
  private @Nullable GroupMessage handleShardMessage(
      VenueShardState shard, Address sender, Message message, long nowNs) {
    if (message.getType() == MessageType.RELEASE) {
      return verdictHandler.answerRelease(shard, getSequence(message), nowNs);
    } else if (message instanceof Execution execution) {
      return verdictHandler.answerExecution(shard, execution, nowNs);
    } else if (message instanceof Logon logon) {
      if (shard.link.onLogon(sender, logon)) {
        shard.recordTerm(logon.getTermStart(), ledger);
        shard.replay.resetRetryTimer();
      }
      verdictHandler.onWatermark(shard, logon, nowNs);
      return null;
    } else if (message instanceof WitnessQuery query) {
      witnessLink.onQuery(shard, query, nowNs);
      return null;
    } else if (message instanceof ReplayPage page) {
      verdictHandler.onReplayPage(shard, sender, page, nowNs);
      return null;
    }
    return handleResolutionMessage(shard, sender, message.toRecord(), nowNs);
  }

  /** Handles what a shard or a peer may send, and returns the reply if there is one. */
  private @Nullable GroupMessage handleResolutionMessage(
      VenueShardState shard, Address sender, Message message, long nowNs) {
    if (message instanceof Prepare prepare) {
      return acceptor.answerPrepare(shard, sender, prepare);
    } else if (message instanceof Accept accept) {
      return acceptor.answerAccept(shard, accept, nowNs);
    } else if (message instanceof BallotReply reply) {
      shard.onBallotReply(sender, reply, nowNs);
    } else if (message instanceof IntentRequest request) {
      return acceptor.answerIntentRequest(shard, sender, request);
    } else if (message instanceof IntentReport report) {
      witnessLink.onReport(shard, sender, report, nowNs);
    } else if (message instanceof Resolved resolved) {
      verdictHandler.adoptVerdict(shard, resolved.sequence(), resolved.verdict(), nowNs);
    } else if (message instanceof Forgotten forgotten) {
      verdictHandler.onForgotten(shard, forgotten.sequence(), nowNs);
    } else {
      // A throttled message is a lost one: the ballot's owner retransmits.
      metrics.countEvent(
          message instanceof Throttled ? "peer_throttled" : "venue_unexpected_message");
    }
    return null;
  }

  private static long getSequence(Message message) {
    return Objects.requireNonNull(message.asGroupMessage()).sequence();
  }

  private boolean isPendingRequest(Message message) {
    return message instanceof GroupMessage request
        && shards.get(request.shard()).isPendingRequest(request);
  }

  private void restoreShards(
      Checkpoint.StoredState storedState, Topology topology, long incarnation, long nowNs) {
    List<Checkpoint.StoredGroups> states = storedState.shards();
    List<Lock> restoredLocks = new ArrayList<>();
    for (Checkpoint.StoredGroups state : states) {
      int index = shards.size();
      VenueShardState shard =
          new VenueShardState(
              index,
              states.size(),
              new ShardLink(index, topology, outbox),
              state,
              incarnation,
              settings);
      shards.add(shard);
      state
          .openLocks()
          .forEachLong(
              (sequence, stored) ->
                  restoredLocks.add(lockTable.restoreLock(shard, sequence, stored, nowNs)));
    }
    // The verdicts of an interrupted replay onto an empty disk can exceed the size of a record.
    boolean includesVerdicts = !storedState.isFromLastSegment() || !Checkpoint.isOversized(shards);
    ledger.setLineage(storedState.lineage());
    // Every message waits for this record, so none reveals state that was read but never synced.
    ledger.appendCheckpoint(() -> Checkpoint.writeState(shards, ledger, includesVerdicts));
    restoredLocks.forEach(lock -> timers.startResolution(lock, nowNs));
  }

  public OverdueLockQueue getOverdueLocks() {
    return timers.overdueLocks;
  }
}
