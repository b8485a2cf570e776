package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.disk.FileLabel;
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

  public LogReader(Path directory, FileLabel label) {
    this(new SegmentDirectory(directory, label));
  }

  LogReader(SegmentDirectory source) {
    this.source = source;
  }

  /** Reads every record of the log, in order. */
  public void readRecords(Consumer<Decoder> recordConsumer) {
    for (long segment : listSegments()) {
      readSegment(segment, recordConsumer);
    }
  }

  /** Returns the segment numbers, which are consecutive, in ascending order. */
  public List<Long> listSegments() {
    try {
      List<Long> segments = source.listSegments();
      for (int index = 1; index < segments.size(); index++) {
        long expected = segments.get(index - 1) + 1;
        if (segments.get(index) != expected) {
          throw source.createMissingError(expected);
        }
      }
      return segments;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public CorruptLogException createCorruptionError(long segment, String problem) {
    return new CorruptLogException(source.getFileName(segment), problem, /* isMisplaced= */ false);
  }

  public void readSegment(long segment, Consumer<Decoder> recordConsumer) {
    try {
      boolean isLastSegment = source.listSegments().stream().allMatch(other -> other <= segment);
      new SegmentReader(source, segment, recordConsumer).readSegment(isLastSegment);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + source.getFileName(segment), e);
    }
  }
}
