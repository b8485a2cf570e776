package io.leglock.coordinator.throttle;

import java.util.concurrent.TimeUnit;

/**
 * The admission controller: a token bucket that keeps the input queue of one thread short. A leader
 * has one for its own thread and one for each venue.
 *
 * <pre>
 * rate = recent start rate * (1 + headroom * (1 - input delay / target delay))
 * </pre>
 *
 * <p>The input delay is the time that messages wait for the thread, which that thread measures. It
 * excludes the network and the disks, whose latency no refusal would shorten. See
 * journal/one-admission-controller.md.
 */
public final class StartRateLimit {
  private static final double HEADROOM = 0.4;

  /** A start shows in a venue's delay up to 40 ms later, so a larger value would oscillate. */
  private static final double OVERLOAD_HEADROOM = 0.15;

  /** A thread is overloaded if it is over the target this often. One pause does not reach it. */
  private static final double MIN_OVERLOAD_SHARE = 0.12;

  private static final double OVERLOAD_AVERAGING_PERIOD_MS = 1_000;
  private static final long OVERLOAD_RECOVERY_NS = TimeUnit.MILLISECONDS.toNanos(300);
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
  private double overTargetShare;
  private long lastOverTargetNs;
  private double lastOverTargetStartsPerMs;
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
    boolean isOverloaded = detectOverload(elapsedMs, nowNs);
    double headroom = isOverloaded ? OVERLOAD_HEADROOM : HEADROOM;
    double startsPerMs = recentStartsPerMs * (1 + headroom * (1 - delayRatio));
    double tokenCount = Math.max(minStartsPerMs, startsPerMs) * elapsedMs;
    usedTokenCount = Math.max(0, usedTokenCount - tokenCount);

    // Unused tokens count as starts, so that low demand does not lower the limit. In an overload
    // they are unused because another check stops the starts, and would cause the next burst.
    double allowedStartsPerMs =
        Math.max(lastOverTargetStartsPerMs, computeAverage(tokenCount, elapsedMs));
    double lowerBound =
        delayRatio < 1 && !isOverloaded
            ? Math.min(ASSUMED_STARTS_PER_MS, allowedStartsPerMs)
            : minStartsPerMs;
    recentStartsPerMs = Math.max(lowerBound, computeAverage(startCount, elapsedMs));
    startCount = 0;
  }

  private boolean detectOverload(double elapsedMs, long nowNs) {
    boolean isOverTarget = delayRatio >= 1;
    if (isOverTarget) {
      lastOverTargetNs = nowNs;
      lastOverTargetStartsPerMs = recentStartsPerMs;
    }
    overTargetShare +=
        ((isOverTarget ? 1 : 0) - overTargetShare) * elapsedMs / OVERLOAD_AVERAGING_PERIOD_MS;
    return overTargetShare >= MIN_OVERLOAD_SHARE && nowNs - lastOverTargetNs < OVERLOAD_RECOVERY_NS;
  }

  private double computeAverage(double count, double elapsedMs) {
    return recentStartsPerMs + (count - recentStartsPerMs * elapsedMs) / AVERAGING_PERIOD_MS;
  }
}
