package io.leglock.harness.scenario;

import static io.leglock.harness.scenario.Scenario.MAX_SECONDS;
import static io.leglock.protocol.validation.FieldChecks.requireRange;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonFormat.Feature;
import io.leglock.runtime.fault.FaultRequest;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One fault of a scenario, which may repeat. docs/scenarios.md describes each field.
 *
 * @param target process names and {@link TargetRole} names, all of which get the fault at once
 * @param durationMs the lengths of successive occurrences, in a cycle; if empty, the fault lasts
 *     until {@code untilSeconds} or the end of the load
 * @param peers the other side of a partition or a slow network; if empty, every other process and
 *     the clients
 */
public record FaultSpec(
    Action action,
    @JsonFormat(with = Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> target,
    double atSeconds,
    @Nullable Double everySeconds,
    @Nullable Double untilSeconds,
    @JsonFormat(with = Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<Double> durationMs,
    Disk disk,
    @JsonFormat(with = Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY) List<String> peers,
    Direction direction,
    long stepMs,
    long fsyncDelayMs,
    long networkDelayMs,
    Map<String, Object> settings,
    int groupCount,
    int repeatCount) {

  /** What happens to the targets. */
  public enum Action {
    KILL,
    STOP,
    PAUSE,
    PARTITION,
    SLOW_NETWORK,
    SLOW_DISK,
    FULL_DISK,
    VENUE_SETTINGS,
    CLOCK_STEP,
    COPY_DISK,
    RETRY_STORM,
    CHANGE_MARKETS,
    DESTROY,
    CLOSE,
    UPGRADE,
    DOWNGRADE,
    FINALIZE_UPGRADE;

    /** Returns whether the fault has a length, after which it is undone. */
    public boolean hasDuration() {
      return this != CLOCK_STEP
          && this != COPY_DISK
          && this != DESTROY
          && !changesRelease()
          && hasTarget();
    }

    public boolean restartsTarget() {
      return this == KILL || this == STOP;
    }

    /** Returns whether the targets restart one at a time, from another installation. */
    public boolean changesRelease() {
      return this == UPGRADE || this == DOWNGRADE;
    }

    boolean isRepeatable() {
      return this != DESTROY && this != CLOSE;
    }

    public boolean hasPeers() {
      return this == PARTITION || this == SLOW_NETWORK;
    }

    boolean hasTarget() {
      return this != RETRY_STORM && this != CHANGE_MARKETS && this != FINALIZE_UPGRADE;
    }

    boolean isVenueOnly() {
      return this == CLOCK_STEP || this == VENUE_SETTINGS || this == CLOSE;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** The disk with which a killed process restarts. */
  public enum Disk {
    INTACT,
    OLD,
    EMPTY,
    CORRUPT
  }

  /** The messages of the targets that a partition drops. */
  public enum Direction {
    BOTH,
    OUTBOUND,
    INBOUND
  }

  public FaultSpec {
    if (action == null) {
      throw new IllegalArgumentException("action is missing");
    }
    target = requireNonNullElse(target, List.of());
    durationMs = requireNonNullElse(durationMs, List.of());
    disk = requireNonNullElse(disk, Disk.INTACT);
    peers = requireNonNullElse(peers, List.of());
    direction = requireNonNullElse(direction, Direction.BOTH);
    settings = requireNonNullElse(settings, Map.of());

    requireRange("atSeconds", atSeconds, 0, MAX_SECONDS);
    requireRange("everySeconds", requireNonNullElse(everySeconds, 1.0), 0.01, MAX_SECONDS);
    requireRange(
        "untilSeconds", requireNonNullElse(untilSeconds, atSeconds), atSeconds, MAX_SECONDS);
    durationMs.forEach(length -> requireRange("durationMs", length, 0, MAX_SECONDS * 1_000));
    requireRange("fsyncDelayMs", fsyncDelayMs, 0, 60_000);
    requireRange("networkDelayMs", networkDelayMs, 0, FaultRequest.MAX_NETWORK_DELAY_MS);
    requireRange("groupCount", groupCount, 0, 10_000_000);
    requireRange("repeatCount", repeatCount, 0, 100);

    requireFieldIf(action.hasTarget(), action, "target", !target.isEmpty());
    requireFieldIf(action == Action.CLOCK_STEP, action, "stepMs", stepMs != 0);
    requireFieldIf(action == Action.SLOW_DISK, action, "fsyncDelayMs", fsyncDelayMs != 0);
    requireFieldIf(action == Action.SLOW_NETWORK, action, "networkDelayMs", networkDelayMs != 0);
    requireFieldIf(action == Action.VENUE_SETTINGS, action, "settings", !settings.isEmpty());
    requireFieldIf(action == Action.RETRY_STORM, action, "groupCount", groupCount != 0);
    requireFieldIf(action == Action.RETRY_STORM, action, "repeatCount", repeatCount != 0);
    allowFieldIf(action.restartsTarget(), action, "disk", disk != Disk.INTACT);
    allowFieldIf(action.hasPeers(), action, "peers", !peers.isEmpty());
    allowFieldIf(action == Action.PARTITION, action, "direction", direction != Direction.BOTH);
    allowFieldIf(action.hasDuration(), action, "durationMs", !durationMs.isEmpty());
    if (everySeconds != null && action.hasDuration() && durationMs.isEmpty()) {
      throw new IllegalArgumentException("durationMs is missing: a fault that repeats needs it");
    }
  }

  FaultSpec scaleTimes(double factor) {
    return new FaultSpec(
        action,
        target,
        atSeconds * factor,
        everySeconds,
        untilSeconds == null ? null : untilSeconds * factor,
        durationMs,
        disk,
        peers,
        direction,
        stepMs,
        fsyncDelayMs,
        networkDelayMs,
        settings,
        groupCount,
        repeatCount);
  }

  private static void requireFieldIf(
      boolean required, Action action, String field, boolean present) {
    allowFieldIf(required, action, field, present);
    if (required && !present) {
      throw new IllegalArgumentException(field + " is missing: action " + action + " needs it");
    }
  }

  private static void allowFieldIf(boolean allowed, Action action, String field, boolean present) {
    if (present && !allowed) {
      throw new IllegalArgumentException(field + " does not apply to action " + action);
    }
  }
}
