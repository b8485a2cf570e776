package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltReply;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Throttled;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class AdmissionTest {
  private static final long HALT_CALL_ID = 1L << 62;

  @Test
  void followerRedirectsToTheLeader() {
    ScriptedShard script = new ScriptedShard();
    script.submitGroup(createGroup(1, "a"));
    assertThat(script.takeMessages(CLIENT)).containsExactly(new Redirect(1, 0, 1));
  }

  @Test
  void refusesAGroupWithAnUnreachableVenueBeforeLockingElsewhereAndThenResumes() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.shard.onVenueDisconnect(1);
    script.submitGroup(createGroup(1, "a"));
    script.commitLog();
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.VENUE_UNAVAILABLE);
    assertThat(script.takeVenueMessages(0)).isEmpty();

    script.answerLogons();
    script.submitGroup(createGroup(1, "a"));
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).hasExactlyElementsOfTypes(Reserve.class);
  }

  @Test
  void setsAsideSessionBudgetForBothMessagesOfEachGroup() {
    ScriptedShard script = new ScriptedShard();
    script.windowLimit = 10;
    script.electLeader();
    for (int account = 0; account < 10; account++) {
      script.submitGroup(createGroup(account, "a"));
    }
    script.commitLog();
    script.advanceTime(50);
    List<Message> messages = script.takeVenueMessages(0);
    assertThat(messages).hasSizeBetween(2, 10);
    assertThat(messages).filteredOn(Release.class::isInstance).hasSize(messages.size() / 2);
  }

  @Test
  void startsTheBacklogOfALeaderChangeAsBudgetBecomesFree() {
    ScriptedShard script = new ScriptedShard();
    script.windowLimit = 9;
    script.startNextTerm();
    for (int account = 0; account < 6; account++) {
      script.submitGroup(createGroup(account, "a"));
    }
    script.answerLogons();
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).hasSize(4);

    for (int elapsedMs = 0; elapsedMs < 500; elapsedMs += 50) {
      script.advanceTime(49);
      script.advanceTime(1);
      script.answerLogons();
      script.commitLog();
    }
    assertThat(script.takeVenueMessages(0)).filteredOn(Reserve.class::isInstance).hasSize(2);
  }

  @Test
  void queuesANewGroupWhileTheBacklogOfALeaderChangeFillsTheBudget() {
    ScriptedShard script = new ScriptedShard();
    script.windowLimit = 9;
    script.startNextTerm();
    IntStream.range(0, 6).forEach(account -> script.submitGroup(createGroup(account, "early")));
    script.answerLogons();
    script.commitLog();

    script.submitGroup(createGroup(1, "new"));

    assertThat(script.takeErrorCodes()).isEmpty();
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).hasSize(4);
  }

  @Test
  void sendsNothingBetweenAThrottleRejectAndTheNextHeartbeat() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.submitGroup(createGroup(1, "a"));
    script.commitLog();
    Reserve reserve = (Reserve) script.takeVenueMessages(0).get(0);
    script.receiveFrom(0, new Throttled(0, reserve.sequence()));
    script.submitGroup(createGroup(1, "b"));
    script.commitLog();
    assertThat(script.takeVenueMessages(0)).isEmpty();

    script.answerLogons();
    script.advanceTime(1);
    assertThat(script.takeVenueMessages(0)).hasExactlyElementsOfTypes(Release.class);
  }

  @Test
  void refusesWhenTheDiskIsNearlyFull() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.log.setDiskFull(true);
    script.submitGroup(createGroup(1, "a"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.DISK_FULL);
  }

  @Test
  void appliesEachPreTradeLimitToItsAccountOnly() {
    ScriptedShard script =
        new ScriptedShard(
                createLimits(1, 19, "1000000", Long.MAX_VALUE),
                createLimits(2, 20, "2997.49", Long.MAX_VALUE),
                createLimits(3, 20, "2997.50", 2))
            .electLeader();
    // A new leader counts each account's earlier rate permits as spent.
    script.lane.nowNs += 1_000 * ScriptedShard.MILLISECOND_NS;
    for (int account = 1; account <= 4; account++) {
      script.submitGroup(createGroup(account, "a"));
    }
    assertThat(script.takeConfirmedReplies())
        .containsExactly(
            new Rejection(
                1,
                ErrorCode.LIMIT_EXCEEDED,
                "legs[1].quantity 20 exceeds the account's limit of 19",
                true),
            new Rejection(
                1,
                ErrorCode.LIMIT_EXCEEDED,
                "notional 2997.50 exceeds the account's limit of 2997.49 USD",
                true));

    script.submitGroup(createGroup(3, "b"));
    script.submitGroup(createGroup(3, "c"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.RATE_LIMITED);
  }

  @Test
  void earlierOffNeverUndoesLaterOnEvenAfterALeaderChange() {
    ScriptedShard script = new ScriptedShard().electLeader();
    HaltRequest earlierOff =
        new HaltRequest(
            1, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), script.lane.getNowNs(), "");
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(2, 0, HaltRequest.Action.ON, new Halt(1, 0), 0, ""));
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOff);
    script.submitGroup(createGroup(1, "before-apply"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT, ErrorCode.HALTED);
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    assertThat(script.takeMessages(CLIENT))
        .containsExactly(new HaltReply(2, List.of(new Halt(1, 1)), List.of(), 1));

    script.electLeader();
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOff);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(
            3, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), script.lane.getNowNs() + 1, ""));
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).containsExactly(new HaltReply(3, List.of(), List.of()));
  }

  @Test
  void offByIdLeavesLaterHaltDespiteDelayedOnAndLeaderChange() {
    ScriptedShard script = new ScriptedShard().electLeader();
    HaltRequest earlierOn =
        new HaltRequest(1, 0, HaltRequest.Action.ON_WITH_ID, new Halt(1, 7), 0, "");
    HaltRequest earlierOff =
        new HaltRequest(2, 0, HaltRequest.Action.OFF_BY_ID, new Halt(1, 7), Long.MAX_VALUE, "");
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOn);
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOff);
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).endsWith(new HaltReply(2, List.of(), List.of()));

    script.electLeader();
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(3, 0, HaltRequest.Action.ON, new Halt(1, 0), 0, ""));
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOn);
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, earlierOff);
    script.submitGroup(createGroup(1, "a"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT, ErrorCode.HALTED);
  }

  @Test
  void duplicateOnKeepsTheHaltIdAndADistinctCallRaisesIt() {
    ScriptedShard script = new ScriptedShard().electLeader();
    HaltRequest on = createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID);
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, on);
    assertHaltsAfterRequest(script, on, new Halt(1, 1));

    script.electLeader();
    assertHaltsAfterRequest(script, on, new Halt(1, 1));
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID + 1), new Halt(1, 2));
    assertHaltsAfterRequest(script, on, new Halt(1, 2));
  }

  @Test
  void eachCallKeepsAHaltIdThatNoOtherShardAssigns() {
    ScriptedShard script = new ScriptedShard();
    Topology single = script.lane.topology;
    script.lane.topology =
        new Topology(
            1,
            single.catalog(),
            1,
            List.of(),
            List.of(),
            Collections.nCopies(3, single.shards().get(0)));
    for (int term = 0; term < 2; term++) {
      script.electLeader();
      for (long callId : List.of(HALT_CALL_ID, HALT_CALL_ID + 1)) {
        script.shard.setHalted(
            script.createRequester(),
            ScriptedShard.ADMIN,
            createHaltRequest(HaltRequest.Action.ON, callId));
      }
      script.commitLog();
      ControlReplicatorTest.answerReleases(script);
      assertThat(script.takeMessages(CLIENT))
          .map(reply -> ((HaltReply) reply).assignedHaltId())
          .containsExactly(1L, 4L);
    }
  }

  @Test
  void duplicateOnDoesNotRestoreALiftedHalt() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.commitLog();
    HaltRequest on = createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID);
    HaltRequest onWithId = createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7);
    assertHaltsAfterRequest(script, on, new Halt(1, 1));
    assertHaltsAfterRequest(script, onWithId, new Halt(1, 7));
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 7));

    script.electLeader();
    assertHaltsAfterRequest(script, on);
    assertHaltsAfterRequest(script, onWithId);
  }

  @Test
  void readNamesTheHaltOfACallAndTheHistoryListsEachOn() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 1));
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 1));
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7), new Halt(1, 7));

    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        createHaltRequest(HaltRequest.Action.READ, HALT_CALL_ID));
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        createHaltRequest(HaltRequest.Action.READ_HISTORY, 0));
    script.commitLog();

    List<HaltReply> replies =
        script.takeMessages(CLIENT).stream().map(HaltReply.class::cast).toList();
    assertThat(replies.get(0).assignedHaltId()).isOne();
    assertThat(replies.get(1).history()).extracting("halted").containsExactly(true, false, true);
  }

  @Test
  void liftThatOvertakesTheSecondRoundOfItsHaltStaysInEffect() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 1));
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 7));

    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7));
  }

  @Test
  void firstRoundThatALiftOvertakesGetsAHigherId() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 7));

    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 8));
  }

  @Test
  void liftWithAnArbitraryHighIdDoesNotRaiseLaterIds() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, Long.MAX_VALUE));

    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 1));
  }

  @Test
  void firstRoundThatALiftAndAnElectionOvertakeGetsAHigherId() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 7));
    script.electLeader();

    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 8));
  }

  @Test
  void liftCoversOnlyTheSecondRoundsOfItsSwitchUpToItsIdAfterAnElection() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 9), new Halt(1, 9));
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 9));
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, Long.MAX_VALUE));
    script.electLeader();

    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7));
    assertHaltsAfterRequest(
        script,
        new HaltRequest(1, 0, HaltRequest.Action.ON_WITH_ID, new Halt(2, 8), 0, ""),
        new Halt(2, 8));
    assertHaltsAfterRequest(
        script,
        createHaltRequest(HaltRequest.Action.ON_WITH_ID, 10),
        new Halt(1, 10),
        new Halt(2, 8));
  }

  @Test
  void liftOfALaterHaltThatOvertakesTheSecondRoundStaysInEffect() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 1));
    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.OFF_BY_ID, 9));

    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7));
  }

  /** At a shard that got the second round first, the same requests leave the switch off. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/halt-and-lift-leave-partial.md: a lift by time has no ID to record",
      withExceptions = AssertionError.class)
  void liftByTimeThatOvertakesTheSecondRoundStaysInEffect() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID));
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(1, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), Long.MAX_VALUE, ""));
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    script.discardMessages();

    assertHaltsAfterRequest(script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7));
  }

  /** Another shard may have refused the lift, and the halt then succeeds. */
  @Test
  void secondRoundRestoresAHaltThatWasLiftedByTime() {
    ScriptedShard script = new ScriptedShard().electLeader();
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON, HALT_CALL_ID), new Halt(1, 1));
    assertHaltsAfterRequest(
        script,
        new HaltRequest(1, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), Long.MAX_VALUE, ""));

    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7), new Halt(1, 7));
  }

  @Test
  void refusedLiftSaysThatOtherShardsMayBeOff() {
    ScriptedShard script = createHaltedShard(0);
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(1, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), 0, ""));

    assertThat(script.takeConfirmedReplies().toString())
        .contains("this shard's kill switch stays on", "Other shards may be off");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/halt-and-lift-leave-partial.md: each shard dates the halt by itself",
      withExceptions = AssertionError.class)
  void liftByTimeDuringAHaltHasOneResultAtEveryShard() {
    ScriptedShard early = createHaltedShard(0);
    ScriptedShard late = createHaltedShard(10);
    long issuedNs = early.lane.getNowNs() + 1;

    for (ScriptedShard script : List.of(early, late)) {
      script.advanceTime(10);
      script.shard.setHalted(
          script.createRequester(),
          ScriptedShard.ADMIN,
          new HaltRequest(1, 0, HaltRequest.Action.OFF_BY_TIME, new Halt(1, 0), issuedNs, ""));
      script.commitLog();
    }

    assertThat(early.takeConfirmedReplies().get(0))
        .hasSameClassAs(late.takeConfirmedReplies().get(0));
  }

  private static ScriptedShard createHaltedShard(int delayMs) {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.advanceTime(delayMs);
    assertHaltsAfterRequest(
        script, createHaltRequest(HaltRequest.Action.ON_WITH_ID, 7), new Halt(1, 7));
    return script;
  }

  private static HaltRequest createHaltRequest(HaltRequest.Action action, long id) {
    return new HaltRequest(1, 0, action, new Halt(1, id), 0, "");
  }

  private static void assertHaltsAfterRequest(
      ScriptedShard script, HaltRequest request, Halt... expectedHalts) {
    script.shard.setHalted(script.createRequester(), ScriptedShard.ADMIN, request);
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    assertThat(script.takeMessages(CLIENT))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("assignedHaltId")
        .containsOnly(new HaltReply(request.requestId(), List.of(expectedHalts), List.of()));
  }

  @Test
  void killSwitchSurvivesALeaderChange() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.shard.setHalted(
        script.createRequester(),
        ScriptedShard.ADMIN,
        new HaltRequest(1, 0, HaltRequest.Action.ON, new Halt(1, 0), 0, ""));
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    assertThat(script.takeMessages(CLIENT))
        .containsExactly(new HaltReply(1, List.of(new Halt(1, 1)), List.of(), 1));

    script.electLeader();
    script.submitGroup(createGroup(1, "a"));
    script.submitGroup(createGroup(2, "a"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.HALTED);
  }

  private static AccountLimits createLimits(
      int account, long maxQuantity, String maxNotional, long maxRate) {
    return new AccountLimits(
        new AccountRange(account, account),
        BigDecimal.valueOf(maxQuantity),
        Map.of("USD", new BigDecimal(maxNotional)),
        null,
        maxRate);
  }
}
