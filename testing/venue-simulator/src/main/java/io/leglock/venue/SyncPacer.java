package io.leglock.venue;

import io.leglock.protocol.actor.Actor;
import io.leglock.storage.log.FileLog;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Spaces the syncs that a venue runs on its own thread, so that a whole cluster can share a disk.
 * It delays each vote, so a cluster on several machines does without; see journal/sync-pacing.md.
 */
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

  /** Returns the task of {@link FileLog#enableCallerSync}, paced. */
  LongSupplier enablePacedSync(FileLog ledger) {
    LongSupplier sync = ledger.enableCallerSync();
    return () -> ledger.needsCallerSync() ? syncIfDue(sync) : Actor.NO_DEADLINE;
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

  private long syncIfDue(LongSupplier sync) {
    long startNs = System.nanoTime();
    long delayNs = getDelayNs(startNs);
    if (delayNs == 0) {
      delayNs = sync.getAsLong();
      recordSync(startNs, System.nanoTime() - startNs);
    }
    return delayNs;
  }
}
