package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.VenueClosure;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.VenueSchedule;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.PositionReply;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.commit.WitnessQuery;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.TermStart;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.protocol.paxos.Witnesses;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Three venues that close, open and die, around cold starts. */
class VenueQuorumTest {
  private static final long HOUR_MS = 3_600_000;

  private final Map<Integer, VenueSchedule> schedules = new HashMap<>();
  private ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void logTheFirstQuorum() {
    runFor(1);
  }

  @Test
  void coldStartNeedsAllButOneVenue() {
    restartWithVenues(0);
    runFor(1_000, 0);
    assertThat(listAwaitedVenues()).containsExactly(1, 2);
    assertThat(readAbsentId()).containsExactly(ErrorCode.UNKNOWN);

    runFor(400, 0, 1);

    assertThat(readAbsentId()).containsExactly(ErrorCode.NOT_FOUND);
    assertThat(script.shard.lifecycle.runMaintenance(false).unverifiedVenues()).isEmpty();
    script.submitGroup(createGroup(0, "new"));
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).filteredOn(Reserve.class::isInstance).hasSize(1);
  }

  @Test
  void coveredVenueThatKnowsOfLostGroupsStillStopsTheShard() {
    restartWithVenues(0, 1);
    runFor(400, 0, 1);

    script.answerLogon(2, script.term, new ShardProgress(1, 0));
    script.commitLog();

    assertThat(script.shard.lifecycle.getStop()).isNotNull();
  }

  @Test
  void oneVenueGroupStartsOnceAnotherVenueHasStoredAMarker() {
    submitToVenue(2);
    assertThat(script.takeVenueMessages(2)).containsExactly(new Release(0, 1));
    script.receiveFrom(2, new Resolved(0, 1, Verdict.ABORT, 0));
    script.commitLog();
    assertThat(script.takeVenueMessages(2)).isEmpty();

    script.receiveFrom(0, new Resolved(0, 1, Verdict.ABORT, 0));
    script.commitLog();

    assertThat(script.takeVenueMessages(2)).singleElement().isInstanceOf(Reserve.class);
  }

  @Test
  void yesVoteOnALaterGroupSavesTheMarker() {
    script.submitGroup(createOneVenueGroup(2));
    script.submitGroup(createGroup(0, "later"));
    script.commitLog();
    assertThat(script.takeVenueMessages(2)).isEmpty();

    script.receiveYesVote(0, 1);
    script.commitLog();

    assertThat(script.takeVenueMessages(2)).singleElement().isInstanceOf(Reserve.class);
  }

  @Test
  void oneVenueGroupWithoutASecondVenueAbortsAndTheNextIsRefused() {
    submitToVenue(2);
    script.shard.onVenueDisconnect(0);
    script.shard.onVenueDisconnect(1);
    runFor(1_100, 2);
    SubmitReply reply = (SubmitReply) script.takeMessages(CLIENT).get(0);
    assertThat(reply.outcome().abortReason().code()).isEqualTo(AbortCode.START_TIMEOUT);

    script.submitGroup(new Group(new GroupId(0, "next"), createOneVenueGroup(2).legs()));

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.VENUE_UNAVAILABLE);
  }

  @Test
  void closedVenueFinishesItsGroupsRefusesNewOnesAndReopensOnTime() {
    script.submitGroup(createGroup(0, "open"));
    script.commitLog();
    closeVenues(script.unixTimeMs + HOUR_MS, 1);
    script.submitGroup(createGroup(0, "refused"));
    Rejection rejection = (Rejection) script.takeConfirmedReplies().get(0);
    assertThat(rejection.code()).isEqualTo(ErrorCode.VENUE_CLOSED);
    assertThat(rejection.detail())
        .isEqualTo("legs[1].venue \"V01\" is closed until 2027-01-15T09:00:00Z");
    runFor(10, 0, 1, 2);
    assertThat(listClosures()).extracting(VenueClosure::isFinished).containsExactly(false);

    for (int venue = 0; venue < 2; venue++) {
      script.receiveYesVote(venue, 0);
    }
    script.commitLog();
    for (int venue = 0; venue < 2; venue++) {
      script.receiveFrom(venue, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    }
    runFor(10, 0, 1, 2);
    assertThat(listClosures()).containsExactly(new VenueClosure(1, true, "2027-01-15T09:00:00Z"));

    script.unixTimeMs += HOUR_MS;
    runFor(1_100, 0, 1, 2);
    assertThat(listClosures()).isEmpty();
  }

  @Test
  void venuesThatAreAllClosedDelayNoColdStartAndNoTradeDate() {
    closeVenues(VenueSchedule.NEVER, 0, 1, 2);
    runFor(100, 0, 1, 2);
    restartWithVenues();
    runFor(400);
    assertThat(listClosures()).hasSize(3).allMatch(VenueClosure::isFinished);
    assertThat(readAbsentId()).containsExactly(ErrorCode.NOT_FOUND);

    script.changeTradeDate(new TradeDateChange(20_822, TradeDateStatus.State.CLOSED, 0));
    runFor(10);
    assertThat(((TradeDateReply) script.takeMessages(CLIENT).get(0)).isConfirmed()).isTrue();

    closeVenues(VenueSchedule.NOT_CLOSED, 2);
    runFor(100, 2);
    submitToVenue(2);
    assertThat(takeReserve(2).witness()).isEqualTo(Witnesses.NONE);
  }

  /** An old copy of the nodes looks the same, and the venues may have traded since. */
  @Test
  void coldStartWaitsForClosedVenuesThatWereDueToOpenMeanwhile() {
    closeVenues(script.unixTimeMs + HOUR_MS, 1, 2);
    runFor(100, 0, 1, 2);
    closeVenues(VenueSchedule.NEVER, 1, 2);
    script.unixTimeMs += 2 * HOUR_MS;

    restartWithVenues(0);
    runFor(1_000, 0);

    assertThat(listAwaitedVenues()).containsExactly(1, 2);
  }

  @Test
  void gatewaysCanShedAfterAColdStartWithoutAClosedVenue() {
    closeVenues(VenueSchedule.NEVER, 2);
    runFor(100, 0, 1, 2);
    restartWithVenues(0);
    runFor(400, 0);
    script.shard.readPosition(script.createRequester());
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);

    runFor(400, 0, 1);
    script.shard.readPosition(script.createRequester());

    assertThat(script.takeConfirmedReplies()).singleElement().isInstanceOf(PositionReply.class);
  }

  @Test
  void bothOfTwoOpenVenuesAreAwaited() {
    closeVenues(VenueSchedule.NEVER, 2);
    runFor(100, 0, 1, 2);

    restartWithVenues(0);
    runFor(1_000, 0);

    assertThat(listAwaitedVenues()).containsExactly(1);
  }

  @Test
  void deadOneOfTwoOpenVenuesDelaysNoRestartWithAContinuousVoter() {
    restartMajorityWithTwoOpenVenues();
    assertThat(listAwaitedVenues()).isEmpty();
    assertThat(readAbsentId()).containsExactly(ErrorCode.UNKNOWN);

    runFor(300, 0);

    assertThat(readAbsentId()).containsExactly(ErrorCode.NOT_FOUND);
  }

  /** The continuous voter lags, and its log lacks a trade of the ID at venue 1 alone. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/lagging-voter-trades-twice.md: fewer than three venues are open",
      withExceptions = AssertionError.class)
  void laggingVoterBeginsNoIdThatOnlyTheDeadOneOfTwoVenuesKnows() {
    restartMajorityWithTwoOpenVenues();
    runFor(300, 0);

    submitToVenue(0);

    assertThat(script.takeVenueMessages(0)).noneMatch(Reserve.class::isInstance);
  }

  /** The log's group 0 stands for an uncommitted one. Venue 1 knows a lost one of the next term. */
  @Test
  void uncommittedBeginHidesNoLostGroupAndGetsNoOutcome() {
    submitToVenue(0);
    TermStart lostTerm = new TermStart(script.term + 1, 0);
    restartWithVenues(0);
    restartWithVenues(0);
    runFor(1_000, 0);
    assertThat(script.shard.getOutcomeCount()).isZero();

    script.assigningTerm = lostTerm;
    script.answerLogon(1, script.term, new ShardProgress(1, 1));
    script.commitLog();

    assertThat(script.shard.lifecycle.getStop()).isNotNull();
    assertThat(script.shard.getOutcomeCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void termOfTheLogOrFromBeforeARecoveryIsNoEvidence(boolean isBeforeRecovery) {
    submitToVenue(0);
    script.electLeader();
    runFor(1);
    TermStart venueTerm = new TermStart(isBeforeRecovery ? 50 : script.term - 1, 0);
    script.hasContinuousMajority = false;
    script.startNextTerm();

    script.assigningTerm = venueTerm;
    script.answerLogon(1, script.term, new ShardProgress(1, 1));
    script.commitLog();

    assertThat(script.shard.lifecycle.getStop()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void inheritedGroupAbortsAfterAReadQuorumOrWhenItsVenueAsks(boolean hasLock) {
    script.submitGroup(createGroup(0, "open"));
    script.commitLog();
    restartWithVenues(0);
    runFor(1_000, 0);
    assertThat(script.shard.getOutcomeCount()).isZero();

    if (hasLock) {
      script.receiveFrom(0, new Prepare(0, 0, Ballot.ZERO));
      runFor(1, 0);
    } else {
      runFor(400, 0, 2);
    }

    assertThat(script.shard.getOutcomeCount()).isOne();
  }

  @Test
  void quorumChangesOnceItsMembersConfirmOrAfterATimeout() {
    closeVenues(VenueSchedule.NEVER, 1, 2);
    runFor(2_900, 0);
    assertThat(listClosures()).noneMatch(VenueClosure::isFinished);

    runFor(200, 0);

    assertThat(listClosures()).hasSize(2).allMatch(VenueClosure::isFinished);
  }

  @Test
  void onlyTheSubstituteOfAClosedWitnessCanReportThatItHasNoIntent() {
    closeVenues(VenueSchedule.NEVER, 1);
    runFor(100, 0, 1, 2);
    submitToVenue(2);
    Reserve reserve = takeReserve(2);
    long sequence = reserve.sequence();
    assertThat(reserve.witness()).isZero();
    List<Fill> fills = List.of(new Fill(0, 10, 10_000), new Fill(1, 10, 10_000));
    script.receiveFrom(2, new Vote(0, sequence, null, fills));
    script.commitLog();
    closeVenues(VenueSchedule.NOT_CLOSED, 1);
    runFor(100, 0, 1, 2);
    restartWithVenues(0, 1, 2);
    runFor(190, 0, 1, 2);
    script.advanceTime(20);

    assertThat(script.takeVenueMessages(2)).contains(new WitnessQuery(0, sequence, 0));
    script.receiveFrom(2, new IntentReport(0, sequence, false));
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isZero();
    script.receiveFrom(2, new IntentReport(0, sequence, false, 0));
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isOne();
  }

  private void restartMajorityWithTwoOpenVenues() {
    closeVenues(VenueSchedule.NEVER, 2);
    runFor(100, 0, 1, 2);
    script.hasContinuousMajority = false;
    script.hasContinuousVoter = true;
    script.startNextTerm();
    runFor(1, 0);
  }

  private void closeVenues(long closedUntilMs, int... venues) {
    Arrays.stream(venues)
        .forEach(venue -> schedules.put(venue, VenueSchedule.ofClosure(closedUntilMs)));
    applySchedules();
  }

  private void applySchedules() {
    script.lane.setPolicy(
        new AccessPolicy(Map.of(), List.of(), Markets.NUMBERED, Map.copyOf(schedules)));
  }

  private void restartWithVenues(int... runningVenues) {
    ScriptedShard restarted = new ScriptedShard();
    restarted.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());
    restarted.term = script.term;
    restarted.unixTimeMs = script.unixTimeMs;
    script = restarted;
    applySchedules();
    script.startNextTerm();
    runFor(1, runningVenues);
  }

  /** {@code runningVenues} answer logons and markers. Their other messages are dropped. */
  private void runFor(int durationMs, int... runningVenues) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      for (int venue : runningVenues) {
        script.answerLogon(venue, script.term, ShardProgress.NONE);
        for (Message message : script.takeVenueMessages(venue)) {
          if (message instanceof Release release) {
            script.receiveFrom(venue, new Resolved(0, release.sequence(), Verdict.ABORT, 0));
          }
        }
      }
      script.advanceTime(1);
      script.commitLog();
    }
  }

  private void submitToVenue(int venue) {
    script.submitGroup(createOneVenueGroup(venue));
    script.commitLog();
  }

  private static Group createOneVenueGroup(int venue) {
    Leg leg = new Leg(venue, 1, Side.BUY, 10, 10_025);
    return new Group(new GroupId(0, "pair"), List.of(leg, leg));
  }

  private Reserve takeReserve(int venue) {
    return script.takeVenueMessages(venue).stream()
        .filter(Reserve.class::isInstance)
        .map(Reserve.class::cast)
        .findFirst()
        .orElseThrow();
  }

  private List<VenueClosure> listClosures() {
    return script.shard.lifecycle.runMaintenance(false).venueClosures();
  }

  private List<Integer> listAwaitedVenues() {
    return script.shard.lifecycle.runMaintenance(false).awaitedVenues();
  }

  private List<ErrorCode> readAbsentId() {
    script.shard.readStatus(script.createRequester(), new GroupId(0, "absent"));
    return script.takeErrorCodes();
  }
}
