package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.ShardSettings;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.InstructionView;
import io.leglock.protocol.message.commit.VoteView;
import java.util.concurrent.TimeUnit;

/**
 * The first phase of the commit protocol: the lease rule, the votes and the decision. {@link
 * ReserveSender} chooses when each RESERVE leaves within the lease.
 */
final class Voting {
  /** Limits the wait for a venue with a short TTL after the votes of venues with long ones. */
  private static final long MAX_LOCK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int shard;
  private final LaneContext lane;
  private final CommandLog log;
  private final LeaderGroups groups;

  private final long clusterLeaseNs;
  private final TimeoutQueue leases;
  private final DeadlineQueue otherLeases = new DeadlineQueue(this::onLeaseTimer);
  private final ReserveSender reserves;
  private final FillCollector fillCollector = new FillCollector();
  private final PreTradeLimits limits;
  private final CreditGate credit;
  private final InstructionView release = new InstructionView();

  Voting(ShardContext context, CommandLog log, LeaderGroups groups, CreditGate credit) {
    this.credit = credit;
    this.shard = context.shard();
    this.lane = context.lane();
    this.log = log;
    this.limits = new PreTradeLimits(lane);
    this.groups = groups;
    this.clusterLeaseNs = lane.getSettings().getLeaseNs();
    this.leases = new TimeoutQueue(clusterLeaseNs, this::onLeaseTimer);
    this.reserves = new ReserveSender(context, groups);
    log.setLeaseChecker(this::checkLease);
  }

  /** Starts the vote on a group whose BEGIN this leader proposed and has now applied. */
  void startVote(LeaderGroupState group) {
    boolean isLate = lane.readClockNs() > group.startDeadlineNs;
    if (isLate || group.hasFlag(Flag.REFUSED)) {
      abortIfUndecided(
          group, AbortReason.of(isLate ? AbortCode.START_TIMEOUT : AbortCode.NOT_ADMITTED));
      return;
    }
    group.firstReserveNs = lane.getNowNs();
    long voteTimeoutNs = reserves.planReserves(group);
    group.leaseDeadlineNs =
        group.firstReserveNs + voteTimeoutNs + Math.min(voteTimeoutNs, MAX_LOCK_DELAY_NS);
    if (voteTimeoutNs == clusterLeaseNs) {
      group.leaseTimerNs = leases.startTimer(group.getSequence(), group.firstReserveNs);
    } else {
      startLeaseTimer(group, group.firstReserveNs + voteTimeoutNs);
    }
    reserves.sendReserves(group);
  }

  void onVote(LeaderGroupState group, int participant, VoteView vote) {
    if (group.getProposal() != Proposal.BEGIN || group.hasMark(Mark.VOTED_YES, participant)) {
      return;
    }
    VenueLink link = group.getLink(participant);
    link.onReserveAnswered(reserves.getSentNs(group, participant));
    AbortReason refusal = vote.getRefusal();
    if (refusal != null && ReserveSender.takeRepeatRefusal(group, participant, refusal)) {
      return;
    }
    if (refusal != null) {
      abortIfUndecided(group, toAbortReason(group, participant, refusal, vote.getAvailableLots()));
      return;
    }
    group.leaseDeadlineNs =
        Math.min(
            group.leaseDeadlineNs, link.getLease().computeDeadlineNs(vote, group.firstReserveNs));
    if (lane.getNowNs() >= group.leaseDeadlineNs) {
      abortIfUndecided(group, group.createAbortReason(AbortCode.LEASE_EXPIRED, participant));
    } else {
      onYesVote(group, participant, vote);
    }
  }

  /** Readers look up the leg and the venue of a reason, so it may name only the voter's. */
  private AbortReason toAbortReason(
      LeaderGroupState group, int participant, AbortReason refusal, long availableLots) {
    int venue = group.getVenue(participant);
    boolean namesOwnLeg =
        refusal.venue() == venue
            && refusal.legIndex() >= 0
            && refusal.legIndex() < group.getTerms().getLegCount()
            && group.getTerms().getVenue(refusal.legIndex()) == venue;
    if (namesOwnLeg) {
      return addAvailableQuantity(group.getTerms(), refusal, availableLots);
    }
    return refusal.equals(AbortReason.of(refusal.code()))
        ? refusal
        : group.createAbortReason(refusal.code(), participant);
  }

  /** The quantity is logged as a decimal, so that a reader needs no markets. */
  private AbortReason addAvailableQuantity(GroupView terms, AbortReason refusal, long lots) {
    boolean isShortage =
        refusal.code() == AbortCode.NO_LIQUIDITY || refusal.code() == AbortCode.LIQUIDITY_LOCKED;
    if (!isShortage || lots < 0 || lots >= terms.getQuantity(refusal.legIndex())) {
      return refusal;
    }
    Instrument instrument = lane.getPolicy().markets().getInstrument(terms, refusal.legIndex());
    return refusal.withAvailableQuantity(instrument.contract().units().toQuantity(lots));
  }

