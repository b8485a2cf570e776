package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Health;
import io.leglock.consensus.Replica;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.raft.PeerMessage.Append;
import io.leglock.consensus.raft.PeerMessage.AppendReply;
import io.leglock.consensus.raft.PeerMessage.Probe;
import io.leglock.consensus.raft.PeerMessage.ProbeReply;
import io.leglock.consensus.raft.PeerMessage.SnapshotTransfer;
import io.leglock.consensus.raft.PeerMessage.VoteReply;
import io.leglock.consensus.raft.PeerMessage.VoteRequest;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.MemoryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 of three, whose peers' messages the test writes. Its clock never advances. */
class SingleReplicaTest {
  private static final Membership MEMBERS = Membership.createInitial(List.of(0, 1, 2));

  private final List<Envelope> sentEnvelopes = new ArrayList<>();
  private final Random random = new Random(1);

  /** Provides only the clock and the history of the state machine. */
  private final SimulatedCluster machineCluster = new SimulatedCluster(1, 3, 3, 1);

  private MemoryLog log = new MemoryLog();
  private RaftReplicaHost host;
  private Replica replica;
  private long nonce;

  @BeforeEach
  void restartReplica() {
    log = log.crash();
    sentEnvelopes.clear();
    host =
        new RaftReplicaHost(
            Address.ofCoordinator(0, 0),
            log,
            (receiver, message) ->
                sentEnvelopes.add(
                    Envelope.decode(((ConsensusMessage) message.toRecord()).payload())),
            random,
            new Metrics(),
            0);
    CheckedMachine machine = new CheckedMachine(machineCluster, 0, new int[1]);
    replica = host.openReplica(0, new ShardPlacement(MEMBERS.voters(), MEMBERS.voters()), machine);
    syncAndPoll();
    nonce = listSent(Probe.class).get(0).nonce();
  }

  @Test
  void repliesToAnEarlierStartDoNotEndTheProbe() {
    long earlierNonce = nonce;
    restartReplica();
    answerProbe(earlierNonce, 0);

    assertThat(replica.getStatus().waitReason()).startsWith("waiting for the log positions");
  }

  @Test
  void emptyDiskAcknowledgesNoLeaderOfATermBeforeThoseThatItSaw() {
    answerProbe(nonce, 5);
    receiveMessage(1, 0, createAppend(4));

    assertThat(listSent(AppendReply.class)).isEmpty();
  }

  @Test
  void restartPermitsNoSecondVoteInATerm() {
    answerProbe(nonce, 0);
    receiveMessage(1, 0, new VoteRequest(1, LogPosition.ORIGIN, false));
    assertThat(listSent(VoteReply.class)).hasSize(1);

    restartReplica();
    answerProbe(nonce, 0);
    receiveMessage(2, 0, new VoteRequest(1, LogPosition.ORIGIN, false));
    assertThat(listSent(VoteReply.class)).isEmpty();
  }

  @Test
  void probeReplyWaitsForTheSyncOfThePositionThatItReports() {
    answerProbe(nonce, 0);
    deliverMessage(1, 0, createAppend(1));
    deliverMessage(2, 0, new Probe(7, new byte[0]));
    assertThat(listSent(ProbeReply.class)).isEmpty();

    syncAndPoll();
    assertThat(listSent(ProbeReply.class)).hasSize(1);
  }

  @Test
  void voteThatArrivesAfterItsSendersRestartDoesNotCount() {
    startElection();
    long earlierChallenge = getLastChallenge();
    receiveMessage(1, 0, new Probe(7, new byte[0]));

    receiveMessage(1, earlierChallenge, new VoteReply(1, false, false));
    assertThat(replica.getLeaderNode()).isNegative();
    receiveMessage(2, getLastChallenge(), new VoteReply(1, false, false));
    assertThat(replica.getLeaderNode()).isZero();
  }

  @Test
  void acknowledgementThatArrivesAfterItsSendersRestartDoesNotCount() {
    startElection();
    receiveMessage(1, getLastChallenge(), new VoteReply(1, false, false));
    long earlierChallenge = getLastChallenge();
    AppendReply earlierReply = acknowledgeLastAppend();
    receiveMessage(2, 0, new Probe(7, new byte[0]));

    receiveMessage(2, earlierChallenge, earlierReply);
    assertThat(replica.getStatus().appliedIndex()).isEqualTo(Replica.EMPTY_LOG_INDEX);
    receiveMessage(2, getLastChallenge(), acknowledgeLastAppend());
    assertThat(replica.getStatus().appliedIndex()).isEqualTo(earlierReply.index());
  }

  @Test
  void delayedSnapshotKeepsTheAcknowledgedEntriesAfterIt() {
    answerProbe(nonce, 0);
    Append append = createAppend(1);
    receiveMessage(1, 0, append);
    byte[] data = new Encoder().writeInt(0).toByteArray();
    receiveMessage(
        1,
        0,
        new SnapshotTransfer(
            1, new SnapshotImage(append.entries().get(0).getPosition(), MEMBERS, data)));
    machineCluster.runFor(1000);
    syncAndPoll();

    receiveMessage(2, 0, new Probe(7, new byte[0]));
    assertThat(listSent(ProbeReply.class).get(0).summary().position().index())
        .isEqualTo(append.getLastIndex());
  }

  private static Append createAppend(int term) {
    List<Entry> entries = List.of(new Entry(term, 2, null, null), new Entry(term, 3, null, null));
    return new Append(term, LogPosition.ORIGIN, entries, 0, 1);
  }

  private AppendReply acknowledgeLastAppend() {
    List<Append> appends = listSent(Append.class);
    Append last = appends.get(appends.size() - 1);
    return new AppendReply(last.term(), true, last.getLastIndex(), last.sequence());
  }

  private void startElection() {
    answerProbe(nonce, 0);
    receiveMessage(1, 0, new VoteReply(1, /* isPreVote= */ true, false));
  }

  private void answerProbe(long probeNonce, int term) {
    LogSummary summary = new LogSummary(term, LogPosition.ORIGIN, MEMBERS, MEMBERS);
    for (int peer : List.of(1, 2)) {
      receiveMessage(
          peer,
          0,
          new ProbeReply(
              probeNonce,
              summary,
              true,
              false,
              false,
              null,
              LogPosition.ORIGIN,
              null,
              new byte[0]));
    }
  }

  private long getLastChallenge() {
    return sentEnvelopes.get(sentEnvelopes.size() - 1).challenge();
  }

  private <T> List<T> listSent(Class<T> type) {
    return sentEnvelopes.stream()
        .map(Envelope::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  private void receiveMessage(int sender, long challenge, PeerMessage message) {
    deliverMessage(sender, challenge, message);
    syncAndPoll();
  }

  private void deliverMessage(int sender, long challenge, PeerMessage message) {
    byte[] payload = new Envelope(0, challenge, Health.BEST, message).encodePayload();
    host.onMessage(Address.ofCoordinator(sender, 0), new ConsensusMessage(0, payload), 0);
  }

  private void syncAndPoll() {
    host.poll(0);
    while (log.getPendingWriteCount() > 0) {
      log.completeSync();
      host.poll(0);
    }
  }
}
