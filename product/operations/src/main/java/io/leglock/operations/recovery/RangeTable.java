package io.leglock.operations.recovery;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * Sums up what one shard and the ledgers have of each range of sequence numbers, in a scratch file.
 * One thread may add outcomes while any others add events, in any order.
 */
final class RangeTable {
  private static final int RANGE_SIZE = 1_024;
  private static final int RANGES_PER_BLOCK = 1_024;
  private static final int BIT_SET_BYTES = RANGE_SIZE / Byte.SIZE;

  // The offsets of a range's fields.
  private static final int STORED_SEQUENCES = 0;
  private static final int LEDGER_SEQUENCES = STORED_SEQUENCES + BIT_SET_BYTES;
  private static final int CHECKSUM_DIFFERENCE = LEDGER_SEQUENCES + BIT_SET_BYTES;
  private static final int OPEN_LOCK_COUNT = CHECKSUM_DIFFERENCE + Long.BYTES;
  private static final int INCOMPLETE_GROUP_COUNT = OPEN_LOCK_COUNT + Long.BYTES;
  private static final int START_POSITION = INCOMPLETE_GROUP_COUNT + Long.BYTES;
  private static final int END_POSITION = START_POSITION + Long.BYTES;
  private static final int RANGE_BYTES = END_POSITION + Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final ScratchFile file;
  private final Map<Long, ByteBuffer> blockByIndex = new ConcurrentHashMap<>();

  /** The outcomes of a range are among those from {@code start} to before {@code end}. */
  record Positions(long start, long end) {}

  RangeTable(ScratchFile file) {
    this.file = file;
  }

  /** Adds an outcome of the shard. {@code position} must grow with each call. */
  void addOutcome(long sequence, long position, long checksum) {
    ByteBuffer block = getOrCreateBlock(sequence);
    int offset = computeOffset(sequence);
    setBit(block, offset + STORED_SEQUENCES, sequence);
    addValue(block, offset + CHECKSUM_DIFFERENCE, checksum);
    if (block.getLong(offset + END_POSITION) == 0) {
      block.putLong(offset + START_POSITION, position);
    }
    block.putLong(offset + END_POSITION, position + 1);
  }

  /** Adds an event of a ledger. {@code checksum} is 0 unless it is an execution. */
  void addEvent(long sequence, int openLockChange, long checksum) {
    ByteBuffer block = getOrCreateBlock(sequence);
    int offset = computeOffset(sequence);
    setBit(block, offset + LEDGER_SEQUENCES, sequence);
    addValue(block, offset + OPEN_LOCK_COUNT, openLockChange);
    addValue(block, offset + CHECKSUM_DIFFERENCE, -checksum);
  }

  /** Makes the range of {@code sequence} differ. */
  void addIncompleteGroup(long sequence) {
    addValue(getOrCreateBlock(sequence), computeOffset(sequence) + INCOMPLETE_GROUP_COUNT, 1);
  }

  boolean isInDifferingRange(long sequence) {
    ByteBuffer block = blockByIndex.get(computeBlockIndex(sequence));
    if (block == null) {
      return false;
    }
    int offset = computeOffset(sequence);
    long differingBits =
        block.getLong(offset + CHECKSUM_DIFFERENCE)
            | block.getLong(offset + OPEN_LOCK_COUNT)
            | block.getLong(offset + INCOMPLETE_GROUP_COUNT);
    for (int word = offset; word < offset + BIT_SET_BYTES; word += Long.BYTES) {
      differingBits |=
          block.getLong(word + LEDGER_SEQUENCES) & ~block.getLong(word + STORED_SEQUENCES);
    }
    return differingBits != 0;
  }

  /**
   * Returns the first sequence number of each differing range that has one from {@code minSequence}
   * to {@code maxSequence}, in no particular order.
   */
  LongStream streamDifferingRanges(long minSequence, long maxSequence) {
    return blockByIndex.keySet().stream()
        .flatMapToLong(
            index ->
                LongStream.range(
                    Math.max(index * RANGES_PER_BLOCK, minSequence / RANGE_SIZE),
                    Math.min((index + 1) * RANGES_PER_BLOCK, maxSequence / RANGE_SIZE + 1)))
        .map(range -> range * RANGE_SIZE)
        .filter(this::isInDifferingRange);
  }

  Positions getPositions(long sequence) {
    ByteBuffer block = getOrCreateBlock(sequence);
    int offset = computeOffset(sequence);
    return new Positions(
        block.getLong(offset + START_POSITION), block.getLong(offset + END_POSITION));
  }

  private ByteBuffer getOrCreateBlock(long sequence) {
    Long index = computeBlockIndex(sequence);
    ByteBuffer block = blockByIndex.get(index);
    return block != null
        ? block
        : blockByIndex.computeIfAbsent(
            index,
            unused ->
                file.allocateBytes(RANGES_PER_BLOCK * RANGE_BYTES).order(ByteOrder.nativeOrder()));
  }

  private static long computeBlockIndex(long sequence) {
    return sequence / RANGE_SIZE / RANGES_PER_BLOCK;
  }

  private static int computeOffset(long sequence) {
    return (int) (sequence / RANGE_SIZE % RANGES_PER_BLOCK) * RANGE_BYTES;
  }

  private static void setBit(ByteBuffer block, int bitSetOffset, long sequence) {
    int wordOffset = bitSetOffset + (int) (sequence % RANGE_SIZE) / Long.SIZE * Long.BYTES;
    long bit = 1L << (sequence % Long.SIZE);
    if ((block.getLong(wordOffset) & bit) == 0) {
      long unused = (long) LONGS.getAndBitwiseOr(block, wordOffset, bit);
    }
  }

  private static void addValue(ByteBuffer block, int offset, long value) {
    if (value != 0) {
      long unused = (long) LONGS.getAndAdd(block, offset, value);
    }
  }
}
