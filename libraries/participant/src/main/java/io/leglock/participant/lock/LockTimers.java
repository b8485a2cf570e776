package io.leglock.participant.lock;

import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.actor.Actor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves locks to IN_DOUBT when their TTL ends, and drives their {@link Proposer}s. Time decides
 * only when the venue asks, never what the outcome is.
 */
public final class LockTimers {
  private static final long SCAN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);
  static final long OVERDUE_NS = TimeUnit.SECONDS.toNanos(2);

  private final List<Lock> locksInDoubt = new ArrayList<>();
  public final OverdueLockQueue overdueLocks = new OverdueLockQueue();
  private final VenueContext context;
  private final LockMetrics lockMetrics;
  private long nextScanNs = Actor.NO_DEADLINE;

  public LockTimers(VenueContext context) {
    this.context = context;
    this.lockMetrics = new LockMetrics(context.metrics());
  }

  /** Asks the shard about {@code lock}, and schedules ballots in case that does not finish it. */
  public void startResolution(Lock lock, long nowNs) {
    if (lock.state == LockEvent.RESERVED) {
      context.lockTable().markInDoubt(lock, nowNs);
    }
    lock.shard.link.send(lock.createInquiry(), /* isRetry= */ false);
    lock.proposer = new Proposer(context, lock, nowNs);
    locksInDoubt.add(lock);
    nextScanNs = Math.min(nextScanNs, nowNs + SCAN_INTERVAL_NS);
  }

  /** Runs the timers that are due, and returns the next deadline. */
  public long poll(List<VenueShardState> shards, long nowNs) {
    if (nowNs >= nextScanNs) {
      scanLocksInDoubt(nowNs);
    }
    long deadlineNs = Actor.NO_DEADLINE;
    for (VenueShardState shard : shards) {
      for (Lock lock; (lock = shard.openLocks.pollExpiredLock(nowNs)) != null; ) {
        startResolution(lock, nowNs);
      }
      deadlineNs = Math.min(deadlineNs, shard.openLocks.findNextExpiryNs());
    }
    return Math.min(deadlineNs, nextScanNs);
  }

  private void scanLocksInDoubt(long nowNs) {
    boolean wasPaused = nowNs - nextScanNs >= SCAN_INTERVAL_NS;
    long oldestAgeNs = 0;
    int overdueCount = 0;
    for (Lock lock : locksInDoubt) {
      if (lock.proposer != null) {
        lock.proposer.poll(nowNs, wasPaused);
      }
      if (lock.state == LockEvent.IN_DOUBT) {
        oldestAgeNs = Math.max(oldestAgeNs, nowNs - lock.expiryNs);
        if (nowNs - lock.expiryNs > OVERDUE_NS) {
          overdueCount++;
          overdueLocks.trackLock(lock, context.lockTable());
        }
      } else {
        overdueLocks.reportFinishedLock(lock);
      }
    }
    locksInDoubt.removeIf(lock -> lock.state != LockEvent.IN_DOUBT);
    lockMetrics.locksInDoubt.set(locksInDoubt.size());
    lockMetrics.oldestInDoubtMs.set(TimeUnit.NANOSECONDS.toMillis(oldestAgeNs));
    lockMetrics.overdueLocks.set(overdueCount);
    nextScanNs = locksInDoubt.isEmpty() ? Actor.NO_DEADLINE : nowNs + SCAN_INTERVAL_NS;
  }
}
