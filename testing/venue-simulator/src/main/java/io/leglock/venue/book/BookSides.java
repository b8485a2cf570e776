package io.leglock.venue.book;

import java.util.Arrays;

/**
 * The asks and the bids of all symbols, in price-time priority, with the makers that quote them. A
 * {@code side} is a row number from {@link #openSide}: even for asks, and odd for bids.
 *
 * <p>Level 0 is the best price that any mid allows. Makers spread a side's depth evenly over the
 * ten levels next to the mid. Other levels hold only locked lots, which makers cannot cancel.
 *
 * <p>An operation usually reads one row of 32 bytes and one level; see journal/venue-rows.md.
 */
final class BookSides {
  static final long CENTER_TICKS = 10_000;
  static final int MAX_MID_OFFSET = 5;
  static final int QUOTED_LEVEL_COUNT = 10;

  private static final int LEVEL_COUNT = 2 * MAX_MID_OFFSET + QUOTED_LEVEL_COUNT;
  private static final long ALL_LEVELS = (1 << LEVEL_COUNT) - 1;

  private static final int DEPTH_LOTS = 0;
  private static final int FREE_LOTS = 1;

  /** The depth, less the resting lots and the traded lots that makers have not replaced yet. */
  private static final int MISSING_LOTS = 2;

  /**
   * From the lowest bit: one bit for each level that has free lots, one for each level that may be
   * below its quota, and the first quoted level.
   */
  private static final int LEVEL_BITS = 3;

  private static final int FIELD_COUNT = 4;
  private static final int DEPLETED_SHIFT = LEVEL_COUNT;
  private static final int FIRST_QUOTED_SHIFT = 2 * LEVEL_COUNT;

  private final PriceLevels levels = new PriceLevels(LEVEL_COUNT);
  private final Slices cancelledSlices = new Slices();

  /** The next unused row for asks, and the one for bids. */
  private final int[] nextSides = {0, 1};

  private long[] fields = new long[0];

  /** Returns a new side with the parity of {@code sideIndex}, quoted around the center. */
  int openSide(int sideIndex, long depthLots) {
    int side = nextSides[sideIndex & 1];
    nextSides[sideIndex & 1] += 2;
    if (side * FIELD_COUNT >= fields.length) {
      int sideCount = side + side / 2 + 2;
      fields = Arrays.copyOf(fields, sideCount * FIELD_COUNT);
      levels.setCapacity(sideCount);
    }
    setMidOffset(side, 0);
    setDepthLots(side, depthLots);
    return side;
  }

  /** Returns the price change from one level to the next: 1 for asks, -1 for bids. */
  private static int getPriceStep(int side) {
    return 1 - 2 * (side & 1);
  }

  static long getPriceTicks(int side, int level) {
    return CENTER_TICKS + getPriceStep(side) * (level + 1L - MAX_MID_OFFSET);
  }

  /** Returns the worst level within {@code limitTicks}, or -1 if there is none. */
  static int findLastLevel(int side, long limitTicks) {
    long level = getPriceStep(side) * (limitTicks - CENTER_TICKS) - 1 + MAX_MID_OFFSET;
    return (int) Math.max(-1, Math.min(level, LEVEL_COUNT - 1));
  }

  long getFreeLots(int side) {
    return fields[side * FIELD_COUNT + FREE_LOTS];
  }

  long countFreeLots(int side, long limitTicks) {
    long lots = getFreeLots(side);
    for (int level = findLastLevel(side, limitTicks) + 1; level < LEVEL_COUNT; level++) {
      lots -= levels.getFreeLots(side, level);
    }
    return lots;
  }

  long countRestingLots(int side, long limitTicks) {
    long lots = 0;
    for (int level = findLastLevel(side, limitTicks); level >= 0; level--) {
      lots += levels.getRestingLots(side, level);
    }
    return lots;
  }

  /** Locks the best {@code lots}, which must be free, as one fill for each level. */
  void lockBestLots(int side, long lots, int legIndex, Slices slices) {
    for (long remainingLots = lots; remainingLots > 0; ) {
      int level = Long.numberOfTrailingZeros(fields[side * FIELD_COUNT + LEVEL_BITS]);
      remainingLots -= lockOldestLots(side, level, remainingLots, slices);
      slices.endFill(legIndex);
    }
  }

  /** Recreates an order that was locked before a restart, as one fill. */
  void restoreLockedOrder(int side, long priceTicks, int lots, int legIndex, Slices slices) {
    int level = Math.max(0, findLastLevel(side, priceTicks));
    postLots(side, level, lots);
    lockOldestLots(side, level, lots, slices);
    slices.endFill(legIndex);
    requoteLevels(side);
  }

  /** Makers react once to each fill, after all of its slices are free. */
  void unlockSlice(Slices slices, int index) {
    int side = slices.getSide(index);
    int level = slices.getLevel(index);
    levels.unlockSlice(side, level, slices.getFirstSequence(index), slices.getLots(index));
    countFreedLots(side, level, slices.getLots(index));
    if (slices.isFillEnd(index) && (getExcessLots(side, level) > 0 || getMissingLots(side) < 0)) {
      requoteLevels(side);
    }
  }

