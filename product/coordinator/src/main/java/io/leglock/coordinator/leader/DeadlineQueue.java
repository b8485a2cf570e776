package io.leglock.coordinator.leader;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.LongConsumer;

/**
 * Timers with any deadline, keyed by sequence number. Each one allocates, so the normal path uses a
 * {@link TimeoutQueue}.
 */
final class DeadlineQueue {
  private record Timer(long deadlineNs, long sequence) {}

  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::deadlineNs));
  private final LongConsumer expiryHandler;

  DeadlineQueue(LongConsumer expiryHandler) {
    this.expiryHandler = expiryHandler;
  }

  /** Starts a timer, which cannot be cancelled. */
  void startTimer(long sequence, long deadlineNs) {
    timers.add(new Timer(deadlineNs, sequence));
  }

  void expireTimers(long nowNs) {
    while (!timers.isEmpty() && timers.element().deadlineNs() <= nowNs) {
      expiryHandler.accept(timers.remove().sequence());
    }
  }
}
