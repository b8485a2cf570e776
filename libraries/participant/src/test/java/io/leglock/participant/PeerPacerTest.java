package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.link.PeerPacer;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerPacerTest {
  private static final Address PEER = Address.ofVenue(1);

  private final List<Message> sentMessages = new ArrayList<>();
  private final Set<Message> pendingRequests = new HashSet<>();
  private final PeerPacer pacer =
      new PeerPacer(
          (peer, message) -> sentMessages.add(message), pendingRequests::contains, new Metrics());

  @BeforeEach
  void fillTheWindow() {
    for (int sequence = 0; sequence < 1200; sequence++) {
      pacer.enqueue(PEER, new Forgotten(0, sequence), 0);
    }
    assertThat(countSentUntil(0)).isEqualTo(500);
    assertThat(sentMessages).endsWith(new PeerHeartbeat(0, false, 500));
  }

  @Test
  void countsTheWindowFromWhenAStalledPeerReadsIt() {
    assertThat(countSentUntil(200)).isEqualTo(500);
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, true, 500), 200 * ScriptedVenue.NS_PER_MS);
    assertThat(countSentUntil(339)).isEqualTo(500);
    assertThat(countSentUntil(340)).isEqualTo(1000);
  }

  @Test
  void sendsOnlyHeartbeatsToAPeerThatHasNotReadTheWindow() {
    assertThat(countSentUntil(900)).isEqualTo(500);
    answerLastHeartbeat(900);
    assertThat(countSentUntil(1040)).isEqualTo(1000);
  }

  @Test
  void keepsOnlyPendingRequestsForAnUnresponsivePeer() {
    Message pending = new Prepare(0, 5000, Ballot.ZERO);
    pendingRequests.add(pending);
    pacer.enqueue(PEER, pending, 0);
    countSentUntil(1000);
    assertThat(pacer.getSession(1).isBacklogged(1000 * ScriptedVenue.NS_PER_MS)).isFalse();
    answerLastHeartbeat(1000);
    assertThat(countSentUntil(1140)).isEqualTo(500);
    assertThat(sentMessages).contains(pending);
  }

  @Test
  void keepsANewAnswerForAPeerThatWasUnresponsive() {
    countSentUntil(1000);
    Message answer = new Resolved(0, 5000, Verdict.ABORT, 0);
    pacer.enqueue(PEER, answer, 5000 * ScriptedVenue.NS_PER_MS);
    countSentUntil(5000);
    answerLastHeartbeat(5010);
    countSentUntil(5150);
    assertThat(sentMessages).contains(answer);
  }

  @Test
  void dropsAQueuedBallotWhoseLockHasEnded() {
    Message obsolete = new Prepare(0, 5000, Ballot.ZERO);
    pacer.enqueue(PEER, obsolete, 0);
    drainQueue();
    assertThat(sentMessages).doesNotContain(obsolete);
  }

  @Test
  void adoptsTheLimitThatThePeerStates() {
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, false, 10), 0);
    assertThat(sentMessages).endsWith(new PeerHeartbeat(0, true, 500));
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, true, 10), 0);
    assertThat(countSentUntil(400)).isEqualTo(510);
  }

  @Test
  void sendsOutcomesFirstAndEachQueuedMessageOnce() {
    Message reply = new BallotReply(0, 5000, Acceptor.INITIAL, false);
    Message outcome = new Resolved(0, 5001, Verdict.ABORT, 0);
    Stream.of(reply, reply, outcome, outcome).forEach(message -> pacer.enqueue(PEER, message, 0));
    drainQueue();
    assertThat(sentMessages).containsOnlyOnce(outcome, reply).containsSubsequence(outcome, reply);
  }

  @Test
  void sendsTheOutcomeThatWasRequestedLastFirst() {
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, true, 1), 0);
    pacer.enqueue(PEER, new Forgotten(0, 600), 0);
    sentMessages.clear();
    countSentUntil(140);
    assertThat(sentMessages)
        .filteredOn(Forgotten.class::isInstance)
        .containsExactly(new Forgotten(0, 600));
  }

  private void drainQueue() {
    answerLastHeartbeat(0);
    countSentUntil(140);
    answerLastHeartbeat(140);
    assertThat(countSentUntil(280)).isEqualTo(1200);
  }

  private void answerLastHeartbeat(long nowMs) {
    PeerHeartbeat heartbeat = (PeerHeartbeat) sentMessages.get(sentMessages.size() - 1);
    pacer.onHeartbeat(
        PEER, new PeerHeartbeat(heartbeat.sentNs(), true, 500), nowMs * ScriptedVenue.NS_PER_MS);
  }

  private long countSentUntil(long nowMs) {
    pacer.poll(nowMs * ScriptedVenue.NS_PER_MS);
    return sentMessages.stream().filter(Forgotten.class::isInstance).count();
  }
}
