package io.leglock.storage.log;

import java.util.concurrent.TimeUnit;

/** Spaces the syncs that an actor runs on its own thread, so that many logs can share a disk. */
final class SyncPacer {
  /** The actor spends about one part in this many syncing. */
  private static final int PACING_FACTOR = 4;

  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(8);

  private final long halfTickNs;
  private long meanSyncNs;
  private long nextSyncNs;

  /** {@code tickNs} is the interval between the batches of a busy actor. */
  SyncPacer(long tickNs, long nowNs) {
    halfTickNs = tickNs / 2;
    nextSyncNs = nowNs;
  }

  /**
   * Returns 0 if a sync may start now, and otherwise the longest wait for a later batch. The
   * nearest batch triggers the sync, since one between two batches would delay both.
   */
  long getDelayNs(long nowNs) {
    long remainingNs = nextSyncNs - nowNs;
    return remainingNs <= halfTickNs ? 0 : remainingNs + halfTickNs;
  }

  void recordSync(long startNs, long durationNs) {
    meanSyncNs += (Math.min(durationNs, MAX_INTERVAL_NS) - meanSyncNs) / 8;
    nextSyncNs = startNs + Math.min(MAX_INTERVAL_NS, PACING_FACTOR * meanSyncNs);
  }
}
