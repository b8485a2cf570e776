package io.leglock.coordinator;

import io.leglock.coordinator.state.VenueQuorum;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.market.VenueSchedule;
import java.util.BitSet;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Which venues are closed now, by a lane's policy and wall clock. A query costs no clock read. */
public final class VenueHours {
  /** Bounds how long a step of the wall clock goes unnoticed. */
  private static final long MAX_CACHE_AGE_MS = 1_000;

  private final LaneContext lane;
  private BitSet closedVenues = new BitSet();
  private VenueQuorum quorum = new VenueQuorum();
  private @Nullable String[] openingTimeByVenue = new String[0];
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

  /** Returns the closed venues. Do not modify it. */
  public BitSet getClosedVenues() {
    updateCache();
    return closedVenues;
  }

  /** Returns the quorum of the venues that are open now. */
  public VenueQuorum getQuorum() {
    updateCache();
    return quorum;
  }

  /** Returns when the closed {@code venue} opens, or null if only an operator opens it. */
  @Nullable String findOpeningTime(int venue) {
    return openingTimeByVenue[venue];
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
    long[] openingMsByVenue = new long[venueCount];
    openingTimeByVenue = new String[venueCount];
    closureByVenue = new String[venueCount];
    for (int venue = 0; venue < venueCount; venue++) {
      VenueSchedule schedule = cachedPolicy.getSchedule(venue);
      long openingMs = schedule.findOpeningMs(nowMs);
      openingMsByVenue[venue] = openingMs == nowMs ? VenueQuorum.OPEN : Math.max(1, openingMs);
      if (openingMs == nowMs) {
        nextChangeMs = schedule.findClosingMs(nowMs, nextChangeMs);
      } else {
        nextChangeMs = Math.min(nextChangeMs, openingMs);
        newClosedVenues.set(venue);
        openingTimeByVenue[venue] =
            openingMs == VenueSchedule.NEVER ? null : schedule.formatTime(openingMs);
        closureByVenue[venue] =
            "venue \"%s\" is closed until %s"
                .formatted(
                    cachedPolicy.markets().formatVenue(venue),
                    Objects.requireNonNullElse(openingTimeByVenue[venue], "an operator opens it"));
      }
    }
    closedVenues = newClosedVenues;
    quorum = new VenueQuorum(openingMsByVenue);
    expiryNs = lane.nowNs + TimeUnit.MILLISECONDS.toNanos(nextChangeMs - nowMs);
  }
}
