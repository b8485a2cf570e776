package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DiskFaults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Appends records to a {@link GroupFile} in chunks, through the writer thread, and keeps each chunk
 * readable in memory until it is written. The actor's thread calls every method.
 */
final class GroupAppender implements RecordCursor.ByteSource {
  private static final int CHUNK_BYTES = 128 << 10;
  private static final int MAX_IDLE_BUFFER_BYTES = 512;

  /** Small syncs keep the disk available for the write-ahead logs. */
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private static final long BACKLOG_BYTES = 32L << 20;
  private static final long STORE_BACKLOG_BYTES = 128L << 20;
  private static final long MAX_UNWRITTEN_BYTES = 256L << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record SubmittedChunk(byte[] buffer, int length) {}

  private final GroupFile file;
  private final ArchiveWorker writer;
  private final DiskFaults faults;
  private final AtomicLong storeUnwrittenBytes;

  /** The writer removes a chunk after it has advanced {@link #writtenOffset} past it. */
  private final NavigableMap<Long, SubmittedChunk> submittedChunks = new ConcurrentSkipListMap<>();

  /** The buffer of a written chunk, which the next chunk overwrites. */
  private final AtomicReference<@Nullable Encoder> spareChunk = new AtomicReference<>();

  private Encoder payload = new Encoder();
  private Encoder chunk = new Encoder();
  private long chunkOffset;
  private long groupCount;
  private long syncRequestOffset;
  private volatile long writtenOffset;
  private volatile long durableGroupCount;

  GroupAppender(GroupFile file, ArchivePrefix synced, ArchiveStore store, ArchiveWorker writer) {
    this.file = file;
    this.writer = writer;
    faults = store.faults;
    storeUnwrittenBytes = store.unwrittenBytes;
    chunkOffset = synced.endOffset();
    syncRequestOffset = chunkOffset;
    writtenOffset = chunkOffset;
    groupCount = synced.groupCount();
    durableGroupCount = groupCount;
  }

  void appendGroup(Encodable group) {
    if (payload.clear().write(group).getLength() > RecordCursor.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "group has "
              + payload.getLength()
              + " bytes: expected at most "
              + RecordCursor.MAX_PAYLOAD_BYTES);
    }
    file.format.encodeRecord(payload, chunk);
    groupCount++;
    if (getEndOffset() - syncRequestOffset >= SYNC_INTERVAL_BYTES) {
      requestSync();
    } else if (chunk.getLength() >= CHUNK_BYTES) {
      submitChunk();
    }
  }

  void requestSync() {
    if (getEndOffset() == syncRequestOffset) {
      return;
    }
    submitChunk();
    syncRequestOffset = chunkOffset;
    ArchivePrefix prefix = new ArchivePrefix(groupCount, chunkOffset);
    writer.submitTask(
        () -> {
          faults.applyToWrite();
          file.syncPrefix(prefix.endOffset());
          durableGroupCount = prefix.groupCount();
        });
  }

  /**
   * Continues an empty file after {@code prefix}, whose records are absent. On the writer, {@code
   * gapWriter} runs before the header counts them as synced.
   */
  void skipRecords(ArchivePrefix prefix, ArchiveWorker.Task gapWriter) {
    chunkOffset = prefix.endOffset();
    syncRequestOffset = chunkOffset;
    groupCount = prefix.groupCount();
    writtenOffset = chunkOffset;
    writer.submitTask(
        () -> {
          faults.applyToWrite();
          file.extendWithHole(prefix.endOffset());
          gapWriter.run();
          file.syncPrefix(prefix.endOffset());
          file.markRecordsMissing();
          durableGroupCount = prefix.groupCount();
        });
  }

  /** Frees the buffers that appends have enlarged. */
  void releaseBuffers() {
    spareChunk.set(null);
    if (payload.getBuffer().length > MAX_IDLE_BUFFER_BYTES) {
      payload = new Encoder();
    }
    if (chunk.getLength() == 0 && chunk.getBuffer().length > MAX_IDLE_BUFFER_BYTES) {
      chunk = new Encoder();
    }
  }

  long getGroupCount() {
    return groupCount;
  }

  long getDurableGroupCount() {
    return durableGroupCount;
  }

  long getEndOffset() {
    return chunkOffset + chunk.getLength();
  }

  long getWrittenOffset() {
    return writtenOffset;
  }

  boolean isBacklogged() {
    return chunkOffset - writtenOffset > BACKLOG_BYTES
        || storeUnwrittenBytes.get() > STORE_BACKLOG_BYTES;
  }

  @Override
  public int readBytes(long offset, byte[] bytes) throws IOException {
    if (offset >= chunkOffset) {
      return copyBytes(chunk.getBuffer(), (int) (offset - chunkOffset), chunk.getLength(), bytes);
    }
    return readSubmittedBytes(offset, bytes);
  }

  /** Returns a source of every record so far, which any thread may read. */
  RecordCursor.ByteSource shareRecords() {
    submitChunk();
    return this::readSubmittedBytes;
  }

  private int readSubmittedBytes(long offset, byte[] bytes) throws IOException {
    Map.Entry<Long, SubmittedChunk> entry = submittedChunks.floorEntry(offset);
    if (entry != null && offset >= writtenOffset) {
      SubmittedChunk source = entry.getValue();
      int byteCount =
          copyBytes(source.buffer(), (int) (offset - entry.getKey()), source.length(), bytes);
      // If the chunk was written during the copy, its buffer may already hold other records.
      VarHandle.acquireFence();
      if (offset >= writtenOffset) {
        return byteCount;
      }
    }
    return file.readBytes(offset, bytes);
  }

  private void submitChunk() {
    if (chunk.getLength() == 0) {
      return; // It would have the offset of the next chunk, and its removal would remove that one.
    }
    if (chunkOffset - writtenOffset > MAX_UNWRITTEN_BYTES) {
      throw new UncheckedIOException(
          new IOException(
              "more than " + MAX_UNWRITTEN_BYTES + " archive bytes are waiting for the disk"));
    }
    long offset = chunkOffset;
    Encoder submitted = chunk;
    int length = submitted.getLength();
    storeUnwrittenBytes.addAndGet(length);
    submittedChunks.put(offset, new SubmittedChunk(submitted.getBuffer(), length));
    chunkOffset += length;
    chunk = Objects.requireNonNullElseGet(spareChunk.getAndSet(null), Encoder::new);
    writer.submitTask(
        () -> {
          file.writeBytes(offset, ByteBuffer.wrap(submitted.getBuffer(), 0, length));
          writtenOffset = offset + length;
          submittedChunks.remove(offset);
          storeUnwrittenBytes.addAndGet(-length);
          spareChunk.set(submitted.clear());
        });
  }

  private static int copyBytes(byte[] source, int start, int end, byte[] destination) {
    int byteCount = Math.min(end - start, destination.length);
    System.arraycopy(source, start, destination, 0, byteCount);
    return byteCount;
  }
}
