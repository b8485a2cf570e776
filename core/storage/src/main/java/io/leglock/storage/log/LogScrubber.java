package io.leglock.storage.log;

import io.leglock.protocol.codec.Decoder;
import io.leglock.storage.disk.BackgroundThread;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies the open logs of one process in repeated passes. It opens each segment by its path, so
 * it also finds one that was deleted or replaced.
 */
public final class LogScrubber implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogScrubber.class);
  private static final long PASS_DELAY_NS = TimeUnit.SECONDS.toNanos(10);

  /** With {@link #STEP_DELAY_NS}, limits the reads to about 2 MB/s. */
  private static final int STEP_BYTES = 256 << 10;

  private static final long STEP_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(125);

  private final BackgroundThread thread = new BackgroundThread("log-scrubber");
  private final AtomicLong damagedFileCount;
  private volatile boolean isClosed;
  private int stepBytes;

  /** {@code damagedFileCount} is kept at the number of files that failed their last check. */
  public LogScrubber(AtomicLong damagedFileCount) {
    this.damagedFileCount = damagedFileCount;
  }

  /** {@code retained} is null for a log whose owner deletes segments. */
  public void addLog(FileLog log, @Nullable RetainedLog retained) {
    thread.execute(new LogPass(log, retained));
  }

  @Override
  public void close() {
    isClosed = true;
    thread.close();
  }

  private void throttleRecord(Decoder record) {
    stepBytes += record.readRemainingBytes().length;
    for (; stepBytes >= STEP_BYTES && !isClosed; stepBytes -= STEP_BYTES) {
      LockSupport.parkNanos(STEP_DELAY_NS);
    }
  }

  private final class LogPass implements Runnable {
    /** Stands for the markers in {@link #damagedSegments}. */
    private static final long MARKERS = -1;

    private final FileLog log;
    private final @Nullable RetainedLog retained;
    private final TreeSet<Long> damagedSegments = new TreeSet<>();

    LogPass(FileLog log, @Nullable RetainedLog retained) {
      this.log = log;
      this.retained = retained;
    }

    @Override
    public void run() {
      SegmentWriter.SyncedRange range = log.readSyncedRange();
      long firstSegment = readFirstSegment();
      for (long deleted : List.copyOf(damagedSegments.subSet(0L, firstSegment))) {
        recordResult(deleted, null);
      }
      for (long segment = range.lastSegment(); segment >= firstSegment && !isClosed; segment--) {
        verifySegment(
            segment, segment == range.lastSegment() ? range.lastSegmentBytes() : Long.MAX_VALUE);
      }
      thread.executeAfter(PASS_DELAY_NS, this);
    }

    private void verifySegment(long segment, long syncedBytes) {
      try {
        SegmentVerifier verifier = log.segmentVerifier;
        if (verifier != null && syncedBytes == Long.MAX_VALUE) {
          verifier.verifySegment(segment, LogScrubber.this::throttleRecord);
        } else {
          new SegmentReader(log.getSegmentDirectory(), segment, LogScrubber.this::throttleRecord)
              .verifyPrefix(syncedBytes);
        }
        recordResult(segment, null);
      } catch (IOException | RuntimeException e) {
        // A segment can be deleted or recycled during the read.
        recordResult(segment, segment < readFirstSegment() ? null : e);
      }
    }

    private long readFirstSegment() {
      try {
        if (retained != null) {
          retained.listDroppedDates();
          long firstSegment = retained.readFirstSegment();
          recordResult(MARKERS, null);
          return firstSegment;
        }
      } catch (IOException | RuntimeException e) {
        recordResult(MARKERS, e);
      }
      return log.readSyncedRange().firstSegment();
    }

    private void recordResult(long segment, @Nullable Exception damage) {
      if (damage == null && damagedSegments.remove(segment)) {
        damagedFileCount.decrementAndGet();
      } else if (damage != null && !isClosed && damagedSegments.add(segment)) {
        LOGGER.warn("the scrub found a damaged log: {}", damage.getMessage());
        damagedFileCount.incrementAndGet();
      }
      log.setLastDamagedSegment(damagedSegments.isEmpty() ? -1 : damagedSegments.last());
    }
  }
}
