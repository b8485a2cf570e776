package io.leglock.runtime.config;

import static io.leglock.protocol.validation.FieldChecks.requirePresent;
import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Reserve;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import org.jspecify.annotations.Nullable;

/**
 * The {@code settings} of one venue in {@code cluster.yaml}.
 *
 * @param highLoad whether the venue starts with an engine thread and a larger heap. It is off by
 *     default because each batch then costs two hand-offs. Turn it on if one core is not enough;
 *     see journal/threads.md.
 * @param lockTtlMs the TTL of this venue's locks; absent for the cluster's
 * @param minOneWayDelayMs a physical lower bound of the delay between any coordinator node and this
 *     venue, in each direction
 * @param latency passed to the venue's implementation, uninterpreted
 * @param books passed to the venue's implementation, uninterpreted
 */
public record VenueConfig(
    Throttle throttle,
    Clock clock,
    boolean highLoad,
    @Nullable Integer lockTtlMs,
    double minOneWayDelayMs,
    Map<String, Object> latency,
    Map<String, Object> books) {
  private static final int MAX_ONE_WAY_DELAY_MS = 1_000;

  public static final VenueConfig DEFAULT =
      new VenueConfig(
          new Throttle(16, 500, Overflow.REJECT),
          new Clock(0, 0),
          false,
          null,
          0,
          Map.of(),
          Map.of());

  public VenueConfig {
    requirePresent("throttle", throttle);
    requirePresent("clock", clock);
    requirePresent("latency", latency);
    requirePresent("books", books);
    if (lockTtlMs != null) {
      requireRange("lockTtlMs", lockTtlMs, Reserve.MIN_TTL_MS, Reserve.MAX_TTL_MS);
    }
    requireRange("minOneWayDelayMs", minOneWayDelayMs, 0, MAX_ONE_WAY_DELAY_MS);
    if (!latency.isEmpty() || !books.isEmpty()) {
      Validators.INSTALLED.forEach(validator -> validator.validateSections(latency, books));
    }
  }

  public VenueConfig withSessionCount(int sessionCount) {
    Throttle newThrottle = new Throttle(sessionCount, throttle.windowLimit(), throttle.overflow());
    return new VenueConfig(
        newThrottle, clock, highLoad, lockTtlMs, minOneWayDelayMs, latency, books);
  }

  public LeaseTerms toLeaseTerms() {
    return new LeaseTerms(
        Objects.requireNonNullElse(lockTtlMs, LeaseTerms.CLUSTER_TTL),
        (int) (minOneWayDelayMs * 1_000));
  }

  /** A service through which a venue's implementation on the class path checks its sections. */
  public interface SectionValidator {
    /** Throws an {@link IllegalArgumentException} that names an invalid field and its value. */
    void validateSections(Map<String, Object> latency, Map<String, Object> books);
  }

  /** Defers the scan of the class path until a config has such a section. */
  private static final class Validators {
    static final List<SectionValidator> INSTALLED =
        ServiceLoader.load(SectionValidator.class, SectionValidator.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();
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
   * @param sessionCount the coordinator sessions, which are split evenly over the shards. If there
   *     are fewer than shards, those of one session get equal shares of its window.
   * @param windowLimit the messages that one session may deliver in any 100 ms
   */
  public record Throttle(int sessionCount, int windowLimit, Overflow overflow) {
    private static final int MIN_WINDOW_SHARE = 20;

    public Throttle {
      requireRange("throttle.sessionCount", sessionCount, 1, 100_000);
      requireRange("throttle.windowLimit", windowLimit, 1, 1_000_000);
      requirePresent("throttle.overflow", overflow);
    }

    /** Returns how many of {@code shardCount} shards divide the session of {@code shard}. */
    public int countSharingShards(int shard, int shardCount) {
      return (shardCount + sessionCount - 1 - shard % sessionCount) / sessionCount;
    }

    /** Throws unless each of {@code shardCount} shards gets a session or a usable share of one. */
    public void validateShardCount(int shardCount) {
      int sharingCount = countSharingShards(0, shardCount);
      if (sharingCount > 1 && windowLimit / sharingCount < MIN_WINDOW_SHARE) {
        throw new IllegalArgumentException(
            "throttle.sessionCount %d and windowLimit %d leave each of %d shards %d messages in a window: expected at least %d"
                .formatted(
                    sessionCount,
                    windowLimit,
                    shardCount,
                    windowLimit / sharingCount,
                    MIN_WINDOW_SHARE));
      }
    }
  }

  /** The venue clock's error relative to the host clock. */
  public record Clock(double offsetMs, double driftPpm) {
    public Clock {
      requireRange("clock.offsetMs", offsetMs, -86_400_000, 86_400_000);
      requireRange("clock.driftPpm", driftPpm, -500_000, 1_000_000);
    }
  }
}
