package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * Reads a log directory without locking or changing it. The owner may be appending meanwhile; the
 * reader then sees at least the records that were durable when it started. Reading a segment that
 * the owner deletes meanwhile fails.
 *
 * <p>Methods throw {@link CorruptLogException} or {@link UncheckedIOException}. A record's decoder
 * is valid only during the call that receives it.
 */
public final class LogReader {
  private final SegmentDirectory source;

  public LogReader(Path directory) {
    this(new SegmentDirectory(directory));
  }

  LogReader(SegmentDirectory source) {
    this.source = source;
  }

  /** Reads every record of the log in {@code directory}, in order. */
  public static void readRecords(Path directory, Consumer<Decoder> recordConsumer) {
    LogReader reader = new LogReader(directory);
    for (long segment : reader.listSegments()) {
      reader.readSegment(segment, recordConsumer);
    }
  }

  /** Returns the segment numbers, which are consecutive, in ascending order. */
  public List<Long> listSegments() {
    try {
      List<Long> segments = source.listSegments();
      for (int index = 1; index < segments.size(); index++) {
        long expected = segments.get(index - 1) + 1;
        if (segments.get(index) != expected) {
          throw new CorruptLogException(source.getFileName(expected), 0, "the file is missing");
        }
      }
      return segments;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public void readSegment(long segment, Consumer<Decoder> recordConsumer) {
    try {
      boolean isLastSegment = !source.listSegments().contains(segment + 1);
      new SegmentReader(source, segment, recordConsumer).readSegment(isLastSegment);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
