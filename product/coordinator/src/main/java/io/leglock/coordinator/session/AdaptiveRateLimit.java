package io.leglock.coordinator.session;

import java.util.concurrent.TimeUnit;

/**
 * Paces new groups at the measured throughput of a venue link while it has a standing queue, as it
 * does when some thread lacks CPU. The excess is then refused instead of queued until it aborts.
 *
 * <pre>
 * unlimited -> limited    after two intervals with a queue of twice the target, or by {@link #capRate}
 * limited   -> unlimited  once less than half of the rate is in use
 * </pre>
 *
 * <p>A pause delays the votes of one interval, so it sets no limit. See
 * journal/admission-pacing.md.
 */
final class AdaptiveRateLimit {
  private static final double UNLIMITED = Double.POSITIVE_INFINITY;
  private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final int MIN_BURST_COUNT = 8;
  private static final int MIN_VOTES_PER_INTERVAL = 4;
  private static final double QUEUE_RATIO_TO_LIMIT = 2;
  private static final double MIN_FACTOR = 0.5;
  private static final double DECREASE_GAIN = 0.08;
  private static final double INCREASE_GAIN = 0.5;

  private final DelayBaseline baseline;
  private final long intervalNs;
  private final double minGroupsPerNs;
  private double groupsPerNs = UNLIMITED;
  private double previousQueueRatio;
  private double previousElapsedNs;
  private int previousVoteCount;

  /** The level of a leaky bucket, in groups, at {@code levelTimeNs}. */
  private double level;

  private long levelTimeNs;
  private long intervalStartNs;
  private long firstVoteNs;
  private long delaySumNs;
  private int delayCount;
  private int admittedCount;
  private int voteCount;

  AdaptiveRateLimit(DelayBaseline baseline, long intervalNs, long nowNs) {
    this.baseline = baseline;
    this.intervalNs = intervalNs;
    this.minGroupsPerNs = (double) MIN_BURST_COUNT / intervalNs;
    this.intervalStartNs = nowNs;
  }

  /** Returns the fraction of the bucket in use with one more group. Above 1, it may not start. */
  double getUtilization(long nowNs) {
    return isLimited() ? (getLevel(nowNs) + 1) / (MIN_BURST_COUNT + groupsPerNs * BURST_NS) : 0;
  }

  void onAdmitted(long nowNs) {
    admittedCount++;
    level = isLimited() ? getLevel(nowNs) + 1 : 0;
    levelTimeNs = nowNs;
  }

  void recordDelay(long delayNs) {
    delaySumNs += delayNs;
    delayCount++;
  }

  /** Counts a vote. Call it before recording that vote's delays. */
  void onVote(long nowNs) {
    if (voteCount >= MIN_VOTES_PER_INTERVAL
        && nowNs - firstVoteNs >= intervalNs
        && delayCount > 0) {
      adjustRate((double) (nowNs - intervalStartNs));
      intervalStartNs = nowNs;
      delaySumNs = 0;
      delayCount = 0;
      admittedCount = 0;
      voteCount = 0;
    }
    if (voteCount++ == 0) {
      firstVoteNs = nowNs;
    }
  }

  /** Returns the recent queueing delay as a multiple of its target, or 0 on an idle link. */
  double getQueueRatio(long nowNs) {
    return nowNs - intervalStartNs < 2 * intervalNs ? previousQueueRatio : 0;
  }

  void capRate(double maxGroupsPerNs) {
    groupsPerNs = Math.min(groupsPerNs, Math.max(minGroupsPerNs, maxGroupsPerNs));
  }

  void removeLimit() {
    groupsPerNs = UNLIMITED;
    previousQueueRatio = 0;
  }

  boolean isLimited() {
    return groupsPerNs != UNLIMITED;
  }

  private double getLevel(long nowNs) {
    return Math.max(0, level - groupsPerNs * (nowNs - levelTimeNs));
  }

  private void adjustRate(double elapsedNs) {
    double queueRatio = baseline.recordInterval(delaySumNs / delayCount, isLimited());
    // Votes arrive in bursts from a saturated venue, so the throughput covers two intervals.
    double votesPerNs = (voteCount + previousVoteCount) / (elapsedNs + previousElapsedNs);
    previousVoteCount = voteCount;
    previousElapsedNs = elapsedNs;
    // The additive term equalizes the shards of a venue, and tolerates a quiet link's noisy
    // samples.
    double increment = Math.sqrt(voteCount) / elapsedNs;
    if (queueRatio <= 1) {
      double factor = 1 + INCREASE_GAIN * StrictMath.pow(1 - queueRatio, 4);
      boolean isInUse = groupsPerNs < 2 * admittedCount / elapsedNs;
      groupsPerNs = isInUse ? groupsPerNs * factor + increment : UNLIMITED;
    } else if (isLimited() || Math.min(queueRatio, previousQueueRatio) > QUEUE_RATIO_TO_LIMIT) {
      double factor = Math.max(MIN_FACTOR, 1 - DECREASE_GAIN * (queueRatio - 1));
      groupsPerNs = Math.max(minGroupsPerNs, votesPerNs * factor + increment);
    }
    previousQueueRatio = queueRatio;
  }
}
