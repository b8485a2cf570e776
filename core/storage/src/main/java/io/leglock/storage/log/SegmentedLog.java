package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.LockedDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The buffering and group commit that {@link FileLog} and {@link MemoryLog} share. The actor queues
 * writes, and the subclass decides when, and on which thread, {@link #commitWrites} runs.
 */
public abstract class SegmentedLog implements DurableLog {
  /** A write, and a frame, takes no more records once it has this size. */
  private static final int BATCH_BYTES = 1 << 20;

  private static final int SPARE_BUFFER_COUNT = 4;

  static final int MAX_RECORD_BYTES = SegmentFormat.MAX_PAYLOAD_BYTES / 2;
  static final long BACKLOG_BYTES = 64L << 20;
  private static final long MAX_QUEUED_BYTES = 512L << 20;

  private final LockedDirectory directory;
  private final LogReader reader;
  private final SegmentWriter writer;
  private final Queue<LogWrite> writes = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final Encoder recordBuffer = new Encoder();
  private final Queue<Encoder> spareBuffers = new ArrayBlockingQueue<>(SPARE_BUFFER_COUNT);
  private Encoder writeBuffer = new Encoder();
  private long firstSegment;
  private long lastSegment;
  private long segmentBytes;
  private long appendedPosition;
  private volatile long durablePosition;
  private volatile long lastDamagedSegment = -1;
  private volatile @Nullable IOException failure;

  SegmentedLog(FileSegmentSink sink) {
    try {
      writer = new SegmentWriter(sink);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    directory = sink.directory;
    reader = new LogReader(sink.segments);
    SegmentWriter.SyncedRange range = writer.getSyncedRange();
    firstSegment = range.firstSegment();
    lastSegment = range.lastSegment();
    segmentBytes = range.lastSegmentBytes() - writer.getHeaderBytes();
  }

  /** Called on the actor's thread after each queued write. */
  abstract void onWriteQueued();

  @Override
  public final long append(Encodable record) {
    int recordBytes = recordBuffer.clear().write(record).getLength();
    if (recordBytes > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "record has " + recordBytes + " bytes: expected at most " + MAX_RECORD_BYTES);
    }
    int start = writeBuffer.getLength();
    writeBuffer.writeInt(recordBytes).writeRaw(recordBuffer.getBuffer(), 0, recordBytes);
    segmentBytes += writeBuffer.getLength() - start;
    appendedPosition++;
    if (writeBuffer.getLength() >= BATCH_BYTES) {
      queueWrite(false);
    }
    return appendedPosition;
  }

  @Override
  public final void flush() {
    if (writeBuffer.getLength() > 0) {
      queueWrite(false);
    }
  }

  @Override
  public final long getAppendedPosition() {
    return appendedPosition;
  }

  @Override
  public final long getDurablePosition() {
    IOException cause = failure;
    if (cause != null) {
      throw new UncheckedIOException(cause.getMessage(), cause);
    }
    return durablePosition;
  }

  @Override
  public final List<Long> listSegments() {
    return LongStream.rangeClosed(firstSegment, lastSegment).boxed().toList();
  }

  @Override
  public final void readSegment(long segment, Consumer<Decoder> recordConsumer) {
    reader.readSegment(segment, recordConsumer);
  }

  @Override
  public final CorruptLogException createCorruptionError(long segment, String problem) {
    return reader.createCorruptionError(segment, problem);
  }

  @Override
  public final long getSegmentBytes() {
    return segmentBytes;
  }

  @Override
  public final long startSegment() {
    segmentBytes = 0;
    lastSegment++;
    queueWrite(true);
    return lastSegment;
  }

  @Override
  public final void deleteSegmentsBefore(long segment) {
    if (segment > lastSegment) {
      throw new IllegalArgumentException(
          "segment " + segment + " is after the last segment " + lastSegment);
    }
    if (segment > firstSegment) {
      firstSegment = segment;
      queueWrite(false);
    }
  }

  @Override
  public final boolean hasSpaceForNewWork() {
    return directory.hasSpaceFor(0) && queuedBytes.get() < BACKLOG_BYTES;
  }

  @Override
  public final boolean hasDamagedSegment() {
    return lastDamagedSegment >= firstSegment;
  }

  /** Returns the last segment that failed its latest scrub, or -1. Any thread may call it. */
  public final long getLastDamagedSegment() {
    return lastDamagedSegment;
  }

  final void setLastDamagedSegment(long segment) {
    lastDamagedSegment = segment;
  }

  final SegmentWriter getWriter() {
    return writer;
  }

  /** Returns the size of the flushed records that are not yet durable. */
  final long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns whether a flushed write is waiting for its sync to start. */
  public final boolean hasPendingSync() {
    return !writes.isEmpty();
  }

  final List<LogWrite> listQueuedWrites() {
    return List.copyOf(writes);
  }

  /** Syncs 1 to {@code maxWriteCount} queued writes as one frame, and returns their count. */
  final int commitWrites(int maxWriteCount) throws IOException {
    int writeCount = 0;
    LogWrite write;
    do {
      write = writes.remove();
      writer.addRecords(write.records());
      if (write.records().getLength() < BATCH_BYTES) {
        spareBuffers.offer(write.records());
      }
      writeCount++;
    } while (writeCount < maxWriteCount
        && !write.isSegmentEnd()
        && writer.getPayloadBytes() < BATCH_BYTES
        && hasPendingSync());
    int payloadBytes = writer.getPayloadBytes();
    writer.writeFrame(write.isSegmentEnd());
    queuedBytes.addAndGet(-payloadBytes);
    durablePosition = write.endPosition();
    writer.deleteSegmentsBefore(write.firstSegment());
    return writeCount;
  }

  final void sealRecords() throws IOException {
    writer.sealRecords();
  }

  /** A failed sync is never retried: the kernel may have dropped the data and the error with it. */
  final void recordFailure(IOException cause) {
    failure = cause;
  }

  private void queueWrite(boolean isSegmentEnd) {
    if (queuedBytes.addAndGet(writeBuffer.getLength()) > MAX_QUEUED_BYTES) {
      throw new UncheckedIOException(
          new IOException("more than " + MAX_QUEUED_BYTES + " log bytes are waiting for the disk"));
    }
    writes.add(new LogWrite(writeBuffer, appendedPosition, isSegmentEnd, firstSegment));
    writeBuffer = Objects.requireNonNullElseGet(spareBuffers.poll(), Encoder::new).clear();
    onWriteQueued();
  }
}
