package io.leglock.harness.fault;

import io.leglock.checker.model.Fault;
import io.leglock.harness.scenario.FaultSpec;
import io.leglock.harness.scenario.FaultSpec.Action;
import io.leglock.harness.scenario.FaultSpec.Direction;
import io.leglock.harness.scenario.FaultSpec.Disk;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * One occurrence of a fault, with process names in place of roles.
 *
 * @param action that of {@code spec}, or the disk copy that precedes it
 * @param peers for a destroyed node, the spare that has replaced it
 */
record ResolvedFault(
    Action action, FaultSpec spec, List<String> targets, List<String> peers, long durationNs) {
  private static final int MAX_LISTED_NAME_COUNT = 4;

  Fault toRecord(long startMicros, long activeMicros, long healMicros, long endMicros) {
    // The record of a one-way partition lists the senders first.
    boolean inbound = spec.direction() == Direction.INBOUND;
    // The audit has the final placement, whose replica on the spare was down until it voted.
    boolean isReplacement = action == Action.DESTROY;
    List<String> recordTargets =
        isReplacement ? Stream.concat(targets.stream(), peers.stream()).toList() : targets;
    List<String> recordPeers = isReplacement ? List.of() : peers;
    return new Fault(
        getKind(),
        inbound ? recordPeers : recordTargets,
        inbound ? recordTargets : recordPeers,
        spec.direction() != Direction.BOTH,
        startMicros,
        activeMicros,
        healMicros,
        endMicros,
        formatDescription());
  }

  private Fault.Kind getKind() {
    return switch (action) {
      case KILL, STOP -> spec.disk() == Disk.INTACT ? Fault.Kind.KILL : Fault.Kind.DISK_LOSS;
      case UPGRADE, DOWNGRADE -> Fault.Kind.KILL;
      case DESTROY -> Fault.Kind.DISK_LOSS;
      case CLOSE -> Fault.Kind.CLOSURE;
      case PAUSE, COPY_DISK -> Fault.Kind.PAUSE;
      case PARTITION -> Fault.Kind.PARTITION;
      case SLOW_DISK -> Fault.Kind.SLOW_DISK;
      case FULL_DISK -> Fault.Kind.DISK_FULL;
      case VENUE_SETTINGS -> Fault.Kind.VENUE_CHANGE;
      case CLOCK_STEP -> Fault.Kind.CLOCK_STEP;
      case SLOW_NETWORK, RETRY_STORM, CHANGE_MARKETS, FINALIZE_UPGRADE -> Fault.Kind.OTHER;
    };
  }

  String formatDescription() {
    if (action == Action.FINALIZE_UPGRADE) {
      return action.toString();
    }
    String parameters =
        switch (action) {
          case KILL, STOP ->
              spec.disk() == Disk.INTACT ? "" : ", " + formatEnum(spec.disk()) + " disk";
          case PARTITION ->
              " from " + formatNames(peers) + ", direction " + formatEnum(spec.direction());
          case SLOW_NETWORK ->
              " to " + formatNames(peers) + ", " + spec.networkDelayMs() + " ms each way";
          case SLOW_DISK -> ", " + spec.fsyncDelayMs() + " ms per fsync";
          case VENUE_SETTINGS -> " to " + spec.settings();
          case CLOCK_STEP -> " by " + spec.stepMs() + " ms";
          case RETRY_STORM ->
              "of " + spec.groupCount() + " groups, " + spec.repeatCount() + " times";
          case DESTROY -> peers.isEmpty() ? "" : ", replaced by " + formatNames(peers);
          case PAUSE,
              FULL_DISK,
              COPY_DISK,
              CHANGE_MARKETS,
              CLOSE,
              UPGRADE,
              DOWNGRADE,
              FINALIZE_UPGRADE ->
              "";
        };
    String duration = action.hasDuration() ? " for " + durationNs / 1_000_000 + " ms" : "";
    return action + " " + formatNames(targets) + duration + parameters;
  }

  static String formatNames(List<String> names) {
    return names.size() > MAX_LISTED_NAME_COUNT
        ? names.get(0) + " and " + (names.size() - 1) + " more"
        : String.join(" ", names);
  }

  private static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