  private void onYesVote(LeaderGroupState group, int participant, VoteView vote) {
    GroupView terms = group.getTerms();
    int venue = group.getVenue(participant);
    int legMask = terms.getLegMask(venue);
    int invalidLeg =
        FillLayout.findInvalidLeg(
            terms.getBuffer(),
            terms.getLegOffset(0),
            /* storedLegMask= */ -1,
            legMask,
            vote.getFillBuffer(),
            vote.getFillsOffset(),
            vote.getFillCount(),
            Leg.MAX_FILL_COUNT);
    if (invalidLeg != FillLayout.NO_LEG) {
      lane.getMetrics().countEvent("invalid_vote");
      abortIfUndecided(group, new AbortReason(AbortCode.VENUE_REFUSED, invalidLeg, venue));
      return;
    }
    Encoder fills = fillCollector.encodeSegments(terms, legMask, vote, lane.getPolicy().markets());
    if (!groups.tryAddFills(group, fills)) {
      lane.getMetrics().countEvent("vote_over_capacity");
      abortIfUndecided(group, group.createAbortReason(AbortCode.VENUE_REFUSED, participant));
      return;
    }
    group.setMark(Mark.VOTED_YES, participant, true);
    if (group.hasMarkForAll(Mark.VOTED_YES)) {
      decideCommit(group, terms);
      return;
    }
    if (group.leaseDeadlineNs < group.leaseTimerNs) {
      startLeaseTimer(group, group.leaseDeadlineNs);
    }
    if (group.getMask(Mark.VOTED_YES) == group.getMask(Mark.RESERVE_SENT)) {
      reserves.sendRemainingReserves(group);
    }
  }

  private void decideCommit(LeaderGroupState group, GroupView terms) {
    AbortReason exceededLimit =
        limits.limitsFills(terms)
            ? limits.checkFills(terms, fillCollector.decodeFills(group))
            : null;
    if (exceededLimit != null) {
      abortIfUndecided(group, exceededLimit);
      return;
    }
    if (!credit.tryChargeFills(group, fillCollector)) {
      abortIfUndecided(group, AbortReason.of(AbortCode.LIMIT_EXCEEDED));
      return;
    }
    group.setProposal(Proposal.COMMIT);
    Encoder command = log.startCommit(group.getSequence(), group.leaseDeadlineNs);
    int outcomeStart = command.startLengthPrefix();
    fillCollector.writeOutcome(group, command);
    command.finishLengthPrefix(outcomeStart);
  }

  /**
   * Returns the command to propose at {@code proposalNs}: {@code commit}, or ABORT in its place.
   */
  private Command checkLease(Command.DecideCommit commit, long proposalNs) {
    LeaderGroupState group = groups.getGroup(commit.sequence());
    if (proposalNs < group.leaseDeadlineNs + ShardSettings.LOG_MARGIN_NS) {
      return commit;
    }
    lane.getMetrics().countEvent("commit_withdrawn");
    AbortReason reason = group.createAbortReason(AbortCode.LEASE_EXPIRED, 0);
    group.setProposal(Proposal.CLOSE);
    sendReleases(group);
    return new Command.DecideAbort(commit.sequence(), reason);
  }

  /**
   * Proposes ABORT and releases the locks before it is logged. That is safe because only the leader
   * that sent the RESERVEs may propose COMMIT, and this one has not and now never will.
   */
  void abortIfUndecided(LeaderGroupState group, AbortReason reason) {
    if (group.getProposal() != Proposal.BEGIN) {
      return;
    }
    group.setProposal(Proposal.CLOSE);
    reserves.recordAbort(group, reason);
    log.append(new Command.DecideAbort(group.getSequence(), reason));
    sendReleases(group);
  }

  private void sendReleases(LeaderGroupState group) {
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      if (group.hasMark(Mark.RESERVE_SENT, participant)) {
        group
            .getLink(participant)
            .sendBudgeted(release.set(MessageType.RELEASE, shard, group.getSequence()));
      } else if (group.hasBudget()) {
        group.getLink(participant).cancelGroupBudget();
      }
    }
  }

  void poll() {
    leases.expireTimers(lane.getNowNs());
    otherLeases.expireTimers(lane.getNowNs());
    reserves.poll();
  }

  private void startLeaseTimer(LeaderGroupState group, long deadlineNs) {
    group.leaseTimerNs = deadlineNs;
    otherLeases.startTimer(group.getSequence(), deadlineNs);
  }

  private void onLeaseTimer(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group == null || group.getProposal() != Proposal.BEGIN) {
      return;
    }
    if (group.getMask(Mark.VOTED_YES) != 0 && lane.getNowNs() < group.leaseDeadlineNs) {
      startLeaseTimer(group, group.leaseDeadlineNs);
    } else {
      int firstMissingVoter = Integer.numberOfTrailingZeros(~group.getMask(Mark.VOTED_YES));
      abortIfUndecided(group, group.createAbortReason(AbortCode.LEASE_EXPIRED, firstMissingVoter));
    }
  }
}
