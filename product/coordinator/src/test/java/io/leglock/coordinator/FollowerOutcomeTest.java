package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.commit.Accept;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.paxos.Ballot;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A replica that does not lead tells a venue the outcomes that it has applied. */
class FollowerOutcomeTest {
  private final ScriptedShard script = new ScriptedShard().electLeader();

  static Stream<ShardMessage> listRequests() {
    Ballot ballot = new Ballot(1, 1, 5);
    return Stream.of(
        new Inquiry(0, 0),
        new Prepare(0, 0, ballot),
        new Accept(0, 0, ballot, Verdict.COMMIT),
        new IntentReport(0, 0, true));
  }

  @ParameterizedTest
  @MethodSource("listRequests")
  void sendsTheFillsOfACommittedGroup(ShardMessage request) {
    decideCommit();
    script.receiveFrom(0, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    loseLeadership();

    script.receiveFrom(1, request);
    script.receiveFrom(2, request);
    assertThat(script.takeVenueMessages(1))
        .singleElement()
        .extracting(answer -> ((Execution) answer).fills())
        .isEqualTo(List.of(ScriptedShard.createFill(1)));
    assertThat(script.takeVenueMessages(2)).isEmpty();
  }

  @Test
  void saysNothingOfADecisionOrOfAGroupThatItLacks() {
    decideCommit();
    loseLeadership();

    script.receiveFrom(1, new Inquiry(0, 0));
    script.receiveFrom(1, new Inquiry(0, 1));
    assertThat(script.takeVenueMessages(1)).isEmpty();
  }

  @Test
  void answersForgottenForAnAbortedGroupOnlyToAVerifiedVenue() {
    script.submitGroup(ScriptedShard.createGroup(7, "a"));
    script.commitLog();
    script.advanceTime(50);
    loseLeadership();
    script.receiveFrom(1, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(1)).containsExactly(new Forgotten(0, 0));

    Command coldStart = new Command.StartTerm(Collections.nCopies(3, new ShardProgress(1, 1)));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(2, 1, List.of(coldStart))).toByteArray());
    script.receiveFrom(1, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(1)).isEmpty();
  }

  @Test
  void sendsAnAddedVenueItsFillsWhileAnotherVenueIsUnverified() {
    loseLeadership();
    Group group =
        new Group(
            new GroupId(7, "a"),
            List.of(new Leg(1, 1, Side.BUY, 1, 1), new Leg(3, 1, Side.BUY, 1, 1)));
    List<Command> commands =
        List.of(
            new Command.StartTerm(List.of(ShardProgress.NONE)),
            new Command.Begin(Encoded.of(group), Encoded.of(ScriptedShard.SUBMITTER)),
            new Command.DecideCommit(
                0, Encoded.of(Outcome.ofCommit(List.of(new Fill(0, 1, 1), new Fill(1, 1, 1))))),
            new Command.RecordOutcome(0, null),
            new Command.SkipSequences(9));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(2, 1, commands)).toByteArray());

    script.receiveFrom(3, new Inquiry(0, 0));
    script.receiveFrom(3, new Inquiry(0, 5));
    assertThat(script.takeVenueMessages(3)).singleElement().isInstanceOf(Execution.class);
  }

  private void decideCommit() {
    script.submitGroup(ScriptedShard.createGroup(7, "a"));
    script.commitLog();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
  }

  private void loseLeadership() {
    script.commitLog();
    script.shard.lifecycle.runMaintenance(false);
    script.shard.lifecycle.onLeadershipLost();
    script.discardMessages();
  }
}
