package io.leglock.participant;

import static io.leglock.participant.ledger.LockEvent.EXECUTED;
import static io.leglock.participant.ledger.LockEvent.EXPIRED;
import static io.leglock.participant.ledger.LockEvent.IN_DOUBT;
import static io.leglock.participant.ledger.LockEvent.RESERVED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;

class RestartTest extends GroupScript {
  private void restartWithOpenLock(Integer... venues) {
    venue.requestVote(GROUP, venues);
    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 1);
  }

  @Test
  void restoresItsLockAndPromiseButIgnoresConfirm() {
    restartWithOpenLock(0, 1);
    assertThat(venue.deliver(LEADER, CONFIRM))
        .containsExactly(createRestartedReply(Acceptor.INITIAL));
    venue.deliver(PEER, PEER_PREPARE);
    venue.restart(venue.log.crash());
    venue.restart(venue.log.crash());
    assertThat(venue.deliver(LEADER, CONFIRM))
        .containsExactly(createRestartedReply(Acceptor.INITIAL.promise(PEER_BALLOT)));
    assertThat(venue.liquidity.heldCount).isEqualTo(1);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT);
  }

  @Test
  void reportsTheExecutionOfAGroupThatARestoredShardListsAsUndecided() {
    Logon logon = new Logon(0, 2, 0, 0, List.of(), List.of(GROUP), ScriptedVenue.NODES, 0);
    venue.requestVote(GROUP, 0, 1);
    assertThat(venue.participant.getProgress(logon).watermark()).isZero();
    venue.deliver(LEADER, CONFIRM);
    venue.restart(venue.log.crash());
    assertThat(venue.participant.getProgress(logon).watermark()).isEqualTo(GROUP + 1);
  }

  @Test
  void countsItselfOnlyInTheFullSet() {
    restartWithOpenLock(0, 1);
    Ballot ballot = awaitPrepare();
    assertThat(venue.deliver(LEADER, createReply(Acceptor.COMMIT_DECIDED.promise(ballot))))
        .isEmpty();
    assertThat(venue.deliver(PEER, createRestartedReply(Acceptor.INITIAL.promise(ballot))))
        .containsExactly(new Accept(0, GROUP, ballot, Verdict.COMMIT));
    Acceptor accepted = Acceptor.INITIAL.accept(ballot, Verdict.COMMIT);
    assertThat(venue.deliver(PEER, createRestartedReply(accepted))).isEmpty();
    assertThat(venue.deliver(LEADER, createReply(accepted))).containsExactly(COMMITTED);
  }

  @Test
  void sendsTheShardOnlyReplayRequestsAndRunsNoBallotBeforeTheFirstPage() {
    venue.requestVote(GROUP, 0, 1);
    venue.restart(venue.log.crash());
    List<ScriptedVenue.SentMessage> messages = venue.advanceMs(3000);
    assertThat(ScriptedVenue.selectMessages(messages, LEADER))
        .containsOnly(venue.lastReplayRequest);
    assertThat(ScriptedVenue.selectMessages(messages, PEER))
        .hasSize(3)
        .containsOnly(new Prepare(0, GROUP, Ballot.ZERO));
    venue.sendLogon(0, 0);
    venue.completeReplay(GROUP + 1);
    assertThat(advanceMs(100)).containsExactly(INQUIRY);
  }

  @Test
  void neitherVotesYesNorWritesATombstoneBelowTheBoundary() {
    venue.requestVote(GROUP, 0, 1);
    venue.restart(new MemoryLog());
    assertThat(venue.participant.isAccepting(0)).isFalse();
    assertThat(venue.deliver(PEER, PEER_PREPARE)).isEmpty();
    venue.completeReplay(GROUP + 1);
    assertThat(venue.requestVote(GROUP, 0, 1)).isEqualTo(AbortCode.VENUE_RECOVERING);
    assertThat(venue.deliver(PEER, PEER_PREPARE))
        .containsExactly(createRestartedReply(Acceptor.INITIAL.promise(PEER_BALLOT)));
    assertThat(venue.requestVote(GROUP + 1, 0, 1)).isNull();
  }

  @Test
  void acknowledgesALostLockOnlyWithItsFillsAndInTheNewEpoch() {
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP + 1);
    venue.sendLogon(9, 0);
    venue.deliver(PEER, COMMITTED);
    assertThat(venue.deliver(LEADER, CONFIRM))
        .containsExactly(createRestartedReply(Acceptor.INITIAL));
    Execution execution = venue.createExecution(GROUP);
    assertThat(venue.deliver(LEADER, execution))
        .containsExactly(new Resolved(0, GROUP, Verdict.COMMIT, 9));
    venue.restart(venue.log.crash());
    venue.completeReplay(GROUP + 1, execution);
    assertThat(venue.readEvents(GROUP)).containsExactly(EXECUTED);
    assertThat(venue.readLedger().get(0).fills()).isEqualTo(execution.fills());
  }

  @Test
  void ignoresForgottenAndWatermarksUntilTheLastReplayPage() {
    venue.requestVote(GROUP, 0, 1);
    MemoryLog oldDisk = venue.log.copy();
    venue.deliver(LEADER, CONFIRM);
    venue.restart(oldDisk);
    venue.deliver(LEADER, venue.createPage(1, 2, GROUP + 1));
    venue.deliver(PEER, FORGOTTEN);
    venue.sendLogon(0, GROUP + 1);
    assertThat(venue.liquidity.heldCount).isEqualTo(1);
    assertThat(venue.lastReplayRequest.position()).isEqualTo(1);

    // Only the first page's end position and boundary count.
    venue.deliver(LEADER, venue.createPage(2, 99, 99, venue.createExecution(GROUP)));
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXECUTED);
    assertThat(venue.requestVote(GROUP + 1, 0, 1)).isNull();
  }

  @Test
  void answersCommitBelowTheWatermarkUntilEveryPeerHasAcknowledged() {
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, CONFIRM);
    venue.sendLogon(0, 1_000_000, GROUP);
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(COMMITTED);
      assertThat(venue.deliver(LEADER, venue.createExecution(GROUP))).containsExactly(COMMITTED);
      venue.restart(venue.log.crash());
    }
    venue.completeReplay(1_000_000);
    venue.sendLogon(0, 1_000_001);
    assertThat(venue.deliver(PEER, PEER_PREPARE)).containsExactly(FORGOTTEN);
  }

  @Test
  void tellsARestartedPeerOfAnAbortBelowTheWatermark() {
    ScriptedVenue peer = new ScriptedVenue(1);
    peer.requestVote(GROUP, 0, 1);
    venue.requestVote(GROUP, 0, 1);
    venue.deliver(LEADER, RELEASE);
    venue.deliver(LEADER, new Release(0, GROUP + 1));
    venue.requestVote(GROUP + 2, 0, 1);
    venue.deliver(LEADER, new Confirm(0, GROUP + 2));
    // The aborts of other peers do not displace those of a peer that is down.
    for (long sequence = 100; sequence < 20_100; sequence++) {
      venue.participant.onMessage(LEADER, venue.createReserve(sequence, 0, 2), venue.nowNs);
      venue.participant.onMessage(LEADER, new Release(0, sequence), venue.nowNs);
    }
    venue.sendLogon(0, 1_000_000);

    peer.restart(peer.log.crash());
    Address address = Address.ofVenue(0);
    for (Message query : ScriptedVenue.selectMessages(peer.advanceMs(500), address)) {
      venue.deliver(PEER, query).forEach(answer -> peer.deliver(address, answer));
    }
    assertThat(peer.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXPIRED);
    assertThat(venue.deliver(PEER, new Prepare(0, GROUP + 1, Ballot.ZERO)))
        .containsExactly(new Resolved(0, GROUP + 1, Verdict.ABORT, 0));
    assertThat(venue.deliver(PEER, new Prepare(0, GROUP + 2, Ballot.ZERO)))
        .containsExactly(new Forgotten(0, GROUP + 2));
  }

  @Test
  void releasesOnForgottenAfterTheReplay() {
    restartWithOpenLock(0, 1);
    venue.deliver(LEADER, FORGOTTEN);
    assertThat(venue.readEvents(GROUP)).containsExactly(RESERVED, IN_DOUBT, EXPIRED);
  }

  @Test
  void ignoresAPageThatAnEarlierProcessRequested() {
    ReplayPage stalePage = venue.createPage(0, 0, 0);
    venue.sendLogon(0, 5_000);
    venue.restart(venue.log.crash());
    venue.deliver(LEADER, stalePage);
    assertThat(venue.participant.isAccepting(0)).isFalse();
    assertThat(advanceMs(1000)).containsOnly(venue.lastReplayRequest);
    assertThat(venue.lastReplayRequest.watermark()).isEqualTo(5_000 - 1_024);
  }
}
