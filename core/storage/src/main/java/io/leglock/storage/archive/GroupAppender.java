package io.leglock.storage.archive;

import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.storage.disk.DiskFaults;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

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

  private final GroupFile file;
  private final ArchiveWorker writer;
  private final DiskFaults faults;
  private final AtomicLong storeUnwrittenBytes;

  /** The writer removes a chunk after it has advanced {@link #writtenOffset} past it. */
  private final NavigableMap<Long, byte[]> submittedChunks = new ConcurrentSkipListMap<>();

  private Encoder payload = new Encoder();
  private Encoder chunk = new Encoder();
  private long chunkOffset;
  private long groupCount;
  private long syncRequestOffset;
  private volatile long writtenOffset;
  private volatile long durableGroupCount;

  GroupAppender(GroupFile file, ArchivePrefix synced, ArchiveStore store) {
    this.file = file;
    writer = store.writer;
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

  /** Frees the buffers that appends have enlarged. */
  void releaseBuffers() {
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
    Map.Entry<Long, byte[]> entry = submittedChunks.floorEntry(offset);
    if (entry == null || offset < writtenOffset) {
      return file.readBytes(offset, bytes);
    }
    return copyBytes(
        entry.getValue(), (int) (offset - entry.getKey()), entry.getValue().length, bytes);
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
    byte[] bytes = chunk.toByteArray();
    storeUnwrittenBytes.addAndGet(bytes.length);
    submittedChunks.put(offset, bytes);
    chunkOffset += bytes.length;
    chunk.clear();
    writer.submitTask(
        () -> {
          file.writeBytes(offset, bytes);
          writtenOffset = offset + bytes.length;
          submittedChunks.remove(offset);
          storeUnwrittenBytes.addAndGet(-bytes.length);
        });
  }

  private static int copyBytes(byte[] source, int start, int end, byte[] destination) {
    int byteCount = Math.min(end - start, destination.length);
    System.arraycopy(source, start, destination, 0, byteCount);
    return byteCount;
  }
}
