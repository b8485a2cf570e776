package io.leglock.participant.lock;

import io.leglock.protocol.metrics.Metrics;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The lock counters and gauges of a venue. docs/venue-integration.md describes each. */
final class LockMetrics {
  final AtomicLong openLocks;
  final AtomicLong locksInDoubt;
  final AtomicLong oldestInDoubtMs;
  final AtomicLong overdueLocks;
  final AtomicLong executedGroups;
  private final AtomicLong lateExecutions;
  private final AtomicLong lateExecutionMicros;
  private final AtomicLong maxLateExecutionMicros;

  LockMetrics(Metrics metrics) {
    openLocks = metrics.getGauge("locks_open");
    locksInDoubt = metrics.getGauge("locks_in_doubt");
    oldestInDoubtMs = metrics.getGauge("oldest_in_doubt_ms");
    overdueLocks = metrics.getGauge("overdue_locks");
    executedGroups = metrics.getCounter("groups_executed");
    lateExecutions = metrics.getCounter("late_executions");
    lateExecutionMicros = metrics.getCounter("late_execution_micros");
    maxLateExecutionMicros = metrics.getGauge("max_late_execution_micros");
  }

  /** Records an execution {@code delayNs} after the end of its lock's TTL. */
  void recordLateExecution(long delayNs) {
    long delayMicros = TimeUnit.NANOSECONDS.toMicros(delayNs);
    lateExecutions.incrementAndGet();
    lateExecutionMicros.addAndGet(delayMicros);
    maxLateExecutionMicros.accumulateAndGet(delayMicros, Math::max);
  }
}
