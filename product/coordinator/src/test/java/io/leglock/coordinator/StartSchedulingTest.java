package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which groups start, wait or are refused when a resource is short. */
class StartSchedulingTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();
  private int groupCount;

  @Test
  void groupWaitsThroughALogStall() {
    submitGroups(1, 1);
    advanceWithHeartbeats(100);
    submitGroups(2, 1);
    assertThat(takeStartedAccounts()).containsExactly(1);

    advanceWithHeartbeats(10);
    assertThat(takeStartedAccounts()).containsExactly(2);
    assertThat(script.takeErrorCodes()).isEmpty();
  }

  @Test
  void noGroupWaitsForAUniformlySlowLog() {
    for (int entry = 0; entry < 10; entry++) {
      takeStartedAccounts();
      submitGroups(1, 1);
      advanceWithHeartbeats(100);
    }
    submitGroups(2, 1);
    assertThat(takeStartedAccounts()).contains(2);
  }

  @Test
  void backlogStartsNewestFirstAndAfterNewGroups() {
    setWindowLimit(1);
    submitGroups(1, 1);
    submitGroups(2, 1);
    setWindowLimit(500);
    submitGroups(3, 1);
    advanceWithHeartbeats(10);
    assertThat(takeStartedAccounts()).containsExactly(3, 2, 1);
  }

  @Test
  void refusalOfAWaitingCallLeavesAnotherCallOfTheIdWaiting() {
    Grant grant = new Grant(ScriptedShard.SUBMITTER.tokenName(), List.of(AccountRange.ALL), false);
    script.lane.setPolicy(new AccessPolicy(Map.of("hash", grant), List.of()));
    setWindowLimit(1);
    Group group = createGroup(1, "a");
    script.submitGroup(group);
    for (boolean needsOutcome : List.of(false, true)) {
      script.shard.submitGroup(
          script.createRequester(),
          SubmitView.of(
              new Submit(1, group, Long.MAX_VALUE, needsOutcome, new Submitter("new", 8))));
    }

    script.lane.setPolicy(new AccessPolicy(Map.of(), List.of()));
    setWindowLimit(500);
    advanceWithHeartbeats(10);

    assertThat(takeStartedAccounts()).containsExactly(1);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.FORBIDDEN);
  }

  @Test
  void waitingGroupOfARevokedTokenNeverStarts() {
    Grant grant = new Grant(ScriptedShard.SUBMITTER.tokenName(), List.of(AccountRange.ALL), false);
    script.lane.setPolicy(new AccessPolicy(Map.of("hash", grant), List.of()));
    setWindowLimit(1);
    submitGroups(1, 1);

    script.lane.setPolicy(new AccessPolicy(Map.of(), List.of()));
    setWindowLimit(500);
    advanceWithHeartbeats(10);

    assertThat(takeStartedAccounts()).isEmpty();
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.FORBIDDEN);
  }

  @Test
  void groupThatGetsNoBudgetIsRefusedAtItsTimeoutAndCounted() {
    setWindowLimit(1);
    submitGroups(1, 1);
    advanceIdleShard(990);
    assertThat(script.takeErrorCodes()).isEmpty();

    advanceIdleShard(30);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.OVERLOADED);
    assertThat(getRefusalCount("OVERLOADED", "VENUE_NO_BUDGET")).isOne();
  }

  @Test
  void retryOfAQueuedGroupIsRefusedWithIt() {
    setWindowLimit(1);
    Group group = ScriptedShard.createGroup(1, "queued");
    long deadlineNs = script.lane.nowNs + 1_000 * ScriptedShard.MILLISECOND_NS;
    script.submitGroup(group);
    script.shard.submitGroup(
        script.createRequester(),
        SubmitView.of(new Submit(1, group, deadlineNs, true, ScriptedShard.SUBMITTER)));
    advanceIdleShard(1_020);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.OVERLOADED, ErrorCode.OVERLOADED);
  }

  @Test
  void deposedLeaderRedirectsItsBacklogAndCountsNewGroupsAsNoQuorum() {
    setWindowLimit(1);
    submitGroups(1, 1);
    script.shard.lifecycle.onLeadershipLost();
    assertThat(script.takeMessages(ScriptedShard.CLIENT)).containsExactly(new Redirect(1, 0, -1));

    submitGroups(1, 1);
    assertThat(getRefusalCount("NO_QUORUM", "NO_QUORUM")).isOne();
  }

  @Test
  void lastingOverloadRefusesAtOnceUntilItEnds() {
    setWindowLimit(1);
    for (int index = 0; index < 12; index++) {
      advanceIdleShard(100);
      script.discardMessages();
      submitGroups(index, 30);
    }
    assertThat(script.takeErrorCodes()).hasSize(30).containsOnly(ErrorCode.OVERLOADED);

    advanceIdleShard(1_010);
    script.discardMessages();
    submitGroups(1, 300);
    assertThat(script.takeErrorCodes()).isEmpty();
  }

  @Test
  void groupWaitsForABusyVenueThatHasStoppedAnswering() {
    submitGroups(1, 16);
    takeStartedAccounts();
    script.advanceTime(6);
    submitGroups(2, 1);
    assertThat(takeStartedAccounts()).isEmpty();

    List.of(0, 1).forEach(venue -> script.receiveYesVote(venue, 0));
    script.advanceTime(1);
    assertThat(takeStartedAccounts()).containsExactly(2);
  }

  @Test
  void lateVenueDelaysOnlyItsOwnGroupsAndThenHasThemRefused() {
    submitGroups(1, 4);
    takeStartedAccounts();
    script.receiveYesVote(0, 0);
    script.advanceTime(50);
    takeStartedAccounts();
    script.discardMessages();

    submitGroups(2, 1);
    Group group = createGroup(3, "other-venues");
    script.submitGroup(
        new Group(group.id(), List.of(group.legs().get(0), new Leg(2, 1, Side.BUY, 10, 10_025))));
    assertThat(takeStartedAccounts()).containsExactly(3);
    assertThat(script.takeErrorCodes()).isEmpty();

    script.advanceTime(260);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.VENUE_UNAVAILABLE);
    script.answerLogons();
    submitGroups(2, 1);
    assertThat(takeStartedAccounts()).containsExactly(2);
  }

  @Test
  void backlogDrainsSlowlyWhileAVenueReportsAStandingDelay() {
    submitGroups(1, 1);
    takeStartedAccounts();
    advanceIdleShard(1_000);
    setWindowLimit(1);
    submitGroups(2, 100);
    setWindowLimit(500);
    script.receiveFrom(0, new Vote(0, 0, null, List.of(ScriptedShard.createFill(0)), 35));
    advanceWithHeartbeats(10);
    assertThat(takeStartedAccounts()).hasSizeBetween(1, 20);
    // Without the delay, all 100 groups start in this interval.
    advanceWithHeartbeats(25);
    assertThat(takeStartedAccounts()).hasSizeBetween(30, 60);
    advanceIdleShard(55);
    assertThat(takeStartedAccounts()).hasSizeGreaterThanOrEqualTo(40);
  }

  @Test
  void floodingAccountLeavesBudgetToTheOthers() {
    script.shard.onVenueDisconnect(1);
    submitGroups(1, 100);
    submitGroups(2, 1);
    advanceIdleShard(10);

    submitGroups(1, 300);
    submitGroups(2, 20);
    assertThat(takeStartedAccounts()).contains(1).filteredOn(account -> account == 2).hasSize(20);
  }

  @Test
  void abortsForLackOfLiquidityCauseNoRefusal() {
    submitGroups(1, 100);
    submitGroups(2, 1);
    takeStartedAccounts();
    for (int sequence = 0; sequence < 100; sequence++) {
      script.receiveFrom(
          1, new Vote(0, sequence, new AbortReason(AbortCode.NO_LIQUIDITY, 1, 1), List.of()));
    }
    advanceIdleShard(100);
    takeStartedAccounts();

    submitGroups(1, 10);
    assertThat(takeStartedAccounts()).hasSize(10);
  }

  private long getRefusalCount(String reason, String cause) {
    return script
        .lane
        .getMetrics()
        .getCounter("groups_refused", "reason", reason, "cause", cause)
        .get();
  }

  private void submitGroups(int account, int count) {
    for (int index = 0; index < count; index++) {
      script.submitGroup(createGroup(account, "group-" + groupCount++));
    }
  }

  private void setWindowLimit(int windowLimit) {
    script.windowLimit = windowLimit;
    script.answerLogons();
  }

  private void advanceWithHeartbeats(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
      script.advanceTime(1);
      script.answerLogons();
    }
  }

  private void advanceIdleShard(int durationMs) {
    script.commitLog();
    advanceWithHeartbeats(durationMs);
  }

  private List<Integer> takeStartedAccounts() {
    script.commitLog();
    return script.takeVenueMessages(0).stream()
        .filter(Reserve.class::isInstance)
        .map(message -> ((Reserve) message).order().id().account())
        .toList();
  }
}
