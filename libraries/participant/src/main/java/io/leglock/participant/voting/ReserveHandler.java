package io.leglock.participant.voting;

import io.leglock.participant.Liquidity;
import io.leglock.participant.lock.Lock;
import io.leglock.participant.lock.LockTable;
import io.leglock.participant.lock.VenueContext;
import io.leglock.participant.lock.VenueShardState;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.VoteView;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Answers RESERVE. A RESERVE has no effect until its first vote, and {@link #findAnswer} checks the
 * group's state afresh before each try to lock. A RESERVE may therefore wait: a RELEASE or PREPARE
 * that arrives meanwhile leaves a tombstone, which refuses it.
 *
 * <p>A returned vote is valid until the next call.
 */
public final class ReserveHandler {
  private final VoteView vote = new VoteView();
  private final Encoder fills = new Encoder();
  private final VenueContext context;
  private final InputBacklog backlog;
  private final AtomicLong lateReserves;
  private final AtomicLong repeatedReserves;

  public ReserveHandler(VenueContext context, InputBacklog backlog) {
    this.context = context;
    this.backlog = backlog;
    this.lateReserves = context.metrics().getCounter("late_reserves");
    this.repeatedReserves = context.metrics().getCounter("repeated_reserves");
  }

  /** Returns the answer that needs no new lock, or null if {@code pending} may lock now. */
  @Nullable GroupMessage findAnswer(PendingReserve pending, long nowNs) {
    VenueShardState shard = pending.shard();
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
      lock.hold.writeFills(fills.clear());
      return createYesVote(lock);
    }
    if (!context.lockTable().hasCapacity(shard)) {
      // Nothing is recorded, which leaves the remaining disk space to the open locks.
      context.metrics().countEvent("reserve_over_capacity");
      return createNoVote(reserve, AbortCode.VENUE_REFUSED);
    }
    if (context.witnessLink().hasWitness()
        && !context.ballotBudget().admitLock(pending.venues(), reserve.getWitness(), nowNs)) {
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
  VoteView castFirstVote(PendingReserve pending, Liquidity.LockResult result, long nowNs) {
    ReserveView reserve = pending.reserve();
    LockTable lockTable = context.lockTable();
    if (result instanceof Liquidity.Refusal refusal) {
      lockTable.addRejection(pending.shard(), reserve, nowNs);
      return vote.set(reserve.shard(), reserve.sequence(), refusal.reason(), backlog.getDelayMs())
          .setAvailableLots(refusal.availableLots());
    }
    Liquidity.Hold hold = (Liquidity.Hold) result;
    hold.writeFills(fills.clear());
    int invalidLegIndex = findInvalidLeg(reserve, Leg.MAX_FILL_COUNT);
    if (invalidLegIndex != FillLayout.NO_LEG) {
      return refuseInvalidHold(pending, hold, invalidLegIndex, nowNs);
    }
    Lock lock =
        lockTable.addReservedLock(pending.shard(), reserve, pending.venues(), hold, fills, nowNs);
    return createYesVote(lock);
  }

  /** Votes no on a hold with too many fills, and throws on any other. */
  private VoteView refuseInvalidHold(
      PendingReserve pending, Liquidity.Hold hold, int legIndex, long nowNs) {
    if (findInvalidLeg(pending.reserve(), Integer.MAX_VALUE) != FillLayout.NO_LEG) {
      throw new IllegalStateException(
          "the books' fills %.1000s do not cover %s within its limits"
              .formatted(hold.fills(), pending.reserve().getOrder()));
    }
    context.lockTable().releaseOversizedHold(hold, nowNs);
    AbortReason reason = new AbortReason(AbortCode.VENUE_REFUSED, legIndex, context.venue());
    return castFirstVote(pending, new Liquidity.Refusal(reason), nowNs);
  }

  private int findInvalidLeg(ReserveView reserve, int maxFillCount) {
    int legMask = reserve.getLegMask();
    return FillLayout.findInvalidLeg(
        reserve.getBuffer(),
        reserve.getLegsOffset(),
        /* storedLegMask= */ legMask,
        legMask,
        fills.getBuffer(),
        /* fillsOffset= */ 0,
        fills.getLength() / FillLayout.BYTES,
        maxFillCount);
  }

  /** Votes for the content of {@link #fills}. */
  private VoteView createYesVote(Lock lock) {
    return vote.set(lock.shard.index, lock.sequence, /* refusal= */ null, backlog.getDelayMs())
        .setLock(lock.leaderStartNs, lock.grantedTtlMs)
        .setFills(fills.getBuffer(), 0, fills.getLength() / FillLayout.BYTES);
  }

  private VoteView createNoVote(ReserveView reserve, AbortCode code) {
    AbortReason reason = new AbortReason(code, reserve.getLegIndex(0), context.venue());
    return vote.set(reserve.shard(), reserve.sequence(), reason, backlog.getDelayMs());
  }
}
