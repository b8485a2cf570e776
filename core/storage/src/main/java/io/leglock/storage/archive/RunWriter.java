package io.leglock.storage.archive;

import static io.leglock.storage.archive.RunFormat.DATA_WORDS_PER_LINE;
import static io.leglock.storage.archive.RunFormat.LINES_PER_BUCKET;
import static io.leglock.storage.archive.RunFormat.LINE_BYTES;
import static io.leglock.storage.archive.RunFormat.SUMMARY_BYTES;

import io.leglock.storage.disk.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Merges sorted entries into a file in {@link RunFormat}, in steps and in constant memory. */
final class RunWriter implements Closeable {
  private static final int STEP_BYTES = 1 << 20;
  private static final int MAX_BUFFERED_SUMMARY_COUNT = 64;

  private final Path path;
  private final Path temporaryPath;
  private final IndexRun.Footer footer;
  private final EntryCursor[] sources;
  private final FileChannel channel;
  private final int bucketCount;
  private final ByteBuffer entries;
  private final ByteBuffer summaries;
  private final long[][] bucketLines = new long[LINES_PER_BUCKET + 1][DATA_WORDS_PER_LINE];
  private final CRC32C bucketChecksum = new CRC32C();
  private long entriesOffset;
  private long summariesOffset;
  private int checksummedBytes;
  private int bucket;
  private int bucketFirstEntry;
  private int entryCount;
  private boolean isComplete;

  RunWriter(Path path, IndexRun.Footer footer, List<EntryCursor> sources) throws IOException {
    this.path = path;
    this.footer = footer;
    this.sources = sources.toArray(EntryCursor[]::new);
    temporaryPath = DurableFiles.getTemporaryPath(path);
    bucketCount = RunFormat.computeBucketCount(footer.entryCount());
    entries =
        ByteBuffer.allocate(
            (int) Math.min(STEP_BYTES, (long) footer.entryCount() * RunFormat.ENTRY_BYTES));
    summaries =
        ByteBuffer.allocate(Math.min(bucketCount, MAX_BUFFERED_SUMMARY_COUNT) * SUMMARY_BYTES);
    summariesOffset = RunFormat.computeSummariesOffset(footer.entryCount());
    channel =
        DurableFiles.openPrivateFile(
            temporaryPath, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
  }

  /** Writes and syncs up to 1 MiB of entries, and the footer once the sources have ended. */
  void writeStep() throws IOException {
    EntryCursor source = EntryCursor.findSmallest(sources);
    for (; source != null && entries.hasRemaining(); source = EntryCursor.findSmallest(sources)) {
      addEntry(source.peekKey(), source.takeOffset());
    }
    updateBucketChecksum();
    FileAccess.writeBytes(channel, entriesOffset, entries.flip());
    entriesOffset += entries.limit();
    entries.clear();
    checksummedBytes = 0;
    if (source == null) {
      writeFooter();
    }
    channel.force(false);
    isComplete = source == null;
  }

  boolean isComplete() {
    return isComplete;
  }

  int getRemainingEntryCount() {
    return footer.entryCount() - entryCount;
  }

  /** Gives the complete file its name, and opens it. The caller syncs the directory. */
  IndexRun publishRun(FileCache cache) throws IOException {
    IndexRun run =
        IndexRun.open(Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE), cache);
    while (run.tryLoadStep()) {}
    return run;
  }

  @Override
  public void close() throws IOException {
    channel.close();
    Files.deleteIfExists(temporaryPath);
  }

  private void addEntry(long key, long offset) throws IOException {
    int line = RunFormat.computeLine(key, bucketCount);
    finishBucketsBefore(line / LINES_PER_BUCKET);
    long[] filterLine = bucketLines[line % LINES_PER_BUCKET];
    for (int word = 0; word < DATA_WORDS_PER_LINE; word++) {
      filterLine[word] |= RunFormat.computeFilterBit(key, word);
    }
    entries.putLong(key).putLong(offset);
    entryCount++;
  }

  private void finishBucketsBefore(int nextBucket) throws IOException {
    for (; bucket < nextBucket; bucket++) {
      updateBucketChecksum();
      long[] location = bucketLines[LINES_PER_BUCKET];
      location[0] = bucketFirstEntry;
      location[1] = (long) entryCount - bucketFirstEntry;
      location[2] = bucketChecksum.getValue();
      for (int line = 0; line < bucketLines.length; line++) {
        putLine(bucketLines[line], bucket * SUMMARY_BYTES + line * LINE_BYTES);
        Arrays.fill(bucketLines[line], 0);
      }
      if (!summaries.hasRemaining()) {
        writeSummaries();
      }
      bucketChecksum.reset();
      bucketFirstEntry = entryCount;
    }
  }

  private void putLine(long[] dataWords, int lineOffset) {
    long checkWord = RunFormat.startCheckWord(footer, lineOffset);
    for (long dataWord : dataWords) {
      summaries.putLong(dataWord);
      checkWord = RunFormat.updateCheckWord(checkWord, dataWord);
    }
    summaries.putLong(checkWord);
  }

  private void updateBucketChecksum() {
    bucketChecksum.update(entries.slice(checksummedBytes, entries.position() - checksummedBytes));
    checksummedBytes = entries.position();
  }

  private void writeSummaries() throws IOException {
    FileAccess.writeBytes(channel, summariesOffset, summaries.flip());
    summariesOffset += summaries.limit();
    summaries.clear();
  }

  private void writeFooter() throws IOException {
    if (entryCount != footer.entryCount()) {
      throw new IllegalStateException(
          path + " has " + entryCount + " entries: expected " + footer.entryCount());
    }
    finishBucketsBefore(bucketCount);
    writeSummaries();
    summaries.putInt(RunFormat.VERSION).putInt(entryCount).putLong(footer.keyMultiplier());
    summaries.putLong(footer.firstPosition());
    summaries.putLong(footer.prefix().groupCount()).putLong(footer.prefix().endOffset());
    summaries.putInt((int) GroupFile.computeChecksum(summaries.array(), 0, summaries.position()));
    writeSummaries();
  }
}
