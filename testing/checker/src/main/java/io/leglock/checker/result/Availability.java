package io.leglock.checker.result;

import io.leglock.checker.fault.QuorumLosses;
import io.leglock.checker.model.AuditSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How continuously a cluster traded in the measured period, from whose start every {@code atMs}
 * counts. An outage lasts from the loss of every shard's quorum until each has committed again.
 *
 * @param offered the groups that met no outage, and no venue that was down or closed
 * @param committed those of {@code offered} that committed
 * @param longestPauses the longest intervals outside the outages in which a shard had no commit
 */
public record Availability(
    long offered,
    long committed,
    double commitRatio,
    long maxPauseMs,
    List<Pause> longestPauses,
    List<Outage> outages) {
  private static final int MAX_PAUSE_COUNT = 10;

  /** An interval between two commits of one shard, exact to 10 ms. */
  public record Pause(int shard, long atMs, long durationMs) {}

  /**
   * One outage.
   *
   * @param resumeMs from the start of the nodes until the last shard's first commit
   * @param resumed false if a shard had none. The time then runs to the end of the measured period.
   */
  public record Outage(long atMs, long resumeMs, boolean resumed) {}

  /** Covers the interval from {@code startMicros} to {@code endMicros}. */
  public static Availability computeAvailability(
      AuditSettings settings, CommitActivity activity, long startMicros, long endMicros) {
    List<long[]> commitMicrosByShard =
        IntStream.range(0, settings.shardReplicas().size())
            .mapToObj(activity::listCommitMicros)
            .toList();
    List<Outage> outages = new ArrayList<>();
    NavigableMap<Long, Long> outageEndMicrosByStart = new TreeMap<>();
    new QuorumLosses(settings)
        .getPeriodsOfAllShards()
        .headMap(endMicros)
        .forEach(
            (lossMicros, healMicros) -> {
              long resumeMicros =
                  commitMicrosByShard.stream()
                      .mapToLong(micros -> findNextCommitMicros(micros, healMicros, endMicros))
                      .reduce(healMicros, Math::max);
              outages.add(
                  new Outage(
                      (lossMicros - startMicros) / 1_000,
                      (resumeMicros - healMicros) / 1_000,
                      resumeMicros < endMicros));
              outageEndMicrosByStart.put(lossMicros, resumeMicros);
            });
    FaultTimes outageTimes = new FaultTimes(outageEndMicrosByStart);
    CommitActivity.GroupCounts counts =
        activity.countsByStep().entrySet().stream()
            .filter(step -> !outageTimes.containsTime(step.getKey() * Timeline.STEP_MICROS))
            .map(Map.Entry::getValue)
            .reduce(CommitActivity.GroupCounts.ZERO, CommitActivity.GroupCounts::addCounts);
    List<Pause> pauses = new ArrayList<>();
    for (int shard = 0; shard < commitMicrosByShard.size(); shard++) {
      long previousMicros = startMicros;
      while (previousMicros < endMicros) {
        long nextMicros =
            findNextCommitMicros(commitMicrosByShard.get(shard), previousMicros, endMicros);
        long durationMicros = outageTimes.countUncoveredMicros(previousMicros, nextMicros);
        pauses.add(
            new Pause(shard, (previousMicros - startMicros) / 1_000, durationMicros / 1_000));
        previousMicros = nextMicros;
      }
      pauses.sort(Comparator.comparingLong(Pause::durationMs).reversed());
      pauses.subList(Math.min(MAX_PAUSE_COUNT, pauses.size()), pauses.size()).clear();
    }
    return new Availability(
        counts.offered(),
        counts.committed(),
        Math.floor(1e6 * counts.committed() / Math.max(1, counts.offered())) / 1e6,
        pauses.isEmpty() ? 0 : pauses.get(0).durationMs(),
        pauses,
        outages);
  }

  /** Returns the first of {@code commitMicros} after {@code micros}, at most {@code maxMicros}. */
  private static long findNextCommitMicros(long[] commitMicros, long micros, long maxMicros) {
    int index = Math.abs(Arrays.binarySearch(commitMicros, micros) + 1);
    return index < commitMicros.length ? Math.min(commitMicros[index], maxMicros) : maxMicros;
  }
}
