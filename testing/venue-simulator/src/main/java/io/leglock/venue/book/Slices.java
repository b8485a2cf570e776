package io.leglock.venue.book;

import java.util.Arrays;

/**
 * A list of locked slices in one {@code int[]}. A slice is a range of sequence numbers within one
 * price level. A fill consists of consecutive slices, and usually of one.
 */
final class Slices {
  private static final int SIDE = 0;

  /** Packs the level, the leg index and {@link #FILL_END_BIT}. */
  private static final int FILL = 1;

  private static final int FIRST_SEQUENCE = 2;
  private static final int LOTS = 3;
  private static final int FIELD_COUNT = 4;

  private static final int LEVEL_MASK = 0xFF;
  private static final int FILL_END_BIT = 1 << 8;
  private static final int LEG_INDEX_SHIFT = 9;

  private int[] fields;
  private int count;

  Slices() {
    fields = new int[16 * FIELD_COUNT];
  }

  /** Creates a view of {@code array}, a result of {@link #toArray}. */
  Slices(int[] array) {
    fields = array;
    count = array.length / FIELD_COUNT;
  }

  int[] toArray() {
    return Arrays.copyOf(fields, count * FIELD_COUNT);
  }

  void clear() {
    count = 0;
  }

  void addSlice(int side, int level, int firstSequence, int lots) {
    int offset = count++ * FIELD_COUNT;
    if (offset == fields.length) {
      fields = Arrays.copyOf(fields, 2 * offset);
    }
    fields[offset + SIDE] = side;
    fields[offset + FILL] = level;
    fields[offset + FIRST_SEQUENCE] = firstSequence;
    fields[offset + LOTS] = lots;
  }

  /** Makes the slices since the previous call one fill of the leg {@code legIndex}. */
  void endFill(int legIndex) {
    fields[(count - 1) * FIELD_COUNT + FILL] |= FILL_END_BIT | (legIndex << LEG_INDEX_SHIFT);
  }

  int getCount() {
    return count;
  }

  int getSide(int index) {
    return fields[index * FIELD_COUNT + SIDE];
  }

  int getLevel(int index) {
    return fields[index * FIELD_COUNT + FILL] & LEVEL_MASK;
  }

  int getFirstSequence(int index) {
    return fields[index * FIELD_COUNT + FIRST_SEQUENCE];
  }

  int getLots(int index) {
    return fields[index * FIELD_COUNT + LOTS];
  }

  boolean isFillEnd(int index) {
    return (fields[index * FIELD_COUNT + FILL] & FILL_END_BIT) != 0;
  }

  /** Requires {@link #isFillEnd}. */
  int getLegIndex(int index) {
    return fields[index * FIELD_COUNT + FILL] >> LEG_INDEX_SHIFT;
  }
}
