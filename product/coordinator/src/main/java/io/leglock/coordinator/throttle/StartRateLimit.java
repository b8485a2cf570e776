package io.leglock.coordinator.throttle;

import java.util.concurrent.TimeUnit;

/**
 * The admission controller: a token bucket that keeps the input queue of one thread short. A leader
 * has one for its own thread and one for each venue.
 *
 * <pre>
 * rate = recent start rate * (1 + HEADROOM * (1 - input delay / target delay))
 * </pre>
 *
 * <p>The input delay is the time that messages wait for the thread, which that thread measures. It
 * excludes the network and the disks, whose latency no refusal would shorten. See
 * journal/one-admission-controller.md.
 */
public final class StartRateLimit {
  private static final double HEADROOM = 0.4;
  private static final long MIN_TARGET_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int LEASE_TO_TARGET_RATIO = 8;
  private static final double AVERAGING_PERIOD_MS = 200;
  private static final double BURST_MS = 10;

  /** A thread with a short input delay is assumed to serve at least this rate. */
  private static final double ASSUMED_STARTS_PER_MS = 64;

  private static final int MIN_BACKLOG_TOKEN_COUNT = 10;

  private final int minStartsPerMs;
  private final double targetDelayNs;
  private double recentStartsPerMs = ASSUMED_STARTS_PER_MS;
  private double usedTokenCount;
  private double delayRatio;
  private int startCount;
  private long lastUpdateNs;

  public StartRateLimit(int minStartsPerMs, long leaseNs, long nowNs) {
    this.minStartsPerMs = minStartsPerMs;
    this.targetDelayNs = (double) Math.max(MIN_TARGET_DELAY_NS, leaseNs / LEASE_TO_TARGET_RATIO);
    this.lastUpdateNs = nowNs;
  }

  public boolean allowsStart(Priority priority) {
    if (priority == Priority.NEW_GROUP || delayRatio < priority.burstShare) {
      return usedTokenCount < priority.burstShare * recentStartsPerMs * BURST_MS;
    }
    // Other processes can cause the delay, so a backlog still drains slowly into a full bucket.
    return priority != Priority.REPEATED_RESERVE && usedTokenCount < MIN_BACKLOG_TOKEN_COUNT;
  }

  public void countStart() {
    usedTokenCount++;
    startCount++;
  }

  /** Adds the tokens for the time since the last call. */
  public void refillTokens(long inputDelayNs, long nowNs) {
    double elapsedMs = Math.min((nowNs - lastUpdateNs) / 1e6, AVERAGING_PERIOD_MS);
    lastUpdateNs = nowNs;
    delayRatio = inputDelayNs / targetDelayNs;
    double startsPerMs = recentStartsPerMs * (1 + HEADROOM * (1 - delayRatio));
    double tokenCount = Math.max(minStartsPerMs, startsPerMs) * elapsedMs;
    usedTokenCount = Math.max(0, usedTokenCount - tokenCount);

    // Below the target, unused tokens count as starts, so that low demand does not lower the limit.
    double lowerBound =
        delayRatio < 1
            ? Math.min(ASSUMED_STARTS_PER_MS, computeAverage(tokenCount, elapsedMs))
            : minStartsPerMs;
    recentStartsPerMs = Math.max(lowerBound, computeAverage(startCount, elapsedMs));
    startCount = 0;
  }

  private double computeAverage(double count, double elapsedMs) {
    return recentStartsPerMs + (count - recentStartsPerMs * elapsedMs) / AVERAGING_PERIOD_MS;
  }
}
