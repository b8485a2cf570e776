package io.leglock.storage.archive;

/**
 * The bytes of an index run: an immutable file of entries in ascending key order.
 *
 * <pre>
 * entries:   key (8) | offset in the group file (8)
 * padding:   zeros up to a multiple of 64
 * summaries: for each bucket, 16 filter lines and a location line
 * footer:    version (4) | entry count (4) | key multiplier (8) | first position (8)
 *            | end position (8) | end offset (8) | CRC32C of the footer (4)
 *
 * filter line:   Bloom filter (56) | check word (8)
 * location line: first entry (8) | entry count (8) | CRC32C of the entries (8) | zeros (32)
 *                | check word (8)
 * </pre>
 *
 * <p>Keys are uniformly distributed, so arithmetic finds a key's bucket and its filter line. A miss
 * reads one cache line, and a writer fills the filter in order.
 *
 * <p>Each read verifies its line, because the kernel may read a mapped page from the disk again at
 * any time, and one cleared bit would let a stored ID trade twice.
 */
final class RunFormat {
  /** Also covers the hash from which an ID gets its key. */
  static final int VERSION = 4;

  /** Its checksum covers the summaries too, so opening such a run must read them. */
  static final int OLDEST_VERSION = 3;

  static final int ENTRY_BYTES = 16;
  static final int FOOTER_BYTES = 44;
  static final int LINE_BYTES = 64;
  static final int DATA_WORDS_PER_LINE = LINE_BYTES / Long.BYTES - 1;
  static final int CHECK_WORD_OFFSET = DATA_WORDS_PER_LINE * Long.BYTES;
  static final int LINES_PER_BUCKET = 16;
  static final int FILTER_BYTES = LINES_PER_BUCKET * LINE_BYTES;
  static final int SUMMARY_BYTES = FILTER_BYTES + LINE_BYTES;

  /** Keeps the summaries within the 2 GiB of one mapping. */
  static final int MAX_ENTRY_COUNT = 1 << 29;

  /** Gives 16 filter bits to a key. */
  private static final int MEAN_BUCKET_ENTRIES = 448;

  private static final long MIX_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int BIT_INDEX_BITS = 6;

  private RunFormat() {}

  static int computeBucketCount(int entryCount) {
    return entryCount / MEAN_BUCKET_ENTRIES + 1;
  }

  static long computeSummariesOffset(int entryCount) {
    return ((long) entryCount * ENTRY_BYTES + LINE_BYTES - 1) / LINE_BYTES * LINE_BYTES;
  }

  /** Returns the index of the filter line of {@code key}, which does not decrease with the key. */
  static int computeLine(long key, int bucketCount) {
    return scaleKey(key, bucketCount * LINES_PER_BUCKET);
  }

  /** Returns the byte offset of {@code line} in the summaries. */
  static int computeLineOffset(int line) {
    return line / LINES_PER_BUCKET * SUMMARY_BYTES + line % LINES_PER_BUCKET * LINE_BYTES;
  }

  /** Maps keys evenly and in order onto the numbers below {@code range}. */
  static int scaleKey(long key, int range) {
    long unsignedHighHalf = (key ^ Long.MIN_VALUE) >>> Integer.SIZE;
    return (int) ((unsignedHighHalf * range) >>> Integer.SIZE);
  }

  /** Returns the bit that {@code key} sets in word {@code wordIndex} of its filter line. */
  static long computeFilterBit(long key, int wordIndex) {
    return 1L << ((key * MIX_MULTIPLIER) >>> (Long.SIZE - BIT_INDEX_BITS * (wordIndex + 1)));
  }

  /**
   * Returns the check word of a line before its first word. It differs between lines and between
   * runs, so zeros and a misplaced page are invalid.
   */
  static long startCheckWord(IndexRun.Footer footer, int lineOffset) {
    long run = footer.keyMultiplier() * (footer.firstPosition() + 1) + footer.entryCount();
    return updateCheckWord(run * MIX_MULTIPLIER, lineOffset);
  }

  /**
   * Folds a 128-bit product, whose low half alone would pass a flipped top bit on unmixed. The
   * result is a 64-bit hash, so it detects damage with high probability.
   */
  static long updateCheckWord(long checkWord, long dataWord) {
    long input = checkWord ^ dataWord;
    return (input * MIX_MULTIPLIER) ^ Math.multiplyHigh(input, MIX_MULTIPLIER);
  }
}
