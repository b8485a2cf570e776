package io.leglock.venue.book;

import org.agrona.collections.IntArrayList;

/**
 * The layout of the {@code int[]} that lists a lock's quantity. It has one entry for each fill:
 *
 * <pre>
 * side index, level index, lots, offset of the next entry, leg index, (first sequence, lots)...
 * </pre>
 */
final class LockedLots {
  static final int SIDE_INDEX = 0;
  static final int LEVEL_INDEX = 1;
  static final int LOTS = 2;
  static final int NEXT_ENTRY = 3;
  static final int LEG_INDEX = 4;
  static final int FIRST_SLICE = 5;

  private LockedLots() {}

  /** Returns the offset of a new entry. Append its slices, then call {@link #endEntry}. */
  static int beginEntry(
      IntArrayList entries, int sideIndex, int levelIndex, int lots, int legIndex) {
    int entry = entries.size();
    entries.addInt(sideIndex);
    entries.addInt(levelIndex);
    entries.addInt(lots);
    entries.addInt(0);
    entries.addInt(legIndex);
    return entry;
  }

  static void endEntry(IntArrayList entries, int entry) {
    entries.setInt(entry + NEXT_ENTRY, entries.size());
  }
}
