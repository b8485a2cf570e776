package io.leglock.consensus;

import java.util.concurrent.TimeUnit;

/**
 * How long a replica that has given up a leadership stays away from it. A repetition doubles the
 * time, so a fault that comes and goes moves a shard ever more rarely.
 */
public final class HoldTimer {
  private static final long MIN_HOLD_NS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_HOLD_NS = TimeUnit.MINUTES.toNanos(10);

  private long holdNs;
  private long endNs;

  public void startHold(long nowNs) {
    long doubledNs = nowNs - endNs < MAX_HOLD_NS ? 2 * holdNs : 0;
    holdNs = Math.max(MIN_HOLD_NS, Math.min(doubledNs, MAX_HOLD_NS));
    extendHold(nowNs);
  }

  public void extendHold(long nowNs) {
    endNs = nowNs + holdNs;
  }

  public void endHold(long nowNs) {
    endNs = Math.min(endNs, nowNs);
  }

  public boolean isHolding(long nowNs) {
    return nowNs < endNs;
  }
}
