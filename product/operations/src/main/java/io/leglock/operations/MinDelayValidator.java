package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Refuses a new {@code minOneWayDelayMs} that a node's round trip to the venue disproves. Each
 * leader checks the value again before it relies on it, so a node that does not answer is skipped.
 */
final class MinDelayValidator {
  private static final String SERIES = "leglock_venue_min_round_trip_micros{venue=\"%s\"}";

  private MinDelayValidator() {}

  static void validateChange(
      ClusterDirectory directory, ClusterConfig current, ClusterConfig edited) {
    List<ProcessConfig> raisedVenues =
        edited.venues().stream()
            .limit(current.venues().size())
            .filter(venue -> getDelayMs(venue) > getDelayMs(current.getProcess(venue.name())))
            .toList();
    if (raisedVenues.isEmpty()) {
      return;
    }
    ClusterHttpClient http = new ClusterHttpClient(directory, current, directory::readCallerToken);
    for (ProcessConfig node : current.coordinators()) {
      Map<String, Double> metrics = fetchMetrics(http, node);
      for (ProcessConfig venue : raisedVenues) {
        double roundTripMs = metrics.getOrDefault(SERIES.formatted(venue.name()), 0.0) / 1_000;
        if (roundTripMs > 0 && roundTripMs < 2 * getDelayMs(venue)) {
          throw new IllegalArgumentException(
              String.format(
                  Locale.ROOT,
                  "settings of %s: minOneWayDelayMs is %s, but %s measured a round trip of %.3f ms: expected at most half of that",
                  venue.name(),
                  getDelayMs(venue),
                  node.name(),
                  roundTripMs));
        }
      }
    }
  }

  private static Map<String, Double> fetchMetrics(ClusterHttpClient http, ProcessConfig node) {
    try {
      return http.fetchMetrics(node);
    } catch (IOException e) {
      return Map.of();
    }
  }

  private static double getDelayMs(ProcessConfig venue) {
    return venue.getVenueConfig().minOneWayDelayMs();
  }
}
