package io.leglock.coordinator;

import io.leglock.coordinator.state.OpenGroup;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.VenueClosure;
import io.leglock.protocol.paxos.Witnesses;
import java.util.BitSet;
import java.util.List;

/** Finds the closed venues that a shard no longer needs. */
final class VenueClosures {
  private final LaneContext lane;
  private final ShardState state;

  /** A venue stays here until it opens, so the open groups are scanned only while one closes. */
  private final BitSet finishedVenues = new BitSet();

  VenueClosures(LaneContext lane, ShardState state) {
    this.lane = lane;
    this.state = state;
  }

  List<VenueClosure> listClosures() {
    VenueHours hours = lane.getVenueHours();
    BitSet formerMembers = new BitSet();
    hours.getClosedVenues().stream()
        .filter(venue -> !state.getVenueMembership().includesVenue(venue))
        .forEach(formerMembers::set);
    if (!finishedVenues.equals(formerMembers)) {
      state.getGroups().listOpenGroups().forEach(open -> clearVenuesOf(open, formerMembers));
      finishedVenues.clear();
      finishedVenues.or(formerMembers);
    }
    return hours.getClosedVenues().stream()
        .mapToObj(
            venue ->
                new VenueClosure(venue, finishedVenues.get(venue), hours.findOpeningTime(venue)))
        .toList();
  }

  private void clearVenuesOf(OpenGroup open, BitSet venues) {
    List<Integer> groupVenues = open.getGroup().listVenues();
    groupVenues.forEach(venues::clear);
    if (groupVenues.size() == 1) {
      int venue = groupVenues.get(0);
      int witness =
          Witnesses.resolveWitness(
              state.getVenueMembership().findWitness(open.getSequence(), venue),
              venue,
              lane.topology.catalog().venueCount());
      if (witness != Witnesses.NONE) {
        venues.clear(witness);
      }
    }
  }
}
