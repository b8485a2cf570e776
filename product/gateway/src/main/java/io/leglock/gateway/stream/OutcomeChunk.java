package io.leglock.gateway.stream;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntry;
import java.util.Arrays;

/**
 * Outcomes of one shard in the order of their positions, as stored bytes. Their accounts are in an
 * array, so a reader skips the outcomes of others without touching their bytes.
 */
final class OutcomeChunk {
  private static final int INITIAL_CAPACITY = 16;
  private static final int INDEX_BYTES_PER_ENTRY = Long.BYTES + 2 * Integer.BYTES;

  /** Visits entries of a chunk, which it must not retain. */
  interface Reader {
    /** Returns the index of the first entry that it has not consumed. */
    int readEntries(OutcomeChunk chunk, int startIndex, int endIndex);
  }

  private final Encoder bytes = new Encoder();
  private long[] positions = new long[INITIAL_CAPACITY];
  private int[] accounts = new int[INITIAL_CAPACITY];
  private int[] offsets = new int[INITIAL_CAPACITY];
  private int entryCount;

  void addEntry(FeedEntry entry) {
    if (entryCount == positions.length) {
      positions = Arrays.copyOf(positions, 2 * entryCount);
      accounts = Arrays.copyOf(accounts, 2 * entryCount);
      offsets = Arrays.copyOf(offsets, 2 * entryCount);
    }
    positions[entryCount] = entry.getPosition();
    accounts[entryCount] = entry.decodeAccount();
    offsets[entryCount++] = bytes.getLength();
    entry.copyTo(bytes);
  }

  /** Removes the entries from {@code position} on. Their bytes stay until {@link #clear}. */
  void truncate(long position) {
    entryCount = findIndex(position);
  }

  void clear() {
    entryCount = 0;
    bytes.clear();
  }

  /** Returns the index of the first entry at or after {@code position}. */
  int findIndex(long position) {
    int index = Arrays.binarySearch(positions, 0, entryCount, position);
    return index >= 0 ? index : -index - 1;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getByteCount() {
    return bytes.getLength();
  }

  long getHeapBytes() {
    return bytes.getBuffer().length + (long) INDEX_BYTES_PER_ENTRY * positions.length;
  }

  long getPosition(int index) {
    return positions[index];
  }

  int getAccount(int index) {
    return accounts[index];
  }

  /** Points {@code entry} at the entry with {@code index}, by way of {@code decoder}. */
  FeedEntry wrapEntry(int index, Decoder decoder, FeedEntry entry) {
    return entry.wrapNext(
        decoder.wrap(bytes.getBuffer(), offsets[index], bytes.getLength() - offsets[index]));
  }
}
