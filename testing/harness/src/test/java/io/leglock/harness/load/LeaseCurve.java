package io.leglock.harness.load;

import io.leglock.harness.load.TimedCluster.CpuCosts;
import java.nio.file.Path;

/**
 * Prints in simulated time the results of the groups that use V07. Each argument is {@code
 * DISTANCE_MS:MIN_ONE_WAY_DELAY_MS:LOCK_TTL_MS}, or {@code reference} for all groups of small.yaml.
 */
final class LeaseCurve {
  private LeaseCurve() {}

  public static void main(String[] arguments) {
    CpuCosts costs = new CpuCosts(4_000, 5_000);
    for (String point : arguments) {
      TimedRun run =
          point.equals("reference")
              ? new TimedRun(
                  Path.of("scenarios/small.yaml"), costs, "warmUpSeconds=1", "durationSeconds=5")
              : createDistantRun(point.split(":", -1), costs);
      System.out.println(point + " " + run.runLoad().toString().lines().findFirst().orElseThrow());
    }
  }

  private static TimedRun createDistantRun(String[] fields, CpuCosts costs) {
    int distanceMs = Integer.parseInt(fields[0]);
    String settings =
        "{latency: {minMs: %d, medianMs: %d, maxMs: %d}, minOneWayDelayMs: %s, lockTtlMs: %s}"
            .formatted(distanceMs - 1, distanceMs, distanceMs + 5, fields[1], fields[2]);
    return new TimedRun(
            Path.of("scenarios/distant-venue.yaml"),
            costs,
            "warmUpSeconds=1",
            "durationSeconds=8",
            "venues.overrides.V07=" + settings)
        .setScoredGroups(group -> group.listVenues().contains(7));
  }
}
