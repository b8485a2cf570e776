package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import org.jspecify.annotations.Nullable;

/** The behavior of one simulated venue. Every setting can change while the venue runs. */
public record VenueSettings(Latency latency, Throttle throttle, Books books, Clock clock) {
  /** A venue of the reference workload, with a correct clock and books for light traffic. */
  public static final VenueSettings DEFAULT =
      new VenueSettings(
          new Latency(1, 4, 40),
          new Throttle(16, 500, Overflow.REJECT),
          new Books(2_000, 30, 5_000, 5, 0.1),
          new Clock(0, 0));

  public VenueSettings {
    requirePresent("latency", latency);
    requirePresent("throttle", throttle);
    requirePresent("books", books);
    requirePresent("clock", clock);
  }

  public VenueSettings withLatency(Latency newLatency) {
    return new VenueSettings(newLatency, throttle, books, clock);
  }

  public VenueSettings withThrottle(Throttle newThrottle) {
    return new VenueSettings(latency, newThrottle, books, clock);
  }

  public VenueSettings withBooks(Books newBooks) {
    return new VenueSettings(latency, throttle, newBooks, clock);
  }

  public VenueSettings withClock(Clock newClock) {
    return new VenueSettings(latency, throttle, books, newClock);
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

  /** What a session does with a message beyond its limit. */
  public enum Overflow {
    /** Discards it and answers {@code Throttled}. */
    REJECT,
    /** Delivers it, in order, when the window has room. */
    QUEUE,
    /** Rejects it and closes the session, which discards all messages for one second. */
    DISCONNECT
  }

  /**
   * The inbound rate limit.
   *
   * @param sessionCount the coordinator sessions, which are split evenly over the shards
   * @param windowLimit the messages that one session may deliver in any 100 ms
   */
  public record Throttle(int sessionCount, int windowLimit, Overflow overflow) {
    public Throttle {
      requireRange("throttle.sessionCount", sessionCount, 1, 100_000);
      requireRange("throttle.windowLimit", windowLimit, 1, 1_000_000);
      requirePresent("throttle.overflow", overflow);
    }

    /** Throws unless each of {@code shardCount} shards can have a session. */
    public void validateShardCount(int shardCount) {
      if (sessionCount < shardCount) {
        throw new IllegalArgumentException(
            "throttle.sessionCount %d is less than the shard count %d: each shard needs a session"
                .formatted(sessionCount, shardCount));
      }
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

    /** Returns whether the venue needs a second thread and a larger heap from its start. */
    public boolean expectsHeavyLoad() {
      return expectedLegsPerSecond > 50_000;
    }
  }

  /** The venue clock's error relative to the host clock. */
  public record Clock(double offsetMs, double driftPpm) {
    public Clock {
      requireRange("clock.offsetMs", offsetMs, -86_400_000, 86_400_000);
      requireRange("clock.driftPpm", driftPpm, -500_000, 1_000_000);
    }
  }

  private static void requirePresent(String field, @Nullable Object value) {
    if (value == null) {
      throw new IllegalArgumentException(field + " is missing");
    }
  }
}
