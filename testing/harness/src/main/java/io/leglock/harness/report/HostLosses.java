package io.leglock.harness.report;

import io.leglock.checker.model.Names;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Breakdown;
import io.leglock.checker.result.Tally;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * How the groups that met one host ended. A group counts once for each of its venues there, and for
 * its shard if that host leads it.
 *
 * @param slowRatio the share of the commits that is slower than the p99 of all groups, so about
 *     0.01 at an ordinary host
 */
record HostLosses(
    String name, long visits, @Nullable Double slowRatio, @Nullable Double abortRatio) {
  /**
   * Returns the hosts with the most slow and aborted groups first.
   *
   * @param hostNames the host of each venue and shard; one that is absent stands for itself
   */
  static List<HostLosses> listLosses(AuditResult result, Map<String, String> hostNames) {
    Map<String, List<Tally>> talliesByHost = new TreeMap<>();
    BiConsumer<String, Tally> addTally =
        (name, tally) ->
            talliesByHost
                .computeIfAbsent(hostNames.getOrDefault(name, name), unused -> new ArrayList<>())
                .add(tally);
    result
        .getTallies(Breakdown.VENUE)
        .forEach((venue, tally) -> addTally.accept(Names.formatVenue(venue.intValue()), tally));
    result
        .getTallies(Breakdown.SHARD)
        .forEach((shard, tally) -> addTally.accept(Measurements.formatShard(shard), tally));
    long p99Micros = result.allGroups().sumTallies().getLatencyMicros(99);
    return talliesByHost.entrySet().stream()
        .map(host -> sumTallies(host.getKey(), host.getValue(), p99Micros))
        .sorted(Comparator.comparingDouble(HostLosses::sumRatios).reversed())
        .toList();
  }

  private static HostLosses sumTallies(String name, List<Tally> tallies, long p99Micros) {
    long offeredCount = 0;
    long committedCount = 0;
    long slowCount = 0;
    long abortedCount = 0;
    for (Tally tally : tallies) {
      offeredCount += tally.getOfferedCount();
      committedCount += tally.getCommittedCount();
      slowCount += tally.countSlowerCommits(p99Micros);
      abortedCount += ReportJson.sumCounts(tally.getAbortsByReason());
    }
    return new HostLosses(
        name,
        offeredCount,
        ReportJson.divide(slowCount, (double) committedCount, 5),
        ReportJson.divide(abortedCount, (double) offeredCount, 5));
  }

  private double sumRatios() {
    return Objects.requireNonNullElse(slowRatio, 0.0) + Objects.requireNonNullElse(abortRatio, 0.0);
  }
}
