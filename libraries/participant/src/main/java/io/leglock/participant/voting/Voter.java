package io.leglock.participant.voting;

import io.leglock.participant.Liquidity;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.lock.Lock;
import io.leglock.participant.lock.LockTable;
import io.leglock.participant.lock.Shard;
import io.leglock.participant.lock.VenueContext;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers RESERVE. A RESERVE has no effect until its first vote, and {@link #findAnswer} checks the
 * group's state afresh before each try to lock. A RESERVE may therefore wait: a RELEASE or PREPARE
 * that arrives meanwhile leaves a tombstone, which refuses it.
 */
public final class Voter {
  private final VenueContext context;
  private final InputBacklog backlog;
  private final AtomicLong lateReserves;
  private final AtomicLong repeatedReserves;

  public Voter(VenueContext context, InputBacklog backlog) {
    this.context = context;
    this.backlog = backlog;
    this.lateReserves = context.metrics().getCounter("late_reserves");
    this.repeatedReserves = context.metrics().getCounter("repeated_reserves");
  }

  /** Returns the answer that needs no new lock, or null if {@code pending} may lock now. */
  @Nullable GroupMessage findAnswer(PendingReserve pending, long nowNs) {
    Shard shard = pending.shard();
    ReserveView reserve = pending.reserve();
    long sequence = reserve.sequence();
    if (shard.finishedGroups.isForgotten(sequence)) {
      context.metrics().countEvent("reserve_below_watermark");
      return new Forgotten(shard.index, sequence);
    }
    Verdict verdict = shard.finishedGroups.findVerdict(sequence);
    if (verdict == Verdict.COMMIT) {
      repeatedReserves.incrementAndGet();
      return shard.createResolved(sequence, Verdict.COMMIT);
    }
    if (verdict == Verdict.ABORT) {
      context.metrics().countEvent("reserve_after_abort");
      return createNoVote(reserve, AbortCode.LOCK_EXPIRED);
    }
    if (shard.replay.precedesRestart(sequence)) {
      // Nothing is recorded: an earlier process may have voted yes, so the group may commit.
      context.metrics().countEvent("reserve_before_restart_boundary");
      return createNoVote(reserve, AbortCode.VENUE_RECOVERING);
    }
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock != null) {
      repeatedReserves.incrementAndGet();
      return createYesVote(lock, lock.hold.fills());
    }
    if (!context.lockTable().hasCapacity()) {
      // Nothing is recorded, which leaves the remaining disk space to the open locks.
      context.metrics().countEvent("reserve_over_capacity");
      return createNoVote(reserve, AbortCode.VENUE_REFUSED);
    }
    if (context.witnessLink().hasWitness()
        && !context.recoveryBudget().admitLock(reserve.getVenues(), nowNs)) {
      context.metrics().countEvent("reserve_over_recovery_budget");
      return createNoVote(reserve, AbortCode.VENUE_REFUSED);
    }
    if (!backlog.admitReserve(reserve, pending.ageNs())) {
      lateReserves.incrementAndGet();
      return createNoVote(reserve, AbortCode.VENUE_REFUSED);
    }
    return null;
  }

  /** Records the books' {@code result}. {@link #findAnswer} must just have returned null. */
  Vote castFirstVote(Shard shard, ReserveView reserve, Liquidity.LockResult result, long nowNs) {
    LockTable lockTable = context.lockTable();
    if (result instanceof Liquidity.Refusal refusal) {
      lockTable.addRejection(shard, reserve, nowNs);
      return new Vote(
          shard.index, reserve.sequence(), refusal.reason(), List.of(), backlog.getDelayMs());
    }
    Liquidity.Hold hold = (Liquidity.Hold) result;
    LockTerms terms = new LockTerms(reserve.getOrder(), hold.fills(), reserve.getVenues());
    AbortReason fillError = terms.order().checkFills(terms.fills());
    if (fillError != null) {
      if (!terms.order().isFilledBy(terms.fills())) {
        throw new IllegalStateException(
            "the books' fills %.1000s do not cover %s within its limits"
                .formatted(terms.fills(), terms.order()));
      }
      lockTable.releaseOversizedHold(hold, nowNs);
      return castFirstVote(shard, reserve, new Liquidity.Refusal(fillError), nowNs);
    }
    long expiryNs = nowNs + TimeUnit.MILLISECONDS.toNanos(reserve.getTtlMs());
    Lock lock = lockTable.addReservedLock(shard, reserve.sequence(), terms, hold, expiryNs, nowNs);
    return createYesVote(lock, terms.fills());
  }

  private Vote createYesVote(Lock lock, List<Fill> fills) {
    return new Vote(lock.shard.index, lock.sequence, null, fills, backlog.getDelayMs());
  }

  private Vote createNoVote(ReserveView reserve, AbortCode code) {
    AbortReason reason =
        new AbortReason(code, reserve.getOrder().legs().get(0).index(), context.venue());
    return new Vote(reserve.shard(), reserve.sequence(), reason, List.of(), backlog.getDelayMs());
  }
}
