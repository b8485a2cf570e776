package io.leglock.coordinator.throttle;

import io.leglock.protocol.actor.LoopMeter;
import java.util.concurrent.TimeUnit;

/**
 * The admission controller: a token bucket whose rate holds one thread's {@linkplain LoopMeter
 * standing delay} at a target. A leader has one for its own thread and one for each venue.
 *
 * <pre>
 * error = 1 - standing delay / target delay
 * d(ln capacity) / dt = integral gain * error
 * rate = min(capacity * (1 + proportional gain * error), the rate of the venue's throttle)
 * </pre>
 *
 * <p>The estimated capacity falls only while the delay is above its target, so neither low demand
 * nor a stall lowers it. See journal/standing-delay.md.
 */
public final class StartRateLimit {
  /** A start shows in a venue's delay up to 40 ms later, so larger gains would oscillate. */
  private static final double PROPORTIONAL_GAIN = 0.15;

  private static final double INTEGRAL_GAIN_PER_MS = 0.6e-3;

  /** While the thread has spare time, the integral gain grows by its base value in this time. */
  private static final double GAIN_RAMP_MS = 100;

  private static final double MAX_SPARE_MS = 1_000;
  private static final double MAX_SPARE_DELAY_RATIO = 0.1;

  /** A congested thread serves little more than it is getting, whatever the estimate was. */
  private static final double CONGESTED_CAPACITY_TO_START_RATIO = 1.25;

  /** Bounds the estimate while demand is below it, which bounds the overshoot of a later burst. */
  private static final double MAX_CAPACITY_TO_START_RATIO = 2;

  /** A thread that has not been congested for a while is assumed to serve at least this rate. */
  private static final double ASSUMED_STARTS_PER_MS = 64;

  private static final long MIN_TARGET_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int LEASE_TO_TARGET_RATIO = 8;
  private static final double AVERAGING_PERIOD_MS = 200;

  /** A longer time between two updates is a pause, in which nothing was measured. */
  private static final double MAX_STEP_MS = 20;

  private static final double BURST_MS = 10;
  private static final int MIN_BURST_SIZE = 32;

  /** Spreading a smaller burst over a throttle's window would only delay it. */
  private static final int MIN_PACED_BURST_SIZE = 256;

  private final int minStartsPerMs;
  private final double targetDelayNs;
  private double maxStartsPerMs = Double.POSITIVE_INFINITY;
  private double recentStartsPerMs;
  private double averagedMs = MAX_STEP_MS;
  private double capacityPerMs = ASSUMED_STARTS_PER_MS;
  private double allowedStartsPerMs = ASSUMED_STARTS_PER_MS;
  private double burstSize = ASSUMED_STARTS_PER_MS * BURST_MS;
  private double spareMs = MAX_SPARE_MS;
  private double usedTokenCount;
  private int startCount;
  private long lastUpdateNs;

  public StartRateLimit(int minStartsPerMs, long leaseNs, long nowNs) {
    this.minStartsPerMs = minStartsPerMs;
    this.targetDelayNs = (double) Math.max(MIN_TARGET_DELAY_NS, leaseNs / LEASE_TO_TARGET_RATIO);
    this.lastUpdateNs = nowNs;
  }

  /** Spreads the starts that a throttle allows over its window. */
  public void setMaxRate(double startsPerMs) {
    maxStartsPerMs = startsPerMs;
    updateBurstSize();
  }

  public boolean allowsStart(Priority priority) {
    return usedTokenCount < priority.burstShare * burstSize
        && (priority != Priority.REPEATED_RESERVE || hasSpareTime());
  }

  /** Returns whether the thread has next to no standing delay. */
  public boolean hasSpareTime() {
    return spareMs > 0;
  }

  /** Returns whether the throttle, and not the thread, sets the rate. */
  public boolean isAtMaxRate() {
    return allowedStartsPerMs >= maxStartsPerMs;
  }

  /** Returns the mean rate of the last 200 ms, within the present bounds. */
  double getRecentStartsPerMs() {
    return Math.max(minStartsPerMs, Math.min(recentStartsPerMs, allowedStartsPerMs));
  }

  public void countStart() {
    usedTokenCount++;
    startCount++;
  }

  /** Adds the tokens for the time since the last call. */
  public void refillTokens(long standingDelayNs, long nowNs) {
    double elapsedMs = (nowNs - lastUpdateNs) / 1e6;
    double stepMs = Math.min(elapsedMs, MAX_STEP_MS);
    double delayRatio = standingDelayNs / targetDelayNs;
    double error = 1 - delayRatio;
    lastUpdateNs = nowNs;
    averagedMs = Math.min(AVERAGING_PERIOD_MS, averagedMs + stepMs);
    recentStartsPerMs += (startCount - recentStartsPerMs * stepMs) / averagedMs;
    startCount = 0;
    spareMs = delayRatio > MAX_SPARE_DELAY_RATIO ? 0 : Math.min(MAX_SPARE_MS, spareMs + elapsedMs);

    double gainPerMs = INTEGRAL_GAIN_PER_MS * (1 + spareMs / GAIN_RAMP_MS);
    double maxCapacityPerMs =
        error < 0
            ? CONGESTED_CAPACITY_TO_START_RATIO * recentStartsPerMs
            : Math.max(ASSUMED_STARTS_PER_MS, MAX_CAPACITY_TO_START_RATIO * recentStartsPerMs);
    capacityPerMs *= 1 + gainPerMs * error * (error < 0 ? stepMs : elapsedMs);
    capacityPerMs = Math.max(minStartsPerMs, Math.min(capacityPerMs, maxCapacityPerMs));

    allowedStartsPerMs = Math.max(minStartsPerMs, capacityPerMs * (1 + PROPORTIONAL_GAIN * error));
    usedTokenCount =
        Math.max(0, usedTokenCount - Math.min(allowedStartsPerMs, maxStartsPerMs) * elapsedMs);
    updateBurstSize();
  }

  private void updateBurstSize() {
    burstSize =
        Math.min(
            Math.max(MIN_BURST_SIZE, capacityPerMs * BURST_MS),
            Math.max(MIN_PACED_BURST_SIZE, maxStartsPerMs * BURST_MS));
  }
}
