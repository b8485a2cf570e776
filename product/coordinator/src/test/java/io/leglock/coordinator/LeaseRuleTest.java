package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's side of the lease rule. Times are in milliseconds from the first RESERVE. */
class LeaseRuleTest {
  private static final int NEAR = 0;
  private static final int FAR = 1;

  private final ScriptedShard script = new ScriptedShard().electLeader();
  private long firstReserveNs;
  private long sequence = -1;

  @ParameterizedTest
  @CsvSource({
    "10, 20, 0, 58, true",
    "10, 20, 0, 59, false",
    "20, 10, 0, 58, true",
    "20, 10, 0, 59, false",
    "20, 10, 100, 68, true",
    "20, 10, 100, 69, false",
    "20, 10, 30, 38, true",
    "20, 10, 30, 39, false"
  })
  void commitsOnlyWithinTheLeaseOfEveryLock(
      int nearStartMs, int farStartMs, int farTtlMs, int lastVoteMs, boolean expectsCommit) {
    beginGroup();
    advanceTo(25);
    receiveVote(NEAR, nearStartMs, LeaseTerms.CLUSTER_TTL);
    advanceTo(lastVoteMs);
    receiveVote(FAR, farStartMs, farTtlMs);
    assertDecision(expectsCommit);
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 59", "0, 20, 19", "0, 60000, 98"})
  void releasesWhenTheLeaseEndsWithAVoteMissing(int startMs, int ttlMs, int expectedReleaseMs) {
    beginGroup();
    advanceTo(12);
    receiveVote(NEAR, startMs, ttlMs);
    advanceTo(expectedReleaseMs - 1);
    assertThat(script.takeVenueMessages(NEAR)).isEmpty();
    advanceTo(expectedReleaseMs);
    assertDecision(false);
  }

  @Test
  void discardsTheBoundsOfAVenueThatReportsAStartInTheFuture() {
    long clockId = beginGroup().clockId();
    advanceTo(25);
    receiveVote(NEAR, 26, LeaseTerms.CLUSTER_TTL);
    advanceTo(49);
    assertDecision(false);
    assertThat(beginGroup().clockId()).isNotEqualTo(clockId);
  }

  @ParameterizedTest
  @CsvSource({"0, 27, 56, 27", "150, 0, 80, 80", "0, 0, 40, 0", "150, 0, 10, 0"})
  void delaysTheNearReserveForADistantVenue(
      int ttlMs, int minDelayMs, int roundTripMs, int expectedDelayMs) {
    setFarVenue(ttlMs, minDelayMs, roundTripMs);
    submitGroup();
    Reserve reserve = (Reserve) script.takeVenueMessages(FAR).get(0);
    assertThat(reserve.earliestArrivalNs()).isEqualTo(firstReserveNs + minDelayMs * MILLISECOND_NS);
    if (expectedDelayMs > 0) {
      advanceTo(expectedDelayMs - 1);
      assertThat(script.takeVenueMessages(NEAR)).isEmpty();
      advanceTo(expectedDelayMs);
    }
    assertThat(script.takeVenueMessages(NEAR)).singleElement().isInstanceOf(Reserve.class);
  }

  @Test
  void withdrawsTheLeasesOfAMinimumDelayThatARoundTripDisproves() {
    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 56);
    submitGroup();
    advanceTo(35);
    script.discardMessages();
    receiveVote(NEAR, 30, LeaseTerms.CLUSTER_TTL);
    answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, 53);
    advanceTo(60);
    receiveVote(FAR, 27, LeaseTerms.CLUSTER_TTL);
    assertDecision(false);

    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 56);
    answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, 1);
    submitGroup();
    Reserve reserve = (Reserve) script.takeVenueMessages(FAR).get(0);
    assertThat(reserve.earliestArrivalNs()).isEqualTo(firstReserveNs);
  }

  @Test
  void reportsADisprovedMinimumDelayUntilItChangesOrTheLeadershipEnds() {
    AtomicLong disproved =
        script.lane.getMetrics().getGauge("venue_min_delay_disproved_shards", "venue", "V01");
    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 53);
    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 56);
    assertThat(disproved).hasValue(1);
    setFarVenue(LeaseTerms.CLUSTER_TTL, 26, 56);
    assertThat(disproved).hasValue(0);
    setFarVenue(LeaseTerms.CLUSTER_TTL, 29, 56);
    assertThat(disproved).hasValue(1);
    script.startNextTerm();
    assertThat(disproved).hasValue(0);
  }

  @Test
  void eachDisproofLastsTwiceAsLongAsThePreviousOne() {
    AtomicLong disproved =
        script.lane.getMetrics().getGauge("venue_min_delay_disproved_shards", "venue", "V01");
    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 56);
    for (int expectedMs : List.of(2_000, 4_000, 8_000)) {
      answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, 53);
      script.advanceTime(expectedMs - 1);
      answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, 56);
      assertThat(disproved).hasValue(1);
      script.advanceTime(1);
      answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, 56);
      assertThat(disproved).hasValue(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-3_600_000, 3_600_000})
  void ignoresTheReplyToTheLogonOfAnEarlierLeader(int clockDifferenceMs) {
    script.commitLog();
    script.startNextTerm();
    answerHeartbeat(LeaseTerms.CLUSTER_TTL, 27, clockDifferenceMs);
    script.answerLogon(2, script.term, ShardProgress.NONE);
    setFarVenue(LeaseTerms.CLUSTER_TTL, 27, 56);
    submitGroup();
    Reserve reserve = (Reserve) script.takeVenueMessages(FAR).get(0);
    assertThat(reserve.earliestArrivalNs()).isEqualTo(firstReserveNs + 27 * MILLISECOND_NS);
  }

  private void setFarVenue(int ttlMs, int minDelayMs, int roundTripMs) {
    script.commitLog();
    for (int heartbeat = 0; heartbeat < 5; heartbeat++) {
      for (int elapsedMs = 0; elapsedMs < 50; elapsedMs++) {
        script.advanceTime(1);
      }
      script.answerLogon(NEAR, script.term, ShardProgress.NONE);
      answerHeartbeat(ttlMs, minDelayMs, roundTripMs);
    }
  }

  private void answerHeartbeat(int ttlMs, int minDelayMs, int roundTripMs) {
    long sentNs = script.lane.nowNs - roundTripMs * MILLISECOND_NS;
    LeaseTerms terms = new LeaseTerms(ttlMs, minDelayMs * 1_000);
    script.receiveFrom(
        FAR,
        new LogonReply(
            0, script.term, sentNs, true, 1, 500, 0, ShardProgress.NONE, terms, TermStart.NONE));
  }

  private void submitGroup() {
    script.discardMessages();
    Group group = ScriptedShard.createGroup(7, "basket-" + ++sequence);
    script.submitGroup(group);
    script.commitLog();
    firstReserveNs = script.lane.nowNs;
  }

  /** Returns the RESERVE of the near venue. */
  private Reserve beginGroup() {
    submitGroup();
    return (Reserve) script.takeVenueMessages(NEAR).get(0);
  }

  private void advanceTo(int timeMs) {
    while (script.lane.nowNs < firstReserveNs + timeMs * MILLISECOND_NS) {
      script.advanceTime(1);
    }
  }

  private void receiveVote(int venue, int lockStartMs, int ttlMs) {
    long lockStartNs = firstReserveNs + lockStartMs * MILLISECOND_NS;
    script.receiveFrom(
        venue,
        new Vote(
            0, sequence, null, List.of(ScriptedShard.createFill(venue)), 0, lockStartNs, ttlMs));
  }

  private void assertDecision(boolean expectsCommit) {
    script.commitLog();
    assertThat(script.takeVenueMessages(NEAR))
        .containsExactly(expectsCommit ? new Confirm(0, sequence) : new Release(0, sequence));
  }
}
