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
 * queueing -> overloaded  after the queue has grown in consecutive intervals or the links are full
 * overloaded -> queueing  after an interval with little excess
 * </pre>
 */
final class StartQueue<T> {
  private static final int CAPACITY = 16_384;
  static final int MAX_STARTS_PER_TICK = 256;
  static final int MIN_STARTS_PER_TICK = 32;

  /**
   * Only a saturated loop has longer ticks. They keep locks past their TTL, and the resulting
   * inquiries add to the load.
   */
  private static final long BUSY_TICK_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final double DECREASE_FACTOR = 0.85;
  private static final double INCREASE_FACTOR = 1.1;

  /**
   * Under overload, the unused starts of this many ticks carry over, because clients send in
   * batches.
   */
  private static final int MAX_CREDIT_TICKS = 4;

  /**
   * Waiting groups fill a tick up to this many starts, or add a quarter to the new arrivals of a
   * tick shorter than {@link #BUSY_TICK_NS}.
   */
  private static final int DRAIN_STARTS_PER_TICK = 32;

  /**
   * The first groups of a burst drain twice as fast, so that a short pause makes few of them late.
   * A failover's whole backlog at that rate would overload a venue that other shards use too.
   */
  static final int FAST_DRAIN_GROUP_COUNT = 768;

  private static final int ARRIVALS_PER_DRAINED_GROUP = 4;
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int GROWTH_INTERVALS_TO_OVERLOAD = 4;
  private static final int STARTS_PER_TOLERATED_EXCESS = 20;

  private final ArrayDeque<T> queue = new ArrayDeque<>();
  private double startLimit = MAX_STARTS_PER_TICK;
  private int startCredit = MAX_STARTS_PER_TICK;
  private int drainedCount;
  private long tickStartNs;
  private int tickStartCount;
  private long intervalStartNs;
  private int intervalTickCount;
  private int intervalStartCount;
  private int intervalExcessCount;
  private int intervalLinkRefusalCount;
  private int previousSize;
  private int growthIntervalCount;
  private boolean overloaded;

  boolean isTickFull() {
    return tickStartCount >= startCredit;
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

  /** Counts a group that was refused because the queue did not accept it. */
  void countExcess() {
    intervalExcessCount++;
  }

  /** Counts a group that a full venue link refused. */
  void countLinkRefusal() {
    intervalLinkRefusalCount++;
  }

  boolean isAccepting() {
    return !overloaded && queue.size() < CAPACITY;
  }

  void addGroup(T group) {
    queue.add(group);
  }

  /** Starts a tick. {@code handler} returns false for a group that must wait longer. */
  void poll(long nowNs, Predicate<T> handler) {
    long tickNs = nowNs - tickStartNs;
    intervalTickCount++;
    tickStartNs = nowNs;
    if (queue.isEmpty()) {
      growthIntervalCount = 0;
      drainedCount = 0;
    }
    if (nowNs - intervalStartNs >= INTERVAL_NS) {
      endInterval((nowNs - intervalStartNs) / intervalTickCount);
      intervalStartNs = nowNs;
    }
    int extraCount = tickNs < BUSY_TICK_NS ? tickStartCount / ARRIVALS_PER_DRAINED_GROUP : 1;
    int fillCount = (drainedCount < FAST_DRAIN_GROUP_COUNT ? 2 : 1) * DRAIN_STARTS_PER_TICK;
    int drainCount = Math.max(fillCount - tickStartCount, extraCount);
    int count = Math.min(queue.size(), overloaded ? 4 * MAX_STARTS_PER_TICK : drainCount);
    for (; count > 0; count--) {
      T group = queue.remove();
      if (handler.test(group)) {
        drainedCount++;
      } else {
        queue.add(group);
      }
    }
    int carriedCount = overloaded ? Math.max(0, startCredit - tickStartCount) : 0;
    startCredit = Math.min(MAX_CREDIT_TICKS * (int) startLimit, carriedCount + (int) startLimit);
    tickStartCount = 0;
  }

  private void endInterval(long meanTickNs) {
    int toleratedCount = intervalStartCount / STARTS_PER_TOLERATED_EXCESS;
    growthIntervalCount =
        queue.size() - previousSize > toleratedCount ? growthIntervalCount + 1 : 0;
    overloaded =
        overloaded
            ? intervalExcessCount > toleratedCount
            : growthIntervalCount >= GROWTH_INTERVALS_TO_OVERLOAD;
    // Links that refuse a third of the new groups have no spare capacity for the waiting ones.
    overloaded |= intervalLinkRefusalCount > intervalStartCount / 2;
    double factor =
        meanTickNs > BUSY_TICK_NS && getLoad() == FairShare.Load.FULL
            ? DECREASE_FACTOR
            : INCREASE_FACTOR;
    startLimit = Math.max(MIN_STARTS_PER_TICK, Math.min(MAX_STARTS_PER_TICK, startLimit * factor));
    previousSize = queue.size();
    intervalTickCount = 0;
    intervalStartCount = 0;
    intervalExcessCount = 0;
    intervalLinkRefusalCount = 0;
  }
}
