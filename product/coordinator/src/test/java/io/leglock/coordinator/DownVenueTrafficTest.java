package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.BallotReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.replica.Relay;
import io.leglock.protocol.message.session.LogonReply;
import io.leglock.protocol.message.session.SessionMessage;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group whose venue is down uses little of the session budget at its other venue. */
class DownVenueTrafficTest {
  private static final Address FIRST_FOLLOWER = Address.ofCoordinator(1, 0);
  private static final Address SECOND_FOLLOWER = Address.ofCoordinator(2, 0);
  private static final Prepare PROBE = new Prepare(0, 0, Ballot.ZERO);
  private static final BallotReply PROBE_REPLY =
      new BallotReply(0, 0, Acceptor.COMMIT_DECIDED, false);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void decideCommit() {
    script.submitGroup(ScriptedShard.createGroup(7, "stranded"));
    script.commitLog();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    script.discardMessages();
  }

  @Test
  void answersTheCopiesOfARequestOnce() {
    receiveThroughEveryReplica(PROBE);
    assertThat(takeAnswers()).containsExactly(PROBE_REPLY);
  }

  @Test
  void answersARequestThatIsRepeatedAtOnce() {
    receiveThroughEveryReplica(PROBE);
    receiveThroughEveryReplica(PROBE);
    assertThat(takeAnswers()).containsExactly(PROBE_REPLY, PROBE_REPLY);
  }

  @Test
  void answersARelayedInquiryWhoseDirectCopyCrossedTheConfirm() {
    receiveThroughEveryReplica(new Inquiry(0, 0));
    assertThat(takeAnswers()).containsExactly(new Confirm(0, 0));
  }

  @Test
  void answersThroughTheRelayThatReachesTheVenue() {
    script.shard.onVenueDisconnect(0);
    receiveThrough(
        SECOND_FOLLOWER,
        new LogonReply(0, 1, script.lane.nowNs, true, 1, 500, 0, ShardProgress.NONE));
    receiveThroughEveryReplica(PROBE);

    assertThat(takeRelayedAnswers(SECOND_FOLLOWER)).containsExactly(PROBE_REPLY);
    assertThat(takeAnswers()).isEmpty();
  }

  @Test
  void resendsConfirmOnceASecondToAVenueThatRunsBallots() {
    receiveThroughEveryReplica(PROBE);
    script.discardMessages();
    runHeartbeats(2_100);

    assertThat(script.takeVenueMessages(0)).containsExactly(new Confirm(0, 0), new Confirm(0, 0));
    assertThat(script.takeVenueMessages(1)).hasSize(10);
  }

  @Test
  void resendsAnOutcomeWithoutDelayToAVenueThatRunsBallots() {
    receiveThroughEveryReplica(PROBE);
    script.receiveFrom(1, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    script.commitLog();
    script.discardMessages();
    runHeartbeats(200);

    assertThat(script.takeVenueMessages(0)).singleElement().isInstanceOf(Execution.class);
  }

  private void runHeartbeats(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      script.answerLogons();
      script.advanceTime(10);
    }
  }

  private void receiveThroughEveryReplica(ShardMessage request) {
    script.receiveFrom(0, request);
    receiveThrough(FIRST_FOLLOWER, request);
    receiveThrough(SECOND_FOLLOWER, request);
  }

  private void receiveThrough(Address follower, ShardMessage message) {
    script.shard.onNodeMessage(follower, new Relay(0, false, message));
  }

  private List<Message> takeAnswers() {
    return Stream.of(
            script.takeVenueMessages(0),
            takeRelayedAnswers(FIRST_FOLLOWER),
            takeRelayedAnswers(SECOND_FOLLOWER))
        .flatMap(List::stream)
        .toList();
  }

  private List<Message> takeRelayedAnswers(Address follower) {
    return script.takeMessages(follower).stream()
        .<Message>map(relay -> ((SessionMessage) ((Relay) relay).body()).body())
        .toList();
  }
}
