package io.leglock.simulation.fault;

import java.util.Locale;

/** The faults that {@link Faults} injects. */
public enum FaultKind {
  CRASH,
  CRASH_COORDINATORS,
  GRACEFUL_RESTART,
  OLD_DISK,
  EMPTY_DISK,
  ARCHIVE_DAMAGE,
  LOG_DAMAGE,
  PAUSE,
  ISOLATION,
  PARTITION,
  MESSAGE_FAULT,
  CONNECTION_RESET,
  DISK_STALL,
  SLOW_DISK,
  DISK_FULL,
  CLOCK_STEP,
  CLOCK_DRIFT,
  VENUE_SETTINGS,
  MEMBERSHIP_CHANGE;

  /** Returns the name under which injections are counted. */
  public String getEventName() {
    return "fault_" + name().toLowerCase(Locale.ROOT);
  }
}
