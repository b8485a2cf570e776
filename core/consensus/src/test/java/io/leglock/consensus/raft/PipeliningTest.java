package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.SimulatedCluster.HeldMessage;
import io.leglock.consensus.raft.SimulatedCluster.MessageFilter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One follower of an idle shard is paused, so every commit needs the other. */
class PipeliningTest {
  private final SimulatedCluster cluster = SimulatedCluster.startShard(3, 3);
  private final List<Integer> nodes = cluster.listNodesLeaderFirst();
  private final SimulatedNode leader = cluster.getNode(nodes.get(0));
  private final int follower = nodes.get(1);
  private final MessageFilter isAppend =
      (sender, receiver, message) -> receiver == follower && message instanceof Append;
  private final List<Append> sentAppends = new ArrayList<>();
  private int initialCount;

  @BeforeEach
  void stopLoad() {
    cluster.setLoadedShardCount(0);
    cluster.runFor(100);
    long messageCount = cluster.getMessageCount();
    cluster.runUntil("a heartbeat", () -> cluster.getMessageCount() > messageCount);
    cluster.getNode(nodes.get(2)).pause(60_000);
    initialCount = cluster.getHistory(0).getSize();
    cluster.setFilter(
        (sender, receiver, message) -> {
          if (receiver == follower && message instanceof Append append) {
            sentAppends.add(append);
          }
          return false;
        });
  }

  @Test
  void entryCommitsAfterOneRoundTripAndOneSyncDespiteThePausedFollower() {
    proposeEntries(1, 0);
    cluster.runFor(2);

    assertThat(getCommittedCount()).isOne();
  }

  @Test
  void entriesLeaveWhileEarlierOnesAreInFlight() {
    cluster.setRoundTripMs(40);
    proposeEntries(10, 0);
    assertThat(sentAppends).hasSize(10).allMatch(append -> append.entries().size() == 1);
    assertThat(getCommittedCount()).isZero();

    cluster.runFor(44);
    assertThat(getCommittedCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 9})
  void lostAppendCostsOneRetransmission(int lostIndex) {
    List<HeldMessage> held = cluster.holdMessages(isAppend);
    proposeEntries(10, 0);
    held.remove(lostIndex);
    cluster.releaseMessages();
    cluster.runFor(60);

    assertThat(getCommittedCount()).isEqualTo(10);
    assertThat(sentAppends).hasSize(11);
    assertThat(sentAppends.get(10).entries()).hasSize(10 - lostIndex);
  }

  @Test
  void reversedAndDuplicatedAppendsCostOneRetransmission() {
    List<HeldMessage> held = cluster.holdMessages(isAppend);
    proposeEntries(10, 0);
    Collections.reverse(held);
    held.addAll(List.copyOf(held));
    cluster.releaseMessages();
    cluster.runFor(60);

    assertThat(getCommittedCount()).isEqualTo(10);
    assertThat(sentAppends).hasSize(11);
  }

  @Test
  void reversedAcknowledgementsCostNoRetransmission() {
    List<HeldMessage> held = holdAcknowledgements();
    proposeEntries(5, 0);
    cluster.runFor(5);
    Collections.reverse(held);
    cluster.releaseMessages();
    cluster.runFor(60);

    assertThat(getCommittedCount()).isEqualTo(5);
    assertThat(sentAppends).hasSize(5);
  }

  @Test
  void heartbeatDetectsLostAcknowledgements() {
    List<HeldMessage> held = holdAcknowledgements();
    proposeEntries(5, 0);
    cluster.runFor(5);
    held.clear();
    cluster.releaseMessages();
    assertThat(getCommittedCount()).isZero();

    cluster.runFor(60);
    assertThat(getCommittedCount()).isEqualTo(5);
  }

  @Test
  void stalledFollowerGetsOneWindowAndNoRetransmission() {
    cluster.getNode(follower).stallDisk(500);
    proposeEntries(48, 64 << 10);
    cluster.runFor(400);
    assertThat(sentAppends).hasSize(32);

    cluster.runFor(100);
    assertThat(getCommittedCount()).isEqualTo(48);
    assertThat(sentAppends).flatMap(Append::entries).hasSize(48);
  }

  private List<HeldMessage> holdAcknowledgements() {
    return cluster.holdMessages((sender, receiver, message) -> message instanceof AppendReply);
  }

  private int getCommittedCount() {
    return cluster.getHistory(0).getSize() - initialCount;
  }

  private void proposeEntries(int entryCount, int paddingBytes) {
    SimulatedNode.Member member = leader.getMember(0);
    for (int count = 0; count < entryCount; count++) {
      leader.deliverEvent(host -> member.machine().proposeEntry(member.replica(), paddingBytes));
      cluster.runFor(1);
    }
  }
}
