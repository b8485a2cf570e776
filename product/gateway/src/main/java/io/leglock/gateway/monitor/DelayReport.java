package io.leglock.gateway.monitor;

import io.leglock.protocol.market.Markets;
import io.leglock.protocol.metrics.ProbeDelay;
import io.leglock.runtime.monitor.NodeStatus;
import io.leglock.runtime.monitor.ProcessMonitor;
import io.leglock.runtime.monitor.RecentCounts;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The mean delay that one process caused in the last seconds, from its {@link ProbeDelay}s.
 *
 * @param kind a label of {@link ProbeDelay.Kind}
 * @param slow whether the delay is so large a part of the lock TTL that groups abort
 */
public record DelayReport(String process, String kind, double meanMs, boolean slow) {
  private static final int MAX_REPORT_COUNT = 8;
  private static final int MAX_FORMATTED_COUNT = 3;
  private static final String NETWORK = ProbeDelay.Kind.NETWORK.getLabel();

  /** Returns the longest delays, the slow ones first. */
  static List<DelayReport> listDelays(Map<String, NodeStatus> statusesByName, Markets markets) {
    // With no TTL, nothing is slow.
    long ttlMs =
        statusesByName.values().stream()
            .flatMapToLong(status -> status.streamValues("lock_ttl_ms"))
            .min()
            .orElse(Long.MAX_VALUE);
    List<DelayReport> reports = new ArrayList<>();
    // A round trip includes these, so they are subtracted from it.
    Map<String, Double> ownDelaysMs = new HashMap<>();
    Map<String, Map<String, Double>> roundTripsByNode = new TreeMap<>();
    statusesByName.forEach(
        (name, status) -> {
          for (ProbeDelay.Kind kind : List.of(ProbeDelay.Kind.THREAD, ProbeDelay.Kind.DISK)) {
            computeMeansByTarget(status, kind.getLabel()).values().stream()
                .max(Comparator.naturalOrder())
                .ifPresent(
                    meanMs -> {
                      reports.add(
                          createReport(name, kind.getLabel(), meanMs, ttlMs / 5.0, markets));
                      ownDelaysMs.merge(name, meanMs, Double::sum);
                    });
          }
          Map<String, Double> roundTrips = computeMeansByTarget(status, NETWORK);
          if (!roundTrips.isEmpty()) {
            roundTripsByNode.put(name, roundTrips);
          }
        });
    computeNetworkMeans(roundTripsByNode)
        .forEach(
            (name, meanMs) -> {
              double limitMs = roundTripsByNode.containsKey(name) ? ttlMs / 5.0 : ttlMs / 2.0;
              double networkMs = Math.max(0, meanMs - ownDelaysMs.getOrDefault(name, 0.0));
              reports.add(createReport(name, NETWORK, networkMs, limitMs, markets));
            });
    return reports.stream()
        .sorted(
            Comparator.comparing(DelayReport::slow).thenComparing(DelayReport::meanMs).reversed())
        .limit(MAX_REPORT_COUNT)
        .toList();
  }

  /**
   * A venue's part of a round trip is what every node measures. A node's part is what it measures
   * beyond that, to every venue.
   */
  private static Map<String, Double> computeNetworkMeans(
      Map<String, Map<String, Double>> roundTripsByNode) {
    Map<String, Double> minByVenue = new TreeMap<>();
    roundTripsByNode
        .values()
        .forEach(means -> means.forEach((venue, mean) -> minByVenue.merge(venue, mean, Math::min)));
    Map<String, Double> meansByProcess = new TreeMap<>(minByVenue);
    roundTripsByNode.forEach(
        (node, means) ->
            means.forEach(
                (venue, mean) ->
                    meansByProcess.merge(
                        node, mean - minByVenue.getOrDefault(venue, mean), Math::min)));
    return meansByProcess;
  }

  private static DelayReport createReport(
      String process, String kind, double meanMs, double limitMs, Markets markets) {
    return new DelayReport(Alert.formatProcess(process, markets), kind, meanMs, meanMs > limitMs);
  }

  private static Map<String, Double> computeMeansByTarget(NodeStatus status, String kind) {
    RecentCounts counts = new RecentCounts(status.recentCounts()).selectLabel("kind", kind);
    return counts.computeMeansMs(ProbeDelay.SUM_NAME, ProbeDelay.COUNT_NAME, "target");
  }

  static Optional<Alert> findAlert(List<DelayReport> reports) {
    List<DelayReport> slowReports = reports.stream().filter(DelayReport::slow).toList();
    return slowReports.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Alert(
                Alert.Level.WARNING,
                "Slow in the last %d s: %s"
                    .formatted(ProcessMonitor.WINDOW_SECONDS, formatReports(slowReports))));
  }

  /** Formats the first few of {@code reports}. */
  public static String formatReports(List<DelayReport> reports) {
    return reports.stream()
        .limit(MAX_FORMATTED_COUNT)
        .map(
            report ->
                String.format(
                    Locale.ROOT,
                    "the %s of %s, %.1f ms",
                    report.kind,
                    report.process,
                    report.meanMs))
        .collect(Collectors.joining("; "));
  }
}
