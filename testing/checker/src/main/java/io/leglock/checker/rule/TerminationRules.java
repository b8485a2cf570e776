package io.leglock.checker.rule;

import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.VenueLock;
import java.util.ArrayList;
import java.util.List;

/** P3: every lock ends within TTL + 2 s, or within 2 s of the contact that its venue needs. */
final class TerminationRules {
  private final LockDeadlines deadlines;

  TerminationRules(LockDeadlines deadlines) {
    this.deadlines = deadlines;
  }

  /** Returns the late locks that the recorded faults excuse. */
  List<VenueLock> checkGroup(
      GroupRecords group, List<OrderLeg> legs, List<VenueLock> locks, Findings findings) {
    long startMicros = VenueLock.findFirstStartMicros(locks);
    List<VenueLock> excusedLocks = new ArrayList<>();
    for (VenueLock lock : locks) {
      if (lock.endMicros()
          <= deadlines.computeNormalDeadline(startMicros, lock.venue(), lock.ttlMs())) {
        continue;
      }
      long deadlineMicros = deadlines.computeExtendedDeadline(group, legs, lock, startMicros);
      String subject = "the lock at " + Names.formatVenue(lock.venue());
      if (lock.endMicros() <= deadlineMicros) {
        excusedLocks.add(lock);
      } else if (lock.isOpen()) {
        findings.add(Rule.OPEN_LOCK, subject + " has no final event");
        if (group.events().stream().anyMatch(event -> event.type() == VenueEvent.Type.EXECUTED)) {
          findings.add(Rule.PARTIAL_EXECUTION, subject + " did not execute, but another leg did");
        }
      } else {
        findings.add(
            Rule.LATE_LOCK,
            "%s ended %d ms after the first RESERVED event: the limit was %d ms"
                .formatted(
                    subject,
                    (lock.endMicros() - startMicros) / 1000,
                    (deadlineMicros - startMicros) / 1000));
      }
    }
    return excusedLocks;
  }
}
