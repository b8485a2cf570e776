package io.leglock.venue.settings;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.VenueConfig.Clock;
import io.leglock.runtime.config.VenueConfig.Throttle;
import io.leglock.runtime.config.YamlFiles;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A {@link VenueConfig} with the simulator's sections parsed. */
public record VenueSettings(
    Latency latency,
    Throttle throttle,
    Books books,
    Clock clock,
    boolean highLoad,
    @Nullable Integer lockTtlMs,
    double minOneWayDelayMs) {
  /** A venue of the reference workload, with a correct clock and books for light traffic. */
  public static final VenueSettings DEFAULT =
      new VenueSettings(
          new Latency(1, 4, 40),
          VenueConfig.DEFAULT.throttle(),
          new Books(2_000, 30, 5_000, 5, 0.1),
          VenueConfig.DEFAULT.clock(),
          VenueConfig.DEFAULT.highLoad(),
          VenueConfig.DEFAULT.lockTtlMs(),
          VenueConfig.DEFAULT.minOneWayDelayMs());

  public VenueSettings {
    requirePresent("latency", latency);
    requirePresent("throttle", throttle);
    requirePresent("books", books);
    requirePresent("clock", clock);
  }

  public static VenueSettings fromConfig(VenueConfig config) {
    return parseOverrides(YamlFiles.findOverrides(VenueConfig.DEFAULT, config));
  }

  static VenueSettings parseOverrides(Map<String, Object> overrides) {
    return YamlFiles.applyOverrides("simulator", DEFAULT, overrides, VenueSettings.class);
  }

  public VenueConfig toConfig() {
    return YamlFiles.applyOverrides(
        "settings", VenueConfig.DEFAULT, YamlFiles.findOverrides(DEFAULT, this), VenueConfig.class);
  }

  public VenueSettings withLatency(Latency newLatency) {
    return new VenueSettings(
        newLatency, throttle, books, clock, highLoad, lockTtlMs, minOneWayDelayMs);
  }

  public VenueSettings withThrottle(Throttle newThrottle) {
    return new VenueSettings(
        latency, newThrottle, books, clock, highLoad, lockTtlMs, minOneWayDelayMs);
  }

  public VenueSettings withBooks(Books newBooks) {
    return new VenueSettings(
        latency, throttle, newBooks, clock, highLoad, lockTtlMs, minOneWayDelayMs);
  }

  public VenueSettings withLeaseTerms(@Nullable Integer newLockTtlMs, double newMinOneWayDelayMs) {
    return new VenueSettings(
        latency, throttle, books, clock, highLoad, newLockTtlMs, newMinOneWayDelayMs);
  }

  public VenueSettings withClock(Clock newClock) {
    return new VenueSettings(
        latency, throttle, books, newClock, highLoad, lockTtlMs, minOneWayDelayMs);
  }

  /**
   * The one-way delay of each message: {@code minMs} plus a log-normal variate.
   *
   * @param maxMs the 99.9th percentile, to which longer delays are clamped
   * @param episodeMs the mean time for which all messages of one direction share a delay, and
   *     arrive in order. With 0 each message has its own delay, so messages reorder.
   */
  public record Latency(double minMs, double medianMs, double maxMs, double episodeMs) {
    public static final Latency NONE = new Latency(0, 0, 0);

    public Latency {
      requireRange("latency.maxMs", maxMs, 0, 60_000);
      requireRange("latency.minMs", minMs, 0, maxMs);
      requireRange("latency.medianMs", medianMs, minMs, maxMs);
      requireRange("latency.episodeMs", episodeMs, 0, 60_000);
    }

    public Latency(double minMs, double medianMs, double maxMs) {
      this(minMs, medianMs, maxMs, 0);
    }
  }

  /**
   * The order books. Each side holds {@code baseLots} plus {@code demandMs} of its expected demand.
   *
   * @param expectedLegsPerSecond at this venue, over all symbols and both sides
   * @param replenishMs how long makers take to replace a traded lot
   * @param takerRatio the demand of outside takers, as a fraction of the expected demand
   */
  public record Books(
      long baseLots,
      double demandMs,
      double expectedLegsPerSecond,
      double replenishMs,
      double takerRatio) {
    public Books {
      requireRange("books.baseLots", baseLots, 0, 1_000_000_000_000L);
      requireRange("books.demandMs", demandMs, 0, 3_600_000);
      requireRange("books.expectedLegsPerSecond", expectedLegsPerSecond, 0, 1e8);
      requireRange("books.replenishMs", replenishMs, 0, 60_000);
      requireRange("books.takerRatio", takerRatio, 0, 10);
    }
  }
}
