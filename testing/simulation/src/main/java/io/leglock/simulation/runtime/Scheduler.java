package io.leglock.simulation.runtime;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Simulated time and its event queue. Events with equal times run in the order of scheduling. */
public final class Scheduler {
  public static final long MICROSECOND_NS = 1_000;
  public static final long MILLISECOND_NS = 1_000_000;
  public static final long SECOND_NS = 1_000_000_000;

  private static final long CONDITION_INTERVAL_NS = 20 * MILLISECOND_NS;

  private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeNs != other.timeNs
          ? Long.compare(timeNs, other.timeNs)
          : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNs;
  private long eventCount;

  public long getNowNs() {
    return nowNs;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void scheduleAfter(long delayNs, Runnable action) {
    events.add(new Event(nowNs + delayNs, eventCount++, action));
  }

  /** Runs {@code action} after each delay from {@code delayNs}, while {@code condition} holds. */
  public void repeatWhile(BooleanSupplier condition, LongSupplier delayNs, Runnable action) {
    scheduleAfter(
        delayNs.getAsLong(),
        () -> {
          if (condition.getAsBoolean()) {
            action.run();
            repeatWhile(condition, delayNs, action);
          }
        });
  }

  public void runFor(long durationNs) {
    long endNs = nowNs + durationNs;
    while (!events.isEmpty() && events.element().timeNs() <= endNs) {
      Event event = events.remove();
      nowNs = event.timeNs();
      event.action().run();
    }
    nowNs = endNs;
  }

  /** Returns whether {@code condition} became true within {@code timeoutNs}. */
  public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
    long deadlineNs = nowNs + timeoutNs;
    while (!condition.getAsBoolean()) {
      if (nowNs >= deadlineNs) {
        return false;
      }
      runFor(Math.min(CONDITION_INTERVAL_NS, deadlineNs - nowNs));
    }
    return true;
  }
}
