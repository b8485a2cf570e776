package io.leglock.simulation.invariant;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.ForwardedRequest;
import io.leglock.protocol.message.client.Submit;
import io.leglock.simulation.runtime.MessageObserver;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks each result that a client receives against all earlier ones. */
public final class ClientInvariants implements MessageObserver {
  /** Covers the wake-up of the client's thread. */
  private static final long DEADLINE_TOLERANCE_NS = Scheduler.MILLISECOND_NS;

  /** The clocks of two processes drift apart by at most 1 part in this many. */
  private static final int DRIFT_DIVISOR = 1_000;

  private final History history;
  private final Scheduler scheduler;
  private boolean checksStartDeadlines = true;

  public ClientInvariants(History history, Scheduler scheduler) {
    this.history = history;
    this.scheduler = scheduler;
  }

  /** Records a submission that starts now, and returns the check of its result. */
  public Consumer<GroupResult> startSubmit(
      int client, Group submitted, String tag, long startTimeoutNs) {
    GroupHistory group = addSubmission(submitted, startTimeoutNs);
    if (!group.group.equals(submitted)) {
      return result ->
          history.checkGroup(
              result.outcome() == null,
              Invariant.SINGLE_INSTANCE,
              group,
              "an ID reused with other legs got an outcome");
    }
    group.submitCount++;
    group.submittedTags.add(tag);
    group.unrefusedSubmitCount++;
    boolean hadBegun = group.key != null;
    return result -> {
      history.checkGroup(
          !(hadBegun && result.lookedUp()),
          Invariant.REFUSAL,
          group,
          "refused after a lookup, although it had begun");
      if (result.status() == GroupStatus.REFUSED || result.status() == GroupStatus.REJECTED) {
        group.unrefusedSubmitCount--;
        history.checkRefusal(group);
      }
      history.checkGroup(
          !result.replayed() || group.submitCount > 1,
          Invariant.SINGLE_INSTANCE,
          group,
          "the only submission was told that another began the group");
      if (result.outcome() != null && !result.replayed()) {
        history.checkGroup(
            ++group.originalResultCount == 1,
            Invariant.SINGLE_INSTANCE,
            group,
            "two submissions were each told that they began the group");
        history.checkGroup(
            result.tag().equals(tag),
            Invariant.SINGLE_INSTANCE,
            group,
            "began with the tag \"" + tag + "\", but its outcome has \"" + result.tag() + '"');
      }
      recordOutcome(client, group, result.outcome());
    };
  }

  /** Records a status read that starts now, and returns the check of its result. */
  public Consumer<GroupResult> startStatusRead(int client, GroupId id) {
    GroupHistory group = history.getGroup(id);
    long startNs = scheduler.getNowNs();
    return result -> {
      boolean isNotFound = result.status() == GroupStatus.NOT_FOUND;
      if (isNotFound || result.status() == GroupStatus.PENDING) {
        history.checkGroup(
            group.firstOutcomeReportNs >= startNs && group.countOutcomeReports(client) == 0,
            Invariant.MONOTONIC_STATUS,
            group,
            result.status() + " follows an outcome");
        history.checkGroup(
            !isNotFound || group.firstPendingReportNs >= startNs,
            Invariant.MONOTONIC_STATUS,
            group,
            "NOT_FOUND follows PENDING");
      }
      if (result.status() == GroupStatus.PENDING) {
        group.firstPendingReportNs = Math.min(group.firstPendingReportNs, scheduler.getNowNs());
      }
      recordOutcome(client, group, result.outcome());
    };
  }

  /** Like {@link #startSubmit}, after the revocation of the client's token has completed. */
  public Consumer<GroupResult> startRevokedSubmit(Group submitted, long startTimeoutNs) {
    // Since it counts as refused, the group must not begin unless another client submits it.
    GroupHistory group = addSubmission(submitted, startTimeoutNs);
    return result -> checkRevokedResult(group, result);
  }

  /**
   * Like {@link #startStatusRead}, after the revocation of the client's token has completed. A call
   * from before the revocation can still get its outcome, and the client then reports that outcome
   * for its open reads too.
   */
  public Consumer<GroupResult> startRevokedRead(int client, GroupId id) {
    GroupHistory group = history.getGroup(id);
    int initialReportCount = group.countOutcomeReports(client);
    return result -> {
      if (result.outcome() != null && group.countOutcomeReports(client) > initialReportCount) {
        history.recordOutcome(group, result.outcome());
      } else {
        checkRevokedResult(group, result);
      }
    };
  }

  /** A clock that leaves its drift bound voids the conversion of deadlines. */
  public void excuseStartDeadlines() {
    checksStartDeadlines = false;
  }

  @Override
  public void onSend(Address sender, Message body, long localNs) {}

  /** No hop may give a submission more time than its caller did. */
  @Override
  public void onDelivery(Address origin, Address receiver, Message body, long localNs) {
    Message request = body instanceof ForwardedRequest forwarded ? forwarded.body() : body;
    if (checksStartDeadlines && request instanceof Submit submit) {
      GroupHistory group = history.getGroup(submit.group().id());
      long remainingNs = submit.startDeadlineNs() - localNs;
      long allowedNs = Math.max(0, group.lastStartDeadlineNs - scheduler.getNowNs());
      history.checkGroup(
          remainingNs <= allowedNs + allowedNs / DRIFT_DIVISOR + DEADLINE_TOLERANCE_NS,
          Invariant.START_DEADLINE,
          group,
          "a submission reached " + receiver + " with " + remainingNs + " ns left");
    }
  }

  /** Returns whether {@code result} is an outcome, or a drop that an operator asked for. */
  public boolean isOutcomeOrPermittedDrop(GroupResult result) {
    return result.outcome() != null
        || (result.errorCode() == ErrorCode.TRADE_DATE_DROPPED
            && history.mayBeDropped(history.getGroup(result.id())));
  }

  public boolean hasBegun(GroupId id) {
    return history.getGroup(id).key != null;
  }

  private void checkRevokedResult(GroupHistory group, GroupResult result) {
    history.checkGroup(
        result.outcome() == null && result.status() != GroupStatus.PENDING,
        Invariant.REVOCATION,
        group,
        "a revoked token got " + result.status());
  }

  private GroupHistory addSubmission(Group submitted, long startTimeoutNs) {
    GroupHistory group = history.addGroup(submitted);
    group.lastStartDeadlineNs =
        Math.max(group.lastStartDeadlineNs, scheduler.getNowNs() + startTimeoutNs);
    return group;
  }

  void recordOutcome(int client, GroupHistory group, @Nullable Outcome outcome) {
    if (outcome != null) {
      history.checkGroup(
          group.outcome != null,
          Invariant.DURABILITY,
          group,
          "reported before any replica archived it");
      history.checkGroup(
          outcome.getTag().isEmpty() || group.submittedTags.contains(outcome.getTag()),
          Invariant.SINGLE_INSTANCE,
          group,
          "no submission had the tag of its outcome");
      history.recordOutcome(group, outcome);
      group.outcomeCountsByClient.merge(client, 1, Integer::sum);
      group.firstOutcomeReportNs = Math.min(group.firstOutcomeReportNs, scheduler.getNowNs());
    }
  }
}
