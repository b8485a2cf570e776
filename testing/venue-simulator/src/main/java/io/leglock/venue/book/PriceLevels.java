package io.leglock.venue.book;

import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The time priority within each price level of all book sides, in one array. Each resting lot is an
 * order with its own sequence number, and a slice is a range of them. A level's free lots are its
 * released slices, followed by one range that was never locked. So the usual operation touches
 * three adjacent words.
 */
final class PriceLevels {
  private static final int RESTING_LOTS = 0;
  private static final int FREE_LOTS = 1;

  /**
   * The upper half is the sequence number of the oldest lot that was never locked. The lower half
   * holds {@link #HAS_RELEASED_BIT}.
   */
  private static final int HEAD = 2;

  private static final int FIELD_COUNT = 3;
  private static final long HAS_RELEASED_BIT = 1;

  private final int levelCount;
  private final Int2ObjectHashMap<ReleasedSlices> releasedByOffset = new Int2ObjectHashMap<>();
  private long[] fields = new long[0];

  /** Each side has {@code levelCount} levels. */
  PriceLevels(int levelCount) {
    this.levelCount = levelCount;
  }

  void setCapacity(int sideCount) {
    fields = Arrays.copyOf(fields, Math.multiplyExact(sideCount, levelCount * FIELD_COUNT));
  }

  /** Returns the free and the locked lots together. */
  long getRestingLots(int side, int level) {
    return fields[getOffset(side, level) + RESTING_LOTS];
  }

  long getFreeLots(int side, int level) {
    return fields[getOffset(side, level) + FREE_LOTS];
  }

  void addFreeLots(int side, int level, int lots) {
    int offset = getOffset(side, level);
    fields[offset + RESTING_LOTS] += lots;
    fields[offset + FREE_LOTS] += lots;
  }

  /** Locks the oldest {@code lots}, and appends them to {@code slices}. */
  void lockSlices(int side, int level, long lots, Slices slices) {
    int offset = getOffset(side, level);
    fields[offset + FREE_LOTS] -= lots;
    long remainingLots = lots;
    while (remainingLots > 0 && (fields[offset + HEAD] & HAS_RELEASED_BIT) != 0) {
      remainingLots -= lockReleasedSlice(side, level, remainingLots, slices);
    }
    if (remainingLots > 0) {
      int firstSequence = (int) (fields[offset + HEAD] >> Integer.SIZE);
      slices.addSlice(side, level, firstSequence, (int) remainingLots);
      fields[offset + HEAD] += remainingLots << Integer.SIZE;
    }
  }

  /** Frees one slice, which regains its time priority. */
  void unlockSlice(int side, int level, int firstSequence, int lots) {
    int offset = getOffset(side, level);
    fields[offset + FREE_LOTS] += lots;
    fields[offset + HEAD] |= HAS_RELEASED_BIT;
    getReleasedSlices(offset).addSlice(firstSequence, lots);
  }

  void removeRestingLots(int side, int level, long lockedLots) {
    fields[getOffset(side, level) + RESTING_LOTS] -= lockedLots;
  }

  private int lockReleasedSlice(int side, int level, long maxLots, Slices slices) {
    int offset = getOffset(side, level);
    ReleasedSlices released = getReleasedSlices(offset);
    int firstSequence = released.getOldestSequence();
    int lots = released.takeOldestLots(maxLots);
    slices.addSlice(side, level, firstSequence, lots);
    if (released.isEmpty()) {
      fields[offset + HEAD] &= ~HAS_RELEASED_BIT;
    }
    return lots;
  }

  private ReleasedSlices getReleasedSlices(int offset) {
    return releasedByOffset.computeIfAbsent(offset, (int unused) -> new ReleasedSlices());
  }

  private int getOffset(int side, int level) {
    return (side * levelCount + level) * FIELD_COUNT;
  }
}
