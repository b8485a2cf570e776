package io.leglock.checker.rule;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.agrona.collections.Long2LongHashMap;

/**
 * P2 and P4: a group has one instance and one outcome, which equals the ledgers and stays visible.
 */
final class OutcomeRules {
  private final long toleranceMicros;

  OutcomeRules(AuditSettings settings) {
    toleranceMicros = settings.clockToleranceMs() * 1000L;
  }

  void checkGroup(GroupRecords group, List<OrderLeg> legs, Findings findings) {
    checkSingleInstance(group.events(), findings);
    checkConflicts(group, legs, findings);
    Request outcome = group.findFirstOutcome();
    if (outcome != null) {
      checkLedgers(outcome, group.events(), findings);
      if (group.requests().size() > 1) {
        checkLaterAnswers(outcome, group.requests(), findings);
      }
    }
  }

  private static void checkSingleInstance(List<VenueEvent> events, Findings findings) {
    long reservedLegs = 0;
    VenueEvent firstEvent = null;
    for (VenueEvent event : events) {
      if (event.sequence() >= 0) {
        if (firstEvent != null
            && (firstEvent.sequence() != event.sequence() || firstEvent.shard() != event.shard())) {
          findings.add(
              Rule.DUPLICATE_RESERVATION,
              "the ID ran as shard %d sequence %d and as shard %d sequence %d"
                  .formatted(
                      firstEvent.shard(), firstEvent.sequence(), event.shard(), event.sequence()));
        }
        firstEvent = event;
      }
      if (event.type() == VenueEvent.Type.RESERVED) {
        for (OrderLeg leg : event.legs()) {
          if ((reservedLegs & (1L << leg.index())) != 0) {
            findings.add(Rule.DUPLICATE_RESERVATION, leg + " was reserved more than once");
          }
          reservedLegs |= 1L << leg.index();
        }
      }
    }
  }

  private static void checkConflicts(GroupRecords group, List<OrderLeg> legs, Findings findings) {
    boolean hasOtherLegs = false;
    boolean hasConflict = false;
    boolean hasOutcome = false;
    for (Request request : group.requests()) {
      if (!request.isSubmission()) {
        continue;
      }
      if (request.legs().equals(legs)) {
        hasConflict |= request.result() == Request.Result.CONFLICT;
        hasOutcome |= request.hasOutcome();
      } else {
        hasOtherLegs = true;
        if (request.hasOutcome()) {
          findings.add(Rule.MISSED_CONFLICT, "submissions with different legs both got an outcome");
        }
      }
    }
    if (hasConflict && (hasOutcome || !hasOtherLegs)) {
      findings.add(Rule.FALSE_CONFLICT, "a submission with the group's own legs got CONFLICT");
    }
  }

  private static void checkLedgers(Request outcome, List<VenueEvent> events, Findings findings) {
    boolean isCommitted = outcome.result() == Request.Result.COMMITTED;
    boolean hasExecution = false;
    long recordedLegs = 0;
    for (VenueEvent event : events) {
      long eventLegs = 0;
      for (OrderLeg leg : event.legs()) {
        eventLegs |= 1L << leg.index();
      }
      recordedLegs |= eventLegs;
      if (event.type() == VenueEvent.Type.EXECUTED) {
        hasExecution = true;
        if (isCommitted && !areEquivalent(selectFills(outcome.fills(), eventLegs), event.fills())) {
          findings.add(
              Rule.FILL_MISMATCH,
              "the client got %s, but %s executed %s"
                  .formatted(
                      selectFills(outcome.fills(), eventLegs),
                      Names.formatVenue(event.venue()),
                      event.fills()));
        }
      }
    }
    if (isCommitted && !hasExecution) {
      findings.add(Rule.COMMIT_NOT_EXECUTED, "the client got COMMITTED, but no leg executed");
    } else if (!isCommitted && hasExecution) {
      findings.add(Rule.ABORT_EXECUTED, "the client got ABORTED, but a leg executed");
    } else {
      List<LegFill> extraFills = selectFills(outcome.fills(), isCommitted ? ~recordedLegs : -1L);
      if (!extraFills.isEmpty()) {
        findings.add(Rule.FILL_MISMATCH, "the client got " + extraFills + ", which no ledger has");
      }
    }
  }

  private void checkLaterAnswers(Request outcome, List<Request> requests, Findings findings) {
    // One client has one clock, so its own requests are ordered with no tolerance.
    Long2LongHashMap outcomeMicrosByClient = new Long2LongHashMap(Long.MAX_VALUE);
    for (Request request : requests) {
      if (request.hasOutcome()) {
        outcomeMicrosByClient.put(
            request.client(),
            Math.min(request.answeredMicros(), outcomeMicrosByClient.get(request.client())));
        if (request.result() != outcome.result()
            || !request.reason().equals(outcome.reason())
            || !areEquivalent(request.fills(), outcome.fills())) {
          findings.add(
              Rule.OUTCOME_CHANGED,
              "the outcome %s became %s".formatted(formatOutcome(outcome), formatOutcome(request)));
        }
      }
    }
    for (Request request : requests) {
      long knownMicros =
          Math.min(
              outcome.answeredMicros() + toleranceMicros,
              outcomeMicrosByClient.get(request.client()));
      boolean isPending = request.result() == Request.Result.PENDING;
      if (request.sentMicros() > knownMicros
          && (isPending || request.result() == Request.Result.NOT_FOUND)) {
        findings.add(
            isPending ? Rule.STATUS_REGRESSED : Rule.OUTCOME_LOST,
            "a request sent %d microseconds after the answer %s got %s"
                .formatted(
                    request.sentMicros() - outcome.answeredMicros(),
                    outcome.result(),
                    request.result()));
      }
    }
  }

  private static String formatOutcome(Request request) {
    return request.result()
        + " "
        + (request.fills().isEmpty() ? request.reason() : request.fills());
  }

  private static List<LegFill> selectFills(List<LegFill> fills, long legMask) {
    List<LegFill> selected = new ArrayList<>();
    for (LegFill fill : fills) {
      if ((legMask & (1L << fill.legIndex())) != 0) {
        selected.add(fill);
      }
    }
    return selected;
  }

  /** Fills are equivalent if each leg trades the same quantity at each price. */
  private static boolean areEquivalent(List<LegFill> first, List<LegFill> second) {
    return first.equals(second) || sumByLegAndPrice(first).equals(sumByLegAndPrice(second));
  }

  private static Set<LegFill> sumByLegAndPrice(List<LegFill> fills) {
    Map<LegFill, BigDecimal> quantities = new HashMap<>();
    for (LegFill fill : fills) {
      quantities.merge(
          new LegFill(fill.legIndex(), BigDecimal.ZERO, fill.price()),
          fill.quantity(),
          BigDecimal::add);
    }
    return quantities.entrySet().stream()
        .map(sum -> new LegFill(sum.getKey().legIndex(), sum.getValue(), sum.getKey().price()))
        .collect(Collectors.toSet());
  }
}
