package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import java.io.IOException;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic log for tests and simulation, with the format and recovery code of {@link
 * FileLog}. Flushed records become durable only when the caller completes a sync.
 */
public final class MemoryLog extends SegmentedLog {
  private final MemorySegments segments;
  private int pendingWriteCount;
  private boolean isDiskFull;
  private long blockingFlushCount;

  public MemoryLog() {
    this(new MemorySegments());
  }

  MemoryLog(MemorySegments segments) {
    super(segments, segments);
    this.segments = segments;
  }

  /** Passes {@code listener} each record that a later sync makes durable. */
  public void setDurableRecordListener(Consumer<Decoder> listener) {
    segments.setDurableRecordListener(listener);
  }

  /** Returns the action that makes what is flushed now durable, or null if nothing is pending. */
  public @Nullable Runnable startSync() {
    int writeCount = pendingWriteCount;
    return writeCount == 0 ? null : () -> completeWrites(writeCount);
  }

  /** Returns how many flushes, segment starts and deletions are waiting for a sync. */
  public int getPendingWriteCount() {
    return pendingWriteCount;
  }

  /** Returns how many flushes a {@link FileLog} on a fast disk would have synced on the caller. */
  public long getBlockingFlushCount() {
    return blockingFlushCount;
  }

  @Override
  public void flushBlocking() {
    if (pendingWriteCount == 0 && getBufferedBytes() > 0) {
      blockingFlushCount++;
    }
    flush();
  }

  /** Makes every flushed record durable. */
  public void completeSync() {
    completeWrites(pendingWriteCount);
  }

  /** Makes the oldest {@code writeCount} pending writes durable. */
  public void completeWrites(int writeCount) {
    int remainingCount = pendingWriteCount - writeCount;
    try {
      while (pendingWriteCount > remainingCount) {
        pendingWriteCount -= commitWrites(pendingWriteCount - remainingCount);
      }
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  /** Returns an independent log, opened on a copy of what is durable now: an old disk. */
  public MemoryLog copy() {
    return new MemoryLog(segments.copyFiles());
  }

  /** Returns the log that a restart opens after a crash that drops every unsynced write. */
  public MemoryLog crash() {
    close();
    return copy();
  }

  /** Like {@link #crash()}, but some pending writes complete and the next one is torn. */
  public MemoryLog crash(Random random) {
    completeWrites(random.nextInt(pendingWriteCount + 1));
    segments.schedulePowerLoss(random.nextBoolean() ? 0 : random.nextInt(4), random);
    completeSync();
    return crash();
  }

  public void setDiskFull(boolean isDiskFull) {
    this.isDiskFull = isDiskFull;
  }

  @Override
  public boolean hasSpaceForNewWork() {
    return !isDiskFull && super.hasSpaceForNewWork();
  }

  @Override
  public void close() {
    recordFailure(new IOException("the log is closed"));
  }

  @Override
  void onWriteQueued() {
    pendingWriteCount++;
  }
}
