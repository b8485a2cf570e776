package io.leglock.harness.scenario;

import io.leglock.protocol.group.NameFormat;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Selects the processes of a fault at the time when it starts. */
public enum TargetRole {
  /** The coordinator node that leads the most shards. */
  BUSIEST_LEADER(NameFormat.COORDINATOR),
  /** A coordinator node that has no other fault. */
  RANDOM_COORDINATOR(NameFormat.COORDINATOR),
  /** One coordinator node, which the seed fixes for the whole run. */
  SEEDED_COORDINATOR(NameFormat.COORDINATOR),
  ALL_COORDINATORS(NameFormat.COORDINATOR),
  HOT_VENUE(NameFormat.VENUE),
  /** A venue that has no other fault. */
  RANDOM_VENUE(NameFormat.VENUE),
  /** One venue, which the seed fixes for the whole run. */
  SEEDED_VENUE(NameFormat.VENUE),
  ALL_VENUES(NameFormat.VENUE),
  /** V02, V05 and so on. */
  EVERY_THIRD_VENUE(NameFormat.VENUE),
  /** A gateway that has no other fault, or nothing in a cluster without separate gateways. */
  RANDOM_GATEWAY(NameFormat.GATEWAY),
  ALL_GATEWAYS(NameFormat.GATEWAY);

  private final NameFormat nameFormat;

  TargetRole(NameFormat nameFormat) {
    this.nameFormat = nameFormat;
  }

  /** Returns the role that is spelled {@code target}, or null if there is none. */
  public static @Nullable TargetRole findRole(String target) {
    return Arrays.stream(values())
        .filter(role -> role.name().equalsIgnoreCase(target))
        .findFirst()
        .orElse(null);
  }

  /** Returns the format of the names of the processes that this role selects. */
  NameFormat getNameFormat() {
    return nameFormat;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
