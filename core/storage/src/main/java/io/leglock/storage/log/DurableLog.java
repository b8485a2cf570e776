package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import java.util.List;
import java.util.function.Consumer;

/**
 * An append-only, checksummed log of records in numbered segments, owned by one actor.
 *
 * <p>No method waits for a write. Records become durable in the order of {@link #append}, across
 * segments too, so a crash leaves a prefix that includes every durable record. The log wakes its
 * actor whenever another thread advances {@link #getDurablePosition}. Positions count the records
 * appended since the log was opened.
 */
public interface DurableLog extends AutoCloseable {
  /** Buffers {@code record} and returns the durable position at which it is on disk. */
  long append(Encodable record);

  /** Starts writing and syncing the buffered records. Call it at the end of each poll. */
  void flush();

  long getAppendedPosition();

  /** Returns how many records are synced. Throws {@code UncheckedIOException} if a write failed. */
  long getDurablePosition();

  /** Returns the segment numbers in ascending order. The last one receives appends. */
  List<Long> listSegments();

  /** Reads the records of {@code segment}, in order. It blocks, so it is for start-up only. */
  void readSegment(long segment, Consumer<Decoder> recordConsumer);

  /** Returns the error with which the owner rejects the content of {@code segment} at a start. */
  CorruptLogException createCorruptionError(long segment, String problem);

  /** Returns the size of the last segment, buffered records included. */
  long getSegmentBytes();

  /** Starts a segment and returns its number. The log never does this by itself. */
  long startSegment();

  /** Deletes the segments before {@code segment}, once all records appended so far are durable. */
  void deleteSegmentsBefore(long segment);

  /** Returns whether a scrub found damage in a segment that {@link #listSegments} returns. */
  boolean hasDamagedSegment();

  /** Returns false when the free disk space is needed to finish the work that is already open. */
  boolean hasSpaceForNewWork();

  @Override
  void close();
}
