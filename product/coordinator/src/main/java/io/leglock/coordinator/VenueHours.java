package io.leglock.coordinator;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.market.VenueSchedule;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Which venues are closed now, by a lane's policy and wall clock. A query costs no clock read. */
public final class VenueHours {
  /** Bounds how long a step of the wall clock goes unnoticed. */
  private static final long MAX_CACHE_AGE_MS = 1_000;

  private final LaneContext lane;
  private BitSet closedVenues = new BitSet();
  private long[] openingMsByVenue = new long[0];
  private String[] closureByVenue = new String[0];
  private AccessPolicy cachedPolicy;
  private long expiryNs = Long.MIN_VALUE;

  VenueHours(LaneContext lane, AccessPolicy policy) {
    this.lane = lane;
    this.cachedPolicy = policy;
  }

  /** Returns true for a retired venue too. */
  public boolean isClosed(int venue) {
    updateCache();
    return closedVenues.get(venue);
  }

  /** Returns the closed venues, as the same object until they change. Do not modify it. */
  public BitSet getClosedVenues() {
    updateCache();
    return closedVenues;
  }

  /** Returns when the closed {@code venue} opens, or {@link VenueSchedule#NEVER}. */
  public long getOpeningMs(int venue) {
    return openingMsByVenue[venue];
  }

  /** Says that {@code venue} is closed, and until when. */
  public String describeClosure(int venue) {
    return closureByVenue[venue];
  }

  @SuppressWarnings("ReferenceEquality")
  private void updateCache() {
    if (lane.nowNs >= expiryNs
        || cachedPolicy != lane.policy
        || closureByVenue.length != lane.topology.catalog().venueCount()) {
      evaluateSchedules();
    }
  }

  private void evaluateSchedules() {
    int venueCount = lane.topology.catalog().venueCount();
    long nowMs = lane.getUnixTimeMs();
    long nextChangeMs = nowMs + MAX_CACHE_AGE_MS;
    BitSet newClosedVenues = new BitSet();
    cachedPolicy = lane.policy;
    openingMsByVenue = new long[venueCount];
    closureByVenue = new String[venueCount];
    for (int venue = 0; venue < venueCount; venue++) {
      VenueSchedule schedule = cachedPolicy.getSchedule(venue);
      long openingMs = schedule.findOpeningMs(nowMs);
      openingMsByVenue[venue] = openingMs;
      if (openingMs == nowMs) {
        nextChangeMs = schedule.findClosingMs(nowMs, nextChangeMs);
      } else {
        nextChangeMs = Math.min(nextChangeMs, openingMs);
        newClosedVenues.set(venue);
        closureByVenue[venue] =
            "venue \"%s\" is closed until %s"
                .formatted(
                    cachedPolicy.markets().formatVenue(venue),
                    openingMs == VenueSchedule.NEVER
                        ? "an operator opens it"
                        : schedule.formatTime(openingMs));
      }
    }
    if (!newClosedVenues.equals(closedVenues)) {
      closedVenues = newClosedVenues;
    }
    expiryNs = lane.nowNs + TimeUnit.MILLISECONDS.toNanos(nextChangeMs - nowMs);
  }
}
