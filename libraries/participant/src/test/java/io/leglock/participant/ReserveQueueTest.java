package io.leglock.participant;

import static io.leglock.participant.ledger.LockEvent.REJECTED;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.voting.BookQueue;
import io.leglock.participant.voting.ReserveQueue;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReserveQueueTest extends GroupScript {
  /** The lease of 49 ms, less 40% of the TTL. */
  private static final long MAX_WAIT_MS = 29;

  private static final Leg LARGE_LEG = createLeg(Side.BUY, 500);
  private static final Leg SMALL_LEG = createLeg(Side.BUY, 10);

  @BeforeEach
  void queueLargeReserve() {
    venue.liquidity.maxLegLots = 100;
    assertThat(sendReserve(GROUP, LARGE_LEG)).isEmpty();
  }

  @Test
  void votesYesWhenLiquidityReturnsAndStartsTheTtlThen() {
    assertThat(advanceMs(2)).isEmpty();
    assertThat(venue.readLedger()).isEmpty();

    venue.liquidity.maxLegLots = 500;
    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP);
    assertThat(advanceMs(ScriptedVenue.TTL_MS - 1)).isEmpty();
    assertThat(advanceMs(1)).containsExactly(INQUIRY);
  }

  @Test
  void votesNoAtTheDeadline() {
    assertThat(advanceMs(MAX_WAIT_MS - 1)).isEmpty();
    assertNoVote(advanceMs(1), AbortCode.LIQUIDITY_LOCKED);
    assertThat(venue.readEvents(GROUP)).containsExactly(REJECTED);
  }

  @Test
  void waitsOnlyWhileTheLeaseLeavesTimeForTheVote() {
    assertNoVote(sendReserve(GROUP + 1, 20, LARGE_LEG), AbortCode.LIQUIDITY_LOCKED);
    assertThat(sendReserve(GROUP + 2, 25, SMALL_LEG)).isEmpty();
    assertThat(advanceMs(4)).isEmpty();
    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP + 2);
  }

  @Test
  void boundsTheWaitOfALongLease() {
    sendReserve(GROUP + 1, 5_000, LARGE_LEG);
    advanceMs(30);
    assertThat(venue.readEvents(GROUP + 1)).containsExactly(REJECTED);
  }

  @Test
  void continuesButStartsNoWaitOnAnEmptyBook() {
    venue.liquidity.maxLegLots = 500;
    venue.liquidity.empty = true;
    assertNoVote(sendReserve(GROUP + 1, createLeg(Side.SELL, 10)), AbortCode.NO_LIQUIDITY);
    assertThat(advanceMs(5)).isEmpty();

    venue.liquidity.empty = false;
    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP);
  }

  @Test
  void refusesAnUnfillableOrderWhenItReachesTheHead() {
    venue.liquidity.minLimitTicks = 2;
    sendReserve(GROUP + 1, new Leg(0, 999, Side.BUY, 10, 1));
    sendReserve(GROUP + 2, SMALL_LEG);
    venue.liquidity.maxLegLots = 500;

    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP, GROUP + 2);
    assertThat(venue.readEvents(GROUP + 1)).containsExactly(REJECTED);
    assertThat(sendReserve(GROUP + 3, SMALL_LEG)).as("votes on an uncontended book").hasSize(1);
  }

  @Test
  void movesNoReserveToABookThatCannotFillIt() {
    venue.liquidity.minLimitTicks = 2;
    advanceMs(MAX_WAIT_MS);
    assertThat(sendReserve(GROUP + 1, LARGE_LEG, new Leg(0, 998, Side.BUY, 10, 1))).isEmpty();
    venue.liquidity.maxLegLots = 500;

    assertNoVote(advanceMs(1), AbortCode.NO_LIQUIDITY);
  }

  @Test
  void blocksLaterOrdersOnTheSameBookOnly() {
    Leg otherBookLeg = createLeg(Side.SELL, 10);
    assertThat(sendReserve(GROUP + 1, otherBookLeg, SMALL_LEG)).isEmpty();
    assertThat(listYesVotes(sendReserve(GROUP + 2, otherBookLeg))).containsExactly(GROUP + 2);
    assertThat(advanceMs(5)).isEmpty();

    venue.liquidity.maxLegLots = 500;
    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP, GROUP + 1);
  }

  @Test
  void movesAReserveToTheBookThatItNowLacks() {
    sendReserve(GROUP + 1, SMALL_LEG, createLeg(Side.SELL, 900));
    sendReserve(GROUP + 2, SMALL_LEG);
    venue.liquidity.maxLegLots = 500;

    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP, GROUP + 2);
    assertThat(sendReserve(GROUP + 3, createLeg(Side.SELL, 10))).isEmpty();
  }

  @Test
  void servesTheSmallestFirstAfterATimeoutAndLaterInArrivalOrderAgain() {
    advanceMs(MAX_WAIT_MS);
    sendReserve(GROUP + 1, LARGE_LEG);
    sendReserve(GROUP + 2, createLeg(Side.BUY, 200));
    assertThat(listYesVotes(sendReserve(GROUP + 3, SMALL_LEG))).containsExactly(GROUP + 3);
    venue.liquidity.maxLegLots = 500;
    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP + 2, GROUP + 1);

    venue.liquidity.maxLegLots = 100;
    advanceMs(BookQueue.SMALLEST_FIRST_NS / ScriptedVenue.NS_PER_MS - 10);
    sendReserve(GROUP + 4, LARGE_LEG);
    assertThat(listYesVotes(sendReserve(GROUP + 5, SMALL_LEG))).containsExactly(GROUP + 5);
    advanceMs(10);
    assertThat(listYesVotes(sendReserve(GROUP + 6, SMALL_LEG))).isEmpty();
  }

  @Test
  void neverLocksAfterAReleaseOrPrepareDuringTheWait() {
    sendReserve(GROUP + 1, SMALL_LEG);
    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(ABORTED);
    venue.deliver(LEADER, new Release(0, GROUP + 1));
    venue.liquidity.maxLegLots = 500;

    List<Message> votes = advanceMs(1);
    assertThat(votes).hasSize(2);
    votes.forEach(vote -> assertNoVote(List.of(vote), AbortCode.LOCK_EXPIRED));
    assertThat(venue.liquidity.heldCount).isZero();
  }

  @Test
  void locksOnceForADuplicateThatAlsoWaits() {
    sendReserve(GROUP, LARGE_LEG);
    venue.liquidity.maxLegLots = 500;

    assertThat(listYesVotes(advanceMs(1))).containsExactly(GROUP, GROUP);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED);
  }

  @Test
  void votesNoAtOnceWhenTheQueueIsFull() {
    for (int index = 1; index < ReserveQueue.CAPACITY; index++) {
      assertThat(sendReserve(GROUP + index, LARGE_LEG)).isEmpty();
    }
    assertNoVote(sendReserve(GROUP + ReserveQueue.CAPACITY, LARGE_LEG), AbortCode.LIQUIDITY_LOCKED);
  }

  private static Leg createLeg(Side side, long lots) {
    return new Leg(0, 999, side, lots, 10_000);
  }

  private List<Message> sendReserve(long sequence, Leg... legs) {
    return sendReserve(sequence, ScriptedVenue.LEASE_MS, legs);
  }

  private List<Message> sendReserve(long sequence, int leaseLeftMs, Leg... legs) {
    VenueOrder order =
        new VenueOrder(
            venue.createOrder(sequence).id(),
            IntStream.range(0, legs.length)
                .mapToObj(index -> new IndexedLeg(index, legs[index]))
                .toList());
    return venue.deliver(
        LEADER,
        new Reserve(0, sequence, order, ScriptedVenue.TTL_MS, 0, leaseLeftMs, List.of(0, 1)));
  }

  /** Returns the sequence number of each yes vote that is not a copy. */
  private static List<Long> listYesVotes(List<Message> messages) {
    return messages.stream()
        .filter(message -> message instanceof Vote vote && vote.refusal() == null)
        .map(message -> ((Vote) message).sequence())
        .toList();
  }

  private static void assertNoVote(List<Message> messages, AbortCode expectedCode) {
    assertThat(messages)
        .extracting(message -> ((Vote) message).refusal().code())
        .containsExactly(expectedCode);
  }
}
