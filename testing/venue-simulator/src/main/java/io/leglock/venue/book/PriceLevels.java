package io.leglock.venue.book;

import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The time priority within each price level of a book side. Each resting lot is an order with its
 * own sequence number, and a slice is a range of them. A level's free lots are its released slices,
 * followed by one range that was never locked. So the usual operation touches three adjacent words.
 */
class PriceLevels {
  private static final int RESTING_LOTS = 0;
  private static final int FREE_LOTS = 1;

  /** The sequence number of the oldest lot that was never locked. */
  private static final int HEAD_SEQUENCE = 2;

  private static final int FIELD_COUNT = 3;

  private final long[] fields;
  private final @Nullable ReleasedSlices[] releasedSlices;

  /** One bit for each level that has released slices. */
  private int releasedLevels;

  PriceLevels(int levelCount) {
    fields = new long[levelCount * FIELD_COUNT];
    releasedSlices = new ReleasedSlices[levelCount];
  }

  /** Returns the free and the locked lots together. */
  final long getRestingLots(int level) {
    return fields[level * FIELD_COUNT + RESTING_LOTS];
  }

  final long getFreeLots(int level) {
    return fields[level * FIELD_COUNT + FREE_LOTS];
  }

  final void addFreeLots(int level, int lots) {
    fields[level * FIELD_COUNT + RESTING_LOTS] += lots;
    fields[level * FIELD_COUNT + FREE_LOTS] += lots;
  }

  /** Locks the oldest {@code lots}, and appends (first sequence, lots) pairs to {@code slices}. */
  final void lockSlices(int level, long lots, IntArrayList slices) {
    fields[level * FIELD_COUNT + FREE_LOTS] -= lots;
    long remainingLots = lots;
    while (remainingLots > 0 && (releasedLevels & (1 << level)) != 0) {
      remainingLots -= lockReleasedSlice(level, remainingLots, slices);
    }
    if (remainingLots > 0) {
      slices.addInt((int) fields[level * FIELD_COUNT + HEAD_SEQUENCE]);
      slices.addInt((int) remainingLots);
      fields[level * FIELD_COUNT + HEAD_SEQUENCE] += remainingLots;
    }
  }

  /** Frees one slice, which regains its time priority. */
  final void unlockSlice(int level, int firstSequence, int lots) {
    fields[level * FIELD_COUNT + FREE_LOTS] += lots;
    getReleasedSlices(level).addSlice(firstSequence, lots);
    releasedLevels |= 1 << level;
  }

  final void removeRestingLots(int level, long lockedLots) {
    fields[level * FIELD_COUNT + RESTING_LOTS] -= lockedLots;
  }

  private int lockReleasedSlice(int level, long maxLots, IntArrayList slices) {
    ReleasedSlices released = getReleasedSlices(level);
    slices.addInt(released.getOldestSequence());
    int lots = released.takeOldestLots(maxLots);
    slices.addInt(lots);
    if (released.isEmpty()) {
      releasedLevels &= ~(1 << level);
    }
    return lots;
  }

  private ReleasedSlices getReleasedSlices(int level) {
    ReleasedSlices released = releasedSlices[level];
    if (released == null) {
      released = new ReleasedSlices();
      releasedSlices[level] = released;
    }
    return released;
  }
}
