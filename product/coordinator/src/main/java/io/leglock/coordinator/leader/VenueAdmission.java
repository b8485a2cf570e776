package io.leglock.coordinator.leader;

import io.leglock.coordinator.session.LinkRefusal;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Applies the admission checks of each venue link that a group needs. */
final class VenueAdmission {
  private final VenueLinks venueLinks;

  /** By cause and then by venue, so that each message is built once. */
  private final Map<LinkRefusal, Int2ObjectHashMap<Refusal>> venueRefusals =
      new EnumMap<>(LinkRefusal.class);

  VenueAdmission(VenueLinks venueLinks) {
    this.venueLinks = venueLinks;
  }

  /** Counts the request on each link, and returns null if all of them can take {@code group}. */
  @Nullable Refusal checkGroup(Group group) {
    List<Leg> legs = group.legs();
    for (int index = 0; index < legs.size(); index++) {
      VenueLink link = venueLinks.getLink(legs.get(index).venue());
      if (isFirstLegOnVenue(legs, index) && !link.isLoggingOn()) {
        LinkRefusal cause = link.checkGroup(group.id().account());
        if (cause != null) {
          return getVenueRefusal(cause, link.getVenue());
        }
      }
    }
    return null;
  }

  private static boolean isFirstLegOnVenue(List<Leg> legs, int index) {
    for (int earlier = 0; earlier < index; earlier++) {
      if (legs.get(earlier).venue() == legs.get(index).venue()) {
        return false;
      }
    }
    return true;
  }

  private Refusal getVenueRefusal(LinkRefusal cause, int venue) {
    Int2ObjectHashMap<Refusal> refusalsByVenue =
        venueRefusals.computeIfAbsent(cause, unused -> new Int2ObjectHashMap<>());
    Refusal refusal = refusalsByVenue.get(venue);
    if (refusal == null) {
      String detail = "venue " + NameFormat.VENUE.format(venue) + " " + cause.getCause();
      refusal = new Refusal(cause.getCode(), detail, "VENUE_" + cause.name());
      refusalsByVenue.put(venue, refusal);
    }
    return refusal;
  }

  boolean isAnyLinkLoggingOn(Group group) {
    return venueLinks.hasPendingLogon() && matchesAnyLink(group, VenueLink::isLoggingOn);
  }

  boolean isAnyBudgetFull(Group group) {
    return matchesAnyLink(group, VenueLink::isBudgetFull);
  }

  private boolean matchesAnyLink(Group group, Predicate<VenueLink> condition) {
    for (Leg leg : group.legs()) {
      if (condition.test(venueLinks.getLink(leg.venue()))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether starting a queued {@code attempt} now could displace a new group. */
  static boolean isAnyLinkBusy(Attempt attempt) {
    for (VenueLink link : attempt.links) {
      if (link.isLoggingOn() || (link.isAvailable() && !link.hasSpareCapacity())) {
        return true;
      }
    }
    return false;
  }
}
