package io.leglock.coordinator.leader;

import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;

/**
 * Finds the accounts that caused over a quarter of a shard's demand in the last interval, and over
 * four times the mean of the others. Refused requests count too.
 */
final class FloodDetector {
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_INTERVAL_NS = TimeUnit.SECONDS.toNanos(2);
  private static final int FLOOD_RATIO = 4;
  private static final int MIN_FLOOD_DEMAND = 32;

  /** Such a group locks liquidity for nothing, and its own price or quantity is the cause. */
  private static final int NO_LIQUIDITY_DEMAND = 8;

  private final Int2IntCounterMap demandByAccount = new Int2IntCounterMap(0);
  private final IntHashSet floodingAccounts = new IntHashSet();
  private long totalDemand;
  private int maxDemand;
  private long intervalStartNs;

  void countRequest(int account) {
    addDemand(account, 1);
  }

  void countNoLiquidityAbort(int account) {
    addDemand(account, NO_LIQUIDITY_DEMAND);
  }

  boolean isFlooding(int account) {
    return floodingAccounts.contains(account);
  }

  void poll(long nowNs) {
    if (nowNs - intervalStartNs >= (hasEnoughDemand() ? MIN_INTERVAL_NS : MAX_INTERVAL_NS)) {
      intervalStartNs = nowNs;
      floodingAccounts.clear();
      demandByAccount.forEach(this::classifyAccount);
      demandByAccount.clear();
      totalDemand = 0;
      maxDemand = 0;
    }
  }

  /** Returns whether the interval has enough requests to show a flood, or its absence. */
  private boolean hasEnoughDemand() {
    return totalDemand > FLOOD_RATIO * MIN_FLOOD_DEMAND
        || (maxDemand > MIN_FLOOD_DEMAND && demandByAccount.size() > 1);
  }

  private void classifyAccount(int account, long demand) {
    if (demand > Math.max(MIN_FLOOD_DEMAND, totalDemand / FLOOD_RATIO)
        && demand * (demandByAccount.size() - 1) > FLOOD_RATIO * (totalDemand - demand)) {
      floodingAccounts.add(account);
    }
  }

  private void addDemand(int account, int demand) {
    maxDemand = Math.max(maxDemand, demandByAccount.addAndGet(account, demand));
    totalDemand += demand;
  }
}
