package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.leader.Attempt.Proposal;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Submit;
import org.jspecify.annotations.Nullable;

/**
 * Takes a submitted group to its BEGIN, or refuses it before anything is logged or sent.
 *
 * <p>An ID is begun once ever. A leader has applied every entry of earlier terms, so each ID in the
 * log is either in the archive, which the caller has searched, or among the attempts.
 */
final class Admission {
  private static final int MAX_REQUESTERS_PER_GROUP = 64;
  private static final Refusal HALTED = new Refusal(ErrorCode.HALTED, "the kill switch is on");
  private static final Refusal START_TIMEOUT =
      new Refusal(ErrorCode.START_TIMEOUT, "timeoutMs passed before the group could start");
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
  private boolean suspended;

  Admission(
      ShardContext context,
      CommandLog log,
      Attempts attempts,
      VenueLinks venueLinks,
      RatePermits ratePermits,
      RollbackDetector rollbackDetector,
      TradeDateAdmission tradeDates,
      LeaderMetrics metrics) {
    this.context = context;
    this.lane = context.lane();
    this.log = log;
    this.killSwitches = new KillSwitches(context, log);
    this.tradeDates = tradeDates;
    this.attempts = attempts;
    this.venueLinks = venueLinks;
    this.scheduler =
        new StartScheduler(context, log, attempts, venueLinks, floodDetector, this::onWaitEnd);
    this.metrics = metrics;
    this.ratePermits = ratePermits;
    this.rollbackDetector = rollbackDetector;
    this.refusalSender = new RefusalSender(context);
  }

  void submitGroup(Requester requester, Submit submit) {
    submitGroup(requester, submit, ratePermits.isLimited(submit.group().id().account()));
  }

  private void submitGroup(Requester requester, Submit submit, boolean needsPermit) {
    Attempt known = attempts.findById(submit.group().id());
    if (known == null) {
      admitNewGroup(requester, submit, needsPermit);
    } else if (!lane.getPolicy().markets().haveSameTerms(known.group, submit.group())) {
      answerDifferentLegs(requester, known);
    } else if (known.requesters.size() < MAX_REQUESTERS_PER_GROUP) {
      known.requesters.add(requester);
      known.needsOutcome |= submit.needsOutcome();
    } else {
      requester.sendError(
          ErrorCode.UNKNOWN, MAX_REQUESTERS_PER_GROUP + " requests already wait for this group");
    }
  }

  /** Until its BEGIN is applied, an attempt can be refused or lost, which leaves its ID unused. */
  private void answerDifferentLegs(Requester requester, Attempt known) {
    if (known.hasBegun()) {
      requester.sendConflict(known.group.id());
    } else {
      String detail = "id \"" + known.group.id().text() + "\" is being started with different legs";
      // The earlier submission may still trade, so this refusal claims no lookup.
      refuseWithoutLookup(requester, new Refusal(ErrorCode.OVERLOADED, detail));
    }
  }

  void setHalted(Requester requester, HaltRequest request) {
    killSwitches.setHalted(requester, request);
  }

  /** While admission is suspended, clients keep their new groups for the next leader. */
  void setSuspended(boolean suspended) {
    this.suspended = suspended;
    if (suspended) {
      scheduler.endAllWaits();
    }
  }

  void onOutcome(Group group, Outcome outcome) {
    AbortReason reason = outcome.abortReason();
    if (reason != null && reason.code() == AbortCode.NO_LIQUIDITY) {
      floodDetector.countNoLiquidityAbort(group.id().account());
    }
  }

  /** {@code tickDelayNs} is how late the leader's timer ran. */
  void poll(long tickDelayNs) {
    floodDetector.poll(lane.getNowNs());
    scheduler.poll(tickDelayNs);
  }

