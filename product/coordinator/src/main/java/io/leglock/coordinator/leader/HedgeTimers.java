package io.leglock.coordinator.leader;

import java.util.function.LongConsumer;

/**
 * Decides when a RESERVE with no vote is sent once more, on another session. The earlier of the two
 * votes counts, which cuts the tail of the venue's latency; see journal/hedged-reserve.md.
 *
 * <p>The delay is at least {@link #MIN_LEASE_SHARE} of the lease. It grows while more than one
 * RESERVE in {@link #RESERVES_PER_HEDGE} is overdue, so slow venues get no more load than that.
 */
final class HedgeTimers {
  static final int RESERVES_PER_HEDGE = 3;
  private static final double MIN_LEASE_SHARE = 0.3;
  private static final long STEP_NS = 2_000;

  private final TimeoutQueue timers;
  private final long maxExtraDelayNs;
  private long extraDelayNs;

  HedgeTimers(long leaseNs, LongConsumer expiryHandler) {
    long minDelayNs = (long) (leaseNs * MIN_LEASE_SHARE);
    this.timers = new TimeoutQueue(minDelayNs, expiryHandler);
    this.maxExtraDelayNs = leaseNs - minDelayNs;
  }

  void startTimer(long sequence, int reserveCount, long nowNs) {
    timers.startTimer(sequence, nowNs);
    extraDelayNs = Math.max(0, extraDelayNs - reserveCount * STEP_NS);
  }

  void recordOverdueReserve() {
    extraDelayNs = Math.min(maxExtraDelayNs, extraDelayNs + RESERVES_PER_HEDGE * STEP_NS);
  }

  void expireTimers(long nowNs) {
    // Each expiry can lengthen the delay, which bounds the burst after a pause.
    while (timers.hasDueTimer(nowNs - extraDelayNs)) {
      timers.expireFirstTimer();
    }
  }
}
