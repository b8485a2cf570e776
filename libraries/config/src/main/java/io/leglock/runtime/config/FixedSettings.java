package io.leglock.runtime.config;

import io.leglock.protocol.validation.FieldChecks;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/** Compares the settings that a new revision must not change, as {@code field=value} lines. */
public final class FixedSettings {
  private FixedSettings() {}

  /** Returns the settings that are fixed for the life of a cluster. */
  public static List<String> formatImmutableSettings(ClusterConfig config) {
    return List.of(
        "clusterId=" + config.clusterId(),
        "shardCount=" + config.shards().size(),
        "laneCount=" + config.laneCount(),
        "venueCount=" + config.toCatalog().manifest().initialVenueCount(),
        "symbolCount=" + config.symbolCount(),
        formatChecksum(
            "initialNodesChecksum",
            config.shards().stream()
                .map(shard -> String.join(",", shard.initialNodes()))
                .toList()));
  }

  public static String formatChecksum(String field, List<String> lines) {
    CRC32C checksum = new CRC32C();
    checksum.update(String.join("\n", lines).getBytes(StandardCharsets.UTF_8));
    return field + "=" + Long.toHexString(checksum.getValue());
  }

  /** Throws if {@code next} changes an immutable setting, or one that only a host's file can. */
  public static void validateChange(ClusterConfig current, ClusterConfig next) {
    requireEqual("the cluster", formatClusterSettings(current), formatClusterSettings(next));
    if (next.getClusterVersionOrZero() < current.getClusterVersionOrZero()) {
      throw new IllegalArgumentException(
          "clusterVersion is %s: expected at least %d, since a finalized upgrade is permanent"
              .formatted(
                  Objects.toString(next.clusterVersion(), "missing"), current.clusterVersion()));
    }
    FieldChecks.requireRange(
        "size of coordinators",
        next.coordinators().size(),
        current.coordinators().size(),
        ClusterConfig.MAX_PROCESS_COUNT);
    FieldChecks.requireRange(
        "size of gateways",
        next.gateways().size(),
        current.gateways().size(),
        ClusterConfig.MAX_PROCESS_COUNT);
  }

  public static void validateImmutableSettings(ClusterConfig current, ClusterConfig next) {
    requireEqual("the cluster", formatImmutableSettings(current), formatImmutableSettings(next));
  }

  /** Throws if {@code next} moves the sockets or the files of the running process {@code name}. */
  public static void validateRunningProcess(
      ClusterConfig current, ClusterConfig next, String name) {
    requireEqual(name, formatProcessSettings(current, name), formatProcessSettings(next, name));
  }

  private static List<String> formatClusterSettings(ClusterConfig config) {
    List<String> settings = new ArrayList<>(formatImmutableSettings(config));
    Collections.addAll(
        settings,
        "accountCount=" + config.accountCount(),
        "faultControl=" + config.faultControl(),
        "tls=" + config.usesTls());
    return settings;
  }

  private static List<String> formatProcessSettings(ClusterConfig config, String name) {
    ProcessConfig process = config.getProcess(name);
    return List.of(
        "host=" + process.host(),
        "ports=" + process.listPorts(config.laneCount()),
        "dataDirectory=" + Objects.requireNonNullElse(process.dataDirectory(), "data/" + name));
  }

  private static void requireEqual(String subject, List<String> current, List<String> next) {
    int index = Arrays.mismatch(current.toArray(), next.toArray());
    if (index >= 0) {
      throw new IllegalArgumentException(
          "%s cannot change from %s to %s while it runs"
              .formatted(subject, current.get(index), next.get(index)));
    }
  }
}
