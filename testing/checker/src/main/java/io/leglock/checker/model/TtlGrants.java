package io.leglock.checker.model;

import java.util.Map;

/**
 * The TTLs that the venues were configured to grant, so that a ledger cannot extend its own.
 *
 * @param ttlsMsByVenue of the venues that have their own TTL
 * @param maxTemporaryTtlMs the longest TTL that any venue had for a part of the run, or 0
 */
public record TtlGrants(Map<Integer, Integer> ttlsMsByVenue, int maxTemporaryTtlMs) {
  public static final TtlGrants NONE = new TtlGrants(Map.of(), 0);

  int getMaxTtlMs(int venue, int clusterTtlMs) {
    return Math.max(ttlsMsByVenue.getOrDefault(venue, clusterTtlMs), maxTemporaryTtlMs);
  }
}
