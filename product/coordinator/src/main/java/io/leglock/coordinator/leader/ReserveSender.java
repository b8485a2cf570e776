package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.Reserve;
import java.util.concurrent.TimeUnit;

/**
 * Sends a group's RESERVEs after its lease has started. Their timing affects only the commit ratio
 * and the latency.
 *
 * <p>A venue with a contended book gets its RESERVE last: after the other votes, or after a quarter
 * of the lease. Its lock then does not wait for slower venues, which get their RESERVE twice for
 * the same reason. See journal/hot-venue.md.
 *
 * <p>A RESERVE whose vote is overdue is sent once more; see {@link HedgeTimers}.
 */
final class ReserveSender {
  /** Below this conflict share, a deferral costs latency and prevents almost no abort. */
  private static final double MIN_DEFERRAL_CONFLICT_SHARE = 0.003;

  private static final int LEASE_TO_DEFERRAL_RATIO = 4;

  private final int shard;
  private final LaneContext lane;
  private final Attempts attempts;
  private final TimeoutQueue deferrals;
  private final HedgeTimers hedges;
  private final BookContention contention = new BookContention();

  ReserveSender(ShardContext context, Attempts attempts) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.attempts = attempts;
    this.deferrals =
        new TimeoutQueue(
            lane.getSettings().getLeaseNs() / LEASE_TO_DEFERRAL_RATIO, this::onDeferralEnd);
    this.hedges = new HedgeTimers(lane.getSettings().getLeaseNs(), this::hedgeReserves);
  }

  /** Sends each RESERVE that is not deferred. */
  void sendFirstReserves(Attempt attempt) {
    contention.recordAttempt(attempt);
    boolean isDeferred =
        attempt.conflictShare >= MIN_DEFERRAL_CONFLICT_SHARE && attempt.links.length > 1;
    if (isDeferred) {
      deferrals.startTimer(attempt.getSequence(), lane.getNowNs());
    }
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (!isDeferred) {
        sendReserve(attempt, participant);
      } else if (participant != attempt.contendedParticipant) {
        sendReserve(attempt, participant);
        repeatReserve(attempt, participant);
      }
    }
    attempt.hedgeTimerMask = attempt.reservedMask;
    hedges.startTimer(
        attempt.getSequence(), Integer.bitCount(attempt.reservedMask), lane.getNowNs());
  }

  void sendDeferredReserve(Attempt attempt) {
    if (attempt.reservedMask != attempt.getFullMask()) {
      sendReserve(attempt, attempt.contendedParticipant);
      hedges.startTimer(attempt.getSequence(), 1, lane.getNowNs());
    }
  }

  /**
   * Returns true, once per hedged participant, for a refusal that may answer the second copy. That
   * copy found the group aborted, and the vote on the first copy says why.
   */
  static boolean takeHedgeRefusal(Attempt attempt, int participant, AbortReason refusal) {
    if (refusal.code() != AbortCode.LOCK_EXPIRED
        || !Attempt.hasParticipant(attempt.hedgedMask, participant)) {
      return false;
    }
    attempt.hedgedMask &= ~(1 << participant);
    return true;
  }

  void recordRefusal(Attempt attempt, AbortReason refusal) {
    contention.recordRefusal(attempt.group, refusal);
  }

  void poll() {
    deferrals.expireTimers(lane.getNowNs());
    hedges.expireTimers(lane.getNowNs());
    contention.decayCounts(lane.getNowNs());
  }

  private void onDeferralEnd(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt != null && attempt.proposal == Proposal.BEGIN) {
      sendDeferredReserve(attempt);
    }
  }

  private void sendReserve(Attempt attempt, int participant) {
    attempt.reservedMask |= 1 << participant;
    attempt.links[participant].sendBudgeted(createReserve(attempt, participant));
  }

  /** Repeats each unanswered RESERVE that has no second copy yet. */
  private void hedgeReserves(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt == null || attempt.proposal != Proposal.BEGIN) {
      return;
    }
    int overdueMask = attempt.hedgeTimerMask & ~attempt.yesVoteMask & ~attempt.hedgedMask;
    // Only a deferred RESERVE starts a second timer.
    attempt.hedgeTimerMask = 1 << attempt.contendedParticipant;
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (Attempt.hasParticipant(overdueMask, participant)) {
        hedges.recordOverdueReserve();
        repeatReserve(attempt, participant);
      }
    }
  }

  /** A venue locks once, however many copies it receives. */
  private void repeatReserve(Attempt attempt, int participant) {
    if (attempt.links[participant].hasSpareBudget()) {
      attempt.hedgedMask |= 1 << participant;
      attempt.links[participant].sendOptional(createReserve(attempt, participant));
    }
  }

  private Reserve createReserve(Attempt attempt, int participant) {
    VenueOrder order = attempt.group.toVenueOrder(attempt.links[participant].getVenue());
    long leaseLeftNs = Math.max(0, attempt.leaseDeadlineNs - lane.getNowNs());
    int leaseLeftMs = (int) TimeUnit.NANOSECONDS.toMillis(leaseLeftNs) + 1;
    return new Reserve(
        shard,
        attempt.getSequence(),
        order,
        lane.getSettings().lockTtlMs(),
        TimeUnit.NANOSECONDS.toMillis(lane.getNowNs()),
        leaseLeftMs,
        attempt.venues);
  }
}
