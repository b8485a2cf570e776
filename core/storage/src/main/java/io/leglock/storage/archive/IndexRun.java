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
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.agrona.IoUtil;
import org.agrona.collections.LongArrayList;

/** Reads a file in {@link RunFormat}, from any thread. Only its summaries are mapped to memory. */
final class IndexRun implements Closeable {
  /** A run indexes the groups from {@code firstPosition} to the end of {@code prefix}. */
  record Footer(int entryCount, long keyMultiplier, long firstPosition, ArchivePrefix prefix) {}

  private final Path path;
  private final FileChannel channel;
  private final Footer footer;
  private final int bucketCount;
  private final MappedByteBuffer summaries;
  private volatile boolean isDamaged;

  private IndexRun(Path path, FileChannel channel) throws IOException {
    this.path = path;
    this.channel = channel;
    long footerOffset = Math.max(0, channel.size() - FOOTER_BYTES);
    byte[] footerBytes = new byte[FOOTER_BYTES];
    FileAccess.readBytes(channel, footerOffset, footerBytes);
    ByteBuffer in = ByteBuffer.wrap(footerBytes);
    int version = in.getInt();
    footer =
        new Footer(
            in.getInt(), in.getLong(), in.getLong(), new ArchivePrefix(in.getLong(), in.getLong()));
    bucketCount = RunFormat.computeBucketCount(footer.entryCount());
    long summariesOffset = RunFormat.computeSummariesOffset(footer.entryCount());
    if (version != RunFormat.VERSION) {
      throw new CorruptLogException(
          path.toString(),
          footerOffset,
          "the version is " + version + ": expected " + RunFormat.VERSION);
    }
    if (summariesOffset + (long) bucketCount * SUMMARY_BYTES != footerOffset) {
      throw new CorruptLogException(path.toString(), footerOffset, "the footer is invalid");
    }
    summaries =
        channel.map(
            FileChannel.MapMode.READ_ONLY, summariesOffset, channel.size() - summariesOffset);
    CRC32C checksum = new CRC32C();
    checksum.update(summaries.slice(0, summaries.limit() - Integer.BYTES));
    if ((int) checksum.getValue() != in.getInt()) {
      IoUtil.unmap(summaries);
      throw new CorruptLogException(path.toString(), summariesOffset, "the summaries are invalid");
    }
  }

  /** Opens {@code path}, and verifies all of it except the entries, which each read verifies. */
  static IndexRun open(Path path) throws IOException {
    FileChannel channel = FileChannel.open(path);
    try {
      return new IndexRun(path, channel);
    } catch (IOException | RuntimeException e) {
      channel.close();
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
   * Returns the check word of the filter line of {@code key}, and so brings that line to the cache.
   */
  long readCheckWord(long key) {
    int lineOffset = RunFormat.computeLineOffset(RunFormat.computeLine(key, bucketCount));
    return summaries.getLong(lineOffset + CHECK_WORD_OFFSET);
  }

  /**
   * Adds the offsets of {@code key}, for which {@link #readCheckWord} returned {@code checkWord}.
   * Overwrites the buffer {@code filterLine}.
   */
  void collectOffsets(long key, long checkWord, long[] filterLine, LongArrayList offsets) {
    int line = RunFormat.computeLine(key, bucketCount);
    readLine(RunFormat.computeLineOffset(line), checkWord, filterLine);
    long missingBits = 0;
    for (int word = 0; word < DATA_WORDS_PER_LINE; word++) {
      missingBits |= RunFormat.computeFilterBit(key, word) & ~filterLine[word];
    }
    if (missingBits != 0) {
      return;
    }
    ByteBuffer entries = readBucket(line / LINES_PER_BUCKET);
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

  /** A deleted run stays readable, but a merge and a restart need its file. */
  void verifyPath() {
    if (!Files.exists(path)) {
      throw recordDamage(0, "the file is missing");
    }
  }

  /** Reads the filter lines and the entries of {@code bucket}. */
  void verifyBucket(int bucket) {
    long[] filterLine = new long[DATA_WORDS_PER_LINE];
    for (int line = 0; line < LINES_PER_BUCKET; line++) {
      int lineOffset = RunFormat.computeLineOffset(bucket * LINES_PER_BUCKET + line);
      readLine(lineOffset, summaries.getLong(lineOffset + CHECK_WORD_OFFSET), filterLine);
    }
    readBucket(bucket);
  }

  EntryCursor openCursor() {
    return new EntryCursor(IntStream.range(0, bucketCount).mapToObj(this::readBucket).iterator());
  }

  /** Unmaps the summaries, so no thread may read this run during or after the call. */
  @Override
  public void close() throws IOException {
    IoUtil.unmap(summaries);
    channel.close();
  }

  private ByteBuffer readBucket(int bucket) {
    int lineOffset = bucket * SUMMARY_BYTES + RunFormat.FILTER_BYTES;
    long[] location = new long[DATA_WORDS_PER_LINE];
    readLine(lineOffset, summaries.getLong(lineOffset + CHECK_WORD_OFFSET), location);
    long offset = location[0] * ENTRY_BYTES;
    byte[] entries = new byte[(int) location[1] * ENTRY_BYTES];
    try {
      FileAccess.readBytes(channel, offset, entries);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if ((int) GroupFile.computeChecksum(entries, 0, entries.length) != (int) location[2]) {
      throw recordDamage(offset, "a bucket is invalid");
    }
    return ByteBuffer.wrap(entries);
  }

  private CorruptLogException recordDamage(long offset, String problem) {
    isDamaged = true;
    return new CorruptLogException(path.toString(), offset, problem);
  }

  private void readLine(int lineOffset, long expectedCheckWord, long[] dataWords) {
    long checkWord = RunFormat.startCheckWord(footer, lineOffset);
    for (int word = 0; word < DATA_WORDS_PER_LINE; word++) {
      dataWords[word] = summaries.getLong(lineOffset + word * Long.BYTES);
      checkWord = RunFormat.updateCheckWord(checkWord, dataWords[word]);
    }
    if (checkWord != expectedCheckWord) {
      long fileOffset = RunFormat.computeSummariesOffset(footer.entryCount()) + lineOffset;
      throw recordDamage(fileOffset, "a summary line is invalid");
    }
  }
}
