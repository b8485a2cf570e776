package io.leglock.checker.rule;

import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.VenueLock;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * P1: the ledgers show the submitted legs executed once, in full and within limits, or not at all.
 */
final class AtomicityRules {
  private final LockDeadlines deadlines;

  AtomicityRules(LockDeadlines deadlines) {
    this.deadlines = deadlines;
  }

  /** Checks the ledgers, and returns the legs under which the group ran: none if nobody sent it. */
  List<OrderLeg> checkGroup(GroupRecords group, List<VenueLock> locks, Findings findings) {
    List<List<OrderLeg>> candidates = listCandidateLegs(group);
    if (candidates.isEmpty()) {
      if (group.findFirstObservedMicros() != Fault.NEVER) {
        findings.add(Rule.UNSENT_GROUP, "no history has a submission of this group");
      }
      return List.of();
    }
    // If one ID was sent with different legs and none was answered, the ledgers may match any.
    for (int index = 1; index < candidates.size(); index++) {
      Findings trial = new Findings();
      checkLegs(candidates.get(index), group.events(), locks, trial);
      if (trial.isEmpty()) {
        return candidates.get(index);
      }
    }
    checkLegs(candidates.get(0), group.events(), locks, findings);
    return candidates.get(0);
  }

  /** Returns the legs of the submissions that got an outcome, else no answer, else a refusal. */
  private static List<List<OrderLeg>> listCandidateLegs(GroupRecords group) {
    List<List<OrderLeg>> candidates = new ArrayList<>(1);
    int highestRank = 0;
    for (Request request : group.requests()) {
      int rank = request.hasOutcome() ? 2 : request.mayHaveStartedGroup() ? 1 : 0;
      if (!request.isSubmission() || rank < highestRank) {
        continue;
      }
      if (rank > highestRank) {
        highestRank = rank;
        candidates.clear();
      }
      if (!candidates.contains(request.legs())) {
        candidates.add(request.legs());
      }
    }
    return candidates;
  }

  private void checkLegs(
      List<OrderLeg> legs, List<VenueEvent> events, List<VenueLock> locks, Findings findings) {
    int[] executionCounts = new int[legs.size()];
    VenueEvent execution = null;
    VenueEvent release = null;
    BigDecimal netCost = BigDecimal.ZERO;
    BigDecimal maxNetCost = legs.isEmpty() ? null : legs.get(0).maxNetCost();
    for (VenueEvent event : events) {
      boolean isExecution = event.type() == VenueEvent.Type.EXECUTED;
      if (isExecution) {
        execution = event;
        checkLockExists(event, locks, findings);
      } else if (event.type().endsLock()) {
        release = event;
      }
      for (OrderLeg recorded : event.legs()) {
        if (recorded.index() >= legs.size()) {
          findings.add(
              Rule.WRONG_LEG,
              "the ledger has " + recorded + ", but the group has " + legs.size() + " legs");
          continue;
        }
        OrderLeg submitted = legs.get(recorded.index());
        if (!recorded.isSameOrder(submitted)) {
          findings.add(
              Rule.WRONG_LEG, "the ledger has " + recorded + ", but the client sent " + submitted);
        }
        if (isExecution) {
          executionCounts[recorded.index()]++;
          checkFills(submitted, event.fills(), findings);
          netCost =
              maxNetCost == null ? netCost : netCost.add(computeCost(recorded, event.fills()));
        }
      }
    }
    if (execution == null) {
      return;
    }
    if (release != null) {
      findings.add(
          Rule.EXECUTION_WITH_RELEASE,
          "%s executed, but the lock at %s is %s"
              .formatted(
                  Names.formatVenue(execution.venue()),
                  Names.formatVenue(release.venue()),
                  release.type()));
    }
    for (OrderLeg leg : legs) {
      checkExecutionCount(leg, executionCounts[leg.index()], locks, findings);
    }
    if (maxNetCost != null
        && IntStream.of(executionCounts).allMatch(count -> count == 1)
        && netCost.compareTo(maxNetCost) > 0) {
      findings.add(
          Rule.NET_LIMIT_EXCEEDED,
          "the fills cost %s, but maxNetCost is %s"
              .formatted(netCost.toPlainString(), maxNetCost.toPlainString()));
    }
  }

  private static BigDecimal computeCost(OrderLeg recorded, List<LegFill> fills) {
    BigDecimal amount = BigDecimal.ZERO;
    for (LegFill fill : fills) {
      if (fill.legIndex() == recorded.index()) {
        amount = amount.add(fill.quantity().multiply(fill.price()));
      }
    }
    return (recorded.buy() ? amount : amount.negate()).multiply(recorded.multiplier());
  }

  /** A venue that lost its disk regains committed fills by replay, without their RESERVED event. */
  private void checkLockExists(VenueEvent execution, List<VenueLock> locks, Findings findings) {
    if (VenueLock.findLock(locks, execution.venue()) == null
        && !deadlines.hasLostDisk(execution.venue(), execution.hostMicros())) {
      findings.add(
          Rule.EXECUTION_WITHOUT_LOCK,
          Names.formatVenue(execution.venue())
              + " executed with no RESERVED event and no recorded disk loss");
    }
  }

  private static void checkExecutionCount(
      OrderLeg leg, int count, List<VenueLock> locks, Findings findings) {
    if (count > 1) {
      findings.add(Rule.DUPLICATE_EXECUTION, leg + " executed " + count + " times");
    } else if (count == 0) {
      // A leg that is still locked can yet execute. P3 decides whether it may still be locked.
      VenueLock lock = VenueLock.findLock(locks, leg.venue());
      if (lock == null || !lock.isOpen() || lock.executed()) {
        findings.add(Rule.PARTIAL_EXECUTION, leg + " did not execute, but another leg did");
      }
    }
  }

  private static void checkFills(OrderLeg leg, List<LegFill> fills, Findings findings) {
    BigDecimal filledQuantity = BigDecimal.ZERO;
    for (LegFill fill : fills) {
      if (fill.legIndex() != leg.index()) {
        continue;
      }
      filledQuantity = filledQuantity.add(fill.quantity());
      if (fill.quantity().signum() <= 0 || fill.quantity().compareTo(leg.quantity()) > 0) {
        findings.add(Rule.WRONG_QUANTITY, leg + " has a fill of quantity " + fill.quantity());
      }
      int comparison = fill.price().compareTo(leg.limitPrice());
      if (leg.buy() ? comparison > 0 : comparison < 0) {
        findings.add(Rule.LIMIT_EXCEEDED, leg + " traded at " + fill.price().toPlainString());
      }
    }
    if (filledQuantity.compareTo(leg.quantity()) != 0) {
      findings.add(Rule.WRONG_QUANTITY, leg + " traded a quantity of " + filledQuantity);
    }
  }
}
