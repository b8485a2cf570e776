package io.leglock.participant;

import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static io.leglock.participant.ledger.LockEvent.EXPIRED;
import static io.leglock.participant.ledger.LockEvent.IN_DOUBT;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BallotTest extends GroupScript {
  @Test
  void keepsTheLockAndRaisesTheAlarmWhileIsolated() {
    venue.requestVote(GROUP, 0, 1);
    assertThat(advanceMs(ScriptedVenue.TTL_MS)).containsExactly(INQUIRY);
    advanceMs(60_000);
    assertThat(venue.liquidity.heldCount).isEqualTo(1);
    assertThat(venue.metrics.getGauge("overdue_locks")).hasValue(1);
    assertThat(venue.metrics.getGauge("oldest_in_doubt_ms")).hasValue(60_000);
    assertThat(venue.advanceMs(410))
        .extracting(ScriptedVenue.SentMessage::receiver)
        .contains(PEER, LEADER, Address.ofCoordinator(1, 0), Address.ofCoordinator(2, 0));

    assertThat(venue.deliver(PEER, ABORTED)).isEmpty();
    advanceMs(10);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXPIRED);
    assertThat(venue.metrics.getGauge("overdue_locks")).hasValue(0);
  }

  @Test
  void relaysThroughThePlacedReplicasAfterALogonWithOtherMembers() {
    venue.deliver(LEADER, new Logon(0, 1, 0, 0, List.of(), List.of(), List.of(0, 3, 4), 0));
    venue.requestVote(GROUP, 0, 1);
    assertThat(venue.advanceMs(1_000))
        .extracting(ScriptedVenue.SentMessage::receiver)
        .contains(Address.ofCoordinator(1, 0), Address.ofCoordinator(3, 0));
  }

  @Test
  void executesAfterAnInquiryBecauseItPromisesNothing() {
    venue.requestVote(GROUP, 0, 1);
    advanceMs(ScriptedVenue.TTL_MS + 20);
    assertThat(venue.deliver(LEADER, CONFIRM)).containsExactly(COMMITTED);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXECUTED);
    assertThat(venue.metrics.getCounter("late_execution_micros")).hasValue(20_000);
  }

  @Test
  void refusesConfirmAndLowerBallotsAfterAPromise() {
    venue.requestVote(GROUP, 0, 1);
    BallotReply promise = createReply(Acceptor.INITIAL.promise(PEER_BALLOT));
    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(promise);
    assertThat(venue.deliver(LEADER, CONFIRM)).containsExactly(promise);
    assertThat(venue.deliver(PEER, new Accept(0, GROUP, new Ballot(2, 1, 42), Verdict.ABORT)))
        .containsExactly(promise);
    assertThat(venue.liquidity.executedCount).isZero();
  }

  @Test
  void commitsWithTheShardAloneWhenPeersAreDown() {
    venue.requestVote(GROUP, 0, 1, 2);
    Ballot ballot = awaitPrepare();
    BallotReply promise = createReply(Acceptor.COMMIT_DECIDED.promise(ballot));
    assertThat(venue.deliver(LEADER, promise))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.COMMIT));
    assertThat(venue.deliver(LEADER, promise)).isEmpty();
    assertThat(venue.deliver(LEADER, createReply(Acceptor.INITIAL.accept(ballot, Verdict.COMMIT))))
        .containsExactly(COMMITTED);
  }

  @Test
  void abortsWithoutTheShardOnlyWhenEveryPeerAgrees() {
    Address secondPeer = Address.ofVenue(2);
    venue.requestVote(GROUP, 0, 1, 2);
    Ballot ballot = awaitPrepare();
    BallotReply promise = createReply(Acceptor.INITIAL.promise(ballot));
    assertThat(venue.deliver(PEER, promise)).isEmpty();
    assertThat(venue.deliver(PEER, promise)).isEmpty();
    assertThat(venue.deliver(Address.ofVenue(3), promise)).isEmpty();
    assertThat(venue.deliver(secondPeer, promise))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.ABORT));
    BallotReply accepted = createReply(Acceptor.INITIAL.accept(ballot, Verdict.ABORT));
    assertThat(venue.deliver(PEER, accepted)).isEmpty();
    assertThat(venue.deliver(secondPeer, accepted)).containsExactly(ABORTED);
  }

  @Test
  void endsTheLockOnAnAcceptThatCompletesTheQuorumOfTwoVenues() {
    venue.requestVote(GROUP, 0, 1);
    assertThat(venue.deliver(PEER, new Accept(0, GROUP, PEER_BALLOT, Verdict.ABORT, true)))
        .containsExactly(ABORTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"third venue", "owner has not accepted", "restart", "higher promise"})
  void keepsTheLockOnAnAcceptThatCompletesNoQuorum(String cause) {
    venue.requestVote(
        GROUP, cause.equals("third venue") ? new Integer[] {0, 1, 2} : new Integer[] {0, 1});
    if (cause.equals("restart")) {
      venue.restart(venue.log.crash());
      venue.completeReplay(GROUP + 1);
    } else if (cause.equals("higher promise")) {
      venue.deliver(PEER, new Prepare(0, GROUP, new Ballot(4, 1, 42)));
    }
    boolean hasOwnerAccepted = !cause.equals("owner has not accepted");
    venue.deliver(PEER, new Accept(0, GROUP, PEER_BALLOT, Verdict.ABORT, hasOwnerAccepted));
    assertThat(venue.liquidity.heldCount).isEqualTo(1);
  }

  @Test
  void claimsNoAcceptanceAfterARestartOrAHigherPromise() {
    venue.requestVote(GROUP, 0, 1);
    Ballot ballot = awaitPrepare();
    venue.participant.onMessage(PEER, PEER_PREPARE, venue.nowNs);
    assertThat(venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED.promise(ballot))))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.COMMIT, false));

    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 1);
    venue.deliver(PEER, createReply(Acceptor.INITIAL));
    assertThat(awaitPrepare()).isEqualTo(Ballot.ZERO);
    assertThat(awaitPrepare()).isEqualTo(Ballot.ZERO);
    venue.deliver(PEER, createReply(Acceptor.INITIAL));
    ballot = ((Prepare) venue.deliver(LEADER, createReply(Acceptor.INITIAL)).get(0)).ballot();
    venue.deliver(PEER, createReply(Acceptor.INITIAL.promise(ballot)));
    assertThat(venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED.promise(ballot))))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.COMMIT, false));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsPrepareButNotAcceptBeforeItsPromiseIsSynced(boolean hasThirdVenue) {
    venue.requestVote(GROUP, hasThirdVenue ? new Integer[] {0, 1, 2} : new Integer[] {0, 1});
    List<ScriptedVenue.SentMessage> messages = new ArrayList<>();
    for (int elapsedMs = 0; elapsedMs < 220; elapsedMs++) {
      venue.nowNs += ScriptedVenue.NS_PER_MS;
      messages.addAll(venue.pollWithoutSync());
    }
    List<Message> requests = ScriptedVenue.selectMessages(messages, PEER);
    assertThat(requests).singleElement().isInstanceOf(Prepare.class);

    Ballot ballot = ((Prepare) requests.get(0)).ballot();
    venue.participant.onMessage(LEADER, createReply(Acceptor.INITIAL.promise(ballot)), venue.nowNs);
    assertThat(ScriptedVenue.selectMessages(venue.pollWithoutSync(), PEER)).isEmpty();
  }

  @Test
  void claimsItsAcceptanceOnlyAfterItsSync() {
    venue.requestVote(GROUP, 0, 1);
    Ballot ballot = awaitPrepare();
    venue.participant.onMessage(PEER, createReply(Acceptor.INITIAL.promise(ballot)), venue.nowNs);
    assertThat(ScriptedVenue.selectMessages(venue.pollWithoutSync(), PEER)).isEmpty();
    assertThat(ScriptedVenue.selectMessages(venue.pollAndSync(), PEER))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.ABORT, true));
  }

  @Test
  void repeatsAPhaseThatTheShardHasAnsweredOnceASecond() {
    venue.requestVote(GROUP, 0, 1);
    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 1);
    venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED.promise(awaitPrepare())));
    assertThat(advanceMs(10_000)).hasSizeBetween(7, 10);
  }

  @Test
  void waitsForAPeersBacklogOnlyUntilTheShardAnswers() {
    venue.requestVote(GROUP, 1, 0);
    List<Message> requests = new ArrayList<>();
    for (long backlogMs = 1; backlogMs < 1_500; backlogMs += 100) {
      venue.deliver(PEER, new PeerHeartbeat(0, false, 500, backlogMs * ScriptedVenue.NS_PER_MS));
      requests.addAll(advanceMs(100));
    }
    assertThat(requests).containsOnly(INQUIRY, new Prepare(0, GROUP, Ballot.ZERO));
    venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED));
    assertThat(((Prepare) advanceMs(10).get(0)).ballot()).isGreaterThan(Ballot.ZERO);
  }

  @Test
  void reportsAnAdoptedOutcomeToThePeersThatWaitForItsBallot() {
    venue.requestVote(GROUP, 0, 1, 2);
    awaitPrepare();
    venue.participant.onMessage(Address.ofVenue(2), COMMITTED, venue.nowNs);
    assertThat(venue.pollWithoutSync()).isEmpty();
    assertThat(ScriptedVenue.selectMessages(venue.pollAndSync(), PEER)).containsExactly(COMMITTED);
  }

  @Test
  void leavesAFullPeerSessionToThePeersOwnQuestions() {
    venue.deliver(PEER, new PeerHeartbeat(0, /* isReply= */ false, /* windowLimit= */ 1));
    for (long sequence = GROUP; sequence < GROUP + 10; sequence++) {
      venue.requestVote(sequence, 0, 1, 2);
    }
    venue.advanceMs(210);
    for (long sequence = GROUP; sequence < GROUP + 10; sequence++) {
      venue.deliver(Address.ofVenue(2), new Resolved(0, sequence, Verdict.ABORT, 0));
    }
    venue.deliver(PEER, new Prepare(0, GROUP + 9, Ballot.ZERO));
    venue.deliver(PEER, new PeerHeartbeat(venue.nowNs, /* isReply= */ true, /* windowLimit= */ 1));
    assertThat(ScriptedVenue.selectMessages(venue.advanceMs(400), PEER))
        .containsExactly(new Resolved(0, GROUP + 9, Verdict.ABORT, 0));
  }

  @Test
  void proposesTheValueOfTheHighestAcceptedBallot() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(PEER, new Accept(0, GROUP, PEER_BALLOT, Verdict.ABORT));
    Ballot ballot = answerProbe(Acceptor.COMMIT_DECIDED);
    assertThat(ballot).isGreaterThan(PEER_BALLOT);
    assertThat(venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED.promise(ballot))))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.ABORT, true));
  }

  @Test
  void retransmitsItsBallotUntilAHigherOnePreemptsIt() {
    venue.requestVote(GROUP, 0, 1);
    Ballot ballot = awaitPrepare();
    assertThat(awaitPrepare()).isEqualTo(ballot);
    venue.deliver(PEER, createReply(Acceptor.INITIAL.promise(PEER_BALLOT)));
    Ballot latestBallot = new Ballot(20, 1, 42);
    assertThat(answerProbe(Acceptor.COMMIT_DECIDED.promise(latestBallot)))
        .isGreaterThan(latestBallot);
  }

  @Test
  void preemptsNoBallotWhileItCannotReachAQuorum() {
    venue.requestVote(GROUP, 0, 1, 2);
    venue.deliver(PEER, PEER_PREPARE);
    for (int probeCount = 0; probeCount < 5; probeCount++) {
      assertThat(awaitPrepare()).isEqualTo(Ballot.ZERO);
      assertThat(venue.deliver(PEER, createReply(Acceptor.INITIAL.promise(PEER_BALLOT)))).isEmpty();
    }
  }

  @Test
  void startsABallotWithinOneBackoffOfManyPreemptions() {
    venue.requestVote(GROUP, 0, 1);
    awaitPrepare();
    for (int preemptionCount = 1; preemptionCount <= 8; preemptionCount++) {
      BallotReply reply =
          createReply(Acceptor.COMMIT_DECIDED.promise(new Ballot(10 * preemptionCount, 1, 42)));
      venue.deliver(LEADER, reply);
      assertThat(advanceMs(810)).containsOnly(new Prepare(0, GROUP, Ballot.ZERO));
      int roundCount = 1;
      while (((Prepare) venue.deliver(LEADER, reply).get(0)).ballot().equals(Ballot.ZERO)) {
        roundCount++;
      }
      assertThat(roundCount > 1).isEqualTo(preemptionCount >= 3);
    }
  }

  /** Answers the probe after a backoff as the shard, and returns the ballot that then starts. */
  private Ballot answerProbe(Acceptor shardState) {
    assertThat(awaitPrepare()).as("the outcome query during the backoff").isEqualTo(Ballot.ZERO);
    assertThat(awaitPrepare()).isEqualTo(Ballot.ZERO);
    return ((Prepare) venue.deliver(LEADER, createReply(shardState)).get(0)).ballot();
  }

  @Test
  void awaitsTheInquiryWhileAMajorityMayElectALeader() {
    venue.requestVote(GROUP, 0, 1);
    venue.participant.onDisconnect(LEADER, venue.nowNs);
    assertThat(ScriptedVenue.selectMessages(venue.advanceMs(ScriptedVenue.TTL_MS + 140), PEER))
        .isEmpty();
    assertThat(ScriptedVenue.selectMessages(venue.advanceMs(30), PEER))
        .hasAtLeastOneElementOfType(Prepare.class);
  }

  @Test
  void startsABallotAtTheTtlWhenAMajorityIsUnreachable() {
    venue.requestVote(GROUP, 0, 1);
    venue.participant.onDisconnect(LEADER, venue.nowNs);
    venue.participant.onDisconnect(Address.ofCoordinator(1, 0), venue.nowNs);
    assertThat(advanceMs(ScriptedVenue.TTL_MS - 1)).isEmpty();
    assertThat(ScriptedVenue.selectMessages(venue.advanceMs(11), PEER))
        .hasAtLeastOneElementOfType(Prepare.class);
  }

  @Test
  void sendsOnlyRetransmissionsToUnreachableReplicas() {
    Address deadFollower = Address.ofCoordinator(1, 0);
    venue.requestVote(GROUP, 0, 1);
    venue.participant.onDisconnect(LEADER, venue.nowNs);
    venue.participant.onDisconnect(deadFollower, venue.nowNs);
    assertThat(venue.advanceMs(200))
        .extracting(ScriptedVenue.SentMessage::receiver)
        .containsOnly(PEER, Address.ofCoordinator(2, 0));
    assertThat(venue.advanceMs(300))
        .extracting(ScriptedVenue.SentMessage::receiver)
        .contains(LEADER, deadFollower);
  }

  @Test
  void awaitsTheInquiryWhenALeaderLogsOnAfterADisconnect() {
    venue.requestVote(GROUP, 0, 1);
    venue.participant.onDisconnect(LEADER, venue.nowNs);
    advanceMs(20);
    venue.sendLogon(0, 0);
    assertThat(advanceMs(150)).containsExactly(INQUIRY);
  }

  @Test
  void repeatsTheInquiryToANewLeaderBeforeItStartsABallot() {
    venue.requestVote(GROUP, 0, 1);
    assertThat(advanceMs(180)).containsExactly(INQUIRY);

    venue.deliver(LEADER, new Logon(0, 2, 0, 0, List.of(), List.of(), ScriptedVenue.NODES, 0));

    assertThat(advanceMs(150)).containsExactly(INQUIRY);
    assertThat(venue.deliver(LEADER, CONFIRM)).containsExactly(COMMITTED);
  }

  @Test
  void postponesABallotForOnlyOneNewLeader() {
    venue.requestVote(GROUP, 0, 1);
    advanceMs(180);
    venue.deliver(LEADER, new Logon(0, 2, 0, 0, List.of(), List.of(), ScriptedVenue.NODES, 0));
    advanceMs(150);

    venue.deliver(LEADER, new Logon(0, 3, 0, 0, List.of(), List.of(), ScriptedVenue.NODES, 0));

    assertThat(advanceMs(10)).singleElement().isInstanceOf(Prepare.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 55})
  void letsConfirmArriveAfterItsOwnPause(int pauseStartMs) {
    venue.requestVote(GROUP, 0);
    advanceMs(pauseStartMs);
    venue.nowNs += 200 * ScriptedVenue.NS_PER_MS;
    advanceMs(40);
    assertThat(venue.deliver(LEADER, CONFIRM)).containsExactly(COMMITTED);
  }
}
