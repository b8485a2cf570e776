package io.leglock.coordinator.leader;

import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.throttle.Priority;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The capacity of one venue, as its link measures it. */
final class VenueResource implements Resource {
  /** Groups wait through a shorter period with no timely answer, such as a pause of the venue. */
  private static final long MAX_LATE_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final VenueLink link;
  private final Refusal unavailable;
  private final Refusal slow;
  private final Refusal noBudget;
  private final Refusal congested;

  VenueResource(VenueLink link, String venueName) {
    this.link = link;
    String name = "venue " + venueName;
    unavailable =
        new Refusal(ErrorCode.VENUE_UNAVAILABLE, name + " is unreachable or takes no new locks")
            .atVenue(link.getVenue());
    slow =
        new Refusal(
                ErrorCode.VENUE_UNAVAILABLE,
                name + " does not answer within the lock TTL",
                "VENUE_SLOW")
            .atVenue(link.getVenue());
    noBudget =
        new Refusal(ErrorCode.OVERLOADED, name + " has no session budget left", "VENUE_NO_BUDGET")
            .atVenue(link.getVenue());
    congested =
        new Refusal(ErrorCode.OVERLOADED, name + " is at its capacity", "VENUE_CONGESTED")
            .atVenue(link.getVenue());
  }

  @Override
  public @Nullable Refusal findImmediateRefusal() {
    if (!link.isAccepting()) {
      return unavailable;
    }
    return link.isLateFor(MAX_LATE_NS) ? slow : null;
  }

  @Override
  public @Nullable Refusal findRetryableRefusal(Priority priority) {
    if (!link.isAvailable()) {
      return unavailable;
    }
    if (link.isLateFor(0) || link.isStalled()) {
      return slow;
    }
    if (!link.hasGroupBudget(priority)) {
      return noBudget;
    }
    if (link.getRateLimit().allowsStart(priority)) {
      return null;
    }
    return link.getRateLimit().isAtMaxRate() ? noBudget : congested;
  }
}
