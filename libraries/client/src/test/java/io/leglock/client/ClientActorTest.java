package io.leglock.client;

import static io.leglock.client.ClientFixture.MILLISECOND_NS;
import static io.leglock.client.ClientFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.ClientFixture.Attempt;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.LeaderNotice;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientActorTest {
  private static final Group GROUP = createGroup("basket-1");

  private final ClientFixture fixture =
      new ClientFixture(ClientSettings.of("token").withMaxInFlight(500));

  @Test
  void followsARedirectAndRemembersTheLeader() {
    fixture.redirectAttempt(submitAndWait(), 2);
    Attempt retry = fixture.attempts.remove();
    fixture.commitAttempt(retry);

    assertThat(retry.node()).isEqualTo(2);
    assertThat(fixture.results)
        .containsExactly(
            new GroupResult(
                GROUP.id(),
                GroupStatus.COMMITTED,
                GROUP,
                ClientFixture.createOutcome(retry),
                null,
                "",
                false,
                false));
    assertThat(submitAndWait().node()).isEqualTo(2);
  }

  @Test
  void findsALeaderOutsideThePlacementWhileEveryPlacedNodeIsSilent() {
    fixture.topology = ClientFixture.createTopology(1, List.of(2));
    fixture.silentNodes.add(2);
    fixture.submitGroup(GROUP);
    fixture.advanceTime(900);
    assertThat(fixture.contactedNodes).contains(3);

    fixture.deliverMessage(3, new LeaderNotice(0, 1));
    assertThat(fixture.waitForAttempt().node()).isEqualTo(3);
    assertThat(fixture.waitForAttempt().node()).as("the retry after a timeout").isEqualTo(3);
  }

  @Test
  void reportsWhetherALeaderLookedUpARefusedId() {
    fixture.answerAttempt(submitAndWait(), id -> new Rejection(id, ErrorCode.HALTED, "", true));
    fixture.rejectAttempt(submitAndWait(), ErrorCode.HALTED);
    fixture.results.forEach(result -> assertThat(result.status()).isEqualTo(GroupStatus.REFUSED));
    assertThat(fixture.results).extracting(GroupResult::lookedUp).containsExactly(true, false);
  }

  @Test
  void neverRefusesAnIdWhoseOutcomeANodeWithoutAQuorumHas() {
    fixture.answerAttempt(submitAndWait(), id -> new Redirect(id, 0, -1, true));
    for (int elapsedMs = 0; fixture.results.isEmpty() && elapsedMs < 60_000; elapsedMs++) {
      fixture.advanceTime(1);
      while (!fixture.attempts.isEmpty()) {
        fixture.redirectAttempt(fixture.attempts.remove(), -1);
      }
    }
    assertThat(fixture.listStatuses()).containsExactly(GroupStatus.UNKNOWN);
  }

  @Test
  void aResubmissionWaitsForItsLookupWhileTheLeadersLinkIsSlow() {
    fixture.commitAttempt(submitAndWait());
    fixture.silentNodes.add(0);
    fixture.disconnectNode(0);
    fixture.submitGroup(GROUP);
    for (int elapsedMs = 0; elapsedMs < 3_000; elapsedMs++) {
      fixture.advanceTime(1);
      while (!fixture.attempts.isEmpty()) {
        fixture.redirectAttempt(fixture.attempts.remove(), 0);
      }
    }
    fixture.silentNodes.clear();
    fixture.commitAttempt(fixture.waitForAttempt());

    assertThat(fixture.listStatuses())
        .containsExactly(GroupStatus.COMMITTED, GroupStatus.COMMITTED);
  }

  @Test
  void marksOnlyTheOutcomeOfAnotherCallAsReplayed() {
    Attempt unanswered = submitAndWait();
    Outcome stored = ClientFixture.createOutcome(unanswered);
    fixture.disconnectNode(unanswered.node());

    fixture.answerAttempt(fixture.waitForAttempt(), id -> new SubmitReply(id, stored));
    fixture.answerAttempt(submitAndWait(), id -> new SubmitReply(id, stored));

    assertThat(fixture.results).extracting(GroupResult::replayed).containsExactly(false, true);
  }

  @Test
  void resendsNothingWhileTheNodeAnswersEarlierRequests() {
    Attempt earlier = submitAndWait();
    submitAndWait();
    fixture.advanceTime(400);
    fixture.commitAttempt(earlier);
    fixture.advanceTime(500);
    assertThat(fixture.attempts).isEmpty();

    fixture.advanceTime(200);
    assertThat(fixture.attempts).hasSize(1);
  }

  @Test
  void keepsALeaderThatAnswersLaterRequests() {
    submitAndWait();
    fixture.advanceTime(400);
    fixture.commitAttempt(submitAndWait());
    fixture.advanceTime(200);
    fixture.submitGroup(GROUP);
    fixture.submitGroup(GROUP);
    assertThat(fixture.attempts).extracting(Attempt::node).containsExactly(0, 0, 0);
  }

  @Test
  void returnsALoadRefusalWithoutRetrying() {
    fixture.rejectAttempt(submitAndWait(), ErrorCode.OVERLOADED);
    assertOnlyResult(GroupStatus.REFUSED, ErrorCode.OVERLOADED);
    fixture.advanceTime(5_000);
    assertThat(fixture.attempts).isEmpty();
  }

  @Test
  void waitsForALeaderUntilTheStartTimeout() {
    long startNs = fixture.nowNs;
    fixture.submitGroup(GROUP);
    int attemptCount = answerUntilResult(attempt -> fixture.redirectAttempt(attempt, -1));

    assertOnlyResult(GroupStatus.REFUSED, ErrorCode.NO_QUORUM);
    assertThat(fixture.nowNs - startNs).isEqualTo(1_000 * MILLISECOND_NS);
    assertThat(attemptCount).isBetween(2, 3);
  }

  @Test
  void aLeaderNoticeEndsTheLongBackoffOfALeaderlessShard() {
    fixture.redirectAttempt(submitAndWait(), -1);
    fixture.advanceTime(150);
    assertThat(fixture.attempts).isEmpty();

    fixture.deliverMessage(2, new LeaderNotice(0, 2));
    fixture.advanceTime(0);

    assertThat(fixture.attempts).extracting(Attempt::node).containsExactly(2);
  }

  @Test
  void refusalsAfterAnUnansweredAttemptEndAsUnknown() {
    long startNs = fixture.nowNs;
    fixture.disconnectNode(submitAndWait().node());
    answerUntilResult(attempt -> fixture.rejectAttempt(attempt, ErrorCode.START_TIMEOUT));

    assertOnlyResult(GroupStatus.UNKNOWN, ErrorCode.UNKNOWN);
    assertThat(fixture.nowNs - startNs).isEqualTo(11_000 * MILLISECOND_NS);
  }

  @Test
  void acceptsTheOutcomeOfAnAttemptThatTimedOut() {
    Attempt first = submitAndWait();
    fixture.rejectAttempt(fixture.waitForAttempt(), ErrorCode.OVERLOADED);
    fixture.commitAttempt(first);
    assertOnlyResult(GroupStatus.COMMITTED, null);
  }

  @Test
  void aLateRedirectCountsAsItsAttemptsAnswer() {
    Attempt first = submitAndWait();
    fixture.deliverMessage(1, new LeaderNotice(0, 2));
    Attempt second = fixture.waitForAttempt();
    fixture.redirectAttempt(first, 1);
    fixture.rejectAttempt(second, ErrorCode.HALTED);
    assertOnlyResult(GroupStatus.REFUSED, ErrorCode.HALTED);
  }

  @Test
  void aLeaderNoticeResendsOpenRequestsInPacedBatches() {
    fixture.advanceTime(10);
    for (int index = 0; index < 2 * Dispatcher.PACED_BATCH_SIZE; index++) {
      fixture.submitGroup(createGroup("basket-" + index));
    }
    fixture.attempts.clear();
    fixture.deliverMessage(2, new LeaderNotice(0, 5));
    fixture.deliverMessage(1, new LeaderNotice(0, 4));

    fixture.advanceTime(0);
    assertThat(fixture.attempts).hasSize(Dispatcher.PACED_BATCH_SIZE);
    fixture.advanceTime(5);
    fixture.deliverMessage(2, new LeaderNotice(0, 5));
    fixture.advanceTime(5);
    assertThat(fixture.attempts)
        .hasSize(2 * Dispatcher.PACED_BATCH_SIZE)
        .allMatch(attempt -> attempt.node() == 2);
  }

  @Test
  void aRetryKeepsItsStartDeadlineOnARestartedNodesClock() {
    long deadlineNs = fixture.nowNs + 1_000 * MILLISECOND_NS;
    Submit first = (Submit) submitAndWait().request();
    assertThat(first.startDeadlineNs() - fixture.nodeOffsetNs)
        .isBetween(deadlineNs - 2 * MILLISECOND_NS, deadlineNs);

    fixture.advanceTime(300);
    fixture.nodeOffsetNs = 0;
    fixture.disconnectNode(0);
    Attempt retry = fixture.waitForAttempt();
    assertThat(retry.node()).isZero();
    assertThat(((Submit) retry.request()).startDeadlineNs())
        .isBetween(deadlineNs - 2 * MILLISECOND_NS, deadlineNs);
  }

  @Test
  void aDelayedFirstWelcomeDoesNotShortenTheStartDeadline() {
    fixture.commitAttempt(submitAndWait());
    fixture.advanceTime(100);
    fixture.disconnectNode(0);
    fixture.nextWelcomeDelayMs = 2_000;
    fixture.advanceTime(0);

    long deadlineNs = fixture.nowNs + 1_000 * MILLISECOND_NS;
    Attempt attempt = submitAndWait();

    assertThat(((Submit) attempt.request()).startDeadlineNs() - fixture.nodeOffsetNs)
        .isBetween(deadlineNs - 10 * MILLISECOND_NS, deadlineNs);
  }

  @Test
  void anInvalidGroupIsNeverSent() {
    fixture.submitGroup(
        new Group(GROUP.id(), List.of(GROUP.legs().get(0), new Leg(7, 1, Side.BUY, 1, 1))));
    fixture.advanceTime(10);
    assertOnlyResult(GroupStatus.REJECTED, ErrorCode.INVALID);
    assertThat(fixture.results.get(0).detail()).startsWith("legs[1].venue \"V07\"");
    assertThat(fixture.attempts).isEmpty();
  }

  @Test
  void aRevokedTokenIsRejectedOnceHelloConfirmsIt() {
    fixture.advanceTime(10);
    fixture.isTokenValid = false;
    fixture.submitGroup(GROUP);
    answerUntilResult(attempt -> fixture.rejectAttempt(attempt, ErrorCode.UNAUTHENTICATED));
    assertOnlyResult(GroupStatus.REJECTED, ErrorCode.UNAUTHENTICATED);
  }

  @Test
  void refusesPastTheInFlightLimit() {
    IntStream.rangeClosed(0, 500).forEach(unused -> fixture.submitGroup(GROUP));
    assertOnlyResult(GroupStatus.REFUSED, ErrorCode.OVERLOADED);
  }

  @Test
  void runsTheTimersOfALargeBacklogOverSeveralPolls() {
    ClientFixture large = new ClientFixture(ClientSettings.of("token"));
    large.silentNodes.add(0);
    IntStream.rangeClosed(0, Dispatcher.MAX_TIMERS_PER_POLL)
        .forEach(unused -> large.submitGroup(GROUP));
    long laterNs = large.nowNs + 600_000 * MILLISECOND_NS;

    assertThat(large.client.poll(laterNs)).isLessThanOrEqualTo(laterNs);
    assertThat(large.results).hasSize(Dispatcher.MAX_TIMERS_PER_POLL);
    large.client.poll(laterNs);
    assertThat(large.client.getOpenRequestCount()).isZero();
  }

  @Test
  void anUnreachableClusterRefusesSubmissionsAndLeavesStatusUnknown() {
    fixture.silentNodes.add(0);
    fixture.submitGroup(GROUP);
    fixture.queryStatus(GROUP, ClientActor.ANY_NODE);
    fixture.advanceTime(10_000);
    assertThat(fixture.listStatuses()).containsExactly(GroupStatus.REFUSED, GroupStatus.UNKNOWN);
  }

  @Test
  void avoidsANodeThatStoppedAnswering() {
    fixture.advanceTime(10);
    fixture.silentNodes.add(0);
    fixture.advanceTime(5_000);
    assertThat(submitAndWait().node()).isNotZero();
  }

  @Test
  void followsAShardToNewNodes() {
    fixture.advanceTime(10);
    fixture.topology = ClientFixture.createTopology(2, List.of(3));
    fixture.advanceTime(5_000);
    fixture.redirectAttempt(submitAndWait(), -1);
    assertThat(fixture.waitForAttempt().node()).isEqualTo(3);
  }

  @Test
  void aPinnedReadStaysAtItsNodeUntilRedirected() {
    fixture.queryStatus(GROUP, 2);
    assertThat(fixture.waitForAttempt().node()).isEqualTo(2);
    fixture.deliverMessage(1, new LeaderNotice(0, 2));
    Attempt retry = fixture.waitForAttempt();
    assertThat(retry.node()).isEqualTo(2);
    fixture.redirectAttempt(retry, 1);
    Attempt redirected = fixture.waitForAttempt();
    assertThat(redirected.node()).isEqualTo(1);
    fixture.rejectAttempt(redirected, ErrorCode.NOT_FOUND);
    assertOnlyResult(GroupStatus.NOT_FOUND, ErrorCode.NOT_FOUND);
  }

  @Test
  void aPendingReplyOvertakenByTheOutcomeIsNotReported() {
    Attempt submission = submitAndWait();
    fixture.queryStatus(GROUP, 1);
    fixture.answerAttempt(fixture.waitForAttempt(), id -> new StatusReply(id, GROUP, null));
    fixture.queryStatus(GROUP, 1);
    fixture.commitAttempt(submission);
    fixture.answerAttempt(fixture.waitForAttempt(), id -> new StatusReply(id, GROUP, null));
    assertThat(fixture.listStatuses())
        .containsExactly(GroupStatus.PENDING, GroupStatus.COMMITTED, GroupStatus.COMMITTED);
  }

  private Attempt submitAndWait() {
    fixture.submitGroup(GROUP);
    return fixture.waitForAttempt();
  }

  private int answerUntilResult(Consumer<Attempt> responder) {
    int attemptCount = 0;
    for (int elapsedMs = 0; fixture.results.isEmpty() && elapsedMs < 20_000; elapsedMs++) {
      fixture.advanceTime(1);
      for (; !fixture.attempts.isEmpty(); attemptCount++) {
        responder.accept(fixture.attempts.remove());
      }
    }
    return attemptCount;
  }

  private void assertOnlyResult(GroupStatus expectedStatus, ErrorCode expectedCode) {
    assertThat(fixture.listStatuses()).containsExactly(expectedStatus);
    assertThat(fixture.results.get(0).errorCode()).isEqualTo(expectedCode);
  }
}
