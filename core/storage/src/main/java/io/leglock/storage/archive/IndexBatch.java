package io.leglock.storage.archive;

import static io.leglock.storage.archive.RunFormat.scaleKey;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.BitUtil;
import org.agrona.collections.LongArrayList;

/**
 * The index entries of consecutive groups: a multimap from uniformly distributed keys to file
 * offsets. Adding an entry only appends. The next lookup hashes all new entries in one loop, whose
 * cache misses overlap, so a follower pays for none of them.
 *
 * <p>Once the batch is full, the index thread may call {@link #sortEntries}.
 */
final class IndexBatch {
  /** Even an empty batch has the memory for this many keys. */
  static final int EXTRA_CAPACITY = 16;

  private long[] keys;
  private long[] offsets;

  /**
   * Open addressing. A slot's bits within the table's index mask hold an entry's index plus one.
   * The others repeat bits of its key, so a lookup rarely loads a key that differs.
   */
  private int[] slots = new int[1];

  private int entryCount;
  private int hashedCount;

  IndexBatch(int expectedKeyCount) {
    keys = new long[expectedKeyCount + EXTRA_CAPACITY];
    offsets = new long[keys.length];
  }

  void addOffset(long key, long offset) {
    if (entryCount == keys.length) {
      keys = Arrays.copyOf(keys, 2 * entryCount);
      offsets = Arrays.copyOf(offsets, keys.length);
    }
    keys[entryCount] = key;
    offsets[entryCount++] = offset;
  }

  void collectOffsets(long key, LongArrayList result) {
    hashNewEntries();
    int mask = slots.length - 1;
    for (int slot = scaleKey(key, slots.length); slots[slot] != 0; slot = (slot + 1) & mask) {
      int entry = (slots[slot] & mask) - 1;
      if (((slots[slot] ^ (int) key) & ~mask) == 0 && keys[entry] == key) {
        result.addLong(offsets[entry]);
      }
    }
  }

  int getKeyCount() {
    return entryCount;
  }

  /** Returns the entries as a run stores them. */
  ByteBuffer sortEntries() {
    // A counting sort on the high bits leaves about one entry per bucket to the insertion sort.
    int[] bucketStarts = new int[entryCount + 1];
    for (int entry = 0; entry < entryCount; entry++) {
      bucketStarts[scaleKey(keys[entry], entryCount) + 1]++;
    }
    for (int bucket = 1; bucket < entryCount; bucket++) {
      bucketStarts[bucket] += bucketStarts[bucket - 1];
    }
    ByteBuffer sorted = ByteBuffer.allocate(entryCount * RunFormat.ENTRY_BYTES);
    for (int entry = 0; entry < entryCount; entry++) {
      int index = bucketStarts[scaleKey(keys[entry], entryCount)]++;
      putEntry(sorted, index * RunFormat.ENTRY_BYTES, keys[entry], offsets[entry]);
    }
    sortByInsertion(sorted);
    return sorted;
  }

  private void hashNewEntries() {
    int minSlotCount = keys.length + keys.length / 3;
    if (slots.length < minSlotCount) {
      slots = new int[BitUtil.findNextPositivePowerOfTwo(minSlotCount)];
      hashedCount = 0;
    }
    int mask = slots.length - 1;
    while (hashedCount < entryCount) {
      long key = keys[hashedCount++];
      int slot = scaleKey(key, slots.length);
      while (slots[slot] != 0) {
        slot = (slot + 1) & mask;
      }
      slots[slot] = ((int) key & ~mask) | hashedCount;
    }
  }

  private static void sortByInsertion(ByteBuffer entries) {
    for (int next = 0; next < entries.limit(); next += RunFormat.ENTRY_BYTES) {
      long key = entries.getLong(next);
      long offset = entries.getLong(next + Long.BYTES);
      int gap = next;
      for (;
          gap > 0 && entries.getLong(gap - RunFormat.ENTRY_BYTES) > key;
          gap -= RunFormat.ENTRY_BYTES) {
        entries.put(gap, entries, gap - RunFormat.ENTRY_BYTES, RunFormat.ENTRY_BYTES);
      }
      putEntry(entries, gap, key, offset);
    }
  }

  private static void putEntry(ByteBuffer entries, int byteOffset, long key, long fileOffset) {
    entries.putLong(byteOffset, key).putLong(byteOffset + Long.BYTES, fileOffset);
  }
}
