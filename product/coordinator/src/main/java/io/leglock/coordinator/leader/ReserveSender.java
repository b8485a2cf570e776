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
 * and the latency; see journal/second-copies.md.
 *
 * <p>A venue with a contended book gets its RESERVE last: after the other votes, or after a quarter
 * of the lease. Its lock then does not wait for slower venues.
 *
 * <p>A RESERVE that later messages have overtaken is repeated once, and the earlier of the two
 * votes counts. Nothing overtakes on an ordered session or at a stalled venue, so those get no
 * repeat.
 */
final class ReserveSender {
  private static final double DEFERRAL_LEASE_SHARE = 0.25;
  private static final double FIRST_CHECK_LEASE_SHARE = 0.3;
  private static final double CHECK_INTERVAL_LEASE_SHARE = 0.1;

  private final int shard;
  private final LaneContext lane;
  private final Attempts attempts;
  private final long leaseNs;
  private final BookContention contention = new BookContention();
  private final TimeoutQueue deferrals;
  private final TimeoutQueue firstChecks;
  private final TimeoutQueue laterChecks;

  ReserveSender(ShardContext context, Attempts attempts) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.attempts = attempts;
    this.leaseNs = lane.getSettings().getLeaseNs();
    this.deferrals = new TimeoutQueue((long) (leaseNs * DEFERRAL_LEASE_SHARE), this::onDeferralEnd);
    this.firstChecks =
        new TimeoutQueue((long) (leaseNs * FIRST_CHECK_LEASE_SHARE), this::repeatOvertakenReserves);
    this.laterChecks =
        new TimeoutQueue(
            (long) (leaseNs * CHECK_INTERVAL_LEASE_SHARE), this::repeatOvertakenReserves);
  }

  /** Call it at the start of the lease. */
  void sendReserves(Attempt attempt) {
    int contendedParticipant = contention.recordAttempt(attempt);
    attempt.deferredParticipant = attempt.links.length > 1 ? contendedParticipant : -1;
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (participant != attempt.deferredParticipant) {
        sendReserve(attempt, participant);
      }
    }
    if (attempt.deferredParticipant >= 0) {
      deferrals.startTimer(attempt.getSequence(), lane.getNowNs());
    }
    firstChecks.startTimer(attempt.getSequence(), lane.getNowNs());
  }

  void sendDeferredReserve(Attempt attempt) {
    if (attempt.reservedMask != attempt.getFullMask()) {
      attempt.deferredSentNs = lane.getNowNs();
      sendReserve(attempt, attempt.deferredParticipant);
    }
  }

  /** Returns when {@code participant} was sent its first RESERVE. */
  long getSentNs(Attempt attempt, int participant) {
    return participant == attempt.deferredParticipant
        ? attempt.deferredSentNs
        : attempt.leaseDeadlineNs - leaseNs;
  }

  /**
   * Returns true, once per repeated RESERVE, for a refusal that may answer the second copy. That
   * copy found the group aborted, and the vote on the first copy says why.
   */
  static boolean takeRepeatRefusal(Attempt attempt, int participant, AbortReason refusal) {
    if (refusal.code() != AbortCode.LOCK_EXPIRED
        || !Attempt.hasParticipant(
            attempt.repeatedMask & ~attempt.repeatRefusalMask, participant)) {
      return false;
    }
    attempt.repeatRefusalMask |= 1 << participant;
    return true;
  }

  void recordAbort(Attempt attempt, AbortReason reason) {
    contention.recordRefusal(attempt.group, reason);
    if (reason.code() == AbortCode.LEASE_EXPIRED
        && attempt.deferredParticipant >= 0
        && (attempt.yesVoteMask | (1 << attempt.deferredParticipant)) == attempt.getFullMask()) {
      contention.recordExpiredDeferral(attempt.group);
    }
  }

  void poll() {
    contention.decayCounts(lane.getNowNs());
    deferrals.expireTimers(lane.getNowNs());
    firstChecks.expireTimers(lane.getNowNs());
    laterChecks.expireTimers(lane.getNowNs());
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

  private void repeatOvertakenReserves(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt == null || attempt.proposal != Proposal.BEGIN) {
      return;
    }
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (!Attempt.hasParticipant(attempt.yesVoteMask | attempt.repeatedMask, participant)
          && attempt.links[participant].shouldRepeatReserve(getSentNs(attempt, participant))) {
        attempt.repeatedMask |= 1 << participant;
        attempt.links[participant].repeatReserve(createReserve(attempt, participant));
      }
    }
    if ((attempt.yesVoteMask | attempt.repeatedMask) != attempt.getFullMask()) {
      laterChecks.startTimer(sequence, lane.getNowNs());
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
