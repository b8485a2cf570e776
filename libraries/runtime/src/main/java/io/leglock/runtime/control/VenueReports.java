package io.leglock.runtime.control;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.TradingStatus;
import java.util.BitSet;
import java.util.stream.IntStream;

/**
 * The venues that have reported a config in the nodes' history since the last cold start. Nodes
 * that were all rolled back agree with each other, so only a venue can show that they were. Nodes
 * share this set, and it is lost only when they all restart.
 */
final class VenueReports {
  private final BitSet verifiedVenues = new BitSet();
  private final long deadlineNs;

  VenueReports(long startNs) {
    deadlineNs = startNs + ConfigLease.EXPIRY_WAIT.toNanos();
  }

  void addVenue(int venue) {
    verifiedVenues.set(venue);
  }

  void addVenues(BitSet venues) {
    verifiedVenues.or(venues);
  }

  BitSet getVerifiedVenues() {
    return verifiedVenues;
  }

  IntStream listUnverifiedVenues(Catalog catalog) {
    return IntStream.range(0, catalog.venueCount())
        .filter(venue -> !verifiedVenues.get(venue))
        .filter(venue -> catalog.manifest().getVenue(venue).status() != TradingStatus.RETIRED);
  }

  /** Returns whether an unverified venue may still take locks under a lease of earlier nodes. */
  boolean isWaiting(Catalog catalog, long nowNs) {
    return nowNs < deadlineNs && listUnverifiedVenues(catalog).findAny().isPresent();
  }
}
