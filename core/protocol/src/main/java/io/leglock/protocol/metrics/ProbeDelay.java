package io.leglock.protocol.metrics;

import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The delay of one thread, disk or network path, as probes measure it. Unlike a {@link Stage}, it
 * has one cause, and is also measured while groups abort or are rare.
 */
public final class ProbeDelay {
  public static final String COUNT_NAME = "probes";
  public static final String SUM_NAME = "probe_delay_micros";

  /** What a probe waits for. */
  public enum Kind {
    THREAD,
    DISK,
    /** A round trip from a leader to a venue, beyond the venue's stated distance. */
    NETWORK;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final AtomicLong count;
  private final AtomicLong sumMicros;

  /** {@code target} names the thread, the log or the venue. */
  public ProbeDelay(Metrics metrics, Kind kind, String target) {
    count = metrics.getCounter(COUNT_NAME, "kind", kind.getLabel(), "target", target);
    sumMicros = metrics.getCounter(SUM_NAME, "kind", kind.getLabel(), "target", target);
  }

  public void recordDelay(long delayNs) {
    sumMicros.addAndGet(TimeUnit.NANOSECONDS.toMicros(Math.max(0, delayNs)));
    count.incrementAndGet();
  }
}
