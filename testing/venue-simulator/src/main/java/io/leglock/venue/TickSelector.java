package io.leglock.venue;

/**
 * Chooses the tick of a venue that syncs on its own thread, once for each tick. The tick grows in
 * steps while syncs queue for the disk or for a CPU, as when dozens of venues share a machine. No
 * message waits for a sync to start, and no mean delay falls; see journal/fixed-costs.md.
 */
final class TickSelector {
  static final int MAX_TICK_NS = 4 * SimulatedVenue.TICK_NS;

  /**
   * The queueing time above which the tick grows by a step, from each of its shorter values. It
   * shrinks again below half of that. An idle machine has up to 0.3 ms.
   */
  private static final long[] STEP_QUEUEING_NS = {800_000, 1_100_000, 1_400_000};

  private static final int MEAN_SYNC_COUNT = 64;

  /** The minimum rises by one part in this many with each sync, so it follows a slower disk. */
  private static final int MIN_SYNC_COUNT = 4_096;

  private long minSyncNs = 2L * SimulatedVenue.TICK_NS;
  private long meanQueueingNs;
  private int stepCount = 1;

  /** Returns the tick after a sync of {@code durationNs}. */
  int recordSync(long durationNs) {
    minSyncNs = Math.min(durationNs, minSyncNs + minSyncNs / MIN_SYNC_COUNT + 1);
    long queueingNs = Math.min(durationNs - minSyncNs, MAX_TICK_NS);
    meanQueueingNs += (queueingNs - meanQueueingNs) / MEAN_SYNC_COUNT;
    if (stepCount <= STEP_QUEUEING_NS.length && meanQueueingNs > STEP_QUEUEING_NS[stepCount - 1]) {
      stepCount++;
    } else if (stepCount > 1 && meanQueueingNs < STEP_QUEUEING_NS[stepCount - 2] / 2) {
      stepCount--;
    }
    return getTickNs();
  }

  private int getTickNs() {
    return stepCount * SimulatedVenue.TICK_NS;
  }
}
