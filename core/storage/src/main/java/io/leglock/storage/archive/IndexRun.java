package io.leglock.storage.archive;

import static io.leglock.storage.archive.RunFormat.CHECK_WORD_OFFSET;
import static io.leglock.storage.archive.RunFormat.DATA_WORDS_PER_LINE;
import static io.leglock.storage.archive.RunFormat.ENTRY_BYTES;
import static io.leglock.storage.archive.RunFormat.FOOTER_BYTES;
import static io.leglock.storage.archive.RunFormat.LINES_PER_BUCKET;
import static io.leglock.storage.archive.RunFormat.SUMMARY_BYTES;

import io.leglock.storage.log.CorruptLogException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.collections.LongArrayList;

/** Reads a file in {@link RunFormat}, from any thread. Only its summaries are mapped to memory. */
final class IndexRun implements Closeable {
  /** A run indexes the groups from {@code firstPosition} to the end of {@code prefix}. */
  record Footer(int entryCount, long keyMultiplier, long firstPosition, ArchivePrefix prefix) {}

  private static final int VERIFY_BUFFER_BYTES = 64 << 10;

  /** About 1 MiB of summaries. */
  private static final int LOAD_STEP_BUCKET_COUNT = 1_024;

  private final Path path;
  private final ResourceCache<FileChannel>.Handle file;
  private final ResourceCache<FileMapping>.Handle summaries;
  private final long fileBytes;
  private final Footer footer;
  private final int bucketCount;
  private final long summariesOffset;
  private volatile boolean isDamaged;
  private volatile int loadedBucketCount;

  private IndexRun(Path path, ResourceCache<FileChannel>.Handle file, FileCache cache)
      throws IOException {
    this.path = path;
    this.file = file;
    fileBytes = file.applyPinned(FileChannel::size);
    long footerOffset = Math.max(0, fileBytes - FOOTER_BYTES);
    ByteBuffer in = ByteBuffer.wrap(readBytes(footerOffset, FOOTER_BYTES));
    int version = in.getInt();
    footer =
        new Footer(
            in.getInt(), in.getLong(), in.getLong(), new ArchivePrefix(in.getLong(), in.getLong()));
    bucketCount = RunFormat.computeBucketCount(footer.entryCount());
    summariesOffset = RunFormat.computeSummariesOffset(footer.entryCount());
    if (version < RunFormat.OLDEST_VERSION || version > RunFormat.VERSION) {
      throw new CorruptLogException(
          path.toString(),
          footerOffset,
          "the version is "
              + version
              + ": expected "
              + RunFormat.OLDEST_VERSION
              + " to "
              + RunFormat.VERSION);
    }
    if (summariesOffset + (long) bucketCount * SUMMARY_BYTES != footerOffset) {
      throw new CorruptLogException(path.toString(), footerOffset, "the footer is invalid");
    }
    // A checksum of the mapping would crash the JVM at an unreadable page.
    CRC32C checksum = new CRC32C();
    long endOffset = fileBytes - Integer.BYTES;
    long startOffset = version == RunFormat.OLDEST_VERSION ? summariesOffset : footerOffset;
    for (long offset = startOffset; offset < endOffset; offset += VERIFY_BUFFER_BYTES) {
      checksum.update(readBytes(offset, (int) Math.min(VERIFY_BUFFER_BYTES, endOffset - offset)));
    }
    if ((int) checksum.getValue() != in.getInt()) {
      throw new CorruptLogException(path.toString(), startOffset, "the checksum is invalid");
    }
    summaries = cache.mappings.createHandle(() -> file.applyPinned(this::mapSummaries));
  }

