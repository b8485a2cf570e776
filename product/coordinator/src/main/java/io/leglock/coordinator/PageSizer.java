package io.leglock.coordinator;

import java.util.concurrent.TimeUnit;

/**
 * Sizes the pages of an {@link ArchiveTransfer} by the time from a request to the sync of its page.
 * One page is in flight, so the copy queues about {@link #MAX_ADDED_DELAY_NS} of work ahead of the
 * trading, whether a link, a disk or a lane is the bottleneck. See journal/archive-copy.md.
 */
final class PageSizer {
  static final int MAX_BYTES = 1 << 20;

  /** The small first pages measure the round's time without queueing. */
  private static final int FIRST_BYTES = 512;

  private static final int MIN_BYTES = 256 << 10;
  private static final long MAX_ADDED_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(15);

  private int targetBytes = FIRST_BYTES;
  private long minRoundNs = Long.MAX_VALUE;

  int getTargetBytes() {
    return targetBytes;
  }

  void addRound(long roundNs) {
    minRoundNs = Math.min(minRoundNs, roundNs);
    if (targetBytes < MIN_BYTES) {
      targetBytes *= 2;
    } else if (roundNs - minRoundNs <= MAX_ADDED_DELAY_NS) {
      targetBytes = Math.min(MAX_BYTES, targetBytes + targetBytes / 4);
    } else {
      targetBytes = Math.max(MIN_BYTES, targetBytes - targetBytes / 4);
    }
  }
}
