package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.session.VenueLease;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.message.commit.ReserveWriter;
import java.util.concurrent.TimeUnit;

/**
 * Sends a group's RESERVEs. Their timing affects only the commit ratio and the latency; see
 * journal/second-copies.md.
 *
 * <p>If the venue with the longest round trip also allows its vote more time, the group is
 * <em>staggered</em>: each nearer venue gets its RESERVE so late that its lease ends no earlier
 * than the distant one's, but no later than makes the votes arrive together. See journal/lease.md.
 *
 * <p>In any other group, a venue with a contended book gets its RESERVE last: after the other
 * votes, or after a quarter of the lease. Its lock then does not wait for slower venues.
 *
 * <p>A RESERVE that later messages have overtaken is repeated once, and the earlier of the two
 * votes counts. Nothing overtakes on an ordered session or at a stalled venue, so those get no
 * repeat.
 */
final class ReserveSender {
  private static final double DEFERRAL_LEASE_SHARE = 0.25;
  private static final double FIRST_CHECK_LEASE_SHARE = 0.3;
  private static final double CHECK_INTERVAL_LEASE_SHARE = 0.1;

  /** The leader's timers are no finer. */
  private static final long MIN_STAGGER_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final int shard;
  private final LaneContext lane;
  private final LeaderGroups groups;

  private final BookContention contention = new BookContention();
  private final TimeoutQueue deferrals;
  private final DeadlineQueue staggeredSends = new DeadlineQueue(this::onReserveTime);
  private final TimeoutQueue firstChecks;
  private final TimeoutQueue laterChecks;
  private final ReserveWriter reserve = new ReserveWriter();

