package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code target} has the empty nodes on which a backup of {@code source} is recovered. */
class BackupRecoveryTest {
  private static final Group GROUP = createGroup("dated", LocalDate.of(2027, 1, 4), 0, 1);
  private static final int EPOCH_DAY = GROUP.id().epochDay();

  private RecoveryFixture source;
  private RecoveryFixture target;

  @BeforeEach
  void createClusters(@TempDir Path root) {
    source = new RecoveryFixture(root.resolve("source"));
    target = new RecoveryFixture(root.resolve("target"));
  }

  @Test
  void deletesNoOutcomeInARecoveryThatIsRefused() throws IOException {
    setDateState(0, State.DROPPED);
    Backup backup = source.saveBackup();
    target.commitGroup(0, GROUP);
    target.appendLock(0, 1, createGroup("partial", 0, 1), EntryType.EXECUTED);

    assertThatThrownBy(() -> target.recoverShards(backup)).hasMessageContaining("incomplete");
    assertThat(target.listOutcomes()).hasSize(1);

    target.recoverShards(backup, 1);
    assertThat(target.findings).contains("dated: dropped");
  }

  @Test
  void namesTheControlsThatItCannotRestoreAndListsThoseThatItHas() throws IOException {
    target.recoverShards(null);
    assertThat(target.progressLines)
        .anyMatch(line -> line.contains("each halt of an account"))
        .endsWith("Halted accounts: []. Closed trade dates: [].");

    source.applyChange(
        0, RecoveryChange.ofControls(new ShardControls(List.of(new Halt(7, 1)), List.of())));
    setDateState(1, State.CLOSED);
    target.recoverShards(source.saveBackup());
    assertThat(target.progressLines)
        .endsWith("Halted accounts: [A0007]. Closed trade dates: [2027-01-04].");
  }

