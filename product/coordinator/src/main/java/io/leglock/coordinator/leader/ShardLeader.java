package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.leader.LeaderGroupState.Proposal;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.session.Watermarks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.GroupListener;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.client.VenueStateReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.ResolvedView;
import io.leglock.protocol.message.commit.Throttled;
import io.leglock.protocol.message.commit.VoteView;
import io.leglock.protocol.message.replica.CreditReport;
import io.leglock.protocol.message.replica.RatePermitReply;
import io.leglock.protocol.message.replica.RatePermitRequest;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.VenueTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One leadership of a shard. A group passes through {@link Admission}, {@link Voting} and {@link
 * Settlement}. Each of them proposes a command, and the next step starts only in the {@link
 * GroupListener} methods below, once that command is durable on a majority and applied.
 */
public final class ShardLeader implements GroupListener {
  private static final long TIMER_TICK_NS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ShardContext context;
  private final LaneContext lane;
  private final int term;
  private final LeaderGroups groups;
  private final CommandLog log;
  private final RollbackDetector rollbackDetector;
  private final VenueLinks venueLinks;
  private final LeaderMetrics metrics;
  private final RateCounter rateCounter;
  private final RatePermits ratePermits;
  private final CreditGate credit;
  private final StageTimer stageTimer;
  private final SequenceReplicator sequenceReplicator;
  private final ControlReplicator controlReplicator;
  private final QuorumUpdater quorumUpdater;
  private final ReserveGate reserveGate;
  private final KillSwitches killSwitches;
  private final TradeDateAdmission tradeDates;
  private final Admission admission;
  private final Voting voting;
  private final Settlement settlement;
  private final BallotResponder ballots;
  private final ReplayResponder replay;
  private final LeadershipHandover handover;
  private final StatusReader statusReader;
  private final OutcomeReplies replies;
  private final AnswerBatch answers;
  private long nextTickNs;
  private long nextHeartbeatNs;

  /**
   * Takes over the shard.
   *
   * @param isColdStart whether a majority of the replicas may have restarted since the last
   *     leadership
   * @param announcer tells the clients that this node leads the shard
   */
  public ShardLeader(ShardContext context, int term, boolean isColdStart, Runnable announcer) {
    this.context = context;
    this.lane = context.lane();
    this.term = term;
    this.log = new CommandLog(context, term);
    this.rollbackDetector =
        new RollbackDetector(context, log, term, isColdStart, this::abortInheritedGroups);
    if (isColdStart) {
      log.append(Command.StartHistory.createRandom(lane.getRandom()));
    }
    this.venueLinks = new VenueLinks(context, term, rollbackDetector::listUnverifiedVenues);
    this.groups = new LeaderGroups(context, venueLinks);
    this.metrics = new LeaderMetrics(lane.getMetrics(), context.shard());
    this.rateCounter = new RateCounter(lane);
    this.ratePermits = new RatePermits(context, term);
    this.credit = new CreditGate(context, log, term);
    this.sequenceReplicator =
        new SequenceReplicator(context, log, groups, venueLinks, rollbackDetector);
    this.controlReplicator = new ControlReplicator(context, log, sequenceReplicator);
    this.quorumUpdater = new QuorumUpdater(context, log, sequenceReplicator, rollbackDetector);
    this.killSwitches = new KillSwitches(context, log, controlReplicator);
    this.tradeDates = new TradeDateAdmission(context, log, controlReplicator);
    this.admission =
        new Admission(
            context,
            log,
            groups,
            venueLinks,
            ratePermits,
            credit,
            rollbackDetector,
            killSwitches,
            tradeDates,
            metrics);
    this.stageTimer = new StageTimer(lane, context.outcomeOutbox());
    this.voting = new Voting(context, log, groups, credit);
    this.reserveGate = new ReserveGate(context, log, groups, voting, sequenceReplicator);
    this.settlement = new Settlement(context, log, groups);
    this.ballots = new BallotResponder(context, log, groups, voting, settlement, rollbackDetector);
    this.replay = new ReplayResponder(context, log, groups);
    this.handover = new LeadershipHandover(context, log, groups, admission, announcer);
    this.statusReader = new StatusReader(context, groups, rollbackDetector);
    this.answers = new AnswerBatch(context.shard(), groups, this::onVenueAnswer);
    this.replies = new OutcomeReplies(context.outcomeOutbox());
    context.state().getGroups().listOpenGroups().forEach(this::inheritGroup);
    abortInheritedGroups();
    context.state().getGroups().setListener(this);
  }

  /** Finishes an earlier leader's group, for which this leader never sends RESERVE. */
  private void inheritGroup(OpenGroup open) {
    LeaderGroupState group = groups.addInheritedGroup(open);
    group.admittedNs = lane.getNowNs();
    if (open.getPhase() != OpenGroup.Phase.BEGUN) {
      settlement.resumeCommit(group);
    }
  }

