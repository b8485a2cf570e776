package io.leglock.storage.log;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Random;

/**
 * Writes segment files. One deleted segment is kept as the spare file from which the next segment
 * is made, so a log in a steady state neither allocates nor frees blocks. Each effect is durable
 * when its call returns.
 */
final class FileSegmentSink implements Closeable {
  final LockedDirectory directory;
  final SegmentDirectory segments;

  private final DiskFaults faults;
  private final Random random;
  private final Path spareFile;
  private final BlockAppender appender;

  FileSegmentSink(
      LockedDirectory directory, FileLabel label, DiskFaults faults, int bufferBytes, Random random)
      throws IOException {
    this.directory = directory;
    this.faults = faults;
    this.random = random;
    segments = new SegmentDirectory(directory.getPath(), label);
    spareFile = directory.getPath().resolve("spare");
    appender = new BlockAppender(directory.getBlockBytes(), bufferBytes);
    // After a partial restore, the spare file could hold frames of a segment number yet to come.
    Files.deleteIfExists(spareFile);
  }

  long createSalt() {
    return random.nextLong(SegmentFormat.NO_SALT + 1, Long.MAX_VALUE);
  }

  /**
   * Atomically creates {@code segment} with {@code header} and directs appends to it. The bytes
   * after the header may be those of a deleted segment.
   */
  void createSegment(long segment, byte[] header) throws IOException {
    Files.write(
        DurableFiles.createPrivateFile(spareFile),
        header,
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE,
        StandardOpenOption.SYNC);
    Files.move(spareFile, segments.getPath(segment), StandardCopyOption.ATOMIC_MOVE);
    directory.syncEntries();
    appender.openFile(segments.getPath(segment), header.length);
  }

  /** Truncates {@code segment} to {@code byteCount} and directs appends to it. */
  void resumeSegment(long segment, long byteCount) throws IOException {
    try (FileChannel file = FileChannel.open(segments.getPath(segment), StandardOpenOption.WRITE)) {
      file.truncate(byteCount).force(true);
    }
    appender.openFile(segments.getPath(segment), byteCount);
  }

  /** Appends a prefix of {@code bytes}. A crash during the call keeps any subset of its sectors. */
  void appendBytes(byte[] bytes, int byteCount) throws IOException {
    faults.applyToWrite();
    appender.appendBytes(bytes, byteCount);
  }

  void deleteSegment(long segment) throws IOException {
    Path file = segments.getPath(segment);
    // A misplaced file is not recycled: it could hold frames of a segment number yet to come.
    // In a file of unaligned size, a torn append could read as a truncation.
    if (DurableFiles.hasSingleLink(file)
        && segments.findSalt(segment).isPresent()
        && segments.hasAlignedSize(segment)) {
      Files.move(file, spareFile, StandardCopyOption.ATOMIC_MOVE);
    } else {
      Files.deleteIfExists(file);
    }
    directory.syncEntries();
  }

  @Override
  public void close() throws IOException {
    appender.close();
  }
}
