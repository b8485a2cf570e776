package io.leglock.consensus.raft;

/**
 * The lane's time, and its failure timeout.
 *
 * <p>Silence is counted in running time, which stops while a tick is overdue. So a node that wakes
 * from its own pause reads its pending messages before it suspects a peer. All shards share the
 * tick, so their heartbeats share one wake-up and one write.
 */
final class LaneClock {
  static final long TICK_NS = 25_000_000;

  private static final int MIN_TIMEOUT_TICKS = 4;
  private static final int MAX_PENALTY_TICKS = 24;
  private static final int PENALTY_STEP_TICKS = 3;
  private static final int PENALTY_DECAY_TICKS = 40;
  private static final int FALSE_SUSPICION_TICKS = 40;
  private static final long MAX_LATENESS_NS = 100_000_000;
  private static final int LATENESS_WINDOW_TICKS = 32;
  private static final long LATENESS_PER_TIMEOUT_TICK_NS = 1_500_000;

  private long nowNs;
  private long nextTickNs;
  private long tick;
  private long meanLatenessNs;
  private int penaltyTicks;
  private int suspectedNode = -1;
  private long suspicionTick;

  LaneClock(long nowNs) {
    this.nowNs = nowNs;
    this.nextTickNs = nowNs;
  }

  void setNowNs(long nowNs) {
    this.nowNs = nowNs;
  }

  long getNowNs() {
    return nowNs;
  }

  long getTick() {
    return tick;
  }

  long getNextTickNs() {
    return nextTickNs;
  }

  long getRunningNs() {
    return tick * TICK_NS - Math.max(0, nextTickNs - nowNs);
  }

  long getMeanLatenessNs() {
    return meanLatenessNs;
  }

  /** Starts the next tick if it is due, and returns whether it did. */
  boolean advanceTick() {
    if (nowNs < nextTickNs) {
      return false;
    }
    long latenessNs = Math.min(nowNs - nextTickNs, MAX_LATENESS_NS);
    meanLatenessNs += (latenessNs - meanLatenessNs) / LATENESS_WINDOW_TICKS;
    nextTickNs = nowNs + TICK_NS;
    tick++;
    if (penaltyTicks > 0 && tick % PENALTY_DECAY_TICKS == 0) {
      penaltyTicks--;
    }
    return true;
  }

  /** Returns the failure timeout, which grows with CPU starvation and with false suspicions. */
  long getTimeoutTicks() {
    return MIN_TIMEOUT_TICKS + penaltyTicks + meanLatenessNs / LATENESS_PER_TIMEOUT_TICK_NS;
  }

  void recordSuspicion(int node) {
    suspectedNode = node;
    suspicionTick = tick;
  }

  void recordContact(int node) {
    if (node != suspectedNode) {
      return;
    }
    suspectedNode = -1;
    if (tick - suspicionTick < FALSE_SUSPICION_TICKS) {
      penaltyTicks = Math.min(penaltyTicks + PENALTY_STEP_TICKS, MAX_PENALTY_TICKS);
    }
  }
}
