package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.link.PeerPacer;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.PeerHeartbeat;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PeerPacerTest {
  private static final Address PEER = Address.ofVenue(1);

  private final List<Message> sentMessages = new ArrayList<>();
  private final PeerPacer pacer =
      new PeerPacer((peer, message) -> sentMessages.add(message), new Metrics());

  @BeforeEach
  void fillTheWindow() {
    for (int sequence = 0; sequence < 1200; sequence++) {
      pacer.enqueue(PEER, new Forgotten(0, sequence));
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
  void keepsSendingToAPeerThatNeverReplies() {
    assertThat(countSentUntil(399)).isEqualTo(500);
    assertThat(countSentUntil(400)).isEqualTo(1000);
  }

  @Test
  void adoptsTheLimitThatThePeerStates() {
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, false, 10), 0);
    assertThat(sentMessages).endsWith(new PeerHeartbeat(0, true, 500));
    assertThat(countSentUntil(400)).isEqualTo(510);
  }

  @Test
  void sendsOutcomesFirstAndEachQueuedMessageOnce() {
    Message reply = new BallotReply(0, 5000, Acceptor.INITIAL, false);
    Message outcome = new Resolved(0, 5001, Verdict.ABORT, 0);
    Stream.of(reply, reply, outcome, outcome).forEach(message -> pacer.enqueue(PEER, message));
    countSentUntil(400);
    countSentUntil(800);
    assertThat(sentMessages).containsOnlyOnce(outcome, reply).containsSubsequence(outcome, reply);
  }

  @Test
  void sendsTheOutcomeThatWasRequestedLastFirst() {
    pacer.onHeartbeat(PEER, new PeerHeartbeat(0, true, 1), 0);
    pacer.enqueue(PEER, new Forgotten(0, 600));
    sentMessages.clear();
    countSentUntil(140);
    assertThat(sentMessages)
        .filteredOn(Forgotten.class::isInstance)
        .containsExactly(new Forgotten(0, 600));
  }

  private long countSentUntil(long nowMs) {
    pacer.poll(nowMs * ScriptedVenue.NS_PER_MS);
    return sentMessages.stream().filter(Forgotten.class::isInstance).count();
  }
}
