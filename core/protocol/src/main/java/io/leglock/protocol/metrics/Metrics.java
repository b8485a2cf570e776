package io.leglock.protocol.metrics;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** The counters and gauges of one process. Look a metric up once, and keep it in a field. */
public final class Metrics {
  /** Whether a metric only grows. */
  public enum Kind {
    COUNTER,
    GAUGE
  }

  /**
   * Identifies one time series.
   *
   * @param name in snake case, without the product prefix or a {@code _total} suffix
   * @param labels names and values, alternating
   */
  public record Series(Kind kind, String name, List<String> labels) {}

  private final Map<Series, AtomicLong> values = new ConcurrentHashMap<>();

  public AtomicLong getCounter(String name, String... labels) {
    return getValue(new Series(Kind.COUNTER, name, List.of(labels)));
  }

  public AtomicLong getGauge(String name, String... labels) {
    return getValue(new Series(Kind.GAUGE, name, List.of(labels)));
  }

  /** Counts a rare protocol branch, for operators and for the simulation's coverage check. */
  public void countEvent(String event) {
    getCounter("events", "event", event).incrementAndGet();
  }

  /** Counts the submissions that a gateway refuses, which no shard leader sees. */
  public AtomicLong getNoLeaderCounter() {
    return getCounter("groups_refused", "reason", "NO_QUORUM", "cause", "NO_LEADER");
  }

  public void forEach(BiConsumer<Series, Long> consumer) {
    values.forEach((series, value) -> consumer.accept(series, value.get()));
  }

  private AtomicLong getValue(Series series) {
    return values.computeIfAbsent(series, unused -> new AtomicLong());
  }
}
