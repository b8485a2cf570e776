package io.leglock.simulation.invariant;

import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks each result that a client receives against all earlier ones. */
public final class ClientInvariants {
  private final History history;
  private final Scheduler scheduler;

  public ClientInvariants(History history, Scheduler scheduler) {
    this.history = history;
    this.scheduler = scheduler;
  }

  /** Records a submission that starts now, and returns the check of its result. */
  public Consumer<GroupResult> startSubmit(int client, Group submitted) {
    GroupHistory group = history.addGroup(submitted);
    if (!group.group.equals(submitted)) {
      return result ->
          history.checkGroup(
              result.outcome() == null,
              Invariant.SINGLE_ATTEMPT,
              group,
              "an ID reused with other legs got an outcome");
    }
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
      if (result.outcome() != null && !result.replayed()) {
        history.checkGroup(
            ++group.originalResultCount == 1,
            Invariant.SINGLE_ATTEMPT,
            group,
            "two submissions were each told that they began the group");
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
            group.firstOutcomeReportNs >= startNs && !group.clientsWithOutcome.contains(client),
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

  /** Returns whether {@code result} is an outcome, or a drop that an operator asked for. */
  public boolean isOutcomeOrPermittedDrop(GroupResult result) {
    return result.outcome() != null
        || (result.errorCode() == ErrorCode.TRADE_DATE_DROPPED
            && history.mayBeDropped(history.getGroup(result.id())));
  }

  public boolean hasBegun(GroupId id) {
    return history.getGroup(id).key != null;
  }

  private void recordOutcome(int client, GroupHistory group, @Nullable Outcome outcome) {
    if (outcome != null) {
      history.checkGroup(
          group.outcome != null,
          Invariant.DURABILITY,
          group,
          "reported before any replica archived it");
      history.recordOutcome(group, outcome);
      group.clientsWithOutcome.add(client);
      group.firstOutcomeReportNs = Math.min(group.firstOutcomeReportNs, scheduler.getNowNs());
    }
  }
}
