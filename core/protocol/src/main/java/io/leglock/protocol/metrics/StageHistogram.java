package io.leglock.protocol.metrics;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** The durations of one {@link Stage}, as the counters of a histogram. */
public final class StageHistogram {
  public static final String NAME = "stage_latency_micros";

  private static final long[] BOUNDS_MICROS = {
    100, 250, 500, 750, 1_000, 1_500, 2_000, 3_000, 4_000, 5_000, 6_000, 8_000, 10_000, 12_500,
    15_000, 20_000, 25_000, 30_000, 35_000, 40_000, 50_000, 75_000, 100_000, 250_000, 1_000_000
  };

  private final List<AtomicLong> buckets = new ArrayList<>();
  private final AtomicLong sumMicros;

  public StageHistogram(Metrics metrics, Stage stage) {
    this(metrics, stage.getLabel());
  }

  /** Times a stage that precedes the submission, and so is not a {@link Stage}. */
  public StageHistogram(Metrics metrics, String label) {
    for (long boundMicros : BOUNDS_MICROS) {
      buckets.add(getBucket(metrics, label, Long.toString(boundMicros)));
    }
    buckets.add(getBucket(metrics, label, "+Inf"));
    sumMicros = metrics.getCounter(NAME + "_sum", "stage", label);
  }

  public void recordDuration(long durationNs) {
    long micros = TimeUnit.NANOSECONDS.toMicros(Math.max(0, durationNs));
    int index = Arrays.binarySearch(BOUNDS_MICROS, micros);
    buckets.get(index < 0 ? -index - 1 : index).incrementAndGet();
    sumMicros.addAndGet(micros);
  }

  private static AtomicLong getBucket(Metrics metrics, String label, String bound) {
    return metrics.getCounter(NAME + "_bucket", "stage", label, "le", bound);
  }
}
