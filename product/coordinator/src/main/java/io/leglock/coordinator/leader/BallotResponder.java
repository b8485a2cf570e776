package io.leglock.coordinator.leader;

import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a venue's inquiries, ballots and intent reports, always from the applied state. */
final class BallotResponder {
  private final ShardContext context;
  private final CommandLog log;
  private final LeaderGroups groups;
  private final Voting voting;
  private final Settlement settlement;
  private final RollbackDetector rollbackDetector;
  private final RequestCopies copies = new RequestCopies();

  BallotResponder(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      Voting voting,
      Settlement settlement,
      RollbackDetector rollbackDetector) {
    this.context = context;
    this.log = log;
    this.groups = groups;
    this.voting = voting;
    this.settlement = settlement;
    this.rollbackDetector = rollbackDetector;
  }

  void onInquiry(VenueLink link, Address route, long sequence) {
    if (route.role() == Address.Role.VENUE && link.hasMessageInFlight(sequence)) {
      // The inquiry crossed the decision. Repeating that would add load when queues are longest.
      return;
    }
    if (isFirstCopy(link, route, new Inquiry(context.shard(), sequence))) {
      sendAppliedState(link, route, sequence, /* isBallot= */ false);
    }
  }

  /** Handles PREPARE, where {@code value} is null, and ACCEPT. */
  void onBallot(
      VenueLink link, Address route, long sequence, Ballot ballot, @Nullable Verdict value) {
    GroupMessage request =
        value == null
            ? new Prepare(context.shard(), sequence, ballot)
            : new Accept(context.shard(), sequence, ballot, value);
    if (!isFirstCopy(link, route, request)) {
      return;
    }
    Runnable replySender = () -> sendAppliedState(link, route, sequence, /* isBallot= */ true);
    LeaderGroupState group = groups.findBySequence(sequence);
    int participant = group == null ? -1 : group.findParticipant(link.getVenue());
    if (group != null && participant >= 0) {
      settlement.onBallot(group, participant);
    }
    if (group == null || !changesState(group.getOpenGroup(), ballot, value)) {
      replySender.run();
      return;
    }
    boolean canDecide =
        group.getOpenGroup().getPhase() != OpenGroup.Phase.BEGUN
            || rollbackDetector.canAbort(group);
    if (participant >= 0 && canDecide && log.hasCallbackCapacity()) {
      context.lane().getMetrics().countEvent(value == null ? "shard_prepare" : "shard_accept");
      // A shard never promises without a decision, so it cannot accept ballot 0 after a promise.
      voting.abortIfUndecided(group, group.createAbortReason(AbortCode.LOCK_EXPIRED, participant));
      log.append(new Command.JoinBallot(sequence, ballot, value));
      log.runAfterApply(replySender);
    }
  }

  /** Logs the outcome of a one-venue group from its first report, and answers with the outcome. */
  void onIntentReport(VenueLink link, Address route, IntentReport report) {
    LeaderGroupState group = groups.findBySequence(report.sequence());
    if ((group != null && !isConclusive(report, group)) || !isFirstCopy(link, route, report)) {
      return;
    }
    Runnable replySender =
        () -> sendAppliedState(link, route, report.sequence(), /* isBallot= */ false);
    if (group == null || group.getOpenGroup().getPhase() == OpenGroup.Phase.COMMITTED) {
      replySender.run();
    } else if (group.listVenues().equals(List.of(link.getVenue())) && log.hasCallbackCapacity()) {
      if (report.hasAbortIntent()) {
        voting.abortIfUndecided(group, group.createAbortReason(AbortCode.LOCK_EXPIRED, 0));
      }
      settlement.proposeOutcome(group, 0, !report.hasAbortIntent());
      log.runAfterApply(replySender);
    }
  }

  /** Only the group's witness can say that no process with a lost disk has released the group. */
  private boolean isConclusive(IntentReport report, LeaderGroupState group) {
    int witness = groups.findWitness(group);
    if (report.hasAbortIntent() || report.witness() == witness || witness == Witnesses.NONE) {
      return true;
    }
    // The venue's config has no other venue, which is outdated once the log has a witness.
    return witness == Witnesses.DEFAULT
        && report.witness() == Witnesses.NONE
        && !context.state().hasAddedWitness();
  }

  private boolean isFirstCopy(VenueLink link, Address route, GroupMessage request) {
    return copies.tryAddRequest(link.getVenue(), route, request, context.lane().getNowNs());
  }

  /** A probe, a retransmission or a preempted ballot changes nothing, and needs no log entry. */
  private static boolean changesState(OpenGroup open, Ballot ballot, @Nullable Verdict value) {
    return switch (open.getPhase()) {
      case BEGUN -> true;
      case COMMIT_DECIDED ->
          !open.getAcceptor().joinBallot(ballot, value).equals(open.getAcceptor());
      case COMMITTED -> false;
    };
  }

  private void sendAppliedState(VenueLink link, Address route, long sequence, boolean isBallot) {
    if (context.state().getGroups().isClosed(sequence)) {
      link.sendPaced(route, new Forgotten(context.shard(), sequence));
      return;
    }
    LeaderGroupState group = groups.findBySequence(sequence);
    if (group == null || !group.listVenues().contains(link.getVenue())) {
      return;
    }
    OpenGroup open = group.getOpenGroup();
    if (open.getPhase() == OpenGroup.Phase.COMMIT_DECIDED && isBallot) {
      link.sendPaced(route, new BallotReply(context.shard(), sequence, open.getAcceptor(), false));
    } else if (open.getPhase() != OpenGroup.Phase.BEGUN) {
      settlement.sendCommit(open, link, route);
    }
  }
}
