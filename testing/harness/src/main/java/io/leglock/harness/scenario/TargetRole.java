package io.leglock.harness.scenario;

import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Selects the processes of a fault at the time when it starts. */
public enum TargetRole {
  /** The coordinator node that leads the most shards. */
  BUSIEST_LEADER,
  /** A coordinator node that has no other fault. */
  RANDOM_COORDINATOR,
  /** One coordinator node, which the seed fixes for the whole run. */
  SEEDED_COORDINATOR,
  ALL_COORDINATORS,
  HOT_VENUE,
  /** A venue that has no other fault. */
  RANDOM_VENUE,
  /** One venue, which the seed fixes for the whole run. */
  SEEDED_VENUE,
  ALL_VENUES;

  /** Returns the role that is spelled {@code target}, or null if there is none. */
  public static @Nullable TargetRole findRole(String target) {
    return Arrays.stream(values())
        .filter(role -> role.name().equalsIgnoreCase(target))
        .findFirst()
        .orElse(null);
  }

  public boolean selectsVenues() {
    return this == HOT_VENUE || this == RANDOM_VENUE || this == SEEDED_VENUE || this == ALL_VENUES;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
