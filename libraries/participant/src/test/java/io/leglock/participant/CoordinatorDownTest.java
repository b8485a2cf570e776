package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.PeerHeartbeat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Venues finish their locks among themselves, in simulated time, with every coordinator dead. */
class CoordinatorDownTest {
  private static final int OPEN_GROUP_COUNT = 3000;

  @Property(tries = 3, seed = "1")
  void finishesThePeakBacklogWithin500MsOfTheTtl(@ForAll long seed) {
    PeerNetwork network = createNetwork(40, seed);
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 500);
    assertThat(network.maxWindowCount).isLessThanOrEqualTo(500);
  }

  @Test
  void staysWithinASaturatedPeerSessionAndStillFinishes() {
    PeerNetwork network = createNetwork(4, 1);
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 2000);
    assertThat(network.maxWindowCount).isBetween(450, 500);
  }

  @Test
  void finishesWithin2sWhenOnlyOneBallotFitsThatTime() {
    PeerNetwork network = createNetwork(40, 1);
    network.extraDelayMs = 300;
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 2000);
  }

  @Test
  void finishesWhenARoundTripExceedsTheBackoff() {
    PeerNetwork network = createNetwork(40, 1);
    network.extraDelayMs = 400;
    network.runUntilFinal();
    assertThat(network.venues).allMatch(venue -> venue.liquidity.heldCount == 0);
  }

  /** Returns venues that hold the open groups of the reference workload. */
  private static PeerNetwork createNetwork(int venueCount, long seed) {
    PeerNetwork network = new PeerNetwork(venueCount, seed);
    // A venue under load has measured its round trips, by which it admits locks.
    for (ScriptedVenue venue : network.venues) {
      PeerHeartbeat reply =
          new PeerHeartbeat(venue.nowNs - 16 * ScriptedVenue.NS_PER_MS, true, 500);
      network.venues.forEach(peer -> venue.deliver(Address.ofVenue(peer.index), reply));
    }
    for (int sequence = 0; sequence < OPEN_GROUP_COUNT; sequence++) {
      Integer[] participants = network.drawParticipants();
      for (int venue : participants) {
        assertThat(network.venues.get(venue).requestVote(sequence, participants)).isNull();
      }
    }
    network.disconnectCoordinators();
    return network;
  }
}
