package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.message.commit.ReserveWriter;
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
  private final LeaderGroups groups;
  private final long leaseNs;
  private final BookContention contention = new BookContention();
  private final TimeoutQueue deferrals;
  private final TimeoutQueue firstChecks;
  private final TimeoutQueue laterChecks;
  private final ReserveWriter reserve = new ReserveWriter();

  ReserveSender(ShardContext context, LeaderGroups groups) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.groups = groups;
    this.leaseNs = lane.getSettings().getLeaseNs();
    this.deferrals = new TimeoutQueue((long) (leaseNs * DEFERRAL_LEASE_SHARE), this::onDeferralEnd);
    this.firstChecks =
        new TimeoutQueue((long) (leaseNs * FIRST_CHECK_LEASE_SHARE), this::repeatOvertakenReserves);
    this.laterChecks =
        new TimeoutQueue(
            (long) (leaseNs * CHECK_INTERVAL_LEASE_SHARE), this::repeatOvertakenReserves);
  }

  /** Call it at the start of the lease. */
  void sendReserves(LeaderGroupState group) {

    int contendedParticipant = group.findParticipant(contention.recordGroup(group.getTerms()));
    selectGroup(group);
    group.setDeferredParticipant(group.getParticipantCount() > 1 ? contendedParticipant : -1);
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      if (participant != group.getDeferredParticipant()) {
        sendReserve(group, participant);
      }
    }
    if (group.getDeferredParticipant() >= 0) {
      deferrals.startTimer(group.getSequence(), lane.getNowNs());
    }
    firstChecks.startTimer(group.getSequence(), lane.getNowNs());
  }

  void sendDeferredReserve(LeaderGroupState group) {
    if (!group.hasMarkForAll(Mark.RESERVE_SENT)) {
      group.deferredReserveSentNs = lane.getNowNs();
      selectGroup(group);
      sendReserve(group, group.getDeferredParticipant());
    }
  }

  /** Returns when {@code participant} was sent its first RESERVE. */
  long getSentNs(LeaderGroupState group, int participant) {
    return participant == group.getDeferredParticipant()
        ? group.deferredReserveSentNs
        : group.leaseDeadlineNs - leaseNs;
  }

  /**
   * Returns true, once per repeated RESERVE, for a refusal that may answer the second copy. That
   * copy found the group aborted, and the vote on the first copy says why.
   */
  static boolean takeRepeatRefusal(LeaderGroupState group, int participant, AbortReason refusal) {
    if (refusal.code() != AbortCode.LOCK_EXPIRED
        || !group.hasMark(Mark.RESERVE_REPEATED, participant)
        || group.hasMark(Mark.REFUSAL_IGNORED, participant)) {
      return false;
    }
    group.setMark(Mark.REFUSAL_IGNORED, participant, true);
    return true;
  }

  void recordAbort(LeaderGroupState group, AbortReason reason) {
    contention.recordRefusal(group.getTerms(), reason);
    if (reason.code() == AbortCode.LEASE_EXPIRED
        && group.getDeferredParticipant() >= 0
        && (group.getMask(Mark.VOTED_YES) | (1 << group.getDeferredParticipant()))
            == group.getFullMask()) {
      contention.recordExpiredDeferral(group.getTerms());
    }
  }

  void poll() {
    contention.decayCounts(lane.getNowNs());
    deferrals.expireTimers(lane.getNowNs());
    firstChecks.expireTimers(lane.getNowNs());
    laterChecks.expireTimers(lane.getNowNs());
  }

  private void onDeferralEnd(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group != null && group.getProposal() == Proposal.BEGIN) {
      sendDeferredReserve(group);
    }
  }

  private void sendReserve(LeaderGroupState group, int participant) {
    group.setMark(Mark.RESERVE_SENT, participant, true);
    group.getLink(participant).sendBudgeted(selectVenue(group, participant));
  }

  private void repeatOvertakenReserves(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group == null || group.getProposal() != Proposal.BEGIN) {
      return;
    }
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      if (!group.hasMark(Mark.VOTED_YES, participant)
          && !group.hasMark(Mark.RESERVE_REPEATED, participant)
          && group.getLink(participant).shouldRepeatReserve(getSentNs(group, participant))) {
        group.setMark(Mark.RESERVE_REPEATED, participant, true);
        selectGroup(group);
        group.getLink(participant).repeatReserve(selectVenue(group, participant));
      }
    }
    if ((group.getMask(Mark.VOTED_YES) | group.getMask(Mark.RESERVE_REPEATED))
        != group.getFullMask()) {
      laterChecks.startTimer(sequence, lane.getNowNs());
    }
  }

  private void selectGroup(LeaderGroupState group) {
    GroupView terms = group.getTerms();
    reserve.setGroup(
        shard,
        group.getSequence(),
        terms.getBuffer(),
        terms.getIdOffset(),
        terms.getLegOffset(0),
        terms.getLegCount());
  }

  /** Returns the RESERVE of {@code participant}. {@link #selectGroup} must precede it. */
  private ReserveWriter selectVenue(LeaderGroupState group, int participant) {
    long leaseLeftNs = Math.max(0, group.leaseDeadlineNs - lane.getNowNs());
    return reserve.setVenue(
        group.getVenue(participant),
        lane.getSettings().lockTtlMs(),
        TimeUnit.NANOSECONDS.toMillis(lane.getNowNs()),
        (int) TimeUnit.NANOSECONDS.toMillis(leaseLeftNs) + 1);
  }
}
