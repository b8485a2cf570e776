package io.leglock.checker.rule;

import io.leglock.checker.fault.FaultPeriods;
import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import java.util.List;
import java.util.Set;

/**
 * P2 to P4 for a group that has begun: it is always found, and never refused after a lookup.
 * Without a fault it is neither refused nor pending for long.
 */
final class StartedGroupRules {
  /** These refusals precede the lookup of the ID. */
  private static final Set<String> ERRORS_WITHOUT_LOOKUP =
      Set.of("INVALID", "UNAUTHENTICATED", "FORBIDDEN");

  private final LockDeadlines deadlines;
  private final FaultPeriods faults;
  private final long toleranceMicros;

  StartedGroupRules(AuditSettings settings, LockDeadlines deadlines, FaultPeriods faults) {
    this.deadlines = deadlines;
    this.faults = faults;
    toleranceMicros = settings.clockToleranceMs() * 1000L;
  }

  void checkGroup(GroupRecords group, int shard, List<OrderLeg> legs, Findings findings) {
    for (Request request : group.requests()) {
      switch (request.result()) {
        case NOT_FOUND -> checkNotFound(group, request, findings);
        case PENDING -> checkPending(group, shard, legs, request, findings);
        case REFUSED -> checkRefusal(group, shard, legs, request, findings);
        default -> {}
      }
    }
  }

  private void checkNotFound(GroupRecords group, Request request, Findings findings) {
    if (!findings.getDetails().containsKey(Rule.OUTCOME_LOST) && isSentAfterStart(group, request)) {
      findings.add(
          Rule.START_LOST,
          "the request sent at "
              + request.sentMicros()
              + ", after the group had begun, got NOT_FOUND");
    }
  }

  private void checkPending(
      GroupRecords group, int shard, List<OrderLeg> legs, Request request, Findings findings) {
    long progressMicros = group.findFirstObservedMicros();
    for (VenueEvent event : group.events()) {
      if (event.hostMicros() <= request.answeredMicros()) {
        progressMicros = Math.max(progressMicros, event.hostMicros());
      }
    }
    long deadlineMicros =
        deadlines.computeNormalDeadline(progressMicros, /* venue= */ 0, VenueEvent.CLUSTER_TTL);
    for (VenueEvent event : group.events()) {
      deadlineMicros =
          Math.max(
              deadlineMicros,
              deadlines.computeNormalDeadline(progressMicros, event.venue(), event.ttlMs()));
    }
    if (request.sentMicros() > deadlineMicros
        && !faults.affectsShard(shard, request.sentMicros(), request.answeredMicros())
        && legs.stream()
            .noneMatch(
                leg ->
                    faults.affectsVenue(
                        leg.venue(), request.sentMicros(), request.answeredMicros()))) {
      findings.add(
          Rule.STALE_PENDING,
          "a request sent %d ms after the group's last progress got PENDING, with no fault active"
              .formatted((request.sentMicros() - progressMicros) / 1000));
    }
  }

  private void checkRefusal(
      GroupRecords group, int shard, List<OrderLeg> legs, Request request, Findings findings) {
    if (request.isSubmission()
        && isSentAfterStart(group, request)
        && request.legs().equals(legs)
        && (request.lookedUp() || !isLookupExcused(shard, request))) {
      findings.add(
          Rule.RESUBMISSION_REFUSED,
          "the submission sent at %d, after the group had begun, was refused %s"
              .formatted(
                  request.sentMicros(),
                  request.lookedUp() ? "after a lookup" : "with no fault active"));
    }
  }

  private boolean isLookupExcused(int shard, Request request) {
    return ERRORS_WITHOUT_LOOKUP.contains(request.reason())
        || (request.key().tradeDate() != null && request.reason().equals("TRADE_DATE_DROPPED"))
        || faults.affectsShard(shard, request.sentMicros(), request.answeredMicros());
  }

  /** One client has one clock, so its own requests are ordered with no tolerance. */
  private boolean isSentAfterStart(GroupRecords group, Request request) {
    for (Request other : group.requests()) {
      if (other.showsStart()
          && other.client() == request.client()
          && other.answeredMicros() < request.sentMicros()) {
        return true;
      }
    }
    return group.findFirstObservedMicros() + toleranceMicros < request.sentMicros();
  }
}
