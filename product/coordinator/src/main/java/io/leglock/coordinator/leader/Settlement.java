package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Flag;
import io.leglock.coordinator.leader.Attempt.Mark;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.coordinator.leader.Attempt.Time;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.Watermarks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Resolved;
import java.util.concurrent.TimeUnit;

/** The second phase: CONFIRM, the outcome, and resending until every venue has acknowledged. */
final class Settlement {
  private static final long RESEND_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(200);

  /**
   * A venue that runs ballots gets CONFIRM only so that it repeats a lost report of its outcome.
   */
  private static final long OUTCOME_QUERY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Younger groups hold back the watermarks, so that a logon normally has no exceptions. */
  private static final long MIN_UNSETTLED_AGE_NS = TimeUnit.MILLISECONDS.toNanos(500);

  private final int shard;
  private final LaneContext lane;
  private final CommandLog log;
  private final Attempts attempts;
  private final TimeoutQueue resends;
  private final TimeoutQueue outcomeQueries;

  Settlement(ShardContext context, CommandLog log, Attempts attempts) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.log = log;
    this.attempts = attempts;
    this.resends = new TimeoutQueue(RESEND_INTERVAL_NS, this::resendCommit);
    this.outcomeQueries = new TimeoutQueue(OUTCOME_QUERY_INTERVAL_NS, this::queryOutcome);
  }

  /** Confirms a group whose COMMIT decision this leader proposed and has now applied. */
  void sendConfirms(Attempt attempt) {
    Confirm confirm = new Confirm(shard, attempt.getSequence());
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      attempt.getLink(participant).sendBudgeted(confirm);
    }
    resends.startTimer(attempt.getSequence(), lane.getNowNs());
  }

  /** Takes over an earlier leader's COMMIT decision. Each link sends it once it has logged on. */
  void resumeCommit(Attempt attempt) {
    lane.getMetrics().countEvent("commit_decision_inherited");
    boolean hasOutcome = attempt.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED;
    attempt.setProposal(hasOutcome ? Proposal.OUTCOME : Proposal.COMMIT);
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      VenueLink link = attempt.getLink(participant);
      sendCommit(attempt.getOpenGroup(), link, link.getAddress());
    }
    resends.startTimer(attempt.getSequence(), lane.getNowNs());
  }

  void onBallot(Attempt attempt, int participant) {
    if (attempt.getMask(Mark.RUNS_BALLOTS) == 0) {
      outcomeQueries.startTimer(attempt.getSequence(), lane.getNowNs());
    }
    attempt.setMark(Mark.RUNS_BALLOTS, participant, true);
  }

  /** Logs the first outcome that a venue reports, and closes the group after the last. */
  void onResolved(Attempt attempt, int participant, Resolved resolved) {
    boolean isExecuted = resolved.verdict() == Verdict.COMMIT;
    proposeOutcome(attempt, participant, isExecuted);
    boolean isCurrentEpoch = resolved.epoch() == attempt.getLink(participant).getEpoch();
    if (attempt.getProposal() == Proposal.OUTCOME && isExecuted && isCurrentEpoch) {
      acknowledgeCommit(attempt, participant);
    }
  }

  /**
   * A recovery can leave a committed group open that a lost log had closed. FORGOTTEN needs no
   * epoch: the group was archived before any watermark passed it, so every later replay has it.
   */
  void onForgotten(Attempt attempt, int participant) {
    if (attempt.getProposal() == Proposal.OUTCOME
        && attempt.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED) {
      acknowledgeCommit(attempt, participant);
    }
  }

  private void acknowledgeCommit(Attempt attempt, int participant) {
    attempt.setMark(Mark.ACKNOWLEDGED, participant, true);
    if (attempt.hasMarkForAll(Mark.ACKNOWLEDGED)) {
      attempt.setProposal(Proposal.CLOSE);
      log.append(new Command.Settle(attempt.getSequence()));
    }
  }

  /** Proposes the outcome of a COMMIT decision, unless one is already proposed. */
  void proposeOutcome(Attempt attempt, int participant, boolean isCommitted) {
    if (attempt.getProposal() == Proposal.COMMIT) {
      attempt.setProposal(isCommitted ? Proposal.OUTCOME : Proposal.CLOSE);
      AbortReason reason =
          isCommitted ? null : attempt.createAbortReason(AbortCode.LOCK_EXPIRED, participant);
      log.append(new Command.RecordOutcome(attempt.getSequence(), reason));
    }
  }

  /** Sends the applied COMMIT: as an outcome with its fills if it is one, and else as ballot 0. */
  void sendCommit(OpenGroup open, VenueLink link, Address route) {
    link.sendPaced(
        route,
        open.getPhase() == OpenGroup.Phase.COMMITTED
            ? open.createExecution(shard, link.getVenue())
            : new Confirm(shard, open.getSequence()));
  }

  void addOpenGroups(Watermarks watermarks) {
    attempts
        .streamAttempts()
        .filter(attempt -> attempt.hasFlag(Flag.BEGUN))
        .forEach(attempt -> addOpenGroup(watermarks, attempt));
  }

  private void addOpenGroup(Watermarks watermarks, Attempt attempt) {
    boolean isOld = lane.getNowNs() - attempt.getTimeNs(Time.ADMITTED) >= MIN_UNSETTLED_AGE_NS;
    boolean hasOutcome = attempt.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED;
    // The first logon lists an inherited group, so that a venue can report having forgotten it.
    boolean isPending = !hasOutcome && (isOld || attempt.hasFlag(Flag.INHERITED));
    if (attempt.getParticipantCount() == 1) {
      watermarks.addWitnessedGroup(attempt.getVenue(0), attempt.getSequence(), isOld);
    }
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      int venue = attempt.getVenue(participant);
      if (attempt.hasFlag(Flag.INHERITED)
          && attempt.getOpenGroup().getPhase() == OpenGroup.Phase.BEGUN) {
        watermarks.addUndecidedGroup(venue, attempt.getSequence());
      }
      if (isPending) {
        watermarks.addPendingGroup(venue, attempt.getSequence());
      } else if (isOld && hasOutcome && attempt.hasMark(Mark.ACKNOWLEDGED, participant)) {
        watermarks.addUnsettledGroup(venue, attempt.getSequence());
      } else {
        watermarks.addOpenGroup(venue, attempt.getSequence());
      }
    }
  }

  void poll() {
    resends.expireTimers(lane.getNowNs());
    outcomeQueries.expireTimers(lane.getNowNs());
  }

  private void resendCommit(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt != null) {
      boolean hasOutcome = attempt.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED;
      resendToParticipants(
          attempt, hasOutcome ? attempt.getFullMask() : ~attempt.getMask(Mark.RUNS_BALLOTS));
      resends.startTimer(sequence, lane.getNowNs());
    }
  }

  private void queryOutcome(long sequence) {
    Attempt attempt = attempts.findBySequence(sequence);
    if (attempt != null) {
      if (attempt.getOpenGroup().getPhase() == OpenGroup.Phase.COMMIT_DECIDED) {
        resendToParticipants(attempt, attempt.getMask(Mark.RUNS_BALLOTS));
      }
      outcomeQueries.startTimer(sequence, lane.getNowNs());
    }
  }

  private void resendToParticipants(Attempt attempt, int participantMask) {
    int receiverMask = participantMask & ~attempt.getMask(Mark.ACKNOWLEDGED);
    for (int participant = 0; participant < attempt.getParticipantCount(); participant++) {
      VenueLink link = attempt.getLink(participant);
      if ((receiverMask & (1 << participant)) != 0 && link.isReadyForResend()) {
        lane.getMetrics().countEvent("commit_resent");
        sendCommit(attempt.getOpenGroup(), link, link.getAddress());
      }
    }
  }
}
