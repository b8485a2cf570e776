package io.leglock.venue;

/**
 * Chooses the tick of a venue that syncs on its own thread, once for each tick. The tick doubles
 * while syncs queue for the disk or for a CPU, as when dozens of venues share a machine. No message
 * waits for a sync to start, and delays keep their mean; see journal/batch-venue.md.
 */
final class TickSelector {
  static final int LONG_TICK_NS = 2 * SimulatedVenue.TICK_NS;

  /** The long tick adds about 1 ms to a group, which waits for two syncs. */
  private static final long START_QUEUEING_NS = 800_000;

  /** The long tick about halves the queueing time, and an idle machine has up to 0.3 ms. */
  private static final long END_QUEUEING_NS = START_QUEUEING_NS / 2;

  private static final int MEAN_SYNC_COUNT = 64;

  /** The minimum rises by one part in this many with each sync, so it follows a slower disk. */
  private static final int MIN_SYNC_COUNT = 4_096;

  private long minSyncNs = LONG_TICK_NS;
  private long meanQueueingNs;
  private int tickNs = SimulatedVenue.TICK_NS;

  /** Returns the tick after a sync of {@code durationNs}. */
  int recordSync(long durationNs) {
    minSyncNs = Math.min(durationNs, minSyncNs + minSyncNs / MIN_SYNC_COUNT + 1);
    long queueingNs = Math.min(durationNs - minSyncNs, LONG_TICK_NS);
    meanQueueingNs += (queueingNs - meanQueueingNs) / MEAN_SYNC_COUNT;
    if (meanQueueingNs > START_QUEUEING_NS) {
      tickNs = LONG_TICK_NS;
    } else if (meanQueueingNs < END_QUEUEING_NS) {
      tickNs = SimulatedVenue.TICK_NS;
    }
    return tickNs;
  }
}
