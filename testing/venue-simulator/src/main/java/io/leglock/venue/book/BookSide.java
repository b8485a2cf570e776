package io.leglock.venue.book;

import org.agrona.collections.IntArrayList;

/**
 * The asks or the bids of one symbol, in price-time priority, with the makers that quote them.
 *
 * <p>Level 0 is the best price that any mid allows. Makers spread {@code depthLots} evenly over the
 * ten levels next to the mid. Other levels hold only locked lots, which makers cannot cancel.
 *
 * <p>It inherits its levels because a separate object would cost a dependent load per operation.
 */
final class BookSide extends PriceLevels {
  static final long CENTER_TICKS = 10_000;
  static final int MAX_MID_OFFSET = 5;
  static final int QUOTED_LEVEL_COUNT = 10;

  private static final int LEVEL_COUNT = 2 * MAX_MID_OFFSET + QUOTED_LEVEL_COUNT;

  private final int sideIndex;

  /** The price change from one level to the next: 1 for asks, -1 for bids. */
  private final int priceStep;

  private int firstQuotedLevel = MAX_MID_OFFSET;
  private long depthLots;
  private long restingLots;
  private long freeLots;

  /** One bit for each level that has free lots. */
  private int freeLevels;

  /** One bit for each level that may be below its quota. */
  private int depletedLevels;

  /** Lots that traded and that makers have not replaced yet. */
  private long unreplacedLots;

  BookSide(int sideIndex) {
    super(LEVEL_COUNT);
    this.sideIndex = sideIndex;
    this.priceStep = getPriceStep(sideIndex);
  }

  /** Even side indexes are asks, and odd ones are bids. */
  private static int getPriceStep(int sideIndex) {
    return sideIndex % 2 == 0 ? 1 : -1;
  }

  static long getPriceTicks(int sideIndex, int levelIndex) {
    return CENTER_TICKS + getPriceStep(sideIndex) * (levelIndex + 1L - MAX_MID_OFFSET);
  }

  /** Returns the worst level within {@code limitTicks}, or -1 if there is none. */
  int findLastLevel(long limitTicks) {
    long index = priceStep * (limitTicks - CENTER_TICKS) - 1 + MAX_MID_OFFSET;
    return (int) Math.max(-1, Math.min(index, LEVEL_COUNT - 1));
  }

  int getBestFreeLevel() {
    return Integer.numberOfTrailingZeros(freeLevels);
  }

  long getFreeLots() {
    return freeLots;
  }

  long countFreeLots(long limitTicks) {
    long lots = freeLots;
    for (int index = findLastLevel(limitTicks) + 1; index < LEVEL_COUNT; index++) {
      lots -= getFreeLots(index);
    }
    return lots;
  }

  long countRestingLots(long limitTicks) {
    long lots = 0;
    for (int index = findLastLevel(limitTicks); index >= 0; index--) {
      lots += getRestingLots(index);
    }
    return lots;
  }

  /** Locks at most {@code maxLots} of a level as one {@link LockedLots} entry. Returns how many. */
  int lockLots(int levelIndex, long maxLots, int legIndex, IntArrayList entries) {
    int lots = (int) Math.min(maxLots, getFreeLots(levelIndex));
    int entry = LockedLots.beginEntry(entries, sideIndex, levelIndex, lots, legIndex);
    lockOldestLots(levelIndex, lots, entries);
    LockedLots.endEntry(entries, entry);
    return lots;
  }

  /** Recreates an order that was locked before a restart, as one {@link LockedLots} entry. */
  void restoreLockedOrder(long priceTicks, int lots, int legIndex, IntArrayList entries) {
    int levelIndex = Math.max(0, findLastLevel(priceTicks));
    postLots(levelIndex, lots);
    lockLots(levelIndex, lots, legIndex, entries);
    requoteLevels();
  }

  void unlockEntry(int[] entries, int entry) {
    int levelIndex = entries[entry + LockedLots.LEVEL_INDEX];
    int lastSlice = entries[entry + LockedLots.NEXT_ENTRY] - 2;
    for (int slice = lastSlice; slice >= entry + LockedLots.FIRST_SLICE; slice -= 2) {
      unlockSlice(levelIndex, entries[slice], entries[slice + 1]);
    }
    freeLots += entries[entry + LockedLots.LOTS];
    freeLevels |= 1 << levelIndex;
    if (getExcessLots(levelIndex) > 0 || getMissingLots() < 0) {
      requoteLevels();
    }
  }

  void tradeLockedLots(int levelIndex, int lots) {
    removeLockedLots(levelIndex, lots);
    unreplacedLots += lots;
  }

  void replaceTradedLots(long lots) {
    unreplacedLots -= lots;
    postMissingLots();
  }

  void setDepthLots(long newDepthLots) {
    depthLots = newDepthLots;
    requoteLevels();
  }

  /** Returns the mid's distance from {@link #CENTER_TICKS}. */
  int getMidOffset() {
    return priceStep * (firstQuotedLevel - MAX_MID_OFFSET);
  }

  void setMidOffset(int midOffset) {
    firstQuotedLevel = MAX_MID_OFFSET + priceStep * midOffset;
    requoteLevels();
  }

  private void requoteLevels() {
    for (int index = 0; index < LEVEL_COUNT; index++) {
      cancelFreeLots(index, getExcessLots(index));
    }
    // Locked lots count toward the depth wherever they are, at the expense of the worst prices.
    for (int index = LEVEL_COUNT - 1; index >= 0 && getMissingLots() < 0; index--) {
      cancelFreeLots(index, -getMissingLots());
    }
    depletedLevels = (1 << LEVEL_COUNT) - 1;
    postMissingLots();
  }

  private void cancelFreeLots(int levelIndex, long maxLots) {
    long lots = Math.min(maxLots, getFreeLots(levelIndex));
    if (lots > 0) {
      lockOldestLots(levelIndex, lots, new IntArrayList());
      removeLockedLots(levelIndex, lots);
    }
  }

  private void postMissingLots() {
    while (getMissingLots() > 0) {
      int index = Integer.numberOfTrailingZeros(depletedLevels);
      long deficitLots = Math.max(0, -getExcessLots(index));
      int lots = (int) Math.min(Math.min(getMissingLots(), deficitLots), Integer.MAX_VALUE);
      if (lots == deficitLots) {
        depletedLevels &= ~(1 << index);
      }
      if (lots > 0) {
        postLots(index, lots);
      }
    }
  }

  private void postLots(int levelIndex, int lots) {
    addFreeLots(levelIndex, lots);
    restingLots += lots;
    freeLots += lots;
    freeLevels |= 1 << levelIndex;
  }

  private void lockOldestLots(int levelIndex, long lots, IntArrayList slices) {
    lockSlices(levelIndex, lots, slices);
    freeLots -= lots;
    if (getFreeLots(levelIndex) == 0) {
      freeLevels &= ~(1 << levelIndex);
    }
  }

  private void removeLockedLots(int levelIndex, long lots) {
    removeRestingLots(levelIndex, lots);
    restingLots -= lots;
    depletedLevels |= 1 << levelIndex;
  }

  private long getMissingLots() {
    return depthLots - unreplacedLots - restingLots;
  }

  private long getExcessLots(int levelIndex) {
    boolean quoted =
        levelIndex >= firstQuotedLevel && levelIndex < firstQuotedLevel + QUOTED_LEVEL_COUNT;
    long quotaLots = quoted ? (depthLots + QUOTED_LEVEL_COUNT - 1) / QUOTED_LEVEL_COUNT : 0;
    return getRestingLots(levelIndex) - quotaLots;
  }
}
