package io.leglock.harness.scenario;

import static io.leglock.protocol.validation.FieldChecks.requireRange;

import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.fault.FaultRequest;
import io.leglock.venue.settings.VenueSettings;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Validates a scenario before any process starts. Errors name the field and the value. */
final class ScenarioChecks {
  private final ClusterSize cluster;
  private final Set<String> badDiskCoordinators = new HashSet<>();
  private final Set<String> badDiskVenues = new HashSet<>();
  private int closureCount;

  private ScenarioChecks(ClusterSize cluster) {
    this.cluster = cluster;
  }

  /** Returns the index of {@code name}, which must be one of the first {@code count} names. */
  static int parseName(String field, String name, NameFormat format, int count) {
    int index = findName(name, format, count);
    if (index < 0) {
      throw new IllegalArgumentException(
          "%s \"%s\" is unknown: expected %s".formatted(field, name, formatNames(format, count)));
    }
    return index;
  }

  static void validateFaults(
      ClusterSize cluster,
      double warmUpSeconds,
      double durationSeconds,
      List<FaultSpec> faults,
      @Nullable ChaosSpec chaos) {
    ScenarioChecks checks = new ScenarioChecks(cluster);
    for (int index = 0; index < faults.size(); index++) {
      FaultSpec fault = faults.get(index);
      String path = "faults[" + index + "]";
      // Scaling to another duration may round a start time up.
      requireRange(path + ".atSeconds", fault.atSeconds(), 0, Math.ceil(durationSeconds));
      checks.validateFault(path, fault, fault.everySeconds() != null);
      if (fault.action() == FaultSpec.Action.CLOSE) {
        checks.countClosure(path, warmUpSeconds + durationSeconds);
      }
    }
    for (int index = 0; chaos != null && index < chaos.faults().size(); index++) {
      checks.validateFault("chaos.faults[" + index + "]", chaos.faults().get(index), true);
    }
  }

  /** A closure is one daily schedule. */
  private void countClosure(String path, double loadSeconds) {
    if (++closureCount > 1) {
      throw new IllegalArgumentException(path + ".action is close: a scenario may have only one");
    }
    requireRange("with a close, warmUpSeconds + durationSeconds", loadSeconds, 0, 86_000);
  }

  private void validateFault(String path, FaultSpec fault, boolean repeats) {
    if (repeats && !fault.action().isRepeatable()) {
      throw new IllegalArgumentException(
          "%s.action is %s, which cannot repeat".formatted(path, fault.action()));
    }
    for (String target : fault.target()) {
      NameFormat format = getNameFormat(path + ".target", target);
      boolean venue = format == NameFormat.VENUE;
      if (format == NameFormat.GATEWAY
          && fault.action() != FaultSpec.Action.PAUSE
          && !fault.action().changesRelease()
          && (!fault.action().restartsTarget() || fault.disk() != FaultSpec.Disk.INTACT)) {
        throw new IllegalArgumentException(
            "%s.target is %s: a gateway takes only the actions pause, kill, stop, upgrade and downgrade, without disk"
                .formatted(path, target));
      }
      if (fault.action() == FaultSpec.Action.DESTROY && venue) {
        throw new IllegalArgumentException(
            "%s.target is %s: action destroy needs a coordinator node".formatted(path, target));
      }
      if (fault.action().isVenueOnly() && !venue) {
        throw new IllegalArgumentException(
            "%s.target is %s: action %s needs a venue".formatted(path, target, fault.action()));
      }
      if (fault.disk() != FaultSpec.Disk.INTACT) {
        countBadDisk(path, target, venue, repeats);
      }
    }
    for (String peer : fault.peers()) {
      if (!peer.equals(FaultRequest.CLIENTS)
          && getNameFormat(path + ".peers", peer) == NameFormat.GATEWAY) {
        throw new IllegalArgumentException(
            "%s.peers is %s: use %s, which includes the gateways"
                .formatted(path, peer, FaultRequest.CLIENTS));
      }
    }
    YamlFiles.applyOverrides(
        path + ".settings", VenueSettings.DEFAULT, fault.settings(), VenueSettings.class);
  }

  /** The promises hold with bad disks at a minority of a shard's replicas and at one venue. */
  private void countBadDisk(String path, String target, boolean venue, boolean repeats) {
    TargetRole role = TargetRole.findRole(target);
    boolean fixed =
        role == null
            || role == TargetRole.HOT_VENUE
            || role == TargetRole.SEEDED_VENUE
            || role == TargetRole.SEEDED_COORDINATOR;
    boolean unbounded =
        role == TargetRole.ALL_VENUES
            || role == TargetRole.EVERY_THIRD_VENUE
            || role == TargetRole.ALL_COORDINATORS
            || (repeats && !fixed);
    Set<String> targets = venue ? badDiskVenues : badDiskCoordinators;
    targets.add(fixed ? target : path + targets.size());
    int limit = venue ? 1 : (cluster.replicaCount() - 1) / 2;
    if (unbounded || targets.size() > limit) {
      throw new IllegalArgumentException(
          "%s.target is %s: a run may damage the disks of at most %d %s"
              .formatted(path, target, limit, venue ? "venue" : "of the coordinator nodes"));
    }
  }

  private NameFormat getNameFormat(String field, String target) {
    TargetRole role = TargetRole.findRole(target);
    if (role != null) {
      return role.getNameFormat();
    }
    Map<NameFormat, Integer> countsByFormat = new LinkedHashMap<>();
    countsByFormat.put(NameFormat.COORDINATOR, cluster.countCoordinators());
    countsByFormat.put(NameFormat.VENUE, cluster.venueCount());
    countsByFormat.put(NameFormat.GATEWAY, cluster.gatewayCount());
    countsByFormat.values().removeIf(count -> count == 0);
    StringJoiner expected = new StringJoiner(", ");
    for (Map.Entry<NameFormat, Integer> names : countsByFormat.entrySet()) {
      if (findName(target, names.getKey(), names.getValue()) >= 0) {
        return names.getKey();
      }
      expected.add(formatNames(names.getKey(), names.getValue()));
    }
    throw new IllegalArgumentException(
        "%s \"%s\" is unknown: expected %s, or one of %s"
            .formatted(field, target, expected, Arrays.toString(TargetRole.values())));
  }

  private static int findName(String name, NameFormat format, int count) {
    return IntStream.range(0, count)
        .filter(index -> format.format(index).equals(name))
        .findFirst()
        .orElse(-1);
  }

  private static String formatNames(NameFormat format, int count) {
    return format.format(0) + " to " + format.format(count - 1);
  }
}
