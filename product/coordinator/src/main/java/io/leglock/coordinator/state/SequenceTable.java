package io.leglock.coordinator.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Reusable rows, for sequence numbers that are added in roughly ascending order and mostly removed
 * soon. A ring locates a row, or a hash map does if an earlier turn still occupies its ring index.
 *
 * <p>The row that was removed last is added next, so the rows in use stay in the processor's cache.
 * Keep the sequence number, not the row, wherever a row may be removed meanwhile.
 */
public final class SequenceTable<R> {
  private static final int NONE = -1;

  private final Supplier<R> rowFactory;
  private final long[] ringSequences;
  private final int[] ringSlots;
  private final Long2LongHashMap overflowSlots = new Long2LongHashMap(NONE);
  private final ArrayList<R> rowsBySlot = new ArrayList<>();
  private final IntArrayList freeSlots = new IntArrayList();

  /** {@code ringSize} is a power of two, above the usual span of the sequence numbers present. */
  public SequenceTable(int ringSize, Supplier<R> rowFactory) {
    if (Integer.bitCount(ringSize) != 1) {
      throw new IllegalArgumentException("ringSize " + ringSize + " is not a power of two");
    }
    this.rowFactory = rowFactory;
    this.ringSequences = new long[ringSize];
    this.ringSlots = new int[ringSize];
    Arrays.fill(ringSequences, NONE);
    addFreeRow();
  }

  /** Returns a row with the content of its last use, which the caller must reset. */
  public R addRow(long sequence) {
    if (sequence < 0 || findSlot(sequence) != NONE) {
      throw new IllegalArgumentException("sequence " + sequence + " is negative or has a row");
    }
    if (freeSlots.isEmpty()) {
      addFreeRow();
    }
    int slot = freeSlots.popInt();
    int index = getRingIndex(sequence);
    if (ringSequences[index] == NONE) {
      ringSequences[index] = sequence;
      ringSlots[index] = slot;
    } else {
      overflowSlots.put(sequence, slot);
    }
    return rowsBySlot.get(slot);
  }

  public @Nullable R findRow(long sequence) {
    int slot = findSlot(sequence);
    return slot == NONE ? null : rowsBySlot.get(slot);
  }

  /**
   * Returns the row of {@code sequence} if the ring has it, and otherwise any row. It has no branch
   * to mispredict, so in a loop that only loads from rows, the cache misses overlap.
   */
  public R guessRow(long sequence) {
    return rowsBySlot.get(ringSlots[getRingIndex(sequence)]);
  }

  public void removeRow(long sequence) {
    int slot = findSlot(sequence);
    if (slot == NONE) {
      throw new IllegalArgumentException("sequence " + sequence + " has no row");
    }
    int index = getRingIndex(sequence);
    if (ringSequences[index] == sequence) {
      ringSequences[index] = NONE;
    } else {
      overflowSlots.remove(sequence);
    }
    freeSlots.pushInt(slot);
    if (getRowCount() == 0 && rowsBySlot.size() > ringSlots.length) {
      // Frees the rows of a burst.
      rowsBySlot.clear();
      freeSlots.clear();
      Arrays.fill(ringSlots, 0);
      addFreeRow();
    }
  }

  public int getRowCount() {
    return rowsBySlot.size() - freeSlots.size();
  }

  /** Passes the rows in use, in no particular order. {@code consumer} adds and removes none. */
  public void forEachRow(Consumer<R> consumer) {
    int remainingCount = getRowCount() - overflowSlots.size();
    for (int index = 0; remainingCount > 0; index++) {
      if (ringSequences[index] != NONE) {
        remainingCount--;
        consumer.accept(rowsBySlot.get(ringSlots[index]));
      }
    }
    overflowSlots.forEachLong((sequence, slot) -> consumer.accept(rowsBySlot.get((int) slot)));
  }

  /** Returns the rows in use, in no particular order. */
  public List<R> listRows() {
    List<R> rows = new ArrayList<>(getRowCount());
    forEachRow(rows::add);
    return rows;
  }

  private void addFreeRow() {
    freeSlots.pushInt(rowsBySlot.size());
    rowsBySlot.add(rowFactory.get());
  }

  private int findSlot(long sequence) {
    if (sequence < 0) {
      return NONE;
    }
    int index = getRingIndex(sequence);
    if (ringSequences[index] == sequence) {
      return ringSlots[index];
    }
    return overflowSlots.isEmpty() ? NONE : (int) overflowSlots.get(sequence);
  }

  private int getRingIndex(long sequence) {
    return (int) sequence & (ringSlots.length - 1);
  }
}