  /** Everything was rolled back, and a halt then used the group's sequence number. */
  @Test
  void movesACommittedGroupOffTheTombstoneOfAHalt() throws IOException {
    source.commitGroup(0, GROUP);
    target.getLedger(1).appendKey(EntryType.TOMBSTONE, 0, 0);

    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes())
        .extracting(FinalGroup::sequence)
        .singleElement()
        .isNotEqualTo(0L);
  }

  @Test
  void movesACommittedGroupOffASkippedSequenceThatAWatermarkHasPassed() throws IOException {
    source.commitGroup(0, GROUP);
    for (int venue : GROUP.listVenues()) {
      target.getLedger(venue).appendWatermark(0, new HistoryMark(1, 1), WatermarkExceptions.NONE);
    }

    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes())
        .extracting(FinalGroup::sequence)
        .singleElement()
        .isNotEqualTo(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSequenceUnderWhichAnEarlierRecoveryRestoredAGroup(boolean hasAbortedInstance)
      throws IOException {
    source.commitGroup(0, GROUP);
    if (hasAbortedInstance) {
      target.appendLock(0, 2, GROUP, EntryType.RELEASED);
    }
    for (int venue : GROUP.listVenues()) {
      LockTerms terms = RecoveryFixture.createTerms(GROUP, venue);
      LedgerWriter ledger = target.getLedger(venue);
      ledger.appendKey(EntryType.TOMBSTONE, 0, 0);
      ledger.appendTerms(
          EntryType.RESTORED_EXECUTION,
          0,
          1,
          new LockTerms(terms.order(), terms.fills(), List.of()));
    }

    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes()).extracting(FinalGroup::sequence).containsExactly(1L);
    assertThat(target.listDifferences()).hasSize(hasAbortedInstance ? 1 : 0);
  }

  @Test
  void takesNoSequenceFromTheRestoredExecutionOfAnotherInstance() throws IOException {
    source.commitGroup(0, GROUP);
    LockTerms terms = RecoveryFixture.createTerms(GROUP, 0);
    target.getLedger(0).appendKey(EntryType.TOMBSTONE, 0, 0);
    target
        .getLedger(0)
        .appendTerms(
            EntryType.RESTORED_EXECUTION,
            0,
            1,
            new LockTerms(terms.order(), terms.fills(), List.of()));
    target.appendLock(1, 1, GROUP, EntryType.EXECUTED);

    target.recoverShards(source.saveBackup());

    assertThat(target.findings).anyMatch(finding -> finding.contains("ran twice"));
  }

  @Test
  void reconcilesNoGroupOfAVenueThatWasAddedAfterItsStart() {
    Group group = createGroup("added", 0, RecoveryFixture.VENUE_COUNT);
    List<Fill> fills = List.of(new Fill(0, 1, 10_000), new Fill(1, 1, 10_000));
    source.applyChange(
        0,
        RecoveryChange.ofControls(ShardControls.NONE)
            .withGroups(List.of(new FinalGroup(0, group, Outcome.ofCommit(fills)))));
    source.appendLock(0, 0, group, EntryType.EXECUTED);

    assertThat(source.listDifferences()).isEmpty();
  }

  @Test
  void finishesADropThatTheBackupOverlapped() throws IOException {
    target.recoverShards(saveBackupDuringDrop());

    assertThat(target.shards).allMatch(shard -> shard.readDroppedEpochDays().contains(EPOCH_DAY));
    assertThat(target.findings).containsExactly("dated: dropped");
  }

  @Test
  void keepsAPartlyDroppedDateThatHasTradedSinceTheBackup() throws IOException {
    Backup backup = saveBackupDuringDrop();
    target.commitGroup(0, GROUP);
    target.commitGroup(1, createGroup("later", GROUP.id().tradeDate(), 0, 1));

    target.recoverShards(backup);

    assertThat(target.listOutcomes()).hasSize(2);
  }

  @Test
  void reconcilesNoDateThatIsDroppedBetweenThePasses() {
    source.commitGroup(0, GROUP);
    Group open = createGroup("open", 0, 1);
    source.appendLock(0, 1, open);

    assertThat(source.listDifferences(() -> setDateState(0, State.DROPPED)))
        .singleElement()
        .asString()
        .startsWith("open:");
  }

  @Test
  void completesEveryPartialGroupOfABackupOnEmptyNodes() throws IOException {
    int groupCount = 10_001;
    for (int sequence = 0; sequence < groupCount; sequence++) {
      Group group = createGroup("g" + sequence, 0, 1);
      source.appendLock(0, sequence, group, EntryType.EXECUTED);
      target.appendLock(0, sequence, group, EntryType.EXECUTED);
      target.appendLock(1, sequence, group, EntryType.EXECUTED);
    }
    source.recoverShards(null, 1);

    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes()).hasSize(groupCount).noneMatch(FinalGroup::mayLackLegs);
  }

  @Test
  void restoresAPartialGroupOfABackupThatNoLedgerHas() throws IOException {
    source.appendLock(0, 0, GROUP, EntryType.EXECUTED);
    source.recoverShards(null, 1);

    target.recoverShards(source.saveBackup());

    assertThat(target.listOutcomes()).hasSize(1).isEqualTo(source.listOutcomes());
  }

  @Test
  void acceptsALedgerThatEndsBeforeASequenceNumberOfNoGroup() throws IOException {
    setDateState(0, State.CLOSED);
    target
        .getLedger(0)
        .appendWatermark(
            0,
            new HistoryMark(77, source.shards.get(0).readState().nextSequence()),
            WatermarkExceptions.NONE);

    target.recoverShards(source.saveBackup());

    assertThat(target.shards.get(0).readState().stop()).isNull();
  }

  @Test
  void refusesALedgerThatEndsBeforeAGroupThatWasOpenDuringTheBackup() throws IOException {
    source.beginGroup(GROUP);
    Backup backup = source.saveBackup();
    target.getLedger(2).appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.NONE);

    assertThatThrownBy(() -> target.recoverShards(backup))
        .hasMessageContaining("may be an old copy: it ends before sequence 0");
  }

  private Backup saveBackupDuringDrop() throws IOException {
    source.commitGroup(0, GROUP);
    setDateState(0, State.CLOSED);
    setDateState(1, State.DROPPED);
    return source.saveBackup();
  }

  private void setDateState(int shard, State state) {
    TradeDateStatus date = new TradeDateStatus(EPOCH_DAY, state, 0, 0);
    source.applyChange(
        shard, RecoveryChange.ofControls(new ShardControls(List.of(), List.of(date))));
  }
}
