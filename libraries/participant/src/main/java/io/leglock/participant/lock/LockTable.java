package io.leglock.participant.lock;

import io.leglock.participant.Liquidity;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Makes every change to a venue's durable state: in memory, in the books and in the ledger
 * together. Its callers decide when a change is allowed.
 */
public final class LockTable {
  /** Limits the fsyncs that heartbeats cause at a venue with no other writes. */
  private static final long WATERMARK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A checkpoint has the terms of all open locks in one log record, of at most 128 MiB. */
  private static final long MAX_TERMS_BYTES = 96L << 20;

  private final Encoder noFills = new Encoder();
  private final Liquidity liquidity;
  private final LedgerWriter ledger;
  private final BallotBudget ballotBudget;
  final RecentAborts recentAborts;
  private final Metrics metrics;
  private final LockMetrics lockMetrics;
  private final AtomicLong backfilledExecutions;
  private final int maxOpenLocks;
  private int grantedTtlMs = LeaseTerms.CLUSTER_TTL;
  private int openLockCount;
  private long termsBytes;
  private long unpublishedExecutionCount;

  public LockTable(
      Liquidity liquidity,
      LedgerWriter ledger,
      BallotBudget ballotBudget,
      RecentAborts recentAborts,
      int maxOpenLocks,
      Metrics metrics) {
    this.ballotBudget = ballotBudget;
    this.recentAborts = recentAborts;
    this.liquidity = liquidity;
    this.ledger = ledger;
    this.maxOpenLocks = maxOpenLocks;
    this.metrics = metrics;
    this.lockMetrics = new LockMetrics(metrics);
    this.backfilledExecutions = metrics.getCounter("backfilled_executions");
    lockMetrics.openLocks.set(0);
  }

  public void setGrantedTtlMs(int ttlMs) {
    grantedTtlMs = ttlMs;
    ledger.setGrantedTtlMs(ttlMs);
  }

  /** Returns the TTL that a lock for {@code reserve} would get now. */
  public int getTtlMs(ReserveView reserve) {
    return LeaseTerms.resolveTtlMs(grantedTtlMs, reserve.getTtlMs());
  }

  /** A ledger can have a gap from a process whose books allowed one, although these do not. */
  public boolean hasCapacity(VenueShardState shard) {
    return (!shard.finishedGroups.hasGap() || liquidity.allowsBackfill())
        && openLockCount < maxOpenLocks
        && termsBytes < MAX_TERMS_BYTES
        && ledger.hasSpaceForNewLocks();
  }

  /** Updates the metrics that change with every group, which is cheaper once for each batch. */
  public void publishMetrics() {
    lockMetrics.openLocks.lazySet(openLockCount);
    lockMetrics.executedGroups.addAndGet(unpublishedExecutionCount);
    unpublishedExecutionCount = 0;
  }

  LockTerms decodeTerms(Lock lock) {
    return ledger.decodeTerms(lock.encodedTerms);
  }

  /** {@code venues} are those of {@code reserve}, and {@code fills} those of {@code hold}. */
  public Lock addReservedLock(
      VenueShardState shard,
      ReserveView reserve,
      int[] venues,
      Liquidity.Hold hold,
      Encoder fills,
      long nowNs) {
    ledger.recordTime(nowNs);
    byte[] terms = ledger.appendReserve(EntryType.RESERVED, reserve, fills);
    long expiryNs = nowNs + TimeUnit.MILLISECONDS.toNanos(getTtlMs(reserve));
    Lock lock = new Lock(shard, reserve.sequence(), terms, venues, hold, expiryNs);
    registerLock(lock);
    shard.openLocks.addReservedLock(lock);
    lock.witness = reserve.getWitness();
    ballotBudget.addLock(venues, lock.witness);
    lock.isBudgeted = true;
    lock.leaderStartNs = shard.link.getLeaderClock().computeLowerBoundNs(reserve, nowNs);
    lock.grantedTtlMs = grantedTtlMs;
    return lock;
  }

