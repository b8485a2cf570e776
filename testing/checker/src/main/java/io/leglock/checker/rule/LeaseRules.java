package io.leglock.checker.rule;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueLock;
import java.util.List;

/** COMMIT is decided within the TTL of every lock, on host clocks. No fault excuses it. */
final class LeaseRules {
  private final AuditSettings settings;
  private final long toleranceMicros;

  LeaseRules(AuditSettings settings) {
    this.settings = settings;
    toleranceMicros = (settings.clockToleranceMs() + settings.maxClockCorrectionMs()) * 1000L;
  }

  /** Returns whether the group has a lock and a decision time. */
  boolean checkGroup(GroupRecords group, List<VenueLock> locks, Findings findings) {
    long decidedMicros = Request.NO_TIME;
    for (Request request : group.requests()) {
      if (request.result() == Request.Result.COMMITTED) {
        decidedMicros = Math.max(decidedMicros, request.decidedMicros());
      }
    }
    if (decidedMicros == Request.NO_TIME) {
      return false;
    }
    for (VenueLock lock : locks) {
      long ageMicros = decidedMicros - lock.startMicros();
      long ttlMicros = settings.resolveTtlMicros(lock.venue(), lock.ttlMs());
      if (ageMicros > ttlMicros + toleranceMicros) {
        findings.add(
            Rule.LATE_DECISION,
            "COMMIT was decided %d us after the start of the lock at %s, whose TTL is %d ms"
                .formatted(ageMicros, Names.formatVenue(lock.venue()), ttlMicros / 1000));
      }
    }
    return !locks.isEmpty();
  }
}
