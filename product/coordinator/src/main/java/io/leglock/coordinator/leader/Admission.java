package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Flag;
import io.leglock.coordinator.leader.Attempt.Time;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Submit;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Takes a submitted group to its BEGIN, or refuses it before anything is logged or sent.
 *
 * <p>An ID is begun once ever. A leader has applied every entry of earlier terms, so each ID in the
 * log is either in the archive, which the caller has searched, or among the attempts. An ID that is
 * not in the log can belong to a waiting submission.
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
  private final Attempts attempts;
  private final VenueLinks venueLinks;
  private final LeaderMetrics metrics;
  private final RatePermits ratePermits;
  private final RollbackDetector rollbackDetector;
  private final RefusalSender refusalSender;
  private final FloodDetector floodDetector = new FloodDetector();
  private final StartScheduler scheduler;
  private final Encoder groupBytes = new Encoder();

  /** The submissions that wait in a queue or for a rate permit. */
  private final Map<GroupId, Submission> waitingById = new LinkedHashMap<>();

  private boolean suspended;

  Admission(
      ShardContext context,
      CommandLog log,
      Attempts attempts,
      VenueLinks venueLinks,
      RatePermits ratePermits,
      RollbackDetector rollbackDetector,
      KillSwitches killSwitches,
      TradeDateAdmission tradeDates,
      LeaderMetrics metrics) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.killSwitches = killSwitches;
    this.tradeDates = tradeDates;
    this.attempts = attempts;
    this.scheduler =
        new StartScheduler(
            context,
            new ShardResource(context, log, attempts, rollbackDetector),
            venueLinks,
            floodDetector,
            this::onWaitEnd);
    this.venueLinks = venueLinks;
    this.metrics = metrics;
    this.ratePermits = ratePermits;
    this.rollbackDetector = rollbackDetector;
    this.refusalSender = new RefusalSender(context);
  }

  void submitGroup(Requester requester, Submit submit) {
    submitGroup(requester, submit, ratePermits.isLimited(submit.group().id().account()));
  }

  private void submitGroup(Requester requester, Submit submit, boolean needsPermit) {
    Attempt attempt = attempts.findById(submit.group().id());
    Submission waiting = waitingById.get(submit.group().id());
    if (attempt != null) {
      boolean hasBegun = attempt.hasFlag(Flag.BEGUN);
      if (checkResubmission(
          requester, submit, attempt.getGroup(), hasBegun, attempt.listRequesters())) {
        attempt.addRequester(requester);
      }
    } else if (waiting == null) {
      admitNewGroup(requester, submit, needsPermit);
    } else if (checkResubmission(requester, submit, waiting.group, false, waiting.requesters)) {
      waiting.addRequester(requester, submit);
    }
  }

  /**
   * Returns whether {@code requester} may wait for the {@code known} group, and else answers it.
   */
  private boolean checkResubmission(
      Requester requester,
      Submit submit,
      Group known,
      boolean hasBegun,
      List<Requester> requesters) {
    if (!lane.getPolicy().markets().haveSameTerms(known, submit.group())) {
      answerDifferentLegs(requester, known.id(), hasBegun);
      return false;
    }
    if (requesters.size() >= MAX_REQUESTERS_PER_GROUP) {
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

  void onAbort(Attempt attempt, AbortReason reason) {
    if (reason.code() == AbortCode.NO_LIQUIDITY) {
      floodDetector.countNoLiquidityAbort(attempt.getId().account());
    }
  }

  /** {@code tickDelayNs} is how late the leader's timer ran. */
  void poll(long tickDelayNs) {
    floodDetector.poll(lane.getNowNs());
    scheduler.poll(tickDelayNs);
  }

  private void admitNewGroup(Requester requester, Submit submit, boolean needsPermit) {
    if (suspended) {
      redirectRequester(requester);
      return;
    }
    floodDetector.countRequest(submit.group().id().account());
    Refusal refusal = findRefusal(submit.group(), submit.submitter(), submit.startDeadlineNs());
    StartQueue queue = refusal == null ? scheduler.findQueue(submit.group()) : null;
    if (queue != null) {
      refusal = scheduler.requestEntry(queue);
    }
    Submission submission = new Submission(requester, submit, lane.getNowNs());
    if (refusal != null) {
      refuseSubmission(submission, refusal);
    } else if (needsPermit) {
      waitingById.put(submit.group().id(), submission);
      ratePermits.requestPermit(
          submit.group().id().account(), result -> onPermitResult(submission, result));
    } else if (queue != null) {
      metrics.countQueuedGroup();
      waitingById.put(submit.group().id(), submission);
      scheduler.enqueueSubmission(queue, submission);
    } else {
      scheduler.acquireCapacity(proposeBegin(submission));
    }
  }

  private void onPermitResult(Submission submission, @Nullable Refusal refusal) {
    waitingById.remove(submission.group.id());
    if (refusal != null) {
      refuseSubmission(submission, refusal);
      return;
    }
    // The submission has kept the ID out of the archive, but every other check may now fail.
    submission.forEachRequest(
        (requester, submit) -> submitGroup(requester, submit, /* needsPermit= */ false));
  }

  /** Begins, refuses or redirects a submission that has left its queue. */
  private void onWaitEnd(Submission submission, @Nullable Refusal shortage) {
    waitingById.remove(submission.group.id());
    if (suspended) {
      submission.requesters.forEach(this::redirectRequester);
      return;
    }
    Refusal refusal =
        shortage != null
            ? shortage
            : findRefusal(submission.group, submission.submitter, submission.startDeadlineNs);
    if (refusal == null) {
      scheduler.acquireCapacity(proposeBegin(submission));
    } else {
      refuseSubmission(submission, refusal);
    }
  }

  /**
   * For a client that needs an outcome this logs an abort instead, which also stops any earlier
   * request that is still on its way.
   */
  private void refuseSubmission(Submission submission, Refusal refusal) {
    if (submission.needsOutcome && canLogAbort(submission.group)) {
      proposeBegin(submission).setFlag(Flag.REFUSED, true);
    } else {
      // Another call has its own token and deadline.
      submission.forEachRequest(
          (requester, submit) -> {
            if (submit.submitter().equals(submission.submitter)) {
              refuseRequest(requester, submission.group, refusal);
            } else {
              submitGroup(requester, submit);
            }
          });
    }
  }

  /** While a venue is unverified, the ID may have an outcome that a rollback lost. */
  private boolean canLogAbort(Group group) {
    return attempts.size() < ShardState.MAX_OPEN_GROUPS
        && rollbackDetector.canTrustLookup(group)
        && tradeDates.findRefusal(group.id()) == null
        && lane.hasDiskSpace()
        && !context.archive().isBacklogged();
  }

  private void refuseRequest(Requester requester, Group group, Refusal refusal) {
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

  private Attempt proposeBegin(Submission submission) {
    tradeDates.onBeginProposed(submission.group.id());
    attempts.skipSequences(rollbackDetector.skipLostSequences());
    Encoded<Group> group = groupBytes.clear().write(submission.group).toEncoded();
    log.append(new Command.Begin(group, Encoded.of(submission.submitter)));
    Attempt attempt = attempts.addProposedGroup(submission.group, group);
    attempt.setTimeNs(Time.RECEIVED, submission.receivedNs);
    attempt.setTimeNs(Time.ADMITTED, lane.getNowNs());
    attempt.setTimeNs(Time.START_DEADLINE, submission.startDeadlineNs);
    submission.requesters.forEach(attempt::addRequester);
    return attempt;
  }

  /** Returns the first failed check that no wait would pass. */
  private @Nullable Refusal findRefusal(Group group, Submitter submitter, long startDeadlineNs) {
    Refusal dateRefusal = tradeDates.findRefusal(group.id());
    if (dateRefusal != null) {
      return dateRefusal;
    }
    int account = group.id().account();
    if (lane.isRevoked(submitter.tokenName(), account)) {
      return new Refusal(
          ErrorCode.FORBIDDEN,
          "token \"" + submitter.tokenName() + "\" is revoked, or does not cover the account");
    }
    if (killSwitches.isHalted(account)) {
      return HALTED;
    }
    if (lane.getNowNs() > startDeadlineNs) {
      return START_TIMEOUT;
    }
    if (!lane.hasDiskSpace()) {
      return DISK_FULL;
    }
    Refusal refusal = PreTradeLimits.checkGroup(group, submitter.details(), lane.getPolicy());
    return refusal != null ? refusal : scheduler.findOutage(group);
  }
}
