package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.coordinator.session.VenueLinks;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Submitter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows about an open group beyond its replicated state. Bit {@code n} of each mask
 * stands for participant {@code n}, which is {@code venues.get(n)}.
 */
final class Attempt {
  /** The last command that was proposed for the group. It only moves forward. */
  enum Proposal {
    NONE,
    BEGIN,
    COMMIT,
    OUTCOME,
    CLOSE
  }

  final Group group;
  final List<Integer> venues;
  final VenueLink[] links;
  final List<Requester> requesters = new ArrayList<>(1);
  final List<Fill> fills = new ArrayList<>(Group.MAX_LEG_COUNT);
  Proposal proposal = Proposal.NONE;
  Submitter submitter = Submitter.UNKNOWN;
  boolean needsOutcome;

  /** Whether an earlier leader began the group. */
  boolean isInherited;

  long receivedNs;

  /** Orders the attempts that wait to start. */
  long arrivalIndex;

  long admittedNs;

  long startDeadlineNs;
  long leaseDeadlineNs;
  int reservedMask;
  int yesVoteMask;
  int acknowledgedMask;

  /** The participants that got a second RESERVE. */
  int repeatedMask;

  /** The participants from which one refusal was ignored as the answer to that RESERVE. */
  int repeatRefusalMask;

  /** Whether session budget is set aside at every venue. */
  boolean hasBudget;

  /** The participant with a contended book, which gets its RESERVE last, or -1. */
  int deferredParticipant = -1;

  long deferredSentNs;

  /** Set for a group that begins only so that its refusal becomes an outcome. */
  boolean isRefused;

  StageTimer.@Nullable Sample sample;

  private @Nullable OpenGroup open;

  /** A copy, so that a vote does not load the replicated state. */
  private long sequence = -1;

  Attempt(Group group, VenueLinks venueLinks) {
    this.group = group;
    this.venues = group.listVenues();
    this.links = venueLinks.getLinks(venues);
  }

  void setOpenGroup(OpenGroup open) {
    this.open = open;
    this.sequence = open.getSequence();
  }

  boolean hasBegun() {
    return open != null;
  }

  OpenGroup getOpenGroup() {
    return Objects.requireNonNull(open, "BEGIN is not applied");
  }

  long getSequence() {
    return sequence;
  }

  /** Returns the participant index of {@code venue}, or -1. */
  int findParticipant(int venue) {
    int participant = links.length - 1;
    while (participant >= 0 && links[participant].getVenue() != venue) {
      participant--;
    }
    return participant;
  }

  void addFills(List<Fill> venueFills) {
    for (int index = 0; index < venueFills.size(); index++) {
      fills.add(venueFills.get(index));
    }
  }

  int getFullMask() {
    return (1 << links.length) - 1;
  }

  static boolean hasParticipant(int mask, int participant) {
    return (mask & (1 << participant)) != 0;
  }

  /** Returns a reason that names {@code participant} and its first leg. */
  AbortReason createAbortReason(AbortCode code, int participant) {
    int venue = venues.get(participant);
    return new AbortReason(code, group.toVenueOrder(venue).legs().get(0).index(), venue);
  }
}
