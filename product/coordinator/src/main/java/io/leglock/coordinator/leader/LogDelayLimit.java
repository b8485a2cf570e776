package io.leglock.coordinator.leader;

import java.util.concurrent.TimeUnit;

/**
 * The log delay above which new groups wait. It follows the fastest entry of this leadership, which
 * measures the network and the disks without queueing. So distant replicas raise the limit, and
 * overload does not.
 */
final class LogDelayLimit {
  private static final long MIN_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(30);

  /** A decision delayed this long still reaches its venues before they start ballots. */
  static final long MAX_LIMIT_NS = TimeUnit.MILLISECONDS.toNanos(80);

  private static final int LIMIT_PER_FASTEST_ENTRY = 30;

  private long limitNs = MIN_LIMIT_NS;
  private long fastestEntryNs = Long.MAX_VALUE;

  long getLimitNs() {
    return limitNs;
  }

  void onEntryApplied(long delayNs) {
    fastestEntryNs = Math.min(fastestEntryNs, delayNs);
    limitNs =
        Math.max(MIN_LIMIT_NS, Math.min(MAX_LIMIT_NS, fastestEntryNs * LIMIT_PER_FASTEST_ENTRY));
  }
}
