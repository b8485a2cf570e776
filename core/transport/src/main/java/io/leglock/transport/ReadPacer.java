package io.leglock.transport;

import java.util.concurrent.TimeUnit;

/**
 * Has an event thread that reads very often sleep between its iterations, so that one wake-up
 * serves several connections. Below that rate it adds no delay. See journal/small-writes.md.
 */
final class ReadPacer {
  /** For the threads that serve many traders' connections, at either end. */
  static final long CLIENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** More than three connections reach, since each spaces its small writes by 0.5 ms. */
  static final int MIN_READS_PER_MS = 7;

  private static final long WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(20);

  private long intervalNs;
  private long windowStartNs;
  private long readCount;
  private boolean isBusy;
  private long iterationStartNs;

  /** With 0, the thread never sleeps. */
  void setInterval(long newIntervalNs) {
    intervalNs = newIntervalNs;
  }

  void countRead() {
    readCount++;
  }

  /** Starts an iteration, and returns how long the thread should sleep before it. */
  long startIteration(long nowNs) {
    long elapsedNs = nowNs - windowStartNs;
    if (elapsedNs >= WINDOW_NS) {
      isBusy = TimeUnit.MILLISECONDS.toNanos(readCount) >= MIN_READS_PER_MS * elapsedNs;
      readCount = 0;
      windowStartNs = nowNs;
    }
    iterationStartNs = isBusy ? Math.max(nowNs, iterationStartNs + intervalNs) : nowNs;
    return iterationStartNs - nowNs;
  }
}
