package io.leglock.harness.report;

import java.util.Map;

/**
 * The figures of a run that only its processes can report, for the measured period.
 *
 * @param coordinatorCpuMicros summed over all coordinator nodes
 * @param hostNames the host of each venue, and of the leader of each {@linkplain #formatShard
 *     shard}
 * @param extraSections further top-level fields of report.json
 */
public record Measurements(
    long throttleRejects,
    long coordinatorCpuMicros,
    Map<String, String> hostNames,
    Map<String, Object> extraSections) {
  public static String formatShard(long shard) {
    return "shard " + shard;
  }
}
