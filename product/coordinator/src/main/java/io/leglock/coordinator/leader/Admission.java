package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.LeaderGroupState.Flag;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ShardState;
import io.leglock.coordinator.throttle.IntakeLimit;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.protocol.message.client.PositionReply;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.SubmitView;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a submitted group to its BEGIN, or refuses it before anything is logged or sent.
 *
 * <p>An ID is begun once ever. A leader has applied every entry of earlier terms, so each ID in the
 * log is either in the archive, which the caller has searched, or among the leader's groups. An ID
 * that is not in the log can belong to a waiting submission.
 */
final class Admission {
  private static final int MAX_REQUESTERS_PER_GROUP = 64;
  private static final Refusal HALTED = new Refusal(ErrorCode.HALTED, "the kill switch is on");
  private static final Refusal START_TIMEOUT =
      new Refusal(
          ErrorCode.START_TIMEOUT,
          "timeoutMs passed before the group could start, counting all of any stall in which"
              + " the request reached a gateway");
  private static final Refusal DISK_FULL =
      new Refusal(ErrorCode.DISK_FULL, "the shard leader is low on disk space");

  private final ShardContext context;
  private final LaneContext lane;
  private final CommandLog log;
  private final KillSwitches killSwitches;
  private final TradeDateAdmission tradeDates;
  private final LeaderGroups groups;
  private final VenueLinks venueLinks;
  private final LeaderMetrics metrics;
  private final RatePermits ratePermits;
  private final CreditGate credit;
  private final RollbackDetector rollbackDetector;
  private final RefusalSender refusalSender;
  private final RefusalRecorder refusalRecorder;
  private final FloodDetector floodDetector = new FloodDetector();
  private final StartScheduler scheduler;
  private final IntakeLimit intakeLimit;
  private final PreTradeLimits limits;

  /** The submissions that wait in a queue, for a rate permit or for credit. */
  private final Map<GroupId, Submission> waitingById = new LinkedHashMap<>();

  private boolean suspended;

