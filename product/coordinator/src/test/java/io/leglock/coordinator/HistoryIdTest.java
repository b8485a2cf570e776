package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.HistoryPath;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ArchiveStore;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Two starts from one copy, which have equal terms and log no outcome. */
class HistoryIdTest {
  private static final int FIRST_EPOCH_DAY = 20_826;

  private final ScriptedShard original = addHalts(startOriginal(), 1);

  @Test
  void rejectsAReplicaOfAnAbandonedHistoryAndAcceptsAnOldCopy() {
    byte[] oldProgress = original.shard.lifecycle.encodeProgress();
    ScriptedShard abandoned = addHalts(startCopy(2), 1);
    ScriptedShard current = addHalts(startCopy(3), 5);

    assertThat(current.shard.lifecycle.onPeerProgress(abandoned.shard.lifecycle.encodeProgress()))
        .isFalse();
    assertThat(abandoned.shard.lifecycle.onPeerProgress(current.shard.lifecycle.encodeProgress()))
        .isFalse();
    assertThat(current.shard.lifecycle.onPeerProgress(oldProgress)).isTrue();
    assertThat(original.shard.lifecycle.onPeerProgress(current.shard.lifecycle.encodeProgress()))
        .isTrue();
  }

  @Test
  void rejectsAReplicaThatRanOnAfterTheCopy() {
    ScriptedShard current = addHalts(startCopy(2), 5);
    addHalts(original, 1);

    assertThat(current.shard.lifecycle.onPeerProgress(original.shard.lifecycle.encodeProgress()))
        .isFalse();
  }

  @Test
  void rejectsOnlyALedgerThatHasPassedALostSequenceNumber() {
    HistoryMark oldMark = readMark(original);
    HistoryMark idleMark = readMark(startCopy(4));
    HistoryMark abandonedMark = readMark(addHalts(startCopy(2), 1));
    ScriptedShard current = addHalts(startCopy(3), 5);
    HistoryMark continuedMark = readMark(addHalts(original, 1));

    assertThat(List.of(abandonedMark, continuedMark)).allMatch(mark -> isAbandoned(current, mark));
    assertThat(List.of(HistoryMark.NONE, oldMark, idleMark, readMark(current)))
        .noneMatch(mark -> isAbandoned(current, mark));
  }

  @Test
  void givesTwoLeadersOfOneTermDifferentIds() {
    Logon first = readLogon(startCopy(2));
    Logon second = readLogon(startCopy(3));

    assertThat(first.term()).isEqualTo(second.term());
    assertThat(first.leadershipId()).isNotEqualTo(second.leadershipId());
  }

  @Test
  void acceptsTheLedgersThatARecoveryHasReadAndTheirOldCopies() {
    ShardState state = createState();
    applyEntry(state, new Command.StartHistory(1), new Command.BeginRecovery(0));
    applyRecovery(state, RecoveryChange.ofLedgers(List.of(9L), List.of(new HistoryMark(77, 9))));
    ShardState restored = createState();
    restored.restoreSnapshot(state.encodeSnapshot());

    assertThat(List.of(new HistoryMark(77, 9), new HistoryMark(77, 3)))
        .noneMatch(restored.getHistory()::isAbandoned);
    assertThat(List.of(new HistoryMark(77, 10), new HistoryMark(78, 3)))
        .allMatch(restored.getHistory()::isAbandoned);
  }

  @Test
  void acceptsDisksOlderThanTheOldestIdThatItKeeps() {
    ShardState state = createState();
    applyEntry(state, new Command.StartHistory(1), new Command.SkipSequences(5));
    HistoryPath oldPath = state.getHistory().getPath();
    for (int historyId = 2; historyId < 1_000; historyId++) {
      applyEntry(state, new Command.StartHistory(historyId), new Command.SkipSequences(5));
    }

    assertThat(state.getHistory().getPath().branches()).hasSizeLessThan(500);
    assertThat(state.getHistory().getPath().divergesFrom(oldPath)).isFalse();
    assertThat(state.getHistory().isAbandoned(new HistoryMark(1, 5))).isFalse();
  }

