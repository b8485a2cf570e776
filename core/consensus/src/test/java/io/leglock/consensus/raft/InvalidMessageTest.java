package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.consensus.Health;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.Heartbeat;
import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InvalidMessageTest {
  private final SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();

  @Test
  void truncatedPayloadIsCountedAndIgnored() {
    deliverPayload(new byte[] {1, 2, 3});
    cluster.awaitConvergence();

    assertThat(cluster.getEventCount("raft_message_rejected")).isOne();
  }

  @Test
  void entryAfterAGapStopsTheNode() {
    cluster.setLoadedShardCount(0);
    cluster.runFor(200);
    ShardStatus status = cluster.getStatus(nodes.get(1));
    LogPosition last = new LogPosition(status.term(), status.appliedIndex());
    Entry entryAfterGap = new Entry(last.term(), last.index() + 2, null, null);
    Append append = new Append(last.term(), last, List.of(entryAfterGap), last.index(), 1);
    byte[] payload = new Envelope(0, 0, Health.BEST, append).encodePayload();

    assertThatThrownBy(() -> deliverPayload(payload))
        .hasMessageStartingWith("entry index " + entryAfterGap.index() + " is outside");
  }

  @Test
  void secondLeaderOfATermStopsTheReplicaWithAReason() {
    int term = cluster.getStatus(nodes.get(0)).term();
    Heartbeat heartbeat = new Heartbeat(term, LogPosition.ORIGIN, 1);
    byte[] payload = new Envelope(0, 0, Health.BEST, heartbeat).encodePayload();
    nodes.subList(0, 2).forEach(node -> cluster.deliverPayload(nodes.get(2), node, payload));
    cluster.runFor(2000);

    assertThat(nodes).allMatch(node -> cluster.getStatus(node).leaderNode() < 0);
    for (int node : nodes.subList(0, 2)) {
      assertThat(cluster.getStatus(node).waitReason())
          .contains("DATA_LOST", "both lead term " + term);
    }
  }

  @Test
  void leaderWithoutACommittedEntryStopsTheReplicaWithAReason() {
    cluster.setLoadedShardCount(0);
    cluster.runFor(200);
    ShardStatus status = cluster.getStatus(nodes.get(1));
    LogPosition previous = new LogPosition(status.term(), status.appliedIndex() - 1);
    Entry replacement = new Entry(status.term() + 1, status.appliedIndex(), null, null);
    Append append = new Append(replacement.term(), previous, List.of(replacement), 0, 1);
    deliverPayload(new Envelope(0, 0, Health.BEST, append).encodePayload());
    cluster.runFor(2000);

    assertThat(cluster.getStatus(nodes.get(1)).waitReason())
        .contains("DATA_LOST", "leads term " + replacement.term() + " without a committed entry");
  }

  @Test
  void leaderWhoseLogEndsBeforeTheCommitIndexStopsTheReplicaWithAReason() {
    ShardStatus status = cluster.getStatus(nodes.get(1));
    LogPosition previous = new LogPosition(status.term() + 1, status.appliedIndex() - 2);
    Append append = new Append(previous.term(), previous, List.of(), 0, 1);
    deliverPayload(new Envelope(0, 0, Health.BEST, append).encodePayload());

    assertThat(cluster.getStatus(nodes.get(1)).waitReason())
        .contains("DATA_LOST", "leads term " + previous.term() + " without a committed entry");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replyWithAnIndexBeyondTheLeadersLogIsCountedAndIgnored(boolean isSuccess) {
    List<SimulatedCluster.HeldMessage> heldMessages =
        cluster.holdMessages((sender, receiver, message) -> message instanceof AppendReply);
    cluster.runUntil("an acknowledgement", () -> !heldMessages.isEmpty());
    SimulatedCluster.HeldMessage held = heldMessages.get(0);
    Envelope original = Envelope.decode(held.message().payload());
    AppendReply reply = (AppendReply) original.message();
    Envelope invalid =
        new Envelope(
            original.restartToken(),
            original.challenge(),
            original.health(),
            new AppendReply(reply.term(), isSuccess, reply.index() + 1000, reply.sequence()));
    cluster.deliverPayload(held.sender(), held.receiver(), invalid.encodePayload());
    cluster.releaseMessages();
    cluster.awaitConvergence();

    assertThat(cluster.getEventCount("raft_message_rejected")).isOne();
  }

  private void deliverPayload(byte[] payload) {
    cluster.deliverPayload(nodes.get(0), nodes.get(1), payload);
  }
}
