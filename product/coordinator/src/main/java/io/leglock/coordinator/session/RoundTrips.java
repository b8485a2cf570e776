package io.leglock.coordinator.session;

import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.metrics.Metrics;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The recent round trips of a leader's heartbeats to one venue. */
final class RoundTrips {
  private static final int MEDIAN_SAMPLE_COUNT = 5;

  /** The minimum covers the current window and the one before. */
  private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(5);

  private final long[] samplesNs = new long[MEDIAN_SAMPLE_COUNT];
  private final long[] sortedSamplesNs = new long[MEDIAN_SAMPLE_COUNT];

  /** The leaders of a node share it, and the last writer wins. */
  private final AtomicLong minMicrosGauge;

  private long sampleCount;
  private long medianNs;
  private long windowEndNs = Long.MIN_VALUE;
  private long minNs = Long.MAX_VALUE;
  private long previousMinNs = Long.MAX_VALUE;

  RoundTrips(Metrics metrics, int venue) {
    minMicrosGauge =
        metrics.getGauge("venue_min_round_trip_micros", "venue", NameFormat.VENUE.format(venue));
  }

  boolean isEmpty() {
    return sampleCount == 0;
  }

  long getMedianNs() {
    return medianNs;
  }

  void addSample(long roundTripNs, long nowNs) {
    samplesNs[(int) (sampleCount++ % MEDIAN_SAMPLE_COUNT)] = roundTripNs;
    int length = (int) Math.min(sampleCount, MEDIAN_SAMPLE_COUNT);
    System.arraycopy(samplesNs, 0, sortedSamplesNs, 0, length);
    Arrays.sort(sortedSamplesNs, 0, length);
    medianNs = sortedSamplesNs[length / 2];

    if (nowNs >= windowEndNs) {
      windowEndNs = nowNs + WINDOW_NS;
      previousMinNs = minNs;
      minNs = Long.MAX_VALUE;
    }
    minNs = Math.min(minNs, roundTripNs);
    minMicrosGauge.lazySet(TimeUnit.NANOSECONDS.toMicros(Math.min(minNs, previousMinNs)));
  }

  void resetGauge() {
    minMicrosGauge.set(0);
  }
}
