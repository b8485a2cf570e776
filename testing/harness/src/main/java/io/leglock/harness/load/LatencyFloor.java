package io.leglock.harness.load;

import io.leglock.harness.scenario.Scenario;
import io.leglock.protocol.group.Leg;
import io.leglock.venue.settings.VenueSettings;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The commit latency in milliseconds before any software runs: the slowest RESERVE round trip and
 * the fastest CONFIRM round trip of injected, independent delays, plus the network's round trips.
 */
public record LatencyFloor(double p50, double p99) {
  /**
   * One to the client, three for log entries and two to the venues. A separate gateway adds one.
   */
  private static final int ROUND_TRIP_COUNT = 6;

  private static final int SAMPLE_COUNT = 200_000;

  /** The standard normal quantile of 99.9%, at which a delay reaches its maximum. */
  private static final double MAX_DELAY_QUANTILE = 3.0902;

  public static LatencyFloor estimateFloor(Scenario scenario, double roundTripMs) {
    List<VenueSettings> venues =
        scenario.venues().createSettings(scenario.cluster(), scenario.workload(), scenario.seed());
    SplittableRandom random = new SplittableRandom(1);
    Iterator<Arrival> arrivals =
        new PoissonArrivals(scenario.workload(), venues.size(), 1, 0, Long.MAX_VALUE, random);
    int roundTripCount = ROUND_TRIP_COUNT + Math.min(1, scenario.cluster().gatewayCount());
    double[] samplesMs = new double[SAMPLE_COUNT];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      double reserveMs = 0;
      double confirmMs = Double.MAX_VALUE;
      for (int venue :
          arrivals.next().group().legs().stream().mapToInt(Leg::venue).distinct().toArray()) {
        VenueSettings.Latency latency = venues.get(venue).latency();
        reserveMs =
            Math.max(reserveMs, drawDelayMs(latency, random) + drawDelayMs(latency, random));
        confirmMs =
            Math.min(confirmMs, drawDelayMs(latency, random) + drawDelayMs(latency, random));
      }
      samplesMs[index] =
          Math.rint(10 * (reserveMs + confirmMs + roundTripCount * roundTripMs)) / 10;
    }
    Arrays.sort(samplesMs);
    return new LatencyFloor(samplesMs[SAMPLE_COUNT / 2], samplesMs[SAMPLE_COUNT / 100 * 99]);
  }

  private static double drawDelayMs(VenueSettings.Latency latency, SplittableRandom random) {
    double excessMs = latency.medianMs() - latency.minMs();
    if (excessMs == 0) {
      return latency.minMs();
    }
    double sigma = Math.log((latency.maxMs() - latency.minMs()) / excessMs) / MAX_DELAY_QUANTILE;
    return Math.min(
        latency.maxMs(), latency.minMs() + excessMs * Math.exp(sigma * random.nextGaussian()));
  }
}