  ReserveSender(ShardContext context, LeaderGroups groups) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.groups = groups;
    long leaseNs = lane.getSettings().getLeaseNs();
    this.deferrals = new TimeoutQueue((long) (leaseNs * DEFERRAL_LEASE_SHARE), this::onDeferralEnd);
    this.firstChecks =
        new TimeoutQueue((long) (leaseNs * FIRST_CHECK_LEASE_SHARE), this::repeatOvertakenReserves);
    this.laterChecks =
        new TimeoutQueue(
            (long) (leaseNs * CHECK_INTERVAL_LEASE_SHARE), this::repeatOvertakenReserves);
  }

  /**
   * Decides whether to stagger the group. Returns the time from its first RESERVE to the end of its
   * lease, if every lock starts at the earliest possible time.
   */
  long planReserves(LeaderGroupState group) {
    VenueLease farthest = group.getLink(0).getLease();
    long minTimeoutNs = farthest.getVoteTimeoutNs();
    for (int participant = 1; participant < group.getParticipantCount(); participant++) {
      VenueLease lease = group.getLink(participant).getLease();
      farthest = lease.getRoundTripNs() > farthest.getRoundTripNs() ? lease : farthest;
      minTimeoutNs = Math.min(minTimeoutNs, lease.getVoteTimeoutNs());
    }
    boolean isStaggered =
        farthest.getVoteTimeoutNs() - minTimeoutNs >= MIN_STAGGER_NS
            && farthest.getRoundTripNs() > minTimeoutNs / 2;
    return isStaggered ? staggerReserves(group, farthest) : minTimeoutNs;
  }

  private static long staggerReserves(LeaderGroupState group, VenueLease farthest) {
    group.setFlag(Flag.STAGGERED, true);
    long minTimeoutNs = Long.MAX_VALUE;
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      VenueLease lease = group.getLink(participant).getLease();
      long delayNs =
          Math.max(
              0,
              Math.min(
                  farthest.getVoteTimeoutNs() - lease.getVoteTimeoutNs(),
                  farthest.getRoundTripNs() - lease.getRoundTripNs()));
      group.getReserveTimesNs()[participant] = group.firstReserveNs + delayNs;
      minTimeoutNs = Math.min(minTimeoutNs, delayNs + lease.getVoteTimeoutNs());
    }
    return minTimeoutNs;
  }

  /** Sends the first RESERVEs, and schedules the others. {@link #planReserves} must precede it. */
  void sendReserves(LeaderGroupState group) {
    int contendedParticipant = group.findParticipant(contention.recordGroup(group.getTerms()));
    boolean isStaggered = group.hasFlag(Flag.STAGGERED);
    selectGroup(group);
    group.setDeferredParticipant(
        group.getParticipantCount() > 1 && !isStaggered ? contendedParticipant : -1);
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      if (isStaggered && group.getReserveTimesNs()[participant] > lane.getNowNs()) {
        staggeredSends.startTimer(group.getSequence(), group.getReserveTimesNs()[participant]);
      } else if (participant != group.getDeferredParticipant()) {
        sendReserve(group, participant);
      }
    }
    if (group.getDeferredParticipant() >= 0) {
      deferrals.startTimer(group.getSequence(), lane.getNowNs());
    }
    firstChecks.startTimer(group.getSequence(), lane.getNowNs());
  }

  void sendRemainingReserves(LeaderGroupState group) {
    if (group.hasFlag(Flag.STAGGERED)) {
      sendStaggeredReserves(group, Long.MAX_VALUE);
    } else if (!group.hasMarkForAll(Mark.RESERVE_SENT)) {
      group.deferredReserveSentNs = lane.getNowNs();
      selectGroup(group);
      sendReserve(group, group.getDeferredParticipant());
    }
  }

  private void sendStaggeredReserves(LeaderGroupState group, long dueNs) {
    long[] reserveTimesNs = group.getReserveTimesNs();
    selectGroup(group);
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      if (!group.hasMark(Mark.RESERVE_SENT, participant) && reserveTimesNs[participant] <= dueNs) {
        reserveTimesNs[participant] = lane.getNowNs();
        sendReserve(group, participant);
      }
    }
  }

  private void onReserveTime(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group != null && group.getProposal() == Proposal.BEGIN) {
      sendStaggeredReserves(group, lane.getNowNs());
    }
  }

  /** Returns when {@code participant} was sent its first RESERVE. */
  long getSentNs(LeaderGroupState group, int participant) {
    return participant == group.getDeferredParticipant()
        ? group.deferredReserveSentNs
        : getPlannedNs(group, participant);
  }

  private static long getPlannedNs(LeaderGroupState group, int participant) {
    return group.hasFlag(Flag.STAGGERED)
        ? group.getReserveTimesNs()[participant]
        : group.firstReserveNs;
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
    staggeredSends.expireTimers(lane.getNowNs());
    firstChecks.expireTimers(lane.getNowNs());
    laterChecks.expireTimers(lane.getNowNs());
  }

  private void onDeferralEnd(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group != null && group.getProposal() == Proposal.BEGIN) {
      sendRemainingReserves(group);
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
      if (group.hasMark(Mark.RESERVE_SENT, participant)
          && !group.hasMark(Mark.VOTED_YES, participant)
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
    reserve.setWitness(groups.findWitness(group));
  }

  /** Returns the RESERVE of {@code participant}. {@link #selectGroup} must precede it. */
  private ReserveWriter selectVenue(LeaderGroupState group, int participant) {
    VenueLease lease = group.getLink(participant).getLease();
    long earliestArrivalNs = lane.getNowNs() + lease.getMinDelayNs();
    long ownStartNs =
        group.getMask(Mark.VOTED_YES) == 0 ? getPlannedNs(group, participant) : lane.getNowNs();
    long deadlineNs = Math.min(group.leaseDeadlineNs, ownStartNs + lease.getVoteTimeoutNs());
    long leaseLeftNs = Math.max(0, deadlineNs - lease.getMinDelayNs() - earliestArrivalNs);
    return reserve.setVenue(
        group.getVenue(participant),
        lane.getSettings().lockTtlMs(),
        earliestArrivalNs,
        (int) TimeUnit.NANOSECONDS.toMillis(leaseLeftNs) + 1,
        lease.getClockId());
  }
}
