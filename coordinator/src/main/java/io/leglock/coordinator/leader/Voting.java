package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.ArrayDeque;
import java.util.Comparator;

/**
 * The first phase of the commit protocol: RESERVE, the votes, the lease rule and the decision.
 *
 * <p>A venue with a contended book gets its RESERVE last: after the other votes, or after a quarter
 * of the lease. Its lock then does not wait for slower venues. See journal/hot-venue.md.
 */
final class Voting {
  private static final Comparator<Fill> BY_LEG = Comparator.comparingInt(Fill::legIndex);

  /** Below this conflict share, a deferral costs latency and prevents almost no abort. */
  private static final double MIN_DEFERRAL_CONFLICT_SHARE = 0.01;

  private static final int LEASE_TO_DEFERRAL_RATIO = 4;

  private final int shard;
  private final LaneContext lane;
  private final CommandLog log;
  private final Attempts attempts;

  /** In sequence order. The limit on open groups bounds it. */
  private final ArrayDeque<Attempt> heldAttempts = new ArrayDeque<>();

  private final TimeoutQueue leases;
  private final TimeoutQueue deferrals;
  private final HedgeTimers hedges;
  private final BookContention contention = new BookContention();

  Voting(ShardContext context, CommandLog log, Attempts attempts) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.log = log;
    this.attempts = attempts;
    this.leases = new TimeoutQueue(lane.getSettings().getLeaseNs(), this::onLeaseEnd);
    this.deferrals =
        new TimeoutQueue(
            lane.getSettings().getLeaseNs() / LEASE_TO_DEFERRAL_RATIO, this::onDeferralEnd);
    this.hedges = new HedgeTimers(lane.getSettings().getLeaseNs(), this::hedgeReserves);
  }

  /** Starts the vote on a group whose BEGIN this leader proposed and has now applied. */
  void startVote(Attempt attempt) {
    heldAttempts.add(attempt);
    startHeldVotes();
  }

  /** While the network delays writes, a lease would run before its RESERVEs had left. */
  void startHeldVotes() {
    while (!heldAttempts.isEmpty() && lane.getNetwork().isWriteDue()) {
      Attempt attempt = heldAttempts.remove();
      if (attempt.proposal == Proposal.BEGIN) {
        startLease(attempt);
      }
    }
  }

  private void startLease(Attempt attempt) {
    if (lane.getNowNs() > attempt.startDeadlineNs) {
      abortIfUndecided(attempt, AbortReason.of(AbortCode.START_TIMEOUT));
      return;
    }
    // No lock is older than the first RESERVE, so a lease that starts here ends before every TTL.
    attempt.leaseDeadlineNs = leases.startTimer(attempt.getSequence(), lane.getNowNs());
    hedges.startTimer(attempt.getSequence(), attempt.links.length, lane.getNowNs());
    contention.recordAttempt(attempt);
    boolean isDeferred =
        attempt.conflictShare >= MIN_DEFERRAL_CONFLICT_SHARE && attempt.links.length > 1;
    if (isDeferred) {
      deferrals.startTimer(attempt.getSequence(), lane.getNowNs());
    }
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (!isDeferred || participant != attempt.contendedParticipant) {
        sendReserve(attempt, participant);
      }
    }
  }

  private void sendDeferredReserve(Attempt attempt) {
    if (attempt.reservedMask != attempt.getFullMask()) {
      sendReserve(attempt, attempt.contendedParticipant);
    }
  }

  private void sendReserve(Attempt attempt, int participant) {
    attempt.reservedMask |= 1 << participant;
    attempt.links[participant].sendBudgeted(createReserve(attempt, participant));
  }

  /** Repeats each unanswered RESERVE. A venue locks once, however many copies it receives. */
  private void hedgeReserves(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt == null || attempt.proposal != Proposal.BEGIN) {
      return;
    }
    attempt.hedgedMask = attempt.reservedMask & ~attempt.yesVoteMask;
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (Attempt.hasParticipant(attempt.hedgedMask, participant)) {
        hedges.recordOverdueReserve();
        attempt.links[participant].sendIfBudgetIsSpare(createReserve(attempt, participant));
      }
    }
  }

  private Reserve createReserve(Attempt attempt, int participant) {
    VenueOrder order = attempt.group.toVenueOrder(attempt.links[participant].getVenue());
    return new Reserve(
        shard, attempt.getSequence(), order, lane.getSettings().lockTtlMs(), attempt.venues);
  }

  void onVote(Attempt attempt, int participant, Vote vote) {
    if (attempt.proposal != Proposal.BEGIN
        || Attempt.hasParticipant(attempt.yesVoteMask, participant)) {
      return;
    }
    AbortReason refusal = vote.refusal();
    if (refusal != null
        && refusal.code() == AbortCode.LOCK_EXPIRED
        && Attempt.hasParticipant(attempt.hedgedMask, participant)) {
      // The second copy found the group aborted. The vote on the first copy says why.
      attempt.hedgedMask &= ~(1 << participant);
      return;
    }
    if (refusal != null) {
      contention.recordRefusal(attempt.group, refusal);
      abortIfUndecided(attempt, refusal);
    } else if (lane.getNowNs() >= attempt.leaseDeadlineNs) {
      abortIfUndecided(attempt, attempt.createAbortReason(AbortCode.LEASE_EXPIRED, participant));
    } else {
      attempt.yesVoteMask |= 1 << participant;
      attempt.fills.addAll(vote.fills());
      if (attempt.yesVoteMask == attempt.getFullMask()) {
        attempt.proposal = Proposal.COMMIT;
        attempt.fills.sort(BY_LEG);
        log.append(
            new Command.DecideCommit(
                attempt.getSequence(), Encoded.of(Outcome.ofCommit(attempt.fills))));
      } else if (attempt.yesVoteMask == attempt.reservedMask) {
        sendDeferredReserve(attempt);
      }
    }
  }

  /**
   * Proposes ABORT and releases the locks before it is logged. That is safe because only the leader
   * that sent the RESERVEs may propose COMMIT, and this one has not and now never will.
   */
  void abortIfUndecided(Attempt attempt, AbortReason reason) {
    if (attempt.proposal != Proposal.BEGIN) {
      return;
    }
    attempt.proposal = Proposal.CLOSE;
    log.append(new Command.DecideAbort(attempt.getSequence(), reason));
    for (int participant = 0; participant < attempt.links.length; participant++) {
      if (Attempt.hasParticipant(attempt.reservedMask, participant)) {
        attempt.links[participant].sendBudgeted(new Release(shard, attempt.getSequence()));
      } else if (Attempt.hasParticipant(attempt.budgetedMask, participant)) {
        attempt.links[participant].cancelGroupBudget();
      }
    }
  }

  void poll() {
    leases.expireTimers(lane.getNowNs());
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

  private void onLeaseEnd(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt != null && attempt.proposal == Proposal.BEGIN) {
      int firstMissingVoter = Integer.numberOfTrailingZeros(~attempt.yesVoteMask);
      abortIfUndecided(
          attempt, attempt.createAbortReason(AbortCode.LEASE_EXPIRED, firstMissingVoter));
    }
  }
}