  /** The lots count toward the depth until {@link #replaceLots}. */
  void removeLockedLots(int side, int level, long lots) {
    levels.removeRestingLots(side, level, lots);
    fields[side * FIELD_COUNT + LEVEL_BITS] |= 1L << (DEPLETED_SHIFT + level);
  }

  void replaceLots(int side, int lots) {
    fields[side * FIELD_COUNT + MISSING_LOTS] += lots;
    postMissingLots(side);
  }

  void setDepthLots(int side, long depthLots) {
    int offset = side * FIELD_COUNT;
    fields[offset + MISSING_LOTS] += depthLots - fields[offset + DEPTH_LOTS];
    fields[offset + DEPTH_LOTS] = depthLots;
    requoteLevels(side);
  }

  /** Returns the mid's distance from {@link #CENTER_TICKS}. */
  int getMidOffset(int side) {
    return getPriceStep(side) * (getFirstQuotedLevel(side) - MAX_MID_OFFSET);
  }

  void setMidOffset(int side, int midOffset) {
    long levelDelta =
        MAX_MID_OFFSET + (long) getPriceStep(side) * midOffset - getFirstQuotedLevel(side);
    fields[side * FIELD_COUNT + LEVEL_BITS] += levelDelta << FIRST_QUOTED_SHIFT;
    requoteLevels(side);
  }

  private void requoteLevels(int side) {
    long freeLevels = fields[side * FIELD_COUNT + LEVEL_BITS] & ALL_LEVELS;
    for (; freeLevels != 0; freeLevels &= freeLevels - 1) {
      int level = Long.numberOfTrailingZeros(freeLevels);
      cancelFreeLots(side, level, getExcessLots(side, level));
    }
    // Locked lots count toward the depth wherever they are, at the expense of the worst prices.
    for (int level = LEVEL_COUNT - 1; level >= 0 && getMissingLots(side) < 0; level--) {
      cancelFreeLots(side, level, -getMissingLots(side));
    }
    fields[side * FIELD_COUNT + LEVEL_BITS] |= ALL_LEVELS << DEPLETED_SHIFT;
    postMissingLots(side);
  }

  private void cancelFreeLots(int side, int level, long maxLots) {
    if (maxLots > 0) {
      cancelledSlices.clear();
      long lots = lockOldestLots(side, level, maxLots, cancelledSlices);
      removeLockedLots(side, level, lots);
      fields[side * FIELD_COUNT + MISSING_LOTS] += lots;
    }
  }

  private void postMissingLots(int side) {
    int bitsOffset = side * FIELD_COUNT + LEVEL_BITS;
    while (getMissingLots(side) > 0) {
      int level = Long.numberOfTrailingZeros(fields[bitsOffset] >> DEPLETED_SHIFT);
      long deficitLots = Math.max(0, -getExcessLots(side, level));
      int lots = (int) Math.min(Math.min(getMissingLots(side), deficitLots), Integer.MAX_VALUE);
      if (lots == deficitLots) {
        fields[bitsOffset] &= ~(1L << (DEPLETED_SHIFT + level));
      }
      if (lots > 0) {
        postLots(side, level, lots);
      }
    }
  }

  private void postLots(int side, int level, int lots) {
    levels.addFreeLots(side, level, lots);
    fields[side * FIELD_COUNT + MISSING_LOTS] -= lots;
    countFreedLots(side, level, lots);
  }

  private void countFreedLots(int side, int level, int lots) {
    fields[side * FIELD_COUNT + FREE_LOTS] += lots;
    fields[side * FIELD_COUNT + LEVEL_BITS] |= 1L << level;
  }

  /** Locks at most {@code maxLots} of a level, and returns how many. */
  private long lockOldestLots(int side, int level, long maxLots, Slices slices) {
    long freeLots = levels.getFreeLots(side, level);
    long lots = Math.min(maxLots, freeLots);
    levels.lockSlices(side, level, lots, slices);
    fields[side * FIELD_COUNT + FREE_LOTS] -= lots;
    if (lots == freeLots) {
      fields[side * FIELD_COUNT + LEVEL_BITS] &= ~(1L << level);
    }
    return lots;
  }

  private long getMissingLots(int side) {
    return fields[side * FIELD_COUNT + MISSING_LOTS];
  }

  private int getFirstQuotedLevel(int side) {
    return (int) (fields[side * FIELD_COUNT + LEVEL_BITS] >> FIRST_QUOTED_SHIFT);
  }

  private long getExcessLots(int side, int level) {
    int quotedIndex = level - getFirstQuotedLevel(side);
    boolean isQuoted = quotedIndex >= 0 && quotedIndex < QUOTED_LEVEL_COUNT;
    long depthLots = fields[side * FIELD_COUNT + DEPTH_LOTS];
    long quotaLots = isQuoted ? (depthLots + QUOTED_LEVEL_COUNT - 1) / QUOTED_LEVEL_COUNT : 0;
    return levels.getRestingLots(side, level) - quotaLots;
  }
}
