package io.leglock.checker.rule;

import io.leglock.checker.fault.FaultPeriods;
import io.leglock.checker.fault.LockDeadlines;
import io.leglock.checker.model.GroupRecords;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import io.leglock.checker.model.VenueLock;
import io.leglock.checker.result.LedgerCoverage;
import java.util.List;

/** Records how far each ledger reaches, and how far the other ledgers show that it should. */
final class CoverageRecorder {
  private final FaultPeriods faults;

  CoverageRecorder(FaultPeriods faults) {
    this.faults = faults;
  }

  void recordGroup(
      GroupRecords group,
      int shard,
      List<OrderLeg> legs,
      List<VenueLock> locks,
      LedgerCoverage coverage) {
    boolean isRejected = false;
    for (VenueEvent event : group.events()) {
      coverage.addEvent(event);
      isRejected |= event.type() == VenueEvent.Type.REJECTED;
    }
    Request outcome = group.findFirstOutcome();
    // After a rejection, RELEASE can overtake RESERVE, which leaves no event.
    if (locks.isEmpty()
        || isRejected
        || (outcome != null && outcome.reason().equals("THROTTLED"))) {
      return;
    }
    long startMicros = VenueLock.findFirstStartMicros(locks);
    long endMicros = startMicros + LockDeadlines.RECOVERY_MICROS;
    for (OrderLeg leg : legs) {
      if (VenueLock.findLock(locks, leg.venue()) == null
          && !faults.affectsShard(shard, startMicros, endMicros)
          && !faults.affectsVenue(leg.venue(), startMicros, endMicros)) {
        coverage.expectEvent(leg.venue(), startMicros);
      }
    }
  }
}
