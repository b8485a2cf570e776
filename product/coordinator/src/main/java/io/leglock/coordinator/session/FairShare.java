package io.leglock.coordinator.session;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntCounterMap;

/**
 * Confines flooding accounts to the capacity that the other accounts leave on a link or a shard.
 *
 * <p>An account floods if it sends over a quarter of the requests, and over four times the mean of
 * the others. Refused requests count too. The flooding accounts share one rate, which falls quickly
 * while the resource is nearly full and rises slowly otherwise, so the others rarely find it full.
 * Nothing is counted or refused until the resource has been full.
 */
public final class FairShare {
  /** How much of the resource is in use. */
  public enum Load {
    NORMAL,
    NEARLY_FULL,
    FULL
  }

  private static final double MIN_FLOOD_SHARE = 0.25;
  private static final int MIN_FLOOD_TO_MEAN_RATIO = 4;
  private static final int MIN_FLOOD_REQUEST_COUNT = 32;
  private static final int EXACT_REQUEST_COUNT = 256;
  private static final int SAMPLING_INTERVAL = 13;
  private static final double DECREASE_SHARE = 0.1;
  private static final double INCREASE_SHARE = 0.015;
  private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long ACTIVE_NS = TimeUnit.SECONDS.toNanos(1);

  /** The counts of one interval. */
  private static final class Demand {
    final Int2IntCounterMap requestsByAccount = new Int2IntCounterMap(0);
    int requestCount;
    int maxAccountCount;

    /** Samples all but the first requests, because a refusal under overload must be cheap. */
    void countRequest(int account) {
      int weight = ++requestCount <= EXACT_REQUEST_COUNT ? 1 : SAMPLING_INTERVAL;
      if (requestCount % weight == 0) {
        maxAccountCount = Math.max(maxAccountCount, requestsByAccount.addAndGet(account, weight));
      }
    }

    boolean isFlooding(int account) {
      long ownCount = Math.min(requestsByAccount.get(account), requestCount);
      return ownCount > Math.max(MIN_FLOOD_REQUEST_COUNT, MIN_FLOOD_SHARE * requestCount)
          && ownCount * (requestsByAccount.size() - 1)
              > MIN_FLOOD_TO_MEAN_RATIO * (requestCount - ownCount);
    }
  }

  private Demand current = new Demand();
  private Demand previous = new Demand();
  private long intervalEndNs;
  private long activeUntilNs = Long.MIN_VALUE;
  private boolean wasNearlyFull;
  private boolean wasFull;
  private int floodPassCount;
  private int admittedCount;
  private double floodGroupsPerInterval;

  /** The generic cell rate algorithm's theoretical arrival time for the flooding accounts. */
  private long floodArrivalNs;

  /** Counts a request, and returns whether it is within the share of {@code account}. */
  public boolean checkRequest(int account, Load load, long nowNs) {
    if (nowNs >= activeUntilNs) {
      if (load != Load.FULL) {
        return true;
      }
      // Discards both intervals of the last congestion.
      startInterval(nowNs);
      startInterval(nowNs);
    } else if (nowNs >= intervalEndNs) {
      adjustFloodRate();
      startInterval(nowNs);
    }
    current.countRequest(account);
    wasNearlyFull |= load != Load.NORMAL;
    wasFull |= load == Load.FULL;
    boolean isWithinShare = tryPassRequest(account, nowNs);
    if (!isWithinShare || load == Load.FULL) {
      activeUntilNs = nowNs + ACTIVE_NS;
    }
    return isWithinShare;
  }

  public void onAdmitted() {
    admittedCount++;
  }

  private boolean tryPassRequest(int account, long nowNs) {
    if (!previous.isFlooding(account)) {
      return true;
    }
    if (floodArrivalNs - nowNs > BURST_NS) {
      return false;
    }
    floodArrivalNs =
        Math.max(floodArrivalNs, nowNs) + (long) (INTERVAL_NS / floodGroupsPerInterval);
    floodPassCount++;
    return true;
  }

  private void adjustFloodRate() {
    int otherCount = current.requestCount - current.maxAccountCount;
    if (floodPassCount == 0) {
      // A new flood starts from half of what the admissions exceeded the others' requests by.
      floodGroupsPerInterval = (admittedCount - otherCount) / 2.0;
    }
    // Headroom costs throughput, so other accounts with a negligible load get little of it.
    boolean mustDecrease = otherCount > admittedCount * DECREASE_SHARE ? wasNearlyFull : wasFull;
    double step = admittedCount * (mustDecrease ? -DECREASE_SHARE : INCREASE_SHARE);
    floodGroupsPerInterval =
        Math.max(0, Math.min(floodGroupsPerInterval, admittedCount) + step) + 2;
  }

  private void startInterval(long nowNs) {
    Demand recycled = previous;
    recycled.requestsByAccount.clear();
    recycled.requestCount = 0;
    recycled.maxAccountCount = 0;
    previous = current;
    current = recycled;
    intervalEndNs = nowNs + INTERVAL_NS;
    wasNearlyFull = false;
    wasFull = false;
    floodPassCount = 0;
    admittedCount = 0;
  }
}
