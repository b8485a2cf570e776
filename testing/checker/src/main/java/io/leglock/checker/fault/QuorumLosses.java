package io.leglock.checker.fault;

import io.leglock.checker.model.AuditSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The periods in which the recorded faults certainly left a shard without a quorum. */
public final class QuorumLosses {
  /** For each shard, the end of each period by its start. */
  private final List<TreeMap<Long, Long>> periodsByShard;

  private final TreeMap<Long, Long> periodsOfAllShards;

  public QuorumLosses(AuditSettings settings) {
    long toleranceMicros = settings.clockToleranceMs() * 1000L;
    List<FaultInterval> intervals =
        FaultInterval.divideTime(
            settings.faults(),
            fault -> fault.activeMicros() + toleranceMicros,
            fault -> fault.healMicros() - toleranceMicros);
    periodsByShard =
        settings.shardReplicas().stream()
            .map(replicas -> findPeriods(intervals, List.of(replicas)))
            .toList();
    periodsOfAllShards =
        periodsByShard.isEmpty()
            ? new TreeMap<>()
            : findPeriods(intervals, settings.shardReplicas());
  }

  /**
   * Returns whether {@code shard}, or every shard if it is -1, had no quorum in the whole interval.
   */
  public boolean coversInterval(int shard, long startMicros, long endMicros) {
    TreeMap<Long, Long> periods =
        shard < 0 || periodsByShard.isEmpty() ? periodsOfAllShards : periodsByShard.get(shard);
    Map.Entry<Long, Long> period = periods.floorEntry(startMicros);
    return period != null && Math.max(startMicros, endMicros) < period.getValue();
  }

  /** Returns the end of each period in which no shard had a quorum, by its start. */
  public SortedMap<Long, Long> getPeriodsOfAllShards() {
    return Collections.unmodifiableSortedMap(periodsOfAllShards);
  }

  @SuppressWarnings("NonApiType")
  private static TreeMap<Long, Long> findPeriods(
      List<FaultInterval> intervals, List<List<String>> shards) {
    TreeMap<Long, Long> periods = new TreeMap<>();
    for (FaultInterval interval : intervals) {
      if (shards.stream()
          .allMatch(
              replicas -> interval.listPossibleLeaders(replicas, replicas.size()).isEmpty())) {
        Map.Entry<Long, Long> last = periods.lastEntry();
        boolean extendsLast = last != null && last.getValue() == interval.startMicros();
        periods.put(extendsLast ? periods.lastKey() : interval.startMicros(), interval.endMicros());
      }
    }
    return periods;
  }
}
