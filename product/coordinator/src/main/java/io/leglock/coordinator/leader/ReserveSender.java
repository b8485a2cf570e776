package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Mark;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.coordinator.leader.Attempt.Time;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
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
    Group group = attempt.getGroup();
    int contendedParticipant = attempt.findParticipant(contention.recordGroup(group));
    attempt.setDeferredParticipant(attempt.getParticipantCount() > 1 ? contendedParticipant : -1);
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      if (participant != attempt.getDeferredParticipant()) {
        sendReserve(attempt, group, participant);
      }
    }
    if (attempt.getDeferredParticipant() >= 0) {
      deferrals.startTimer(attempt.getSequence(), lane.getNowNs());
    }
    firstChecks.startTimer(attempt.getSequence(), lane.getNowNs());
  }

  void sendDeferredReserve(Attempt attempt) {
    if (!attempt.hasMarkForAll(Mark.RESERVE_SENT)) {
      attempt.setTimeNs(Time.DEFERRED_RESERVE_SENT, lane.getNowNs());
      sendReserve(attempt, attempt.getGroup(), attempt.getDeferredParticipant());
    }
  }

  /** Returns when {@code participant} was sent its first RESERVE. */
  long getSentNs(Attempt attempt, int participant) {
    return participant == attempt.getDeferredParticipant()
        ? attempt.getTimeNs(Time.DEFERRED_RESERVE_SENT)
        : attempt.getTimeNs(Time.LEASE_DEADLINE) - leaseNs;
  }

  /**
   * Returns true, once per repeated RESERVE, for a refusal that may answer the second copy. That
   * copy found the group aborted, and the vote on the first copy says why.
   */
  static boolean takeRepeatRefusal(Attempt attempt, int participant, AbortReason refusal) {
    if (refusal.code() != AbortCode.LOCK_EXPIRED
        || !attempt.hasMark(Mark.RESERVE_REPEATED, participant)
        || attempt.hasMark(Mark.REFUSAL_IGNORED, participant)) {
      return false;
    }
    attempt.setMark(Mark.REFUSAL_IGNORED, participant, true);
    return true;
  }

  void recordAbort(Attempt attempt, AbortReason reason) {
    contention.recordRefusal(attempt.getGroup(), reason);
    if (reason.code() == AbortCode.LEASE_EXPIRED
        && attempt.getDeferredParticipant() >= 0
        && (attempt.getMask(Mark.VOTED_YES) | (1 << attempt.getDeferredParticipant()))
            == attempt.getFullMask()) {
      contention.recordExpiredDeferral(attempt.getGroup());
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
    if (attempt != null && attempt.getProposal() == Proposal.BEGIN) {
      sendDeferredReserve(attempt);
    }
  }

  private void sendReserve(Attempt attempt, Group group, int participant) {
    attempt.setMark(Mark.RESERVE_SENT, participant, true);
    attempt.getLink(participant).sendBudgeted(createReserve(attempt, group, participant));
  }

  private void repeatOvertakenReserves(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt == null || attempt.getProposal() != Proposal.BEGIN) {
      return;
    }
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      if (!attempt.hasMark(Mark.VOTED_YES, participant)
          && !attempt.hasMark(Mark.RESERVE_REPEATED, participant)
          && attempt.getLink(participant).shouldRepeatReserve(getSentNs(attempt, participant))) {
        attempt.setMark(Mark.RESERVE_REPEATED, participant, true);
        attempt
            .getLink(participant)
            .repeatReserve(createReserve(attempt, attempt.getGroup(), participant));
      }
    }
    if ((attempt.getMask(Mark.VOTED_YES) | attempt.getMask(Mark.RESERVE_REPEATED))
        != attempt.getFullMask()) {
      laterChecks.startTimer(sequence, lane.getNowNs());
    }
  }

  private Reserve createReserve(Attempt attempt, Group group, int participant) {
    VenueOrder order = group.toVenueOrder(attempt.getVenue(participant));
    long leaseLeftNs = Math.max(0, attempt.getTimeNs(Time.LEASE_DEADLINE) - lane.getNowNs());
    int leaseLeftMs = (int) TimeUnit.NANOSECONDS.toMillis(leaseLeftNs) + 1;
    return new Reserve(
        shard,
        attempt.getSequence(),
        order,
        lane.getSettings().lockTtlMs(),
        TimeUnit.NANOSECONDS.toMillis(lane.getNowNs()),
        leaseLeftMs,
        attempt.listVenues());
  }
}
