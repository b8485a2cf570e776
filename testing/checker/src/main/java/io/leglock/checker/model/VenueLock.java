package io.leglock.checker.model;

import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One venue's lock for one group.
 *
 * @param endMicros {@link Fault#NEVER} if a reserved leg has no final event
 * @param ttlMs as in {@link VenueEvent}
 */
public record VenueLock(
    int venue, long lots, long startMicros, long endMicros, boolean executed, int ttlMs) {
  public boolean isOpen() {
    return endMicros == Fault.NEVER;
  }

  public static List<VenueLock> listLocks(List<VenueEvent> events) {
    List<VenueLock> locks = new ArrayList<>(4);
    for (VenueEvent event : events) {
      if (event.type() == VenueEvent.Type.RESERVED && findLock(locks, event.venue()) == null) {
        locks.add(createLock(event.venue(), events));
      }
    }
    return locks;
  }

  public static @Nullable VenueLock findLock(List<VenueLock> locks, int venue) {
    for (VenueLock lock : locks) {
      if (lock.venue == venue) {
        return lock;
      }
    }
    return null;
  }

  /** Returns the time of the group's first RESERVED event, or {@link Fault#NEVER}. */
  public static long findFirstStartMicros(List<VenueLock> locks) {
    long micros = Fault.NEVER;
    for (VenueLock lock : locks) {
      micros = Math.min(micros, lock.startMicros);
    }
    return micros;
  }

  private static VenueLock createLock(int venue, List<VenueEvent> events) {
    long lots = 0;
    long startMicros = Fault.NEVER;
    long endMicros = 0;
    long reservedLegs = 0;
    long finalLegs = 0;
    boolean executed = false;
    int ttlMs = VenueEvent.CLUSTER_TTL;
    for (VenueEvent event : events) {
      if (event.venue() != venue) {
        continue;
      }
      executed |= event.type() == VenueEvent.Type.EXECUTED;
      for (OrderLeg leg : event.legs()) {
        if (event.type() == VenueEvent.Type.RESERVED) {
          lots += leg.quantity().setScale(0, RoundingMode.CEILING).longValue();
          startMicros = Math.min(startMicros, event.hostMicros());
          reservedLegs |= 1L << leg.index();
          ttlMs = event.ttlMs();
        } else if (event.type().endsLock()) {
          endMicros = Math.max(endMicros, event.hostMicros());
          finalLegs |= 1L << leg.index();
        }
      }
    }
    boolean isOpen = (reservedLegs & ~finalLegs) != 0;
    return new VenueLock(
        venue,
        lots,
        startMicros,
        isOpen ? Fault.NEVER : Math.max(startMicros, endMicros),
        executed,
        ttlMs);
  }
}
