package io.leglock.coordinator.leader;

import io.leglock.coordinator.session.FairShare;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Spreads a burst of new groups over time, such as the one that follows a pause or a failover.
 *
 * <p>Most of a group's work comes after its admission. So each tick of the leader starts a bounded
 * number of groups. A tick lasts 1 ms, or one iteration of a busier event loop, so that bound also
 * keeps a saturated loop's iterations short. The excess waits here, and new arrivals overtake it,
 * so that only the burst itself is late.
 *
 * <pre>
 * queueing -> overloaded  after the queue has grown in consecutive intervals without draining
 * overloaded -> queueing  after an interval with little excess
 * </pre>
 */
final class StartQueue<T> {
  static final int MAX_STARTS_PER_TICK = 256;
  static final int MIN_STARTS_PER_TICK = 16;

  /** Longer ticks keep locks past their TTL, and the resulting inquiries add to the load. */
  private static final long TARGET_TICK_NS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final double DECREASE_FACTOR = 0.97;
  private static final double OVERLOADED_INCREMENT = 0.1;
  private static final double NORMAL_INCREMENT = 2;

  /**
   * Waiting groups fill a tick up to this many starts, or add a quarter to the new arrivals of a
   * tick shorter than {@link #BUSY_TICK_NS}.
   */
  private static final int DRAIN_STARTS_PER_TICK = 48;

  private static final long BUSY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int ARRIVALS_PER_DRAINED_GROUP = 4;
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int GROWTH_INTERVALS_TO_OVERLOAD = 4;
  private static final int STARTS_PER_TOLERATED_EXCESS = 20;

  private final ArrayDeque<T> queue = new ArrayDeque<>();
  private double startLimit = MAX_STARTS_PER_TICK;
  private long tickStartNs;
  private int tickStartCount;
  private long intervalEndNs;
  private int intervalStartCount;
  private int intervalExcessCount;
  private int previousSize;
  private int growthIntervalCount;
  private boolean overloaded;

  boolean isTickFull() {
    return tickStartCount >= startLimit;
  }

  /** One burst can span two intervals, so only longer growth shows that the shard is full. */
  FairShare.Load getLoad() {
    if (overloaded || growthIntervalCount > 2) {
      return FairShare.Load.FULL;
    }
    return queue.isEmpty() ? FairShare.Load.NORMAL : FairShare.Load.NEARLY_FULL;
  }

  /** Returns whether groups that cannot start are refused, including those that already wait. */
  boolean isOverloaded() {
    return overloaded;
  }

  void countStart() {
    tickStartCount++;
    intervalStartCount++;
  }

  /** Counts a group that was refused because the queue is overloaded. */
  void countExcess() {
    intervalExcessCount++;
  }

  /** The caller bounds the size of the queue. */
  void addGroup(T group) {
    queue.add(group);
  }

  /** Starts a tick. {@code handler} returns false for a group that must wait longer. */
  void poll(long nowNs, boolean isLogDelayed, Predicate<T> handler) {
    long tickNs = nowNs - tickStartNs;
    adjustStartLimit(isLogDelayed || tickNs > TARGET_TICK_NS);
    tickStartNs = nowNs;
    if (queue.isEmpty()) {
      growthIntervalCount = 0;
    }
    if (nowNs >= intervalEndNs) {
      intervalEndNs = nowNs + INTERVAL_NS;
      endInterval();
    }
    int extraCount = tickNs < BUSY_TICK_NS ? tickStartCount / ARRIVALS_PER_DRAINED_GROUP : 1;
    int drainCount = Math.max(DRAIN_STARTS_PER_TICK - tickStartCount, extraCount);
    int count = Math.min(queue.size(), overloaded ? 4 * MAX_STARTS_PER_TICK : drainCount);
    for (; count > 0; count--) {
      T group = queue.remove();
      if (!handler.test(group)) {
        queue.add(group);
      }
    }
    tickStartCount = 0;
  }

  private void adjustStartLimit(boolean isSlow) {
    if (isSlow && (overloaded || isTickFull())) {
      startLimit = Math.max(MIN_STARTS_PER_TICK, startLimit * DECREASE_FACTOR);
    } else {
      double increment = overloaded ? OVERLOADED_INCREMENT : NORMAL_INCREMENT;
      startLimit = Math.min(MAX_STARTS_PER_TICK, startLimit + increment);
    }
  }

  private void endInterval() {
    int toleratedCount = intervalStartCount / STARTS_PER_TOLERATED_EXCESS;
    growthIntervalCount =
        queue.size() - previousSize > toleratedCount ? growthIntervalCount + 1 : 0;
    overloaded =
        overloaded
            ? intervalExcessCount > toleratedCount
            : growthIntervalCount >= GROWTH_INTERVALS_TO_OVERLOAD;
    previousSize = queue.size();
    intervalStartCount = 0;
    intervalExcessCount = 0;
  }
}
