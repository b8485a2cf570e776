package io.leglock.storage.log;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names and reads the segment files in {@code directory}. */
record SegmentDirectory(Path directory) {
  private static final int DIGIT_COUNT = 12;
  private static final Pattern FILE_NAME = Pattern.compile("[0-9]{" + DIGIT_COUNT + "}\\.log");
  private static final int READ_BUFFER_BYTES = 64 << 10;

  Path getPath(long segment) {
    return directory.resolve(String.format(Locale.ROOT, "%0" + DIGIT_COUNT + "d.log", segment));
  }

  /** Returns the segment numbers in ascending order. */
  List<Long> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(FILE_NAME.asMatchPredicate())
          .map(name -> Long.parseLong(name.substring(0, DIGIT_COUNT)))
          .sorted()
          .toList();
    }
  }

  InputStream openSegment(long segment, long offset) throws IOException {
    FileChannel channel = FileChannel.open(getPath(segment)).position(offset);
    int bufferBytes = (int) Math.min(READ_BUFFER_BYTES, channel.size() + 1);
    return new BufferedInputStream(Channels.newInputStream(channel), bufferBytes);
  }

  String getFileName(long segment) {
    return getPath(segment).toString();
  }
}