  /** Checks the group before it has any state, so that a refusal costs only its reply. */
  private void admitNewGroup(Requester requester, Submit submit, boolean needsPermit) {
    if (suspended) {
      redirectRequester(requester);
      return;
    }
    floodDetector.countRequest(submit.group().id().account());
    Refusal refusal = findRefusal(submit.group(), submit.startDeadlineNs());
    StartQueue queue = refusal == null ? scheduler.findQueue(submit.group()) : null;
    if (queue != null) {
      refusal = scheduler.requestEntry(queue);
    }
    if (refusal != null && !submit.needsOutcome()) {
      refuseRequest(requester, submit.group(), refusal);
      return;
    }
    Attempt attempt = new Attempt(submit.group(), venueLinks);
    attempt.receivedNs = lane.getNowNs();
    attempt.startDeadlineNs = submit.startDeadlineNs();
    attempt.requesters.add(requester);
    attempt.needsOutcome = submit.needsOutcome();
    attempt.submitter = submit.submitter();
    attempts.add(attempt);
    if (refusal != null) {
      refuseAttempt(attempt, refusal);
    } else if (needsPermit) {
      ratePermits.requestPermit(
          submit.group().id().account(), result -> onPermitResult(attempt, submit, result));
    } else if (queue != null) {
      metrics.countQueuedGroup();
      scheduler.enqueueAttempt(queue, attempt);
    } else {
      proposeBegin(attempt);
    }
  }

  private void onPermitResult(Attempt attempt, Submit submit, @Nullable Refusal refusal) {
    if (refusal != null) {
      refuseAttempt(attempt, refusal);
      return;
    }
    // The attempt has kept the ID out of the archive, but every other check may now fail.
    attempts.remove(attempt);
    attempt.requesters.forEach(
        requester -> submitGroup(requester, submit, /* needsPermit= */ false));
  }

  /** Begins, refuses or redirects an attempt that has left its queue. */
  private void onWaitEnd(Attempt attempt, @Nullable Refusal shortage) {
    if (suspended) {
      attempts.remove(attempt);
      redirectRequesters(attempt);
      return;
    }
    Refusal refusal =
        shortage != null ? shortage : findRefusal(attempt.group, attempt.startDeadlineNs);
    if (refusal == null) {
      proposeBegin(attempt);
    } else {
      refuseAttempt(attempt, refusal);
    }
  }

  /**
   * Refuses an attempt that was never proposed. For a client that needs an outcome it logs an abort
   * instead, which also stops any earlier request that is still on its way. Without a verified
   * venue the ID may have an outcome that a rollback lost.
   */
  private void refuseAttempt(Attempt attempt, Refusal refusal) {
    boolean canLog =
        attempts.size() <= ShardState.MAX_OPEN_GROUPS
            && rollbackDetector.hasVerifiedVenue(attempt.group)
            && tradeDates.findRefusal(attempt.group.id()) == null
            && lane.hasDiskSpace()
            && !context.archive().isBacklogged();
    if (attempt.needsOutcome && canLog) {
      attempt.isRefused = true;
      appendBegin(attempt);
    } else {
      attempts.remove(attempt);
      attempt.requesters.forEach(requester -> refuseRequest(requester, attempt.group, refusal));
    }
  }

  private void refuseRequest(Requester requester, Group group, Refusal refusal) {
    if (refusal.code() != ErrorCode.TRADE_DATE_DROPPED
        && rollbackDetector.hasVerifiedVenue(group)) {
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
    setSuspended(true);
    refusalSender.drainRequesters().forEach(this::redirectRequester);
  }

  /** Tells the clients of an attempt that was never proposed to find the next leader. */
  void redirectRequesters(Attempt attempt) {
    attempt.requesters.forEach(this::redirectRequester);
  }

  private void redirectRequester(Requester requester) {
    requester.sendReply(new Redirect(requester.requestId(), context.shard(), -1));
  }

  private void proposeBegin(Attempt attempt) {
    scheduler.acquireCapacity(attempt);
    appendBegin(attempt);
  }

  private void appendBegin(Attempt attempt) {
    attempt.admittedNs = lane.getNowNs();
    attempt.proposal = Proposal.BEGIN;
    tradeDates.onBeginProposed(attempt.group.id());
    rollbackDetector.skipLostSequences();
    log.append(new Command.Begin(Encoded.of(attempt.group), Encoded.of(attempt.submitter)));
  }

  /** Returns the first failed check that no wait would pass. */
  private @Nullable Refusal findRefusal(Group group, long startDeadlineNs) {
    Refusal dateRefusal = tradeDates.findRefusal(group.id());
    if (dateRefusal != null) {
      return dateRefusal;
    }
    int account = group.id().account();
    if (killSwitches.isHalted(account)) {
      return HALTED;
    }
    if (lane.getNowNs() > startDeadlineNs) {
      return START_TIMEOUT;
    }
    if (!lane.hasDiskSpace()) {
      return DISK_FULL;
    }
    Refusal refusal = PreTradeLimits.checkGroup(group, lane.getPolicy());
    return refusal != null ? refusal : scheduler.findOutage(group);
  }
}