  /** Without a verified venue, an undecided group may have a decision that a rollback lost. */
  private void abortInheritedGroups() {
    for (OpenGroup open : context.state().getGroups().listOpenGroups()) {
      LeaderGroupState group = groups.getGroup(open.getSequence());
      if (group.hasFlag(Flag.INHERITED)
          && group.getProposal() == Proposal.BEGIN
          && rollbackDetector.canAbortUnasked(group)) {
        voting.abortIfUndecided(group, AbortReason.of(AbortCode.LEADER_CHANGED));
      }
    }
  }

  /** Handles a submission whose ID is not in the archive. */
  public void submitGroup(Requester requester, SubmitView submit) {
    handover.countSubmission(submit.getGroup());
    if (checkIdEncoding(requester, submit.getGroup().id())) {
      admission.submitGroup(requester, submit);
    }
  }

  /** Returns whether {@code id}, which is not in the archive, may be used, and else answers. */
  private boolean checkIdEncoding(Requester requester, GroupKey id) {
    if (!id.isTextEncodedUuid() || groups.findById(id) != null) {
      return true;
    }
    requester.sendError(
        ErrorCode.INVALID,
        "id \"%s\" is a UUID that is encoded as text: expected its 16 bytes, under which it may have traded"
            .formatted(id.toId().text()));
    return false;
  }

  @Override
  public void onBegun(OpenGroup open) {
    LeaderGroupState group = groups.markBegun(open);
    stageTimer.onBegun(group);
    reserveGate.onBegun(group);
  }

  @Override
  public void onCommitDecided(OpenGroup open) {
    LeaderGroupState group = groups.getGroup(open.getSequence());
    stageTimer.onCommitDecided(group);
    settlement.sendConfirms(group);
  }

  @Override
  public void onOutcome(
      OpenGroup open, @Nullable AbortReason abortReason, byte[] buffer, int offset, int length) {
    LeaderGroupState group = groups.getGroup(open.getSequence());
    if (abortReason == null) {
      stageTimer.onCommitted(group);
      metrics.countCommit(lane.getNowNs() - group.admittedNs);
    } else {
      credit.onAbort(group, open);
      admission.onAbort(group, abortReason);
      metrics.countAbort(abortReason);
    }
    replies.sendOutcome(group, buffer, offset, length);
  }

  @Override
  public void onClosed(OpenGroup open) {
    groups.removeGroup(groups.getGroup(open.getSequence()));
  }

  @Override
  public void prefetchGroups(long[] sequences, int count) {
    groups.prefetchGroups(sequences, count);
  }

  public void onBatchApplied() {
    log.onBatchApplied();
    metrics.publishCommits();
  }

  /**
   * Handles a message of {@code venue}. {@code route} is that venue or the replica that relayed.
   */
  public void onVenueMessage(int venue, Address route, ShardMessage message) {
    VenueLink link = venueLinks.findLink(venue);
    if (link == null
        || (message instanceof LogonReply logonReply
            && !rollbackDetector.checkLogonReply(venue, logonReply))) {
      return;
    }
    link.onMessage(route, message);
    if (!rollbackDetector.isVerified(venue)) {
      return;
    }
    GroupMessage answer = message.asGroupMessage();
    if (answer != null && answers.tryAddAnswer(venue, answer)) {
      return;
    }
    answers.handleAnswers();
    if (message instanceof Inquiry inquiry) {
      ballots.onInquiry(link, route, inquiry.sequence());
    } else if (message instanceof Prepare prepare) {
      ballots.onBallot(link, route, prepare.sequence(), prepare.ballot(), null);
    } else if (message instanceof Accept accept) {
      ballots.onBallot(link, route, accept.sequence(), accept.ballot(), accept.value());
    } else if (message instanceof IntentReport report) {
      ballots.onIntentReport(link, route, report);
    } else if (message instanceof ReplayRequest request) {
      replay.onRequest(link, route, request);
    } else if (answer != null) {
      onVenueAnswer(venue, answer);
    } else if (message instanceof VenueTiming timing) {
      stageTimer.onVenueTiming(groups.findBySequence(timing.sequence()), timing);
    }
  }

  private void onVenueAnswer(int venue, GroupMessage answer) {
    sequenceReplicator.onAnswer(venue, answer);
    LeaderGroupState group = groups.findBySequence(answer.sequence());
    int participant = group == null ? -1 : group.findParticipant(venue);
    if (group == null || participant < 0) {
      return;
    }
    if (answer instanceof VoteView vote) {
      voting.onVote(group, participant, vote);
    } else if (answer instanceof ResolvedView resolved) {
      if (resolved.getVerdict() == Verdict.ABORT) {
        voting.abortIfUndecided(
            group, group.createAbortReason(AbortCode.LOCK_EXPIRED, participant));
      }
      settlement.onResolved(group, participant, resolved);
    } else if (answer instanceof Forgotten) {
      settlement.onForgotten(group, participant);
    } else if (answer instanceof Throttled) {
      voting.abortIfUndecided(group, group.createAbortReason(AbortCode.THROTTLED, participant));
    }
    stageTimer.onAnswerHandled(group);
  }

