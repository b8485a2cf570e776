package io.leglock.coordinator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reusable rows, for sequence numbers that are added in roughly ascending order and mostly removed
 * soon. The rows form a ring, so the groups of one log entry are adjacent in memory. A row that is
 * still in use after a whole turn moves to a hash map. The ring's size follows the row count.
 *
 * <p>Keep the sequence number, not the row, wherever a row may be removed meanwhile.
 */
public final class SequenceTable<R> {
  private static final long NONE = -1;
  private static final int MIN_RING_SIZE = 64;

  /** The ring grows once this share of a turn's rows has moved to the hash map. */
  private static final int GROWTH_DIVISOR = 32;

  /** The ring shrinks after a turn in which at most this share of it was in use. */
  private static final int SHRINK_DIVISOR = 8;

  private final Supplier<R> rowFactory;
  private final int maxRingSize;
  private final Long2ObjectHashMap<R> overflowRows = new Long2ObjectHashMap<>();
  private long[] ringSequences = new long[0];
  private ArrayList<R> ringRows = new ArrayList<>();
  private int ringRowCount;
  private int turnAddedCount;
  private int turnMovedCount;
  private int turnMaxRowCount;

  /**
   * {@code maxRingSize} is a power of two, above the usual span of the sequence numbers present.
   */
  public SequenceTable(int maxRingSize, Supplier<R> rowFactory) {
    if (Integer.bitCount(maxRingSize) != 1) {
      throw new IllegalArgumentException("maxRingSize " + maxRingSize + " is not a power of two");
    }
    this.rowFactory = rowFactory;
    this.maxRingSize = maxRingSize;
    resizeRing(Math.min(MIN_RING_SIZE, maxRingSize));
  }

  /** Returns a row with the content of its last use, which the caller must reset. */
  public R addRow(long sequence) {
    if (sequence < 0 || findRow(sequence) != null) {
      throw new IllegalArgumentException("sequence " + sequence + " is negative or has a row");
    }
    adjustRingSize();
    int index = getRingIndex(sequence);
    if (ringSequences[index] == NONE) {
      ringRowCount++;
    } else {
      overflowRows.put(ringSequences[index], ringRows.set(index, rowFactory.get()));
      turnMovedCount++;
    }
    ringSequences[index] = sequence;
    return ringRows.get(index);
  }

  public @Nullable R findRow(long sequence) {
    if (sequence < 0) {
      return null;
    }
    int index = getRingIndex(sequence);
    if (ringSequences[index] == sequence) {
      return ringRows.get(index);
    }
    return overflowRows.isEmpty() ? null : overflowRows.get(sequence);
  }

  /**
   * Returns the row of {@code sequence} if the ring has it, and otherwise any row. It has no branch
   * to mispredict, so in a loop that only loads from rows, the cache misses overlap.
   */
  public R guessRow(long sequence) {
    return ringRows.get(getRingIndex(sequence));
  }

  public void removeRow(long sequence) {
    int index = getRingIndex(sequence);
    if (sequence >= 0 && ringSequences[index] == sequence) {
      ringSequences[index] = NONE;
      ringRowCount--;
    } else if (overflowRows.remove(sequence) == null) {
      throw new IllegalArgumentException("sequence " + sequence + " has no row");
    }
  }

  public int getRowCount() {
    return ringRowCount + overflowRows.size();
  }

  /** Passes the rows in use, in no particular order. {@code consumer} adds and removes none. */
  public void forEachRow(Consumer<R> consumer) {
    for (int index = 0, remainingCount = ringRowCount; remainingCount > 0; index++) {
      if (ringSequences[index] != NONE) {
        remainingCount--;
        consumer.accept(ringRows.get(index));
      }
    }
    overflowRows.forEachLong((sequence, row) -> consumer.accept(row));
  }

  /** Returns the rows in use, in no particular order. */
  public List<R> listRows() {
    List<R> rows = new ArrayList<>(getRowCount());
    forEachRow(rows::add);
    return rows;
  }

  private void adjustRingSize() {
    int ringSize = ringSequences.length;
    turnMaxRowCount = Math.max(turnMaxRowCount, ringRowCount);
    if (turnMovedCount > ringSize / GROWTH_DIVISOR && ringSize < maxRingSize) {
      resizeRing(2 * ringSize);
    } else if (++turnAddedCount < ringSize) {
      return;
    } else if (turnMaxRowCount <= ringSize / SHRINK_DIVISOR
        && turnMovedCount == 0
        && ringSize > MIN_RING_SIZE) {
      resizeRing(ringSize / 2);
    }
    turnAddedCount = 0;
    turnMovedCount = 0;
    turnMaxRowCount = 0;
  }

  private void resizeRing(int ringSize) {
    long[] oldSequences = ringSequences;
    List<R> oldRows = ringRows;
    ringSequences = new long[ringSize];
    Arrays.fill(ringSequences, NONE);
    ringRows = new ArrayList<>(ringSize);
    for (int index = 0; index < ringSize; index++) {
      ringRows.add(rowFactory.get());
    }
    ringRowCount = 0;
    for (int oldIndex = 0; oldIndex < oldSequences.length; oldIndex++) {
      long sequence = oldSequences[oldIndex];
      int index = getRingIndex(sequence);
      if (sequence != NONE && ringSequences[index] == NONE) {
        ringSequences[index] = sequence;
        ringRows.set(index, oldRows.get(oldIndex));
        ringRowCount++;
      } else if (sequence != NONE) {
        overflowRows.put(sequence, oldRows.get(oldIndex));
      }
    }
  }

  private int getRingIndex(long sequence) {
    return (int) sequence & (ringSequences.length - 1);
  }
}
