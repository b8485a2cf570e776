package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.ShardSettings;
import io.leglock.coordinator.leader.Attempt.Flag;
import io.leglock.coordinator.leader.Attempt.Mark;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.coordinator.leader.Attempt.Time;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Vote;
import java.util.Comparator;
import java.util.List;

/**
 * The first phase of the commit protocol: the lease rule, the votes and the decision. {@link
 * ReserveSender} chooses when each RESERVE leaves within the lease.
 */
final class Voting {
  private static final Comparator<Fill> BY_LEG = Comparator.comparingInt(Fill::legIndex);

  private final int shard;
  private final LaneContext lane;
  private final CommandLog log;
  private final Attempts attempts;

  private final TimeoutQueue leases;
  private final ReserveSender reserves;
  private final Encoder outcomeBytes = new Encoder();

  Voting(ShardContext context, CommandLog log, Attempts attempts) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.log = log;
    this.attempts = attempts;
    this.leases = new TimeoutQueue(lane.getSettings().getLeaseNs(), this::onLeaseEnd);
    this.reserves = new ReserveSender(context, attempts);
    log.setLeaseChecker(this::checkLease);
  }

  /** Starts the vote on a group whose BEGIN this leader proposed and has now applied. */
  void startVote(Attempt attempt) {
    boolean isLate = lane.readClockNs() > attempt.getTimeNs(Time.START_DEADLINE);
    if (isLate || attempt.hasFlag(Flag.REFUSED)) {
      abortIfUndecided(
          attempt, AbortReason.of(isLate ? AbortCode.START_TIMEOUT : AbortCode.NOT_ADMITTED));
      return;
    }
    // No lock is older than the first RESERVE, so a lease that starts here ends before every TTL.
    attempt.setTimeNs(
        Time.LEASE_DEADLINE, leases.startTimer(attempt.getSequence(), lane.getNowNs()));
    reserves.sendReserves(attempt);
  }

  void onVote(Attempt attempt, int participant, Vote vote) {
    if (attempt.getProposal() != Proposal.BEGIN || attempt.hasMark(Mark.VOTED_YES, participant)) {
      return;
    }
    attempt.getLink(participant).onReserveAnswered(reserves.getSentNs(attempt, participant));
    AbortReason refusal = vote.refusal();
    if (refusal != null && ReserveSender.takeRepeatRefusal(attempt, participant, refusal)) {
      return;
    }
    if (refusal != null) {
      abortIfUndecided(attempt, sanitizeRefusal(attempt, participant, refusal));
    } else if (lane.getNowNs() >= attempt.getTimeNs(Time.LEASE_DEADLINE)) {
      abortIfUndecided(attempt, attempt.createAbortReason(AbortCode.LEASE_EXPIRED, participant));
    } else {
      onYesVote(attempt, participant, vote.fills());
    }
  }

  /** Readers look up the leg and the venue of a reason, so it may name only the voter's. */
  private static AbortReason sanitizeRefusal(
      Attempt attempt, int participant, AbortReason refusal) {
    int venue = attempt.getVenue(participant);
    boolean namesOwnLeg =
        refusal.venue() == venue
            && attempt.getGroup().toVenueOrder(venue).legs().stream()
                .anyMatch(leg -> leg.index() == refusal.legIndex());
    return namesOwnLeg || refusal.equals(AbortReason.of(refusal.code()))
        ? refusal
        : attempt.createAbortReason(refusal.code(), participant);
  }

  private void onYesVote(Attempt attempt, int participant, List<Fill> fills) {
    Group group = attempt.getGroup();
    AbortReason fillError = group.toVenueOrder(attempt.getVenue(participant)).checkFills(fills);
    if (fillError != null) {
      lane.getMetrics().countEvent("invalid_vote");
      abortIfUndecided(attempt, fillError);
      return;
    }
    outcomeBytes.clear();
    for (Fill fill : fills) {
      // The units are logged, so no replica reads its own markets to store an outcome.
      Units units = lane.getPolicy().markets().getUnits(group.legs().get(fill.legIndex()));
      outcomeBytes.write(fill.withUnits(units));
    }
    if (!attempts.hasCapacityForFills(attempt.getFillBytes() + outcomeBytes.getLength())) {
      lane.getMetrics().countEvent("vote_over_capacity");
      abortIfUndecided(attempt, attempt.createAbortReason(AbortCode.VENUE_REFUSED, participant));
      return;
    }
    attempt.setMark(Mark.VOTED_YES, participant, true);
    attempt.addFills(outcomeBytes.toEncoded());
    if (attempt.hasMarkForAll(Mark.VOTED_YES)) {
      decideCommit(attempt, group);
    } else if (attempt.getMask(Mark.VOTED_YES) == attempt.getMask(Mark.RESERVE_SENT)) {
      reserves.sendDeferredReserve(attempt);
    }
  }

  private void decideCommit(Attempt attempt, Group group) {
    List<Fill> fills = attempt.listFills();
    AbortCode exceededLimit = PreTradeLimits.checkFills(group, fills, lane.getPolicy());
    if (exceededLimit != null) {
      abortIfUndecided(attempt, AbortReason.of(exceededLimit));
      return;
    }
    attempt.setProposal(Proposal.COMMIT);
    fills.sort(BY_LEG);
    log.appendCommit(
        new Command.DecideCommit(
            attempt.getSequence(), outcomeBytes.clear().write(Outcome.ofCommit(fills)).toEncoded()),
        attempt.getTimeNs(Time.LEASE_DEADLINE));
  }

  /**
   * Returns the command to propose at {@code proposalNs}: {@code commit}, or ABORT in its place.
   */
  private Command checkLease(Command.DecideCommit commit, long proposalNs) {
    Attempt attempt = attempts.getAttempt(commit.sequence());
    if (proposalNs < attempt.getTimeNs(Time.LEASE_DEADLINE) + ShardSettings.LOG_MARGIN_NS) {
      return commit;
    }
    lane.getMetrics().countEvent("commit_withdrawn");
    AbortReason reason = attempt.createAbortReason(AbortCode.LEASE_EXPIRED, 0);
    attempt.setProposal(Proposal.CLOSE);
    sendReleases(attempt);
    return new Command.DecideAbort(commit.sequence(), reason);
  }

  /**
   * Proposes ABORT and releases the locks before it is logged. That is safe because only the leader
   * that sent the RESERVEs may propose COMMIT, and this one has not and now never will.
   */
  void abortIfUndecided(Attempt attempt, AbortReason reason) {
    if (attempt.getProposal() != Proposal.BEGIN) {
      return;
    }
    attempt.setProposal(Proposal.CLOSE);
    reserves.recordAbort(attempt, reason);
    log.append(new Command.DecideAbort(attempt.getSequence(), reason));
    sendReleases(attempt);
  }

  private void sendReleases(Attempt attempt) {
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      if (attempt.hasMark(Mark.RESERVE_SENT, participant)) {
        attempt.getLink(participant).sendBudgeted(new Release(shard, attempt.getSequence()));
      } else if (attempt.hasBudget()) {
        attempt.getLink(participant).cancelGroupBudget();
      }
    }
  }

  void poll() {
    leases.expireTimers(lane.getNowNs());
    reserves.poll();
  }

  private void onLeaseEnd(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt != null && attempt.getProposal() == Proposal.BEGIN) {
      int firstMissingVoter = Integer.numberOfTrailingZeros(~attempt.getMask(Mark.VOTED_YES));
      abortIfUndecided(
          attempt, attempt.createAbortReason(AbortCode.LEASE_EXPIRED, firstMissingVoter));
    }
  }
}
