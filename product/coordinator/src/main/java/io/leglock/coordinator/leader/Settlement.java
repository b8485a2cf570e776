package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Mark;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.Watermarks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.InstructionView;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.paxos.Witnesses;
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
  private final LeaderGroups groups;
  private final TimeoutQueue resends;
  private final TimeoutQueue outcomeQueries;
  private final InstructionView confirm = new InstructionView();

  Settlement(ShardContext context, CommandLog log, LeaderGroups groups) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.log = log;
    this.groups = groups;
    this.resends = new TimeoutQueue(RESEND_INTERVAL_NS, this::resendCommit);
    this.outcomeQueries = new TimeoutQueue(OUTCOME_QUERY_INTERVAL_NS, this::queryOutcome);
  }

  /** Confirms a group whose COMMIT decision this leader proposed and has now applied. */
  void sendConfirms(LeaderGroupState group) {
    confirm.set(MessageType.CONFIRM, shard, group.getSequence());
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      group.getLink(participant).sendBudgeted(confirm);
    }
    resends.startTimer(group.getSequence(), lane.getNowNs());
  }

  /** Takes over an earlier leader's COMMIT decision. Each link sends it once it has logged on. */
  void resumeCommit(LeaderGroupState group) {
    lane.getMetrics().countEvent("commit_decision_inherited");
    boolean hasOutcome = group.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED;
    group.setProposal(hasOutcome ? Proposal.OUTCOME : Proposal.COMMIT);
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      VenueLink link = group.getLink(participant);
      sendCommit(group.getOpenGroup(), link, link.getAddress());
    }
    resends.startTimer(group.getSequence(), lane.getNowNs());
  }

  void onBallot(LeaderGroupState group, int participant) {
    if (group.getMask(Mark.RUNS_BALLOTS) == 0) {
      outcomeQueries.startTimer(group.getSequence(), lane.getNowNs());
    }
    group.setMark(Mark.RUNS_BALLOTS, participant, true);
  }

  /** Logs the first outcome that a venue reports, and closes the group after the last. */
  void onResolved(LeaderGroupState group, int participant, ResolvedView resolved) {
    boolean isExecuted = resolved.getVerdict() == Verdict.COMMIT;
    proposeOutcome(group, participant, isExecuted);
    boolean isCurrentEpoch = resolved.getEpoch() == group.getLink(participant).getEpoch();
    if (group.getProposal() == Proposal.OUTCOME && isExecuted && isCurrentEpoch) {
      acknowledgeCommit(group, participant);
    }
  }

  /**
   * A recovery can leave a committed group open that a lost log had closed. FORGOTTEN needs no
   * epoch: the group was archived before any watermark passed it, so every later replay has it.
   */
  void onForgotten(LeaderGroupState group, int participant) {
    if (group.getProposal() == Proposal.OUTCOME
        && group.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED) {
      acknowledgeCommit(group, participant);
    }
  }

  private void acknowledgeCommit(LeaderGroupState group, int participant) {
    group.setMark(Mark.ACKNOWLEDGED, participant, true);
    if (group.hasMarkForAll(Mark.ACKNOWLEDGED)) {
      group.setProposal(Proposal.CLOSE);
      Command.Settle.writeFields(log.startCommand(), group.getSequence());
    }
  }

  /** Proposes the outcome of a COMMIT decision, unless one is already proposed. */
  void proposeOutcome(LeaderGroupState group, int participant, boolean isCommitted) {
    if (group.getProposal() == Proposal.COMMIT) {
      group.setProposal(isCommitted ? Proposal.OUTCOME : Proposal.CLOSE);
      AbortReason reason =
          isCommitted ? null : group.createAbortReason(AbortCode.LOCK_EXPIRED, participant);
      Command.RecordOutcome.writeFields(log.startCommand(), group.getSequence(), reason);
    }
  }

  /** Sends the applied COMMIT: as an outcome with its fills if it is one, and else as ballot 0. */
  void sendCommit(OpenGroup open, VenueLink link, Address route) {
    link.sendPaced(
        route,
        open.getPhase() == OpenGroup.Phase.COMMITTED
            ? open.createExecution(shard, link.getVenue())
            : new Confirm(shard, open.getSequence()));
    int witness = groups.findWitness(groups.getGroup(open.getSequence()));
    if (witness != Witnesses.DEFAULT && open.getPhase() != OpenGroup.Phase.COMMITTED) {
      link.sendPaced(route, new WitnessQuery(shard, open.getSequence(), witness));
    }
  }

  void addOpenGroups(Watermarks watermarks) {
    groups.forEachGroup(
        group -> {
          if (group.hasFlag(Flag.BEGUN)) {
            addOpenGroup(watermarks, group);
          }
        });
  }

  private void addOpenGroup(Watermarks watermarks, LeaderGroupState group) {
    boolean isOld = lane.getNowNs() - group.admittedNs >= MIN_UNSETTLED_AGE_NS;
    // The first logon lists an inherited group, so that a venue can report having forgotten it.
    boolean isPending =
        (isOld || group.hasFlag(Flag.INHERITED))
            && group.getOpenGroup().getPhase() != OpenGroup.Phase.COMMITTED;
    if (group.getParticipantCount() == 1) {
      watermarks.addWitnessedGroup(
          group.getVenue(0), groups.findWitness(group), group.getSequence(), isOld);
    }
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      int venue = group.getVenue(participant);
      if (group.hasFlag(Flag.INHERITED)
          && group.getOpenGroup().getPhase() == OpenGroup.Phase.BEGUN) {
        watermarks.addUndecidedGroup(venue, group.getSequence());
      }
      if (isPending) {
        watermarks.addPendingGroup(venue, group.getSequence());
      } else if (isOld && group.hasMark(Mark.ACKNOWLEDGED, participant)) {
        watermarks.addUnsettledGroup(venue, group.getSequence());
      } else {
        watermarks.addOpenGroup(venue, group.getSequence());
      }
    }
  }

  void poll() {
    resends.expireTimers(lane.getNowNs());
    outcomeQueries.expireTimers(lane.getNowNs());
  }

  private void resendCommit(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group != null) {
      boolean hasOutcome = group.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED;
      resendToParticipants(
          group, hasOutcome ? group.getFullMask() : ~group.getMask(Mark.RUNS_BALLOTS));
      resends.startTimer(sequence, lane.getNowNs());
    }
  }

  private void queryOutcome(long sequence) {
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group != null) {
      if (group.getOpenGroup().getPhase() == OpenGroup.Phase.COMMIT_DECIDED) {
        resendToParticipants(group, group.getMask(Mark.RUNS_BALLOTS));
      }
      outcomeQueries.startTimer(sequence, lane.getNowNs());
    }
  }

  private void resendToParticipants(LeaderGroupState group, int participantMask) {
    int receiverMask = participantMask & ~group.getMask(Mark.ACKNOWLEDGED);
    for (int participant = 0; participant < group.getParticipantCount(); participant++) {
      VenueLink link = group.getLink(participant);
      if ((receiverMask & (1 << participant)) != 0 && link.isReadyForResend()) {
        lane.getMetrics().countEvent("commit_resent");
        sendCommit(group.getOpenGroup(), link, link.getAddress());
      }
    }
  }
}