  /** Recreates a lock that the ledger already has. */
  public Lock restoreLock(
      VenueShardState shard, long sequence, Checkpoint.OpenLock stored, long nowNs) {
    Liquidity.Hold hold = liquidity.restore(stored.terms.order(), stored.terms.fills(), nowNs);
    int[] venues = stored.terms.venues().stream().mapToInt(Integer::intValue).toArray();
    Lock lock = new Lock(shard, sequence, ledger.encodeTerms(stored.terms), venues, hold, nowNs);
    registerLock(lock);
    shard.openLocks.addRestoredLock(lock);
    lock.state = stored.state;
    lock.acceptor = stored.acceptor;
    metrics.countEvent("lock_restored");
    return lock;
  }

  void markInDoubt(Lock lock, long nowNs) {
    changeState(lock, LockEvent.IN_DOUBT, EntryType.IN_DOUBT, nowNs);
  }

  void updateAcceptor(Lock lock, Acceptor acceptor) {
    if (!acceptor.equals(lock.acceptor)) {
      lock.acceptor = acceptor;
      ledger.appendAcceptor(lock.shard.index, lock.sequence, acceptor);
    }
  }

  /** Executes or releases {@code lock}. {@code verdict} must be the group's chosen value. */
  void finishLock(Lock lock, Verdict verdict, long nowNs) {
    unregisterLock(lock);
    lock.shard.finishedGroups.addVerdict(lock.sequence, verdict);
    if (verdict == Verdict.COMMIT) {
      changeState(lock, LockEvent.EXECUTED, EntryType.EXECUTED, nowNs);
      liquidity.execute(lock.hold, nowNs);
      unpublishedExecutionCount++;
      if (nowNs > lock.expiryNs) {
        lockMetrics.recordLateExecution(nowNs - lock.expiryNs);
      }
      return;
    }
    recentAborts.addAbort(lock.shard.index, lock.sequence, lock.venues);
    if (lock.state == LockEvent.IN_DOUBT) {
      changeState(lock, LockEvent.EXPIRED, EntryType.EXPIRED, nowNs);
    } else {
      changeState(lock, LockEvent.RELEASED, EntryType.RELEASED, nowNs);
    }
    liquidity.release(lock.hold, nowNs);
  }

  /** Returns to the books a hold that has too many fills to become a lock. */
  public void releaseOversizedHold(Liquidity.Hold hold, long nowNs) {
    liquidity.release(hold, nowNs);
    metrics.countEvent("oversized_hold_released");
  }

  /** Records a no vote as ABORT, so that a repeated RESERVE cannot get a yes. */
  public void addRejection(VenueShardState shard, ReserveView reserve, long nowNs) {
    ledger.recordTime(nowNs);
    ledger.appendReserve(EntryType.REJECTED, reserve, noFills);
    shard.finishedGroups.addVerdict(reserve.sequence(), Verdict.ABORT);
    recentAborts.addAbort(shard.index, reserve.sequence(), reserve.copyVenues());
  }

  void addTombstone(VenueShardState shard, long sequence) {
    ledger.appendKey(EntryType.TOMBSTONE, shard.index, sequence);
    shard.finishedGroups.addVerdict(sequence, Verdict.ABORT);
    recentAborts.addAbort(shard.index, sequence, new int[0]);
    metrics.countEvent("tombstone_written");
  }

  void addAbortIntent(VenueShardState shard, long sequence) {
    ledger.appendKey(EntryType.ABORT_INTENT, shard.index, sequence);
    shard.finishedGroups.addAbortIntent(sequence);
  }

  /** Records a trade whose lock the ledger has lost. */
  void restoreExecution(VenueShardState shard, Execution execution, long nowNs) {
    appendRestoredExecution(shard, execution, nowNs);
    liquidity.restoreExecution(execution.order(), execution.fills(), nowNs);
    metrics.countEvent("execution_restored");
  }

  /** Like {@link #restoreExecution}, for a passed group. Call it within {@link #advanceGap}. */
  void backfillExecution(VenueShardState shard, Execution execution, long nowNs) {
    appendRestoredExecution(shard, execution, nowNs);
    liquidity.backfillExecution(execution.order(), execution.fills(), nowNs);
    backfilledExecutions.incrementAndGet();
  }

  private void appendRestoredExecution(VenueShardState shard, Execution execution, long nowNs) {
    LockTerms terms = new LockTerms(execution.order(), execution.fills(), List.of());
    ledger.recordTime(nowNs);
    ledger.appendTerms(EntryType.RESTORED_EXECUTION, shard.index, execution.sequence(), terms);
    shard.finishedGroups.addRestoredExecution(execution.sequence());
  }

