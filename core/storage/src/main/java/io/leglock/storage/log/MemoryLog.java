package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic log for tests and simulation, with the files of a {@link FileLog} on a {@link
 * MemoryDisk}. Flushed records become durable only when the caller completes a sync.
 */
public final class MemoryLog extends SegmentedLog {
  private static final int WRITE_BUFFER_BYTES = 8 << 10;

  private final MemoryDisk disk;
  private final String directoryName;
  private final DiskFaults faults;
  private Consumer<Decoder> durableRecordListener = record -> {};
  private int pendingWriteCount;

  public MemoryLog() {
    this(new MemoryDisk(), "log", new DiskFaults());
  }

  /** Opens or creates the log in {@code directoryName}, as {@link FileLog#open} does. */
  public MemoryLog(MemoryDisk disk, String directoryName, DiskFaults faults) {
    super(openSink(disk.getRoot().resolve(directoryName), faults));
    this.disk = disk;
    this.directoryName = directoryName;
    this.faults = faults;
  }

  /** Passes {@code listener} each record that a later sync makes durable. */
  public void setDurableRecordListener(Consumer<Decoder> listener) {
    durableRecordListener = listener;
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

  /** Makes every flushed record durable. */
  public void completeSync() {
    completeWrites(pendingWriteCount);
  }

  /** Makes the oldest {@code writeCount} pending writes durable. */
  public void completeWrites(int writeCount) {
    int remainingCount = pendingWriteCount - writeCount;
    try {
      while (pendingWriteCount > remainingCount) {
        List<LogWrite> writes = listQueuedWrites();
        int syncedCount = commitWrites(pendingWriteCount - remainingCount);
        pendingWriteCount -= syncedCount;
        for (LogWrite write : writes.subList(0, syncedCount)) {
          SegmentFormat.readRecords(
              write.records().getBuffer(), 0, write.records().getLength(), durableRecordListener);
        }
      }
    } catch (IOException e) {
      pendingWriteCount = 0;
      recordFailure(e);
    }
  }

  /** Returns an independent log, opened on a copy of what is durable now: an old disk. */
  public MemoryLog copy() {
    return new MemoryLog(disk.copySynced(), directoryName, new DiskFaults());
  }

  /** Returns the log that a restart opens after a crash that drops every unsynced write. */
  public MemoryLog crash() {
    close();
    return copy();
  }

  /** Like {@link #crash()}, but some pending writes complete and the next one is torn. */
  public MemoryLog crash(Random random) {
    completeWrites(random.nextInt(pendingWriteCount + 1));
    // One operation is the write of the next frame, without its sync.
    disk.failAfter(random.nextBoolean() ? 1 : random.nextInt(12));
    completeSync();
    close();
    return new MemoryLog(disk.copyAfterPowerLoss(random), directoryName, new DiskFaults());
  }

  public void setDiskFull(boolean isDiskFull) {
    faults.setDiskFull(isDiskFull);
  }

  @Override
  public void close() {
    recordFailure(new IOException("the log is closed"));
  }

  @Override
  void onWriteQueued() {
    pendingWriteCount++;
  }

  private static FileSegmentSink openSink(Path path, DiskFaults faults) {
    try {
      return new FileSegmentSink(
          LockedDirectory.open(path, faults),
          FileLabel.NO_CLUSTER,
          faults,
          WRITE_BUFFER_BYTES,
          new Random(0));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
