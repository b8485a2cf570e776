package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.session.PeerHeartbeat;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Venues finish their locks among themselves, in simulated time, with every coordinator dead. */
class CoordinatorDownTest {
  private static final int OPEN_GROUP_COUNT = 3000;

  @Property(tries = 3, seed = "1")
  void finishesThePeakBacklogWithin500MsOfTheTtl(@ForAll long seed) {
    PeerNetwork network = new PeerNetwork(40, seed);
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 500);
    assertThat(network.maxWindowCount).isLessThanOrEqualTo(500);
  }

  @Test
  void staysWithinASaturatedPeerSessionAndStillFinishes() {
    PeerNetwork network = new PeerNetwork(4, 1);
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 2000);
    assertThat(network.maxWindowCount).isBetween(450, 500);
  }

  @Test
  void finishesWithin2sWhenOnlyOneBallotFitsThatTime() {
    PeerNetwork network = new PeerNetwork(40, 1);
    network.extraDelayMs = 300;
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(ScriptedVenue.TTL_MS + 2000);
  }

  @Test
  void finishesWhenARoundTripExceedsTheBackoff() {
    PeerNetwork network = new PeerNetwork(40, 1);
    network.extraDelayMs = 400;
    network.runUntilFinal();
    assertThat(network.venues).allMatch(venue -> venue.liquidity.heldCount == 0);
  }

  private record Delivery(long arrivalMs, int sender, int receiver, Message message) {}

  /** Venues that hold the open groups of the reference workload, with 1 to 40 ms between them. */
  private static final class PeerNetwork {
    final List<ScriptedVenue> venues;
    final Random random;
    final PriorityQueue<Delivery> deliveries =
        new PriorityQueue<>(Comparator.comparingLong(Delivery::arrivalMs));
    final Map<List<Integer>, ArrayDeque<Long>> arrivalsBySession = new HashMap<>();
    int maxWindowCount;
    long extraDelayMs;

    PeerNetwork(int venueCount, long seed) {
      venues = IntStream.range(0, venueCount).mapToObj(ScriptedVenue::new).toList();
      random = new Random(seed);
      for (int sequence = 0; sequence < OPEN_GROUP_COUNT; sequence++) {
        Integer[] participants =
            Stream.generate(() -> random.nextDouble() < 0.6 ? 0 : random.nextInt(1, venueCount))
                .limit(random.nextInt(2, 7))
                .distinct()
                .toArray(Integer[]::new);
        for (int venue : participants) {
          venues.get(venue).requestVote(sequence, participants);
        }
      }
      for (int node = 0; node < 3; node++) {
        Address replica = Address.ofCoordinator(node, 0);
        venues.forEach(venue -> venue.participant.onDisconnect(replica, venue.nowNs));
      }
    }

    /** Returns the milliseconds until no venue holds a lock, or 60,000 if that takes longer. */
    long runUntilFinal() {
      long nowMs = 0;
      while (nowMs < 60_000 && venues.stream().anyMatch(venue -> venue.liquidity.heldCount > 0)) {
        nowMs++;
        venues.forEach(venue -> venue.nowNs += ScriptedVenue.NS_PER_MS);
        while (!deliveries.isEmpty() && deliveries.peek().arrivalMs() <= nowMs) {
          deliver(deliveries.remove());
        }
        for (ScriptedVenue venue : venues) {
          for (ScriptedVenue.SentMessage sent : venue.pollAndSync()) {
            if (sent.receiver().role() == Address.Role.VENUE) {
              long delayMs =
                  Math.min(40, 1 + Math.round(7 * Math.exp(0.6 * random.nextGaussian())));
              deliveries.add(
                  new Delivery(
                      nowMs + delayMs + extraDelayMs,
                      venue.index,
                      sent.receiver().index(),
                      sent.message()));
            }
          }
        }
      }
      return nowMs;
    }

    private void deliver(Delivery delivery) {
      if (!(delivery.message() instanceof PeerHeartbeat)) {
        countArrival(delivery);
      }
      ScriptedVenue receiver = venues.get(delivery.receiver());
      receiver.participant.onMessage(
          Address.ofVenue(delivery.sender()), delivery.message(), receiver.nowNs);
    }

    private void countArrival(Delivery delivery) {
      ArrayDeque<Long> arrivalsMs =
          arrivalsBySession.computeIfAbsent(
              List.of(delivery.sender(), delivery.receiver()), unused -> new ArrayDeque<>());
      arrivalsMs.add(delivery.arrivalMs());
      while (arrivalsMs.getFirst() < delivery.arrivalMs() - 100) {
        arrivalsMs.removeFirst();
      }
      maxWindowCount = Math.max(maxWindowCount, arrivalsMs.size());
    }
  }
}