  Admission(
      ShardContext context,
      CommandLog log,
      LeaderGroups groups,
      VenueLinks venueLinks,
      RatePermits ratePermits,
      CreditGate credit,
      RollbackDetector rollbackDetector,
      KillSwitches killSwitches,
      TradeDateAdmission tradeDates,
      LeaderMetrics metrics) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.limits = new PreTradeLimits(lane);
    this.killSwitches = killSwitches;
    this.tradeDates = tradeDates;
    this.groups = groups;
    ShardResource shard = new ShardResource(context, log, groups, rollbackDetector);
    this.intakeLimit = new IntakeLimit(shard.getRateLimit(), lane.getNowNs());
    this.scheduler = new StartScheduler(context, shard, venueLinks, floodDetector, this::onWaitEnd);
    this.venueLinks = venueLinks;
    this.metrics = metrics;
    this.ratePermits = ratePermits;
    this.credit = credit;
    this.rollbackDetector = rollbackDetector;
    this.refusalSender = new RefusalSender(context);
    this.refusalRecorder = new RefusalRecorder(context, log);
  }

  RefusalRecorder getRefusalRecorder() {
    return refusalRecorder;
  }

  void submitGroup(Requester requester, SubmitView submit) {
    submitGroup(requester, submit, ratePermits.isLimited(submit.getGroup().getAccount()));
  }

  private void submitGroup(Requester requester, SubmitView submit, boolean needsPermit) {
    GroupKey id = submit.getGroup().id();
    long idHash = groups.computeIdHash(id);
    LeaderGroupState group = groups.findById(id, idHash);
    Submission waiting = waitingById.isEmpty() ? null : waitingById.get(id.toId());
    if (group != null) {
      boolean hasBegun = group.hasFlag(Flag.BEGUN);
      if (checkResubmission(
          requester, submit, group.getTerms(), hasBegun, group.getRequesterCount())) {
        group.addRequester(requester);
      }
    } else if (waiting == null) {
      admitNewGroup(requester, submit, idHash, needsPermit);
    } else if (checkResubmission(
        requester, submit, waiting.submit.getGroup(), false, waiting.requesters.size())) {
      waiting.addRequester(requester, submit);
    }
  }

  /**
   * Returns whether {@code requester} may wait for the {@code known} group, and else answers it.
   */
  private boolean checkResubmission(
      Requester requester,
      SubmitView submit,
      GroupView known,
      boolean hasBegun,
      int requesterCount) {
    if (!lane.getPolicy().markets().haveSameTerms(known.toGroup(), submit.getGroup().toGroup())) {
      answerDifferentLegs(requester, known.id().toId(), hasBegun);
      return false;
    }
    if (requesterCount >= MAX_REQUESTERS_PER_GROUP) {
      requester.sendError(
          ErrorCode.UNKNOWN, MAX_REQUESTERS_PER_GROUP + " requests already wait for this group");
      return false;
    }
    return true;
  }

  /** Until its BEGIN is applied, a group can be refused or lost, which leaves its ID unused. */
  private void answerDifferentLegs(Requester requester, GroupId id, boolean hasBegun) {
    if (hasBegun) {
      requester.sendConflict(id);
    } else {
      String detail = "id \"" + id.text() + "\" is being started with different legs";
      // The earlier submission may still trade, so this refusal claims no lookup.
      refuseWithoutLookup(requester, new Refusal(ErrorCode.OVERLOADED, detail));
    }
  }

  /** Returns whether more groups arrive than the thread can start, since after {@code timeNs}. */
  boolean hasOverloadAfter(long timeNs) {
    return intakeLimit.hasOverloadAfter(timeNs);
  }

  boolean hasWaitingSubmissions() {
    return !waitingById.isEmpty();
  }

  /** While admission is suspended, clients keep their new groups for the next leader. */
  void setSuspended(boolean suspended) {
    this.suspended = suspended;
    if (suspended) {
      scheduler.endAllWaits();
    }
  }

  void onAbort(LeaderGroupState group, AbortReason reason) {
    if (reason.code() == AbortCode.NO_LIQUIDITY) {
      floodDetector.countNoLiquidityAbort(group.getTerms().getAccount());
    }
  }

  void poll() {
    floodDetector.poll(lane.getNowNs());
    scheduler.poll();
    refusalRecorder.poll();
    if (intakeLimit.tryUpdateRate(lane.getNowNs())) {
      lane.sendToClients(new IntakeNotice(context.shard(), intakeLimit.getAccountIntervalNs()));
    }
  }

  /** Call it within a linearizable read. */
  void sendPosition(Requester requester) {
    if (rollbackDetector.findNotFoundDelay() == null) {
      ShardStatus status = context.replica().getStatus();
      requester.sendReply(
          new PositionReply(requester.requestId(), status.term(), status.appliedIndex()));
    } else {
      requester.sendError(ErrorCode.UNKNOWN, "an unverified venue may know of a lost group");
    }
  }

  private void admitNewGroup(
      Requester requester, SubmitView submit, long idHash, boolean needsPermit) {
    if (suspended) {
      redirectRequester(requester);
      return;
    }
    GroupView terms = submit.getGroup();
    floodDetector.countRequest(terms.getAccount());
    intakeLimit.countSubmission();
    Refusal refusal = findRefusal(submit);
    StartQueue queue = refusal == null ? scheduler.findQueue(terms) : null;
    if (queue != null) {
      refusal = scheduler.requestEntry(queue);
    }
    if (refusal != null && !CreditGate.isShortage(refusal)) {
      refusalRecorder.onRefusal(submit, refusal);
    }
    if (CreditGate.isShortage(refusal)) {
      awaitCredit(addWaitingSubmission(requester, submit), needsPermit);
    } else if (refusal != null && !shouldLogAbort(submit)) {
      refuseRequest(requester, terms, refusal);
    } else if (refusal == null && needsPermit) {
      Submission submission = addWaitingSubmission(requester, submit);
      ratePermits.requestPermit(
          terms.getAccount(),
          result -> resumeSubmission(submission, result, /* needsPermit= */ false));
    } else if (refusal == null && queue != null) {
      metrics.countQueuedGroup();
      scheduler.enqueueSubmission(queue, addWaitingSubmission(requester, submit));
    } else {
      proposeBegin(submit, idHash, lane.getNowNs(), refusal != null).addRequester(requester);
    }
  }

  private Submission addWaitingSubmission(Requester requester, SubmitView submit) {
    Submission submission = new Submission(requester, submit, lane.getNowNs());
    waitingById.put(submission.id, submission);
    return submission;
  }

  private void awaitCredit(Submission submission, boolean needsPermit) {
    waitingById.put(submission.id, submission);
    credit.awaitCredit(
        submission.startDeadlineNs, result -> resumeSubmission(submission, result, needsPermit));
  }

  private void resumeSubmission(
      Submission submission, @Nullable Refusal refusal, boolean needsPermit) {
    waitingById.remove(submission.id);
    if (refusal != null) {
      refuseSubmission(submission, refusal);
      return;
    }
    // The submission has kept the ID out of the archive, but every other check may now fail.
    submission.forEachRequest((requester, submit) -> submitGroup(requester, submit, needsPermit));
  }

  /** Begins, refuses or redirects a submission that has left its queue. */
  private void onWaitEnd(Submission submission, @Nullable Refusal shortage) {
    waitingById.remove(submission.id);
    if (suspended) {
      redirectSubmission(submission);
      return;
    }
    Refusal refusal = shortage != null ? shortage : findRefusal(submission.submit);
    if (refusal == null) {
      beginSubmission(submission, /* isRefused= */ false);
    } else if (CreditGate.isShortage(refusal)) {
      awaitCredit(submission, /* needsPermit= */ false);
    } else {
      refuseSubmission(submission, refusal);
    }
  }

  /** In {@link #onWaitEnd}, the first use of the lambda would deoptimize the start of groups. */
  private void redirectSubmission(Submission submission) {
    submission.requesters.forEach(this::redirectRequester);
  }

  private void refuseSubmission(Submission submission, Refusal refusal) {
    refusalRecorder.onRefusal(submission.submit, refusal);
    if (shouldLogAbort(submission.submit)) {
      beginSubmission(submission, /* isRefused= */ true);
    } else {
      // Another call has its own token and deadline.
      submission.forEachRequest(
          (requester, submit) -> {
            if (submit.hasSameSubmitter(submission.submit)) {
              refuseRequest(requester, submission.submit.getGroup(), refusal);
            } else {
              submitGroup(requester, submit);
            }
          });
    }
  }

  /**
   * A client that needs an outcome gets a logged abort instead of a refusal, which also stops any
   * earlier request that is still on its way.
   */
  private boolean shouldLogAbort(SubmitView submit) {
    return submit.needsOutcome() && canLogAbort(submit.getGroup());
  }

  /** While a venue is unverified, the ID may have an outcome that a rollback lost. */
  private boolean canLogAbort(GroupView group) {
    return groups.size() < ShardState.MAX_OPEN_GROUPS
        && rollbackDetector.canTrustLookup(group)
        && tradeDates.findRefusal(group.id()) == null
        && lane.hasDiskSpace()
        && !context.archive().isBacklogged();
  }

  private void refuseRequest(Requester requester, GroupView group, Refusal refusal) {
    if (refusal.code() != ErrorCode.TRADE_DATE_DROPPED && rollbackDetector.canTrustLookup(group)) {
      metrics.countRefusal(refusal);
      refusalSender.sendAfterQuorumCheck(requester, refusal);
    } else {
      refuseWithoutLookup(requester, refusal);
    }
  }

  private void refuseWithoutLookup(Requester requester, Refusal refusal) {
    metrics.countRefusal(refusal);
    requester.sendError(refusal.code(), refusal.detail());
  }

  /** Ends admission with the leadership. */
  void close() {
    venueLinks.resetGauges();
    setSuspended(true);
    refusalSender.drainRequesters().forEach(this::redirectRequester);
    waitingById.values().forEach(waiting -> waiting.requesters.forEach(this::redirectRequester));
  }

  private void redirectRequester(Requester requester) {
    requester.sendReply(new Redirect(requester.requestId(), context.shard(), -1));
  }

  private void beginSubmission(Submission submission, boolean isRefused) {
    long idHash = groups.computeIdHash(submission.id);
    LeaderGroupState group =
        proposeBegin(submission.submit, idHash, submission.receivedNs, isRefused);
    submission.requesters.forEach(group::addRequester);
  }

  private LeaderGroupState proposeBegin(
      SubmitView submit, long idHash, long receivedNs, boolean isRefused) {
    tradeDates.onBeginProposed(submit.getGroup().id());
    groups.skipSequences(rollbackDetector.skipLostSequences());
    Command.Begin.writeFields(log.startCommand(), submit);
    LeaderGroupState group = groups.addProposedGroup(submit.getGroup(), idHash);
    group.receivedNs = receivedNs;
    group.admittedNs = lane.getNowNs();
    group.startDeadlineNs = submit.getStartDeadlineNs();
    if (isRefused) {
      group.setFlag(Flag.REFUSED, true);
    } else {
      scheduler.acquireCapacity(group);
      credit.holdCheckedAmounts(group);
    }
    return group;
  }

  /** Returns the first failed check that no wait in a queue would pass. */
  private @Nullable Refusal findRefusal(SubmitView submit) {
    GroupView group = submit.getGroup();
    Refusal dateRefusal = tradeDates.findRefusal(group.id());
    if (dateRefusal != null) {
      return dateRefusal;
    }
    int account = group.getAccount();
    if (lane.isRevoked(submit.getTokenName(), account)) {
      return new Refusal(
          ErrorCode.FORBIDDEN,
          "token \"" + submit.getTokenName() + "\" is revoked, or does not cover the account");
    }
    if (killSwitches.isHalted(account)) {
      return HALTED;
    }
    if (lane.getNowNs() > submit.getStartDeadlineNs()) {
      return START_TIMEOUT;
    }
    if (!lane.hasDiskSpace()) {
      return DISK_FULL;
    }
    Refusal refusal = limits.checkGroup(group, submit.getDetails());
    refusal = refusal != null ? refusal : scheduler.findImmediateRefusal(group);
    refusal = refusal != null ? refusal : ReserveGate.findRefusal(context, venueLinks, group);
    return refusal != null ? refusal : credit.checkGroup(group, submit.getDetails());
  }
}
