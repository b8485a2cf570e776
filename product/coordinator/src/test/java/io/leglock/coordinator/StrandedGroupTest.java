package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.SequenceGaps;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that waits for a dead venue holds back no watermark, and lengthens no replay. */
class StrandedGroupTest {
  private static final int GROUP_COUNT = 50;

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void passesAnOldGroupWithoutAnOutcomeAndListsItAsPending() {
    strandFirstGroup();
    script.advanceTime(500);

    Logon logon = script.lastLogonByVenue.get(0);
    assertThat(logon.watermark()).isEqualTo(GROUP_COUNT);
    assertThat(logon.exceptions()).isEqualTo(new WatermarkExceptions(List.of(), List.of(0L)));
  }

  @Test
  void listsAnInheritedGroupInTheFirstLogon() {
    strandFirstGroup();
    script.startNextTerm();
    script.advanceTime(0);

    assertThat(script.lastLogonByVenue.get(0).term()).isEqualTo(2);
    assertThat(script.lastLogonByVenue.get(0).exceptions().pendingSequences()).containsExactly(0L);
  }

  @Test
  void replaysAPendingGroupThatHasSettledWithoutScanningTheGroupsBetween() {
    strandFirstGroup();
    settleGroup(0);

    assertThat(listReplayedSequences(GROUP_COUNT)).containsExactly(0L);
    assertThat(script.lane.getMetrics().getCounter("replay_scanned_groups")).hasValueLessThan(4);
  }

  @Test
  void replaysAPendingGroupThatWasArchivedBeforeAllItsSuccessors() {
    for (int sequence = 0; sequence < 3; sequence++) {
      decideCommit(sequence);
    }
    for (int sequence = 0; sequence < 3; sequence++) {
      settleGroup(sequence);
    }
    assertThat(listReplayedSequences(3)).containsExactly(0L);
  }

  @Test
  void replaysAPendingGroupAfterSkippedSequenceNumbers() {
    decideCommit(0);
    applyAndElectLeader(Collections.nCopies(9, new Command.SkipSequences(1)));
    settleGroup(0);

    assertThat(listReplayedSequences(10)).containsExactly(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysAPendingGroupThatARecoveryStoredInSequenceOrder(boolean isSettled) {
    decideCommit(0);
    script.receiveFrom(0, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    if (isSettled) {
      settleGroup(0);
    }
    for (int sequence = 1; sequence < GROUP_COUNT; sequence++) {
      decideCommit(sequence);
      settleGroup(sequence);
    }
    applyAndElectLeader(List.of(new Command.BeginRecovery(77), new Command.SetStop(null)));

    assertThat(listReplayedSequences(GROUP_COUNT)).containsExactly(0L);
  }

  @Test
  void scansNoGroupsBetweenForAPendingGroupThatBeganAfterARecovery() {
    long firstSequence = SequenceGaps.MIN_LENGTH;
    applyAndElectLeader(
        List.of(
            new Command.BeginRecovery(77),
            new Command.SetStop(null),
            new Command.SkipSequences(firstSequence)));
    decideCommit(firstSequence);
    for (int index = 1; index < GROUP_COUNT; index++) {
      decideCommit(firstSequence + index);
      settleGroup(firstSequence + index);
    }
    settleGroup(firstSequence);

    assertThat(listReplayedSequences(firstSequence + GROUP_COUNT, firstSequence))
        .containsExactly(firstSequence);
    assertThat(script.lane.getMetrics().getCounter("replay_scanned_groups")).hasValueLessThan(4);
  }

  @Test
  void takesNoEvidenceOfARollbackFromAReplyToAnEarlierTerm() {
    strandFirstGroup();
    ScriptedShard restarted = new ScriptedShard();
    restarted.hasLiveLeader = false;
    script.committedEntries.forEach(restarted.shard.lifecycle::apply);
    restarted.term = 1;
    restarted.startNextTerm();

    ShardProgress progress = new ShardProgress(GROUP_COUNT, 6);
    restarted.answerLogon(0, 1, progress);
    restarted.commitLog();
    assertThat(restarted.shard.lifecycle.getStop()).isNull();

    restarted.answerLogon(0, 2, progress);
    restarted.commitLog();
    assertThat(restarted.shard.lifecycle.getStop()).isNotNull();
  }

  private void applyAndElectLeader(List<Command> commands) {
    script.shard.lifecycle.onLeadershipLost();
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(1, 1, commands)).toByteArray());
    script.electLeader().commitLog();
    script.discardMessages();
  }

  @Test
  void namesOnlyTheVenuesOwnAbortedGroupsInAReplayPage() {
    script.submitGroup(ScriptedShard.createGroup(7, "aborted"));
    script.submitGroup(
        new Group(
            new GroupId(7, "other"),
            List.of(new Leg(1, 1, Side.BUY, 1, 1), new Leg(2, 1, Side.BUY, 1, 1))));
    script.commitLog();
    script.advanceTime(50);
    decideCommit(2);
    settleGroup(2);
    script.receiveFrom(0, new ReplayRequest(0, 5, 0, ReplayRequest.FIRST_PAGE));
    script.commitLog();

    assertThat(((ReplayPage) script.takeVenueMessages(0).get(0)).abortedSequences())
        .containsExactly(0L);
  }

  private void strandFirstGroup() {
    decideCommit(0);
    for (int sequence = 1; sequence < GROUP_COUNT; sequence++) {
      decideCommit(sequence);
      settleGroup(sequence);
    }
  }

  private void decideCommit(long sequence) {
    script.submitGroup(ScriptedShard.createGroup(7, "basket-" + sequence));
    script.commitLog();
    List.of(0, 1).forEach(venue -> script.receiveYesVote(venue, sequence));
    script.commitLog();
  }

  private void settleGroup(long sequence) {
    Resolved execution = new Resolved(0, sequence, Verdict.COMMIT, script.getFirstEpoch());
    List.of(0, 1).forEach(venue -> script.receiveFrom(venue, execution));
    script.commitLog();
    script.discardMessages();
  }

  private List<Long> listReplayedSequences(long watermark) {
    return listReplayedSequences(watermark, 0);
  }

  private List<Long> listReplayedSequences(long watermark, long pendingSequence) {
    script.receiveFrom(
        0,
        new ReplayRequest(
            0,
            5,
            watermark,
            ReplayRequest.FIRST_PAGE,
            HistoryMark.NONE,
            List.of(pendingSequence),
            ReplayRequest.MAX_SCANNED_COUNT));
    script.commitLog();
    ReplayPage page = (ReplayPage) script.takeVenueMessages(0).get(0);
    return page.executions().stream().map(Execution::sequence).toList();
  }
}
