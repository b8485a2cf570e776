package io.leglock.coordinator.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * A map for keys that are added in ascending order and mostly removed soon. Neighbouring keys share
 * cache lines in a ring, and an entry that outlives one turn of the ring moves to a hash map.
 */
public final class SequenceMap<T> {
  private static final int RING_SIZE = 4_096;

  private final long[] ringSequences = new long[RING_SIZE];
  private final ArrayList<@Nullable T> ringValues =
      new ArrayList<>(Collections.nCopies(RING_SIZE, null));
  private final Long2ObjectHashMap<T> displacedValues = new Long2ObjectHashMap<>();

  /** Adds {@code sequence}, which must be absent. */
  public void put(long sequence, T value) {
    int slot = getSlot(sequence);
    T displaced = ringValues.set(slot, value);
    if (displaced != null) {
      displacedValues.put(ringSequences[slot], displaced);
    }
    ringSequences[slot] = sequence;
  }

  public @Nullable T get(long sequence) {
    int slot = getSlot(sequence);
    return ringSequences[slot] == sequence ? ringValues.get(slot) : displacedValues.get(sequence);
  }

  /** Returns the values in the ring slots of {@code sequences}, without loading any of them. */
  public @Nullable Object[] peekSlots(LongArrayList sequences) {
    @Nullable Object[] values = new Object[sequences.size()];
    for (int index = 0; index < values.length; index++) {
      values[index] = ringValues.get(getSlot(sequences.getLong(index)));
    }
    return values;
  }

  public void remove(long sequence) {
    int slot = getSlot(sequence);
    if (ringSequences[slot] == sequence) {
      ringValues.set(slot, null);
    } else {
      displacedValues.remove(sequence);
    }
  }

  /** Returns the values in no particular order. */
  List<T> listValues() {
    List<T> values = new ArrayList<>(displacedValues.values());
    for (T value : ringValues) {
      if (value != null) {
        values.add(value);
      }
    }
    return values;
  }

  private static int getSlot(long sequence) {
    return (int) sequence & (RING_SIZE - 1);
  }
}
