package io.leglock.storage.log;

import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileLabel;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * Names and reads the segment files in {@code directory}.
 *
 * @param acceptsUnlabelled whether segments of format version 1 count as having {@code label}
 */
record SegmentDirectory(Path directory, FileLabel label, boolean acceptsUnlabelled) {
  private static final int DIGIT_COUNT = 12;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{" + DIGIT_COUNT + "}\\.log");
  private static final int SECTOR_BYTES = 512;
  private static final int PAGE_BYTES = 4096;
  private static final int READ_BUFFER_BYTES = 64 << 10;

  SegmentDirectory(Path directory, FileLabel label) {
    this(directory, label, /* acceptsUnlabelled= */ false);
  }

  byte[] encodeHeader(long segment, long salt) {
    return SegmentFormat.encodeHeader(label, segment, salt);
  }

  private byte[] readHeader(long segment) throws IOException {
    try (InputStream in = Files.newInputStream(getPath(segment))) {
      return in.readNBytes(SegmentFormat.HEADER_BYTES);
    }
  }

  /** Returns the salt of {@code segment}, if it has the expected header. */
  OptionalLong findSalt(long segment) throws IOException {
    return SegmentFormat.findSalt(readHeader(segment), label, segment);
  }

  /** An append writes whole sectors, so even a torn one leaves the old size or an aligned one. */
  boolean hasAlignedSize(long segment) throws IOException {
    return Files.size(getPath(segment)) % SECTOR_BYTES == 0;
  }

  boolean isUnlabelled(long segment) throws IOException {
    return SegmentFormat.hasPrefix(
        readHeader(segment), SegmentFormat.encodeUnlabelledHeader(segment));
  }

  /** Returns the salt of {@code segment}. */
  long validateHeader(long segment) throws IOException {
    try {
      return acceptsUnlabelled && isUnlabelled(segment)
          ? SegmentFormat.NO_SALT
          : SegmentFormat.validateHeader(readHeader(segment), label, segment, getFileName(segment));
    } catch (NoSuchFileException e) {
      throw createMissingError(segment);
    }
  }

  CorruptLogException createMissingError(long segment) {
    return new CorruptLogException(getFileName(segment), "is missing", /* isMisplaced= */ false);
  }

  Path getPath(long segment) {
    return directory.resolve(String.format(Locale.ROOT, "%0" + DIGIT_COUNT + "d.log", segment));
  }

  /** Returns the segment numbers in ascending order. */
  List<Long> listSegments() throws IOException {
    return DurableFiles.listEntries(directory).stream()
        .map(file -> file.getFileName().toString())
        .filter(FILE_NAME.asMatchPredicate())
        .map(name -> Long.parseLong(name.substring(0, DIGIT_COUNT)))
        .sorted()
        .toList();
  }

  InputStream openSegment(long segment, long offset) throws IOException {
    FileChannel channel = FileChannel.open(getPath(segment)).position(offset);
    int bufferBytes = (int) Math.min(READ_BUFFER_BYTES, channel.size() + 1);
    return new BufferedInputStream(Channels.newInputStream(channel), bufferBytes);
  }

  /**
   * Copies {@code segment}, with zeros for each page whose read fails, and returns whether any
   * does. If several pages fail and none is readable, it throws, because the device may recover.
   */
  boolean copyAvailablePages(long segment, OutputStream out) throws IOException {
    try (FileChannel channel = FileChannel.open(getPath(segment))) {
      long byteCount = channel.size();
      long failedPageCount = 0;
      for (long offset = 0; offset < byteCount; offset += PAGE_BYTES) {
        byte[] page = new byte[(int) Math.min(PAGE_BYTES, byteCount - offset)];
        try {
          Channels.newInputStream(channel.position(offset)).readNBytes(page, 0, page.length);
        } catch (IOException e) {
          failedPageCount++;
          if (!channel.isOpen()
              || (failedPageCount > 1 && failedPageCount * PAGE_BYTES >= byteCount)) {
            throw e;
          }
        }
        out.write(page);
      }
      return failedPageCount > 0;
    }
  }

  String getFileName(long segment) {
    return getPath(segment).toString();
  }
}