  public void onVenueDisconnect(int venue) {
    VenueLink link = venueLinks.findLink(venue);
    if (link != null) {
      link.onDisconnect();
    }
  }

  public void onRatePermitRequest(Address sender, RatePermitRequest request) {
    rateCounter.onRequest(sender, request);
  }

  public void onCreditReport(CreditReport report) {
    credit.exchange.onReport(report);
  }

  public void onRatePermitReply(RatePermitReply reply) {
    ratePermits.onReply(reply);
  }

  /** Runs {@code read} once this replica provably has every outcome reported before this call. */
  public void readLinearizably(Requester requester, Runnable read) {
    statusReader.readLinearizably(requester, read);
  }

  public void readStatus(Requester requester, GroupId id) {
    if (checkIdEncoding(requester, id)) {
      statusReader.readStatus(requester, id);
    }
  }

  public void readPosition(Requester requester) {
    readLinearizably(requester, () -> admission.sendPosition(requester));
  }

  public void setHalted(Requester requester, Grant grant, HaltRequest request) {
    killSwitches.setHalted(requester, grant, request);
  }

  public void listRefusals(Requester requester, Grant grant, int account) {
    admission.getRefusalRecorder().listRefusals(requester, grant, account);
  }

  public void readVenueStates(Requester requester) {
    List<Integer> availableVenues = new ArrayList<>();
    for (int venue = 0; venue < lane.getTopology().catalog().venueCount(); venue++) {
      VenueLink link = venueLinks.findLink(venue);
      if (link != null && link.isAvailable()) {
        availableVenues.add(venue);
      }
    }
    requester.sendReply(new VenueStateReply(requester.requestId(), availableVenues));
  }

  public void waiveVenues(Requester requester, WaiverRequest request) {
    rollbackDetector.skipVerifications(requester, request);
  }

  public void changeTradeDate(Requester requester, TradeDateRequest request) {
    tradeDates.applyChange(requester, request);
  }

  /** Handles the answers of venues that wait for the end of their batch. */
  public void handleAnswers() {
    answers.handleAnswers();
  }

  public void proposeCommands() {
    handleAnswers();
    log.proposeBatches();
  }

  /** Runs the timers, proposes the batched commands and returns the next deadline. */
  public long poll() {
    handleAnswers();
    statusReader.poll();
    if (lane.getNowNs() >= nextTickNs) {
      nextTickNs = lane.getNowNs() + TIMER_TICK_NS;
      nextHeartbeatNs = venueLinks.poll(log.getDelayNs(), this::addGroups);
      rollbackDetector.poll();
      controlReplicator.poll();
      quorumUpdater.poll();
      ratePermits.poll();
      credit.exchange.poll();
      admission.poll();
      voting.poll();
      settlement.poll();
      handover.poll();
    }
    reserveGate.poll();
    log.poll();
    boolean isIdle =
        groups.size() == 0
            && !admission.hasWaitingSubmissions()
            && !controlReplicator.hasPendingChanges()
            && log.isEmpty()
            && !handover.isInProgress();
    long pollDeadlineNs = isIdle ? Math.max(nextTickNs, nextHeartbeatNs) : nextTickNs;
    return Math.min(Math.min(pollDeadlineNs, replay.poll()), log.getDeadlineNs());
  }

  private void addGroups(Watermarks watermarks) {
    settlement.addOpenGroups(watermarks);
    context.state().getVerifications().forEachAbortedGroup(watermarks::addUndecidedGroup);
  }

  public void runMaintenance() {
    handover.checkSuccessor();
    lane.getMetrics()
        .getGauge("stored_trade_dates", "shard", Integer.toString(context.shard()))
        .set(tradeDates.getStoredDateCount());
    metrics.setGauges(
        groups.size(), log.getDelayNs(), context.state().getControls().getKillSwitchCount());
  }

  /** Admits no more groups, decides those that have begun, and ends this leadership. */
  public void retire() {
    handover.retire();
  }

  public void proposeConfig(LoggedConfig config) {
    log.append(new Command.SetConfigVersion(config));
  }

  public long getMaxVoteTimeoutNs(List<Integer> venues) {
    return venueLinks.getMaxVoteTimeoutNs(venues);
  }

  public boolean isRetiring() {
    return handover.isRetiring();
  }

  public int getTerm() {
    return term;
  }

  /** Ends this leadership. A proposed BEGIN may still commit, so its clients are never refused. */
  public void close() {
    context.state().getGroups().setListener(GroupListener.NONE);
    metrics.setGauges(0, 0, 0);
    admission.close();
    groups.forEachGroup(group -> group.drainRequesters(this::sendLeaderChange));
  }

  private void sendLeaderChange(Address client, long requestId) {
    new Requester(lane.getNetwork(), client, requestId)
        .sendError(ErrorCode.UNKNOWN, "the shard's leader changed");
  }
}
