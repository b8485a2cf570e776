package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Vote;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader trusts no vote, because a venue need not use the SDK. */
class VoteValidationTest {
  private static final int MAX_FILL_COUNT = 10_000;
  private static final AbortReason REFUSAL = new AbortReason(AbortCode.VENUE_REFUSED, 0, 0);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  /** Venue 0 has leg 0, which buys 10 lots at up to 10,025 ticks. */
  static Stream<List<Fill>> listInvalidFills() {
    return Stream.of(
        List.of(),
        List.of(new Fill(0, 9, 10_000)),
        List.of(new Fill(0, 11, 10_000)),
        List.of(new Fill(0, 10, 10_026)),
        List.of(new Fill(0, 10, Long.MIN_VALUE)),
        List.of(new Fill(0, 10, 10_000), new Fill(0, 0, 10_000)),
        List.of(new Fill(0, 11, 10_000), new Fill(0, -1, 10_000)),
        List.of(new Fill(0, Long.MAX_VALUE, 1), new Fill(0, Long.MAX_VALUE, 1), new Fill(0, 12, 1)),
        List.of(new Fill(0, 10, 10_000), new Fill(1, 20, 10_000)));
  }

  @ParameterizedTest
  @MethodSource("listInvalidFills")
  void abortsOnAYesVoteWithInvalidFills(List<Fill> fills) {
    beginGroup(ScriptedShard.createGroup(0, "a"));
    script.receiveYesVote(1, 0);
    script.receiveFrom(0, new Vote(0, 0, null, fills));
    assertThat(takeAbortReasons()).containsExactly(REFUSAL);
    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 0));
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "9, 0", "0, 1", "0, -1", "-1, 77"})
  void storesNoReasonThatNamesAnotherLegOrVenue(int legIndex, int venue) {
    beginGroup(ScriptedShard.createGroup(0, "a"));
    script.receiveFrom(
        0, new Vote(0, 0, new AbortReason(AbortCode.VENUE_REFUSED, legIndex, venue), List.of()));
    assertThat(takeAbortReasons()).containsExactly(REFUSAL);
  }

  @ParameterizedTest
  @CsvSource({
    "NO_LIQUIDITY, 0, 0, 0",
    "LIQUIDITY_LOCKED, 0, 9, 9",
    "NO_LIQUIDITY, 0, 10,",
    "NO_LIQUIDITY, 0, -1,",
    "NO_LIQUIDITY, 1, 5,",
    "VENUE_REFUSED, 0, 5,"
  })
  void storesOnlyAnAvailableQuantityThatExplainsAShortageOfTheVotersLeg(
      AbortCode code, int legIndex, long availableLots, BigDecimal expectedQuantity) {
    beginGroup(ScriptedShard.createGroup(0, "a"));
    AbortReason refusal = new AbortReason(code, legIndex, 0);
    script.receiveFrom(
        0, new Vote(0, 0, refusal, List.of(), 0, Vote.NO_LOCK_START, 0, availableLots));
    assertThat(takeAbortReasons())
        .containsExactly(new AbortReason(code, 0, 0, expectedQuantity, null));
  }

  @Test
  void storesTheExactNetCostThatExceededTheLimit() {
    beginGroup(ScriptedShard.createGroup(0, "a").withMaxNetCost(new BigDecimal("-2000")));
    script.receiveFrom(
        0, new Vote(0, 0, null, List.of(new Fill(0, 3, 10_001), new Fill(0, 7, 10_002))));
    script.receiveFrom(1, new Vote(0, 0, null, List.of(new Fill(1, 20, 10_000))));
    assertThat(takeAbortReasons())
        .containsExactly(AbortReason.ofExceededNetLimit(new BigDecimal("-999.83")));
  }

  @Test
  void abortsOnlyAboveTheMaximumFillCount() {
    beginGroup(createSweep(0, MAX_FILL_COUNT));
    beginGroup(createSweep(1, MAX_FILL_COUNT + 1));
    voteOnSweep(0, MAX_FILL_COUNT);
    voteOnSweep(1, MAX_FILL_COUNT + 1);
    assertThat(takeAbortReasons()).containsExactly(REFUSAL);
    assertThat(script.takeVenueMessages(0)).containsExactly(new Release(0, 1), new Confirm(0, 0));
  }

  @Test
  void boundsTheBytesOfEachEntryAndOfAllOpenGroups() {
    int groupCount = 200;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      beginGroup(createSweep(sequence, MAX_FILL_COUNT));
    }
    for (int sequence = 0; sequence < groupCount; sequence++) {
      voteOnSweep(sequence, MAX_FILL_COUNT);
    }
    script.commitLog();
    assertThat(script.committedEntries.stream().mapToInt(entry -> entry.length).summaryStatistics())
        .satisfies(
            sizes -> assertThat(sizes.getMax()).isLessThan(1 << 20),
            sizes -> assertThat(sizes.getSum()).isBetween(16L << 20, 33L << 20));
  }

  @Test
  void commitsASmallGroupWhileStrandedGroupsHoldAllBytesForFills() {
    int groupCount = 100;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      beginGroup(createSweep(sequence, MAX_FILL_COUNT));
      voteOnSweep(sequence, MAX_FILL_COUNT);
    }
    assertThat(script.lane.getMetrics().getCounter("events", "event", "vote_over_capacity"))
        .hasPositiveValue();

    beginGroup(ScriptedShard.createGroup(0, "small"));
    script.receiveYesVote(0, groupCount);
    script.receiveYesVote(1, groupCount);
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).containsExactly(new Confirm(0, groupCount));
  }

  @Test
  @ExpectedToFail(
      value = "all open groups share one bound on fills, since a snapshot holds them in one frame",
      withExceptions = AssertionError.class)
  void commitsALargeGroupThatAvoidsTheVenueOfTheStrandedGroups() {
    int groupCount = 100;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      beginGroup(createSweep(sequence, MAX_FILL_COUNT));
      voteOnSweep(sequence, MAX_FILL_COUNT);
    }
    int fillCount = 100;
    beginGroup(
        new Group(
            new GroupId(0, "large"),
            List.of(new Leg(1, 1, Side.BUY, fillCount, 1), new Leg(2, 1, Side.BUY, 1, 1))));
    script.receiveFrom(
        1, new Vote(0, groupCount, null, Collections.nCopies(fillCount, new Fill(0, 1, 1))));
    script.receiveFrom(2, new Vote(0, groupCount, null, List.of(new Fill(1, 1, 1))));
    script.commitLog();
    assertThat(script.takeVenueMessages(2)).containsExactly(new Confirm(0, groupCount));
  }

  private static Group createSweep(int sequence, int lots) {
    Group group = ScriptedShard.createGroup(0, "sweep-" + sequence);
    Leg leg = new Leg(0, 1, Side.BUY, lots, 10_000);
    return new Group(group.id(), List.of(leg, group.legs().get(1), leg, leg, leg, leg));
  }

  private void voteOnSweep(int sequence, int fillCount) {
    script.receiveYesVote(1, sequence);
    List<Fill> fills =
        Stream.of(0, 2, 3, 4, 5)
            .flatMap(
                legIndex -> Collections.nCopies(fillCount, new Fill(legIndex, 1, 10_000)).stream())
            .toList();
    script.receiveFrom(0, new Vote(0, sequence, null, fills));
  }

  private void beginGroup(Group group) {
    script.submitGroup(group);
    script.commitLog();
    script.discardMessages();
  }

  private List<AbortReason> takeAbortReasons() {
    script.commitLog();
    return script.takeMessages(ScriptedShard.CLIENT).stream()
        .map(reply -> ((SubmitReply) reply).outcome().abortReason())
        .toList();
  }
}
