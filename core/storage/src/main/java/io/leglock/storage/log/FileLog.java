package io.leglock.storage.log;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The log on disk. One writer thread syncs, as one frame, all that was flushed during its previous
 * sync. An actor can sync small writes on its own thread instead, with {@link #enableCallerSync}.
 */
public final class FileLog extends SegmentedLog {
  private static final long IDLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  private static final int WRITE_BUFFER_BYTES = 1 << 20;
  private static final int MAX_CALLER_SYNC_BYTES = 4096;

  /**
   * After a slower sync the writer thread takes over, so that the actor keeps reading its input.
   */
  private static final long MAX_CALLER_SYNC_NS = TimeUnit.MILLISECONDS.toNanos(10);

  private final LockedDirectory directory;
  private final FileSegmentSink sink;
  private final Runnable wakeUp;
  private final Thread writerThread;

  /**
   * Joining it ignores interrupts, so the directory stays locked for as long as the thread writes.
   */
  private final CompletableFuture<Boolean> writerExit = new CompletableFuture<>();

  private volatile boolean isClosing;
  private volatile boolean hasFailed;
  private final AtomicReference<@Nullable Runnable> pendingProbe = new AtomicReference<>();
  private volatile long lastSyncNs = System.nanoTime();

  volatile @Nullable SegmentVerifier segmentVerifier;

  private int maxCallerSyncBytes = -1;
  private volatile long lastSyncDurationNs;
  private volatile long syncStartNs = lastSyncNs;
  private boolean isCallerSyncDue;

  private FileLog(LockedDirectory directory, FileSegmentSink sink, Runnable wakeUp) {
    super(sink);
    this.directory = directory;
    this.sink = sink;
    this.wakeUp = wakeUp;
    writerThread = new Thread(this::runWriter, "writer-" + directory.getPath().getFileName());
    writerThread.setDaemon(true);
  }

  /**
   * Opens or creates the log in {@code path}, and truncates a torn tail.
   *
   * @param wakeUp runs on the writer thread after each sync, and after a failure
   * @throws CorruptLogException if the last segment is damaged or lacks {@code label}. {@link
   *     #readSegment} throws it for the other segments.
   */
  public static FileLog open(Path path, FileLabel label, Runnable wakeUp, DiskFaults faults)
      throws IOException {
    Quarantine.finishMove(path);
    LockedDirectory directory = LockedDirectory.open(path, faults);
    try {
      FileLog log =
          new FileLog(
              directory,
              new FileSegmentSink(directory, label, faults, WRITE_BUFFER_BYTES, new SecureRandom()),
              wakeUp);
      log.writerThread.start();
      return log;
    } catch (IOException | RuntimeException e) {
      directory.close();
      throw e;
    }
  }

  /**
   * Leaves small writes to the returned task, which the actor's thread must run after each batch.
   * It returns the nanoseconds until it must run again: 0 after a sync, and {@code Long.MAX_VALUE}
   * with nothing to sync.
   *
   * <p>This saves two thread wake-ups per sync. It is off by default because the actor's thread
   * then blocks. Use it for an actor that can answer nothing before its sync anyway; see
   * journal/wake-ups.md.
   */
  public LongSupplier enableCallerSync() {
    maxCallerSyncBytes = MAX_CALLER_SYNC_BYTES;
    return this::syncOnCaller;
  }

  /** Returns whether the task of {@link #enableCallerSync} has anything to sync. */
  public boolean needsCallerSync() {
    return isCallerSyncDue && hasPendingSync();
  }

  /**
   * Returns the duration of the last sync, or of the one in progress if that is longer. Returns -1
   * if the log has been idle for a second. Any thread may call it.
   */
  public long getSyncDelayNs() {
    long startNs = syncStartNs;
    long endNs = lastSyncNs;
    long nowNs = System.nanoTime();
    if (startNs > endNs) {
      return Math.max(lastSyncDurationNs, nowNs - startNs);
    }
    return nowNs - endNs < IDLE_INTERVAL_NS ? lastSyncDurationNs : -1;
  }

  /** Makes the {@link LogScrubber} read each ended segment through {@code verifier}. */
  public void setSegmentVerifier(SegmentVerifier verifier) {
    segmentVerifier = verifier;
  }

  /** Runs {@code probe} on the writer thread, which wakes every second. One probe can wait. */
  public void runWriterProbe(Runnable probe) {
    pendingProbe.set(probe);
  }

  /** Waits until the flushed records are synced, and unlocks the directory. */
  @Override
  public void close() {
    isClosing = true;
    LockSupport.unpark(writerThread);
    try (directory;
        sink) {
      writerExit.join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  SegmentDirectory getSegmentDirectory() {
    return sink.segments;
  }

  /** Waits for the write in progress. */
  synchronized SegmentWriter.SyncedRange readSyncedRange() {
    return getWriter().getSyncedRange();
  }

  @Override
  void onWriteQueued() {
    isCallerSyncDue =
        getQueuedBytes() <= maxCallerSyncBytes && lastSyncDurationNs <= MAX_CALLER_SYNC_NS;
    if (!isCallerSyncDue) {
      LockSupport.unpark(writerThread);
    }
  }

  private long syncOnCaller() {
    if (!needsCallerSync()) {
      return Long.MAX_VALUE;
    }
    syncPendingWrites();
    return 0;
  }

  private void runWriter() {
    try {
      syncUntilClosed();
    } finally {
      writerExit.complete(true);
    }
  }

  private void syncUntilClosed() {
    while (!hasFailed && (!isClosing || hasPendingSync())) {
      runFileOperation(directory::refreshFreeSpace);
      Runnable probe = pendingProbe.getAndSet(null);
      if (probe != null) {
        probe.run();
      }
      if (hasPendingSync()) {
        syncPendingWrites();
        wakeUp.run();
      } else {
        if (System.nanoTime() - lastSyncNs >= IDLE_INTERVAL_NS) {
          runFileOperation(this::sealRecords);
        }
        LockSupport.parkNanos(IDLE_INTERVAL_NS);
      }
    }
    runFileOperation(this::sealRecords);
  }

  private void syncPendingWrites() {
    runFileOperation(
        () -> {
          if (hasPendingSync()) {
            syncStartNs = System.nanoTime();
            commitWrites(Integer.MAX_VALUE);
            lastSyncNs = System.nanoTime();
            lastSyncDurationNs = lastSyncNs - syncStartNs;
          }
        });
  }

  /** Serializes the two threads' use of the files, and touches them no more after a failure. */
  private synchronized void runFileOperation(FileOperation operation) {
    try {
      if (!hasFailed) {
        operation.run();
      }
    } catch (IOException | RuntimeException | Error e) {
      hasFailed = true;
      recordFailure(
          new IOException("cannot write the log in " + directory.getPath() + ": " + e, e));
      wakeUp.run();
    }
  }

  private interface FileOperation {
    void run() throws IOException;
  }
}
