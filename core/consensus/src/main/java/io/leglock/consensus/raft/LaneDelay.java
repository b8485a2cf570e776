package io.leglock.consensus.raft;

import io.leglock.consensus.Health;
import io.leglock.storage.log.DurableLog;

/** Measures how late the lane's thread runs and how long its syncs take, as one {@link Health}. */
final class LaneDelay {
  /** The estimate falls at once and rises by this much, so that only lasting slowness counts. */
  private static final long SYNC_RISE_PER_TICK_NS = 500_000;

  private static final long IDLE_DECAY_PER_TICK_NS = 100_000;
  private static final long MAX_SYNC_NS = 1_000_000_000;

  /** Two followers commit without the leader's disk, so it counts less than the leader's thread. */
  private static final int SYNC_DIVISOR = 4;

  private final DurableLog log;
  private final LaneClock clock;
  private long timedPosition;
  private long timedSinceNs;
  private boolean isTiming;
  private boolean hasSyncedSinceTick;
  private long lastSyncNs;
  private long syncEstimateNs;
  private Health health = Health.BEST;

  LaneDelay(DurableLog log, LaneClock clock) {
    this.log = log;
    this.clock = clock;
  }

  Health getHealth() {
    return health;
  }

  /** Times one record at a time, from its flush until it is durable. */
  void onLogFlushed() {
    long durablePosition = log.getDurablePosition();
    if (durablePosition < timedPosition) {
      return;
    }
    if (isTiming) {
      lastSyncNs = clock.getNowNs() - timedSinceNs;
      hasSyncedSinceTick = true;
    }
    timedPosition = log.getAppendedPosition();
    timedSinceNs = clock.getNowNs();
    isTiming = durablePosition < timedPosition;
  }

  void onTick() {
    if (isTiming || hasSyncedSinceTick) {
      long syncNs = Math.max(lastSyncNs, isTiming ? clock.getNowNs() - timedSinceNs : 0);
      syncEstimateNs =
          Math.min(Math.min(syncNs, MAX_SYNC_NS), syncEstimateNs + SYNC_RISE_PER_TICK_NS);
    } else {
      syncEstimateNs = Math.max(0, syncEstimateNs - IDLE_DECAY_PER_TICK_NS);
    }
    hasSyncedSinceTick = false;
    health = new Health((int) ((clock.getMeanLatenessNs() + syncEstimateNs / SYNC_DIVISOR) / 1000));
  }
}
