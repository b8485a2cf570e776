package io.leglock.coordinator.leader;

import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/**
 * Timers of one fixed duration, keyed by sequence number. They expire in the order of starting.
 * Consecutive numbers that start together, such as the groups of one log entry, share one timer.
 */
final class TimeoutQueue {
  private final long timeoutNs;
  private final LongConsumer expiryHandler;

  /** The deadline, the first sequence number and the end of each range before the last. */
  private final LongArrayQueue ranges = new LongArrayQueue();

  private long lastDeadlineNs;
  private long lastStart;
  private long lastEnd;

  TimeoutQueue(long timeoutNs, LongConsumer expiryHandler) {
    this.timeoutNs = timeoutNs;
    this.expiryHandler = expiryHandler;
  }

  /** Starts a timer, which cannot be cancelled, and returns its deadline. */
  long startTimer(long sequence, long nowNs) {
    if (sequence != lastEnd || nowNs + timeoutNs != lastDeadlineNs) {
      closeLastRange();
      lastDeadlineNs = nowNs + timeoutNs;
      lastStart = sequence;
    }
    lastEnd = sequence + 1;
    return lastDeadlineNs;
  }

  void expireTimers(long nowNs) {
    closeLastRange();
    while (!ranges.isEmpty() && ranges.peekLong() <= nowNs) {
      ranges.pollLong();
      for (long sequence = ranges.pollLong(), end = ranges.pollLong(); sequence < end; sequence++) {
        expiryHandler.accept(sequence);
      }
    }
  }

  private void closeLastRange() {
    if (lastStart < lastEnd) {
      ranges.addLong(lastDeadlineNs);
      ranges.addLong(lastStart);
      ranges.addLong(lastEnd);
      lastStart = lastEnd;
    }
  }
}
