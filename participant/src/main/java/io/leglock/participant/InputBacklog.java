package io.leglock.participant;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a RESERVE has waited too long inside the venue to be worth a lock. Locking for
 * groups that then miss their lease takes more work than committing them, so without this an
 * overloaded venue would fall further behind; see journal/engine-overload.md.
 */
final class InputBacklog {
  private static final long MAX_NORMAL_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int TTL_TO_STANDING_DELAY_RATIO = 3;

  private long delayNs;
  private long ageNs;
  private long startNs;

  void recordDelay(long newDelayNs, long nowNs) {
    if (delayNs <= MAX_NORMAL_DELAY_NS) {
      startNs = nowNs;
    }
    delayNs = newDelayNs;
    ageNs = nowNs - startNs;
  }

  /** The backlog after a pause drains by itself, so for one TTL only expired leases are refused. */
  boolean isTooLate(long ttlNs) {
    return delayNs > (ageNs > ttlNs ? ttlNs / TTL_TO_STANDING_DELAY_RATIO : ttlNs);
  }
}
