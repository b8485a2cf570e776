package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leglock.participant.ledger.EntryType;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** V01 has executed {@code GROUP} as sequence 0. The nodes and V00 were then rolled back. */
class ReusedSequenceTest {
  private static final Group GROUP = createGroup("lost", 0, 1);
  private static final Group LATER_GROUP = createGroup("later", 0, 2);
  private static final HistoryMark PASSED_MARK = new HistoryMark(1, 1);

  @TempDir private Path root;
  private RecoveryFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new RecoveryFixture(root.resolve("target"));
    cluster.appendLock(1, 0, GROUP, EntryType.EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tombstone", "watermark", "unsettled", "open lock", "released lock"})
  void refusesUntilALedgerThatCannotRecordItsLegIsMovedAside(String evidence) throws IOException {
    Backup backup = saveBackup();
    switch (evidence) {
      case "tombstone" -> cluster.getLedger(0).appendKey(EntryType.TOMBSTONE, 0, 0);
      case "watermark" -> appendWatermark(WatermarkExceptions.NONE);
      case "unsettled" -> appendWatermark(WatermarkExceptions.ofUnsettled(List.of(0L)));
      case "open lock" -> cluster.appendLock(0, 0, LATER_GROUP);
      default -> cluster.appendLock(0, 0, LATER_GROUP, EntryType.RELEASED);
    }

    assertRefusal("V00", backup);
    assertRefusal("V00", backup, 0);

    cluster.emptyLedger(0);
    cluster.recoverShards(backup, 0);
    assertThat(listCommittedGroups()).extracting(FinalGroup::group).containsExactly(GROUP);
  }

  @Test
  void refusesForAGroupThatOnlyTheNodesHave() {
    cluster.emptyLedger(1);
    commitGroup(cluster);
    appendWatermark(WatermarkExceptions.NONE);

    assertRefusal("V00", null);
  }

  @Test
  void acceptsALedgerThatListsTheGroupAsPending() throws IOException {
    appendWatermark(new WatermarkExceptions(List.of(), List.of(0L)));

    cluster.recoverShards(saveBackup());

    assertThat(listCommittedGroups()).extracting(FinalGroup::sequence).containsExactly(0L);
  }

  @Test
  void storesTheTradesOfARefusedLedgerBeforeItIsMovedAside() throws IOException {
    Backup backup = saveBackup();
    Group oneVenueGroup = createGroup("single", 0, 0);
    cluster.appendLock(0, 1, oneVenueGroup, EntryType.EXECUTED);
    appendWatermark(WatermarkExceptions.NONE);
    assertRefusal("V00", backup);

    cluster.emptyLedger(0);
    cluster.recoverShards(backup, 0);

    assertThat(listCommittedGroups())
        .extracting(group -> group.group().id())
        .containsExactly(GROUP.id(), oneVenueGroup.id());
  }

  /** An empty disk would record only one of two groups with the same sequence number. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void renumbersOneOfTwoCommittedGroupsWithTheSameSequence(boolean hasBackup) throws IOException {
    Backup backup = hasBackup ? saveBackup() : null;
    LATER_GROUP
        .listVenues()
        .forEach(venue -> cluster.appendLock(venue, 0, LATER_GROUP, EntryType.EXECUTED));

    assertRefusal("V01", backup, 0);
    assertRefusal("V01", backup, 0);

    cluster.emptyLedger(1);
    cluster.recoverShards(backup, 0, 1);
    assertThat(listCommittedGroups())
        .extracting(FinalGroup::sequence)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void refusesALedgerThatWouldRecordARenumberedGroupOfTheBackupAgain() throws IOException {
    cluster.appendLock(2, 0, createGroup("aborted", 2, 2), EntryType.RELEASED);

    assertRefusal("V01", saveBackup(), 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void leavesItsSequenceToAnOpenGroup(boolean hasLock) {
    cluster.decideCommit(0, LATER_GROUP);
    if (hasLock) {
      cluster.appendLock(2, 0, LATER_GROUP, EntryType.EXECUTED);
    }

    assertRefusal("V01", null, 0);

    assertThat(listCommittedGroups())
        .filteredOn(group -> group.sequence() == 0)
        .extracting(FinalGroup::group)
        .isEqualTo(hasLock ? List.of(LATER_GROUP) : List.of());
  }

  @Test
  void movesAGroupOfTheBackupOffTheSequenceOfAnOpenGroup() throws IOException {
    cluster.emptyLedger(1);
    cluster.beginGroup(LATER_GROUP);

    cluster.recoverShards(saveBackup());

    assertThat(listCommittedGroups())
        .extracting(FinalGroup::sequence)
        .singleElement()
        .isNotEqualTo(0L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheSequenceOfAGroupOfTheBackupThatIsOpenInTheLog(boolean hasEarlierRecovery)
      throws IOException {
    cluster.emptyLedger(1);
    cluster.beginGroup(GROUP);
    cluster.appendLock(2, 0, createGroup("aborted", 2, 2), EntryType.RELEASED);
    if (hasEarlierRecovery) {
      // It stores the aborted group under the sequence number of the open one.
      ShardClient shard = cluster.shards.get(0);
      shard.stopShard();
      Outcome outcome = Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST));
      shard.writeOutcomes(List.of(new FinalGroup(0, createGroup("aborted", 2, 2), outcome)));
    }

    cluster.recoverShards(saveBackup());

    assertThat(listCommittedGroups()).extracting(FinalGroup::group).containsExactly(GROUP);
    assertThat(cluster.findings).noneMatch(finding -> finding.contains("ran twice"));
  }

  @Test
  void reportsNoSecondInstanceOfARenumberedGroupOfTheBackup() throws IOException {
    Backup backup = saveBackup();
    cluster.appendLock(2, 0, createGroup("aborted", 2, 2), EntryType.RELEASED);

    for (int runIndex = 0; runIndex < 2; runIndex++) {
      assertRefusal("V01", backup, 0);

      assertThat(cluster.findings)
          .filteredOn(finding -> finding.startsWith("lost:"))
          .singleElement()
          .asString()
          .startsWith("lost: renumbered");
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/false-ran-twice-finding.md: only the backup links the two numbers",
      withExceptions = AssertionError.class)
  void reportsNoSecondInstanceOfAGroupThatAnEarlierRecoveryRenumbered() throws IOException {
    Backup backup = saveBackup();
    cluster.appendLock(2, 0, createGroup("aborted", 2, 2), EntryType.RELEASED);
    var unusedRefusal = catchThrowable(() -> cluster.recoverShards(backup, 0));

    var unusedResult = catchThrowable(() -> cluster.recoverShards(null, 0));

    assertThat(cluster.findings).noneMatch(finding -> finding.startsWith("lost: ran twice"));
  }

  @Test
  void reportsARenumberedGroupOfTheBackupThatALedgerReleased() throws IOException {
    cluster.emptyLedger(1);
    cluster.appendLock(1, 0, GROUP, EntryType.RELEASED);
    cluster.appendLock(2, 0, createGroup("aborted", 2, 2), EntryType.RELEASED);

    cluster.recoverShards(saveBackup());

    assertThat(cluster.findings).anyMatch(finding -> finding.startsWith("lost: ran twice"));
  }

  /** No venue could report the outcome once that ledger is moved aside. */
  @Test
  void abortsACommitDecisionWhoseOnlyLocksAreInARefusedLedger() {
    Group oneVenueGroup = createGroup("single", 1, 1);
    cluster.decideCommit(0, LATER_GROUP);
    cluster.decideCommit(1, oneVenueGroup);
    cluster.appendLock(1, 1, oneVenueGroup);

    assertRefusal("V01", null, 0);

    assertThat(cluster.listOutcomes())
        .anyMatch(group -> group.sequence() == 1 && group.hasLostReason());
  }

  private void assertRefusal(String venue, Backup backup, Integer... incompleteVenues) {
    assertThatThrownBy(() -> cluster.recoverShards(backup, incompleteVenues))
        .hasMessageContainingAll(
            "group \"lost\"", "Move the data directory of " + venue + " aside");
    assertThat(cluster.shards.get(0).readState().stop()).isNotNull();
  }

  private void appendWatermark(WatermarkExceptions exceptions) {
    cluster.getLedger(0).appendWatermark(0, PASSED_MARK, exceptions);
  }

  private List<FinalGroup> listCommittedGroups() {
    return cluster.listOutcomes().stream().filter(group -> group.outcome().isCommitted()).toList();
  }

  private Backup saveBackup() throws IOException {
    RecoveryFixture source = new RecoveryFixture(root.resolve("source"));
    commitGroup(source);
    return source.saveBackup();
  }

  private static void commitGroup(RecoveryFixture fixture) {
    fixture.decideCommit(0, GROUP);
    fixture.deliverMessage(Address.ofVenue(0), new Resolved(0, 0, Verdict.COMMIT, 0));
  }
}