  @Test
  void recoveryLiftsOnlyTheControlsThatTheBackupsHistoryHasLifted() {
    ShardState source = createState();
    applyEntry(source, new Command.StartHistory(1));
    List.of(1, 2, 3).forEach(key -> setControls(source, key, true));
    byte[] copy = source.encodeSnapshot();
    List.of(1, 2).forEach(key -> setControls(source, key, false));
    RecoveryChange backup = readBackup(source);
    ShardState restored = createState();
    restored.restoreSnapshot(copy);
    applyEntry(restored, new Command.StartHistory(2));
    List.of(2, 4).forEach(key -> setControls(restored, key, true));

    applyEntry(restored, new Command.StartHistory(3), new Command.BeginRecovery(0));
    applyRecovery(restored, backup);

    assertThat(restored.getControls().listHalts())
        .extracting(Halt::account)
        .containsExactly(2, 3, 4);
    assertThat(readBackup(restored).controls().listClosedEpochDays())
        .containsExactlyInAnyOrder(FIRST_EPOCH_DAY + 2, FIRST_EPOCH_DAY + 3, FIRST_EPOCH_DAY + 4);
  }

  @Test
  void recoveryKeepsAControlThatWasSetAfterTheBackup() {
    ShardState state = createState();
    applyEntry(state, new Command.StartHistory(1));
    RecoveryChange backup = readBackup(state);
    setControls(state, 1, true);

    applyEntry(state, new Command.BeginRecovery(0));
    applyRecovery(state, backup);

    assertThat(state.getControls().listHalts()).extracting(Halt::account).containsExactly(1);
    assertThat(state.getControls().getTradeDateState(FIRST_EPOCH_DAY + 1)).isEqualTo(State.CLOSED);
  }

  private static ScriptedShard startOriginal() {
    ScriptedShard script = new ScriptedShard().electLeader();
    script.commitLog();
    return script;
  }

  private ScriptedShard startCopy(long seed) {
    ScriptedShard copy = new ScriptedShard();
    copy.lane.getRandom().setSeed(seed);
    original.committedEntries.forEach(copy.shard.lifecycle::apply);
    copy.term = original.term;
    copy.electLeader().commitLog();
    return copy;
  }

  /** Each halt takes a log entry and a sequence number. */
  private static ScriptedShard addHalts(ScriptedShard script, int haltCount) {
    for (int index = 0; index < haltCount; index++) {
      script.shard.setHalted(
          script.createRequester(),
          ScriptedShard.ADMIN,
          new HaltRequest(1, 0, HaltRequest.Action.ON, new Halt(1, 0), 0, "risk"));
      script.commitLog();
    }
    return script;
  }

  private static Logon readLogon(ScriptedShard script) {
    // An idle link gets only every tenth heartbeat.
    for (int heartbeat = 0; heartbeat < 10; heartbeat++) {
      script.advanceTime(50);
    }
    return script.lastLogonByVenue.get(0);
  }

  private static HistoryMark readMark(ScriptedShard script) {
    Logon logon = readLogon(script);
    return new HistoryMark(logon.historyId(), logon.watermark());
  }

  private static boolean isAbandoned(ScriptedShard script, HistoryMark mark) {
    script.discardMessages();
    script.receiveFrom(
        0,
        new ReplayRequest(
            0, 7, 0, ReplayRequest.FIRST_PAGE, mark, List.of(), ReplayRequest.MAX_SCANNED_COUNT));
    script.commitLog();
    return ((ReplayPage) script.takeVenueMessages(0).get(0)).isLedgerAbandoned();
  }

  private static ShardState createState() {
    return new ShardState(ArchiveStore.createInMemory().openArchive(0), 4, new Metrics());
  }

  /** Sets or lifts the halt of account {@code key} and the close of the date at that offset. */
  private static void setControls(ShardState state, int key, boolean isSet) {
    applyEntry(
        state,
        new Command.SetHalted(key, isSet, 1),
        new Command.ChangeTradeDate(
            new TradeDateChange(FIRST_EPOCH_DAY + key, isSet ? State.CLOSED : State.OPEN, 0)));
  }

  private static RecoveryChange readBackup(ShardState state) {
    return RecoveryChange.ofBackupControls(
        new ShardControls(state.getControls().listHalts(), state.getControls().listTradeDates()),
        state.getHistory().getPath());
  }

  private static void applyRecovery(ShardState state, RecoveryChange change) {
    applyEntry(state, new Command.Recover(0, change, ReplayPage.MIN_SEQUENCE_GAP));
  }

  private static void applyEntry(ShardState state, Command... commands) {
    state.applyEntry(new Encoder().write(new CommandBatch(1, 1, List.of(commands))).toByteArray());
  }
}
