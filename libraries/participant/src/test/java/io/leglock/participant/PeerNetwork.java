package io.leglock.participant;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Vote;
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

/** Venues with 1 to 40 ms between them, in simulated time, whose coordinators do not answer. */
final class PeerNetwork {
  private record Delivery(long arrivalMs, int sender, int receiver, Message message) {}

  private record Sync(long endMs, Runnable completion) {}

  final List<ScriptedVenue> venues;
  int maxWindowCount;
  long extraDelayMs;
  long syncMs;
  boolean isPartitioned;

  /** The groups on which every venue has voted yes. */
  int lockedGroupCount;

  private final Random random;
  private final PriorityQueue<Delivery> deliveries =
      new PriorityQueue<>(Comparator.comparingLong(Delivery::arrivalMs));
  private final Map<List<Integer>, ArrayDeque<Long>> arrivalsBySession = new HashMap<>();
  private final Map<Integer, Sync> syncByVenue = new HashMap<>();
  private final Map<Integer, Long> resumeMsByVenue = new HashMap<>();
  private final Map<Long, Integer> missingVoteCountBySequence = new HashMap<>();
  private long nowMs;
  private long nextSequence;

  PeerNetwork(int venueCount, long seed) {
    venues = IntStream.range(0, venueCount).mapToObj(ScriptedVenue::new).toList();
    random = new Random(seed);
  }

  /** Draws the venues of a group of the reference workload. */
  Integer[] drawParticipants() {
    return Stream.generate(() -> random.nextDouble() < 0.6 ? 0 : random.nextInt(1, venues.size()))
        .limit(random.nextInt(2, 7))
        .distinct()
        .toArray(Integer[]::new);
  }

  void sendReserves(int ttlMs, Integer... participants) {
    long sequence = nextSequence++;
    missingVoteCountBySequence.put(sequence, participants.length);
    for (int index : participants) {
      ScriptedVenue venue = venues.get(index);
      venue.ttlMs = ttlMs;
      venue.participant.onMessage(
          ScriptedVenue.LEADER, venue.createReserve(sequence, participants), venue.nowNs);
    }
  }

  void disconnectCoordinators() {
    for (int node : ScriptedVenue.NODES) {
      Address replica = Address.ofCoordinator(node, 0);
      venues.forEach(venue -> venue.participant.onDisconnect(replica, venue.nowNs));
    }
  }

  /** The venue then reads at once everything that was sent meanwhile. */
  void pauseVenue(int venue, long durationMs) {
    resumeMsByVenue.put(venue, nowMs + durationMs);
  }

  /** Returns the milliseconds until no venue holds a lock, or 60,000 if that takes longer. */
  long runUntilFinal() {
    long startMs = nowMs;
    while (nowMs < startMs + 60_000
        && venues.stream().anyMatch(venue -> venue.liquidity.heldCount > 0)) {
      advanceMs(1);
    }
    return nowMs - startMs;
  }

  void advanceMs(long durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; ) {
      nowMs++;
      venues.forEach(venue -> venue.nowNs += ScriptedVenue.NS_PER_MS);
      while (!deliveries.isEmpty() && deliveries.peek().arrivalMs() <= nowMs) {
        deliver(deliveries.remove());
      }
      for (ScriptedVenue venue : venues) {
        if (nowMs >= getResumeMs(venue.index)) {
          pollVenue(venue).forEach(sent -> transmit(venue.index, sent));
        }
      }
    }
  }

  private List<ScriptedVenue.SentMessage> pollVenue(ScriptedVenue venue) {
    if (syncMs == 0) {
      return venue.pollAndSync();
    }
    Sync sync = syncByVenue.get(venue.index);
    if (sync != null && nowMs >= sync.endMs()) {
      syncByVenue.remove(venue.index).completion().run();
    }
    List<ScriptedVenue.SentMessage> messages = venue.pollWithoutSync();
    Runnable completion = venue.log.startSync();
    if (completion != null) {
      syncByVenue.putIfAbsent(venue.index, new Sync(nowMs + syncMs, completion));
    }
    return messages;
  }

  private void transmit(int sender, ScriptedVenue.SentMessage sent) {
    if (sent.receiver().role() == Address.Role.VENUE && sent.receiver().index() < venues.size()) {
      int receiver = sent.receiver().index();
      long delayMs = Math.min(40, 1 + Math.round(7 * Math.exp(0.6 * random.nextGaussian())));
      long arrivalMs = Math.max(nowMs + extraDelayMs, getResumeMs(receiver)) + delayMs;
      if (!isPartitioned) {
        deliveries.add(new Delivery(arrivalMs, sender, receiver, sent.message()));
      }
    } else if (sent.message() instanceof Vote vote
        && vote.refusal() == null
        && missingVoteCountBySequence.merge(vote.sequence(), -1, Integer::sum) == 0) {
      lockedGroupCount++;
    }
  }

  private long getResumeMs(int venue) {
    return resumeMsByVenue.getOrDefault(venue, 0L);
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
