package io.leglock.gateway.monitor;

import io.leglock.protocol.market.Markets;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import io.leglock.runtime.monitor.RecentCounts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What became of the submissions of the last seconds, over all coordinators. */
record RecentResults(RecentCounts counts) {
  private static final int MIN_FAILURE_COUNT = 5;
  private static final int WARNING_PERCENT = 90;
  private static final int ERROR_PERCENT = 50;

  /** The abort reasons and error codes that a group's terms or an operator's controls cause. */
  private static final Set<String> EXPECTED_REASONS =
      Set.of(
          "NO_LIQUIDITY",
          "NET_LIMIT_EXCEEDED",
          "LIMIT_EXCEEDED",
          "NOT_TRADABLE",
          "VENUE_CLOSED",
          "HALTED",
          "INVALID",
          "TRADE_DATE_CLOSED",
          "TRADE_DATE_DROPPED");

  Optional<Alert> findAlert(Markets markets) {
    Map<String, Long> failuresByCause = counts.sumByLabel("groups_aborted", "reason");
    counts
        .sumByLabel("groups_refused", "cause")
        .forEach((cause, count) -> failuresByCause.merge(cause, count, Long::sum));
    // Clients keep sending to a venue that closes every night.
    failuresByCause.remove("VENUE_CLOSED");
    long failureCount = sumValues(failuresByCause);
    long commitCount = sumValues(counts.sumByLabel("groups_committed", ""));
    long percent = 100 * commitCount / Math.max(1, commitCount + failureCount);
    if (failureCount < MIN_FAILURE_COUNT || percent >= WARNING_PERCENT) {
      return Optional.empty();
    }
    Map<String, Long> failuresByVenue = counts.sumByLabel("groups_failed_at_venue", "venue");
    failuresByVenue.values().removeIf(count -> 2 * count < failureCount);
    String text =
        "Only %d%% of %d submissions committed in the last %d s."
                .formatted(percent, commitCount + failureCount, ProcessMonitor.WINDOW_SECONDS)
            + describeLargest("Main cause", failuresByCause, failureCount, cause -> cause)
            + describeLargest(
                "Worst venue",
                failuresByVenue,
                failureCount,
                venue -> Alert.formatProcess(venue, markets));
    return Optional.of(
        new Alert(isClusterFailing(commitCount) ? Alert.Level.ERROR : Alert.Level.WARNING, text));
  }

  private boolean isClusterFailing(long commitCount) {
    long failureCount = 0;
    for (String name : List.of("groups_aborted", "groups_refused")) {
      Map<String, Long> failuresByReason = counts.sumByLabel(name, "reason");
      failuresByReason.keySet().removeAll(EXPECTED_REASONS);
      failureCount += sumValues(failuresByReason);
    }
    return failureCount >= MIN_FAILURE_COUNT
        && 100 * commitCount < ERROR_PERCENT * (commitCount + failureCount);
  }

  /** Returns the process names of the venues that failed more groups than they executed. */
  List<String> listFailingVenues(Map<String, NodeStatus> statusesByName) {
    return counts.sumByLabel("groups_failed_at_venue", "venue").entrySet().stream()
        .filter(entry -> isVenueFailing(statusesByName.get(entry.getKey()), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean isVenueFailing(@Nullable NodeStatus venue, long failureCount) {
    if (venue == null) {
      return false;
    }
    long executionCount =
        sumValues(new RecentCounts(venue.recentCounts()).sumByLabel("groups_executed", ""));
    return failureCount >= MIN_FAILURE_COUNT && failureCount > executionCount;
  }

  private static String describeLargest(
      String title,
      Map<String, Long> countsByKey,
      long failureCount,
      UnaryOperator<String> formatKey) {
    return countsByKey.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .map(
            largest ->
                " %s: %s (%d%% of failures)."
                    .formatted(
                        title,
                        formatKey.apply(largest.getKey()),
                        Math.min(100, 100 * largest.getValue() / failureCount)))
        .orElse("");
  }

  private static long sumValues(Map<String, Long> countsByKey) {
    return countsByKey.values().stream().mapToLong(Long::longValue).sum();
  }
}