  boolean allowsBackfill() {
    return liquidity.allowsBackfill();
  }

  /** Advances the watermark to {@code mark}, below which the ledger then has {@code gap}. */
  void openGap(
      VenueShardState shard,
      LedgerGap gap,
      HistoryMark mark,
      WatermarkExceptions exceptions,
      long nowNs) {
    List<LedgerGap> gaps = new ArrayList<>(shard.finishedGroups.listGaps());
    gaps.add(gap);
    shard.finishedGroups.setGaps(gaps);
    applyWatermark(shard, mark, exceptions, nowNs);
    metrics.countEvent("ledger_gap_opened");
  }

  /**
   * Runs {@code pageApplier}, and replaces the newest gap with {@code remainingGap}. A crash keeps
   * both or neither, since nothing else excludes a second copy of the page's executions.
   */
  void advanceGap(VenueShardState shard, LedgerGap remainingGap, Runnable pageApplier) {
    FinishedGroups groups = shard.finishedGroups;
    List<LedgerGap> gaps = new ArrayList<>(groups.listGaps());
    gaps.set(gaps.size() - 1, remainingGap);
    ledger.appendAtomically(pageApplier);
    ledger.appendWatermark(shard.index, groups.getMark(), groups.getExceptions(), gaps);
    groups.setGaps(gaps);
  }

  /**
   * Forgets the groups below {@code mark}. The shard's replay must be complete: every committed
   * group below the watermark has then executed here, so a lock that is still open has aborted,
   * unless it is pending, is in a gap, or its trade date is dropped.
   */
  void advanceWatermark(
      VenueShardState shard, HistoryMark mark, WatermarkExceptions exceptions, long nowNs) {
    if (nowNs >= shard.nextWatermarkNs
        && shard.finishedGroups.isAdvancedBy(mark.watermark(), exceptions)) {
      applyWatermark(shard, mark, exceptions, nowNs);
    }
  }

  private void applyWatermark(
      VenueShardState shard, HistoryMark mark, WatermarkExceptions exceptions, long nowNs) {
    shard.nextWatermarkNs = nowNs + WATERMARK_INTERVAL_NS;
    WatermarkExceptions merged = shard.finishedGroups.mergeExceptions(exceptions);
    for (Lock lock : shard.openLocks.listLocksBelow(mark.watermark())) {
      if (merged.isPending(lock.sequence)) {
        continue;
      }
      if (lock.isTradeDateDropped) {
        discardLock(lock, nowNs);
      } else if (!shard.finishedGroups.isInGap(lock.sequence)) {
        metrics.countEvent("lock_released_by_watermark");
        finishLock(lock, Verdict.ABORT, nowNs);
      }
    }
    shard.finishedGroups.advanceWatermark(mark, merged);
    ledger.appendWatermark(shard.index, mark, merged, shard.finishedGroups.listGaps());
  }

  /**
   * Frees a lock whose outcome no node stores any more. The group is then like one whose lock this
   * venue's disk has lost.
   */
  void discardLock(Lock lock, long nowNs) {
    unregisterLock(lock);
    changeState(lock, LockEvent.DISCARDED, EntryType.TOMBSTONE, nowNs);
    liquidity.release(lock.hold, nowNs);
    metrics.countEvent("lock_of_dropped_date_discarded");
  }

  private void unregisterLock(Lock lock) {
    lock.shard.openLocks.removeLock(lock);
    if (lock.isBudgeted) {
      ballotBudget.removeLock(lock.venues, lock.witness);
    }
    termsBytes -= lock.encodedTerms.length;
    openLockCount--;
    lock.proposer = null;
  }

  private void registerLock(Lock lock) {
    lock.shard.nextLockSequence = Math.max(lock.shard.nextLockSequence, lock.sequence + 1);
    termsBytes += lock.encodedTerms.length;
    openLockCount++;
  }

  private void changeState(Lock lock, LockEvent state, EntryType entryType, long nowNs) {
    lock.state = state;
    ledger.recordTime(nowNs);
    ledger.appendKey(entryType, lock.shard.index, lock.sequence);
  }
}