  /** Opens {@code path}, and verifies its footer. Each read verifies its line or bucket. */
  static IndexRun open(Path path, FileCache cache) throws IOException {
    ResourceCache<FileChannel>.Handle file =
        cache.channels.createHandle(() -> FileChannel.open(path));
    try {
      return new IndexRun(path, file, cache);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  Path getPath() {
    return path;
  }

  Footer getFooter() {
    return footer;
  }

  int getEntryCount() {
    return footer.entryCount();
  }

  /**
   * Verifies more of the summaries, which brings them into memory. One thread at a time may call
   * this. Returns false once all are loaded, or the run is known to be damaged.
   */
  boolean tryLoadStep() {
    int endBucket = Math.min(bucketCount, loadedBucketCount + LOAD_STEP_BUCKET_COUNT);
    try {
      for (int offset = loadedBucketCount * SUMMARY_BYTES;
          offset < endBucket * SUMMARY_BYTES;
          offset += RunFormat.LINE_BYTES) {
        readLine(offset);
      }
    } catch (CorruptLogException e) {
      return false;
    }
    loadedBucketCount = endBucket;
    return endBucket < bucketCount;
  }

  /** Pins the summaries, until {@link #unpinSummaries}, only if they are loaded and mapped. */
  boolean tryPinSummaries() {
    return loadedBucketCount == bucketCount && summaries.tryPin();
  }

  private void pinSummaries() {
    try {
      summaries.pin();
    } catch (IOException e) {
      throw convertError(e);
    }
  }

  void unpinSummaries() {
    summaries.unpin();
  }

  /**
   * Returns the check word of the filter line of {@code key}, and so brings that line to the cache.
   * Around this and {@link #mayContain}, the caller pins the summaries and handles the {@link
   * InternalError} of a {@link FileMapping}.
   */
  long readCheckWord(long key) {
    return summaries.getPinned().readLong(computeFilterOffset(key) + CHECK_WORD_OFFSET);
  }

  /**
   * Tests the filter for {@code key}, for which {@link #readCheckWord} returned {@code checkWord}.
   * Overwrites the buffer {@code filterLine}.
   */
  boolean mayContain(long key, long checkWord, long[] filterLine) {
    readPinnedLine(computeFilterOffset(key), checkWord, filterLine);
    return matchesFilter(key, filterLine);
  }

  private static boolean matchesFilter(long key, long[] filterLine) {
    long missingBits = 0;
    for (int word = 0; word < DATA_WORDS_PER_LINE; word++) {
      missingBits |= RunFormat.computeFilterBit(key, word) & ~filterLine[word];
    }
    return missingBits == 0;
  }

  /** May wait for the disk. */
  void collectOffsets(long key, LongArrayList offsets) {
    if (!matchesFilter(key, readLine(computeFilterOffset(key)))) {
      return;
    }
    ByteBuffer entries = readBucket(RunFormat.computeLine(key, bucketCount) / LINES_PER_BUCKET);
    for (int start = 0; start < entries.limit(); start += ENTRY_BYTES) {
      if (entries.getLong(start) == key) {
        offsets.addLong(entries.getLong(start + Long.BYTES));
      }
    }
  }

  int getBucketCount() {
    return bucketCount;
  }

  /** Returns whether a read has thrown {@link CorruptLogException}. */
  boolean isDamaged() {
    return isDamaged;
  }

  /** A deleted run stays readable while it is open, but a merge and a restart need its file. */
  void verifyPath() {
    if (!Files.exists(path)) {
      throw recordDamage(0, "the file is missing");
    }
  }

  /** Reads the filter lines and the entries of {@code bucket}. */
  void verifyBucket(int bucket) {
    for (int line = 0; line < LINES_PER_BUCKET; line++) {
      readLine(RunFormat.computeLineOffset(bucket * LINES_PER_BUCKET + line));
    }
    readBucket(bucket);
  }

  EntryCursor openCursor() {
    return new EntryCursor(IntStream.range(0, bucketCount).mapToObj(this::readBucket).iterator());
  }

  /** Unmaps the summaries, so no thread may read this run during or after the call. */
  @Override
  public void close() throws IOException {
    summaries.close();
    file.close();
  }

  private int computeFilterOffset(long key) {
    return RunFormat.computeLineOffset(RunFormat.computeLine(key, bucketCount));
  }

  private FileMapping mapSummaries(FileChannel channel) throws IOException {
    if (channel.size() < fileBytes) {
      throw recordDamage(channel.size(), "the file is truncated");
    }
    return new FileMapping(
        channel.map(FileChannel.MapMode.READ_ONLY, summariesOffset, fileBytes - summariesOffset));
  }

  private byte[] readBytes(long offset, int byteCount) {
    byte[] bytes = new byte[byteCount];
    try {
      file.applyPinned(channel -> UnreadablePages.readBytes(path, channel, offset, bytes));
    } catch (IOException e) {
      throw convertError(e);
    }
    return bytes;
  }

  private RuntimeException convertError(IOException error) {
    return error instanceof NoSuchFileException
        ? recordDamage(0, "the file is missing")
        : new UncheckedIOException(error);
  }

  private ByteBuffer readBucket(int bucket) {
    long[] location = readLine(bucket * SUMMARY_BYTES + RunFormat.FILTER_BYTES);
    long offset = location[0] * ENTRY_BYTES;
    byte[] entries = readBytes(offset, (int) location[1] * ENTRY_BYTES);
    if ((int) GroupFile.computeChecksum(entries, 0, entries.length) != (int) location[2]) {
      throw recordDamage(offset, "a bucket is invalid");
    }
    return ByteBuffer.wrap(entries);
  }

  private CorruptLogException recordDamage(long offset, String problem) {
    isDamaged = true;
    return new CorruptLogException(path.toString(), offset, problem);
  }

  private long[] readLine(int lineOffset) {
    long[] dataWords = new long[DATA_WORDS_PER_LINE];
    pinSummaries();
    try {
      readPinnedLine(
          lineOffset, summaries.getPinned().readLong(lineOffset + CHECK_WORD_OFFSET), dataWords);
      return dataWords;
    } catch (InternalError e) {
      throw recordDamage(summariesOffset + lineOffset, "the file is truncated or unreadable");
    } finally {
      unpinSummaries();
    }
  }

  private void readPinnedLine(int lineOffset, long expectedCheckWord, long[] dataWords) {
    FileMapping mapping = summaries.getPinned();
    long checkWord = RunFormat.startCheckWord(footer, lineOffset);
    for (int word = 0; word < DATA_WORDS_PER_LINE; word++) {
      dataWords[word] = mapping.readLong(lineOffset + word * Long.BYTES);
      checkWord = RunFormat.updateCheckWord(checkWord, dataWords[word]);
    }
    if (checkWord != expectedCheckWord) {
      mapping.throwPendingFault();
      throw recordDamage(summariesOffset + lineOffset, "a summary line is invalid");
    }
  }
}
