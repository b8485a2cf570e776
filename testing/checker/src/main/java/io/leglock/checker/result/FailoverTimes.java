package io.leglock.checker.result;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Request;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * When each shard first committed after each coordinator fault.
 *
 * @param firstCommitMicros by the time from which a fault was active, then by shard: the earliest
 *     COMMITTED answer among the groups first reserved between that fault and the next
 * @param lastAnswerMicros by shard
 */
@SuppressWarnings({"ArrayRecordComponent", "NonApiType"})
public record FailoverTimes(TreeMap<Long, long[]> firstCommitMicros, long[] lastAnswerMicros) {
  /**
   * The time from the start of a fault until the slowest shard committed again.
   *
   * @param recovered false if a shard never did. Its time then runs to its last answer.
   */
  public record Failover(long durationMicros, boolean recovered) {
    /**
     * Returns whether {@code other} is a venue outage that covers most of this time, which began at
     * {@code startMicros}, and commits did not resume during it.
     */
    public boolean isMaskedBy(Fault other, long startMicros) {
      long endMicros = startMicros + durationMicros;
      long overlapMicros =
          Math.min(endMicros, other.endMicros()) - Math.max(startMicros, other.startMicros());
      return other.kind().breaksContact()
          && !other.disruptsCoordinator()
          && overlapMicros > durationMicros / 2
          && (!recovered || endMicros >= other.healMicros());
    }
  }

  static FailoverTimes createEmpty(AuditSettings settings) {
    int shardCount = settings.shardReplicas().size();
    FailoverTimes times = new FailoverTimes(new TreeMap<>(), new long[shardCount]);
    for (Fault fault : settings.faults()) {
      if (fault.disruptsCoordinator()) {
        long[] micros = new long[shardCount];
        Arrays.fill(micros, Fault.NEVER);
        times.firstCommitMicros.put(fault.activeMicros(), micros);
      }
    }
    return times;
  }

  public Failover computeFailover(Fault fault) {
    long endMicros = fault.startMicros();
    boolean recovered = true;
    for (int shard = 0; shard < lastAnswerMicros.length; shard++) {
      long commitMicros = Fault.NEVER;
      for (long[] micros : firstCommitMicros.tailMap(fault.activeMicros()).values()) {
        commitMicros = Math.min(commitMicros, micros[shard]);
      }
      if (lastAnswerMicros[shard] > fault.activeMicros()) {
        recovered &= commitMicros != Fault.NEVER;
        endMicros = Math.max(endMicros, Math.min(commitMicros, lastAnswerMicros[shard]));
      }
    }
    return new Failover(endMicros - fault.startMicros(), recovered);
  }

  /** A group reserved after a fault commits only through a leader that worked after the fault. */
  void recordAnswer(int shard, long reservedMicros, Request answer) {
    if (shard < 0 || firstCommitMicros.isEmpty()) {
      return;
    }
    lastAnswerMicros[shard] = Math.max(lastAnswerMicros[shard], answer.answeredMicros());
    Map.Entry<Long, long[]> fault = firstCommitMicros.floorEntry(reservedMicros);
    if (fault != null && answer.result() == Request.Result.COMMITTED) {
      fault.getValue()[shard] = Math.min(fault.getValue()[shard], answer.answeredMicros());
    }
  }

  void merge(FailoverTimes other) {
    Arrays.setAll(
        lastAnswerMicros,
        shard -> Math.max(lastAnswerMicros[shard], other.lastAnswerMicros[shard]));
    firstCommitMicros.forEach(
        (activeMicros, micros) -> {
          long[] otherMicros = Objects.requireNonNull(other.firstCommitMicros.get(activeMicros));
          Arrays.setAll(micros, shard -> Math.min(micros[shard], otherMicros[shard]));
        });
  }
}
