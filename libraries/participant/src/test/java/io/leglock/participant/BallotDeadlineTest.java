package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** With no coordinator, every lock that a venue admits ends within 2 s of its TTL. */
class BallotDeadlineTest {
  private static final int TTL_MS = 1_500;
  private static final int OFFER_DURATION_MS = 100;

  @ParameterizedTest
  @CsvSource({
    // venues, groups per ms, extra delay, sync time, groups that must be admitted
    "2, 29, 0, 0, 2800",
    "2, 80, 0, 0, 2800",
    "2, 80, 35, 0, 1600",
    "2, 80, 0, 50, 1700",
    "2, 1, 0, 220, 100",
    "2, 80, 0, 220, 250",
    "3, 80, 0, 0, 1400",
    "2, 1, 0, 260, 100",
    "3, 1, 0, 220, 100",
    "3, 1, 0, 260, 100",
    "6, 80, 35, 20, 800",
    "1, 80, 0, 0, 2800",
  })
  void endsTheLocksOfGroupsOnTheSameVenues(
      int venueCount, int groupsPerMs, int extraDelayMs, int syncMs, int minGroupCount) {
    PeerNetwork network = new PeerNetwork(Math.max(2, venueCount), 1);
    network.extraDelayMs = extraDelayMs;
    network.syncMs = syncMs;
    Integer[] participants = new Integer[venueCount];
    Arrays.setAll(participants, index -> index);
    checkDeadline(network, groupsPerMs, () -> participants);
    assertThat(network.lockedGroupCount).isGreaterThanOrEqualTo(minGroupCount);
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 0", "8, 0", "4, 35"})
  void endsTheLocksOfTheReferenceWorkload(int venueCount, int extraDelayMs) {
    PeerNetwork network = new PeerNetwork(venueCount, 1);
    network.extraDelayMs = extraDelayMs;
    checkDeadline(network, 100, network::drawParticipants);
    assertThat(network.lockedGroupCount).isGreaterThanOrEqualTo(2_000);
  }

  @Test
  void endsTheLocksAfterAPeerWithALowLimitResumes() {
    PeerNetwork network = new PeerNetwork(2, 1);
    network.venues.forEach(venue -> venue.participant.setPeerWindowLimit(50));
    for (int groupCount = 0; groupCount < 120; groupCount++) {
      network.sendReserves(TTL_MS, 0, 1);
    }
    network.advanceMs(10);
    network.disconnectCoordinators();
    network.pauseVenue(1, 7_000);
    network.advanceMs(7_000);
    assertThat(network.lockedGroupCount).isEqualTo(120);
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(2_000);
    assertThat(network.maxWindowCount).isLessThanOrEqualTo(50);
  }

  @Test
  void admitsByThePeersLimitIfThatIsLower() {
    PeerNetwork network = new PeerNetwork(2, 1);
    network.venues.get(1).participant.setPeerWindowLimit(10);
    checkDeadline(network, 2, () -> new Integer[] {0, 1});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsByTheWitnessLimitIfThatIsLower(boolean hasVenueRestarted) {
    PeerNetwork network = new PeerNetwork(2, 1);
    network.venues.get(0).participant.setPeerWindowLimit(10);
    network.advanceMs(100);
    ScriptedVenue venue = network.venues.get(1);
    if (hasVenueRestarted) {
      venue.restart(venue.log.crash());
      venue.completeReplay(0);
    }
    for (int elapsedMs = 0; elapsedMs < (hasVenueRestarted ? 120 : 1); elapsedMs++) {
      for (int groupCount = 0; groupCount < (hasVenueRestarted ? 2 : 240); groupCount++) {
        network.sendReserves(TTL_MS, 1);
      }
      network.advanceMs(1);
    }
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(TTL_MS + 2_000);
    assertThat(network.lockedGroupCount).isBetween(30, 70);
  }

  @Test
  void runsOneBallotOverASlowLink() {
    PeerNetwork network = new PeerNetwork(2, 1);
    network.extraDelayMs = 400;
    network.sendReserves(TTL_MS, 0, 1);
    network.disconnectCoordinators();
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(TTL_MS + 2_000);
  }

  /** With up to 40 ms of jitter, each message takes at most the 300 ms that P3 assumes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 6})
  void endsALockOverTheSlowestAssumedLink(int venueCount) {
    PeerNetwork network = new PeerNetwork(Math.max(2, venueCount), 1);
    network.extraDelayMs = 260;
    network.sendReserves(TTL_MS, IntStream.range(0, venueCount).boxed().toArray(Integer[]::new));
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(TTL_MS + 2_000);
  }

  @Test
  @ExpectedToFail(
      value = "the budget covers neither a lost window nor the ballots of both venues",
      withExceptions = AssertionError.class)
  void endsAFullBudgetOfLocksAfterAPartition() {
    PeerNetwork network = offerGroups(8_000);
    network.isPartitioned = true;
    network.advanceMs(TTL_MS + 200);
    network.isPartitioned = false;
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(2_000);
  }

  /** The lower limit still admits three messages for each lock in 2 s. */
  @Test
  @ExpectedToFail(
      value = "the budget applies only at admission, and the pacer uses 60% of a limit",
      withExceptions = AssertionError.class)
  void endsTheLocksThatPrecedeALowerLimit() {
    PeerNetwork network = offerGroups(1_300);
    network.venues.forEach(venue -> venue.participant.setPeerWindowLimit(200));
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(TTL_MS + 2_000);
  }

  @Test
  @ExpectedToFail(
      value = "the budget applies only at admission, and each window waits for a round trip",
      withExceptions = AssertionError.class)
  void endsTheLocksThatPrecedeASlowerLink() {
    PeerNetwork network = offerGroups(2_000);
    network.extraDelayMs = 100;
    assertThat(network.runUntilFinal()).isLessThanOrEqualTo(TTL_MS + 2_000);
  }

  private static PeerNetwork offerGroups(int groupCount) {
    PeerNetwork network = new PeerNetwork(2, 1);
    for (int elapsedMs = 0; elapsedMs < OFFER_DURATION_MS; elapsedMs++) {
      for (int index = 0; index < groupCount / OFFER_DURATION_MS; index++) {
        network.sendReserves(TTL_MS, 0, 1);
      }
      network.advanceMs(1);
    }
    return network;
  }

  /** The coordinators' connections stay open, so each lock first waits for its inquiry. */
  private static void checkDeadline(
      PeerNetwork network, int groupsPerMs, Supplier<Integer[]> participants) {
    // The venues measure their disks on earlier groups.
    for (int groupCount = 0; groupCount < 3; groupCount++) {
      network.sendReserves(ScriptedVenue.TTL_MS, participants.get());
      network.advanceMs(network.syncMs);
    }
    network.runUntilFinal();
    for (int elapsedMs = 0; elapsedMs < OFFER_DURATION_MS; elapsedMs++) {
      for (int groupCount = 0; groupCount < groupsPerMs; groupCount++) {
        network.sendReserves(TTL_MS, participants.get());
      }
      network.advanceMs(1);
    }
    network.runUntilFinal();
    network.advanceMs(2 * network.syncMs + 1);
    for (ScriptedVenue venue : network.venues) {
      assertThat(venue.liquidity.heldCount).isZero();
      assertThat(findLongestLockMs(venue)).isLessThanOrEqualTo(TTL_MS + 2_000);
    }
    assertThat(network.maxWindowCount).isLessThanOrEqualTo(500);
  }

  private static long findLongestLockMs(ScriptedVenue venue) {
    Map<Long, Long> startMicrosBySequence = new HashMap<>();
    long longestMicros = 0;
    for (LedgerEvent event : venue.readLedger()) {
      if (event.event() == LockEvent.RESERVED) {
        startMicrosBySequence.put(event.sequence(), event.hostMicros());
      } else if (event.event() == LockEvent.EXPIRED) {
        longestMicros =
            Math.max(
                longestMicros, event.hostMicros() - startMicrosBySequence.get(event.sequence()));
      }
    }
    return longestMicros / 1_000;
  }
}
