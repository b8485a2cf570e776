package io.leglock.coordinator.session;

import io.leglock.protocol.message.session.LogonReply;
import org.jspecify.annotations.Nullable;

/** Decides from a link's measured load and delay whether it takes a new group. */
final class LinkAdmission {
  /** A late heartbeat adds 1 to the score. The venue is slow from this score until it is 0. */
  private static final int SLOW_SCORE = 4;

  private static final int TIMELY_HEARTBEAT_CREDIT = 2;
  private static final double NEARLY_FULL_LOAD = 0.75;

  private final long leaseNs;
  private final FairShare fairShare = new FairShare();
  private final VoteTimer voteTimer;
  private final DelayBaseline baseline;
  private final AdaptiveRateLimit rateLimit;
  private int lateHeartbeatScore;
  private long lastLateReplyNs = Long.MIN_VALUE;
  private boolean slow;

  LinkAdmission(long leaseNs, long nowNs) {
    this.leaseNs = leaseNs;
    this.baseline = new DelayBaseline(leaseNs);
    this.rateLimit = new AdaptiveRateLimit(baseline, leaseNs, nowNs);
    this.voteTimer = new VoteTimer(rateLimit::recordDelay);
  }

  /**
   * Counts a request of {@code account}, and returns null if the link can take its group.
   *
   * @param budgetUtilization the fraction of the session budget in use with this group
   * @param groupsPerWindow the groups that the session budget allows in one throttle window
   */
  @Nullable LinkRefusal checkGroup(
      int account, double budgetUtilization, double groupsPerWindow, long nowNs) {
    if (slow) {
      return LinkRefusal.SLOW;
    }
    double utilization = Math.max(budgetUtilization, rateLimit.getUtilization(nowNs));
    if (!fairShare.checkRequest(account, classifyLoad(utilization, nowNs), nowNs)) {
      return LinkRefusal.FAIR_SHARE;
    }
    if (budgetUtilization > 1) {
      // Unpaced, an overload would spend the budget in the same bursts in every window.
      rateLimit.capRate(groupsPerWindow / LogonReply.WINDOW_NS);
      return LinkRefusal.NO_BUDGET;
    }
    return utilization > 1 ? LinkRefusal.CONGESTED : null;
  }

  private FairShare.Load classifyLoad(double utilization, long nowNs) {
    double load = Math.max(utilization, rateLimit.getQueueRatio(nowNs));
    if (load > 1) {
      return FairShare.Load.FULL;
    }
    return load > NEARLY_FULL_LOAD ? FairShare.Load.NEARLY_FULL : FairShare.Load.NORMAL;
  }

  void onAdmitted(long nowNs) {
    fairShare.onAdmitted();
    rateLimit.onAdmitted(nowNs);
  }

  void onReserveSent(long sequence, long nowNs) {
    voteTimer.onReserveSent(sequence, nowNs);
  }

  void onVote(long sequence, long nowNs) {
    rateLimit.onVote(nowNs);
    voteTimer.onVote(sequence, nowNs);
  }

  /** Heartbeats lock nothing, so they probe a slow venue at no cost to the other venues. */
  void onHeartbeatAnswered(long sentNs, long nowNs) {
    baseline.recordInitialDelay(nowNs - sentNs);
    if (nowNs - sentNs < leaseNs) {
      lateHeartbeatScore = Math.max(0, lateHeartbeatScore - TIMELY_HEARTBEAT_CREDIT);
      if (slow && lateHeartbeatScore == 0) {
        slow = false;
        rateLimit.removeLimit();
      }
    } else if (nowNs - leaseNs / 2 > lastLateReplyNs) {
      // The replies that one pause delayed arrive together, and do not each count.
      lastLateReplyNs = nowNs;
      lateHeartbeatScore = Math.min(SLOW_SCORE, lateHeartbeatScore + 1);
      slow |= lateHeartbeatScore == SLOW_SCORE;
    }
  }

  /** Returns whether votes wait in a queue now, or did so in the last interval. */
  boolean hasQueue(long nowNs) {
    return rateLimit.getQueueRatio(nowNs) > 1
        || baseline.computeQueueRatio(voteTimer.getStallNs(nowNs)) > 1;
  }

  boolean isRateLimited() {
    return rateLimit.isLimited();
  }

  boolean isSlow() {
    return slow;
  }
}
