package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ClusterRecoveryTest {
  private static final Group GROUP = createGroup("basket", 0, 1);
  private static final Group ONE_VENUE_GROUP = createGroup("single", 0, 0);
  private static final List<Fill> FILLS = List.of(new Fill(0, 1, 10_000), new Fill(1, 1, 10_000));

  @TempDir private Path root;
  private RecoveryFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new RecoveryFixture(root);
  }

  @Test
  void keepsTheLoggedLegsAndFillsThatALedgerLost() {
    cluster.decideCommit(0, GROUP);
    cluster.appendLock(1, 0, GROUP, EntryType.EXECUTED);

    cluster.recoverShards(null, 0);

    FinalGroup stored = cluster.listOutcomes().get(0);
    assertThat(stored.group()).isEqualTo(GROUP);
    assertThat(stored.outcome().fills()).isEqualTo(FILLS);
    assertThat(stored.outcome().getSubmittedBy()).isEqualTo("admin");
    assertThat(cluster.findings).isEmpty();
  }

  @Test
  void leavesALoggedCommitDecisionToTheVenuesIfNoLedgerHasAVerdict() {
    cluster.decideCommit(0, GROUP);
    cluster.appendLock(0, 0, GROUP);

    cluster.recoverShards(null, 1);
    assertThat(cluster.listOutcomes()).isEmpty();
    cluster.deliverMessage(Address.ofVenue(0), new Resolved(0, 0, Verdict.COMMIT, 0));

    assertThat(cluster.listOutcomes().get(0).outcome().fills()).isEqualTo(FILLS);
  }

  /** V00 may have executed the group after the nodes' disks and its ledger were copied. */
  @ParameterizedTest
  @ValueSource(strings = {"begun", "decided", "locked"})
  void reportsAGroupThatStaysOpenWithOnlyIncompleteLedgers(String state) {
    if (state.equals("begun")) {
      cluster.beginGroup(ONE_VENUE_GROUP);
    } else {
      cluster.decideCommit(0, ONE_VENUE_GROUP);
    }
    if (state.equals("locked")) {
      cluster.appendLock(0, 0, ONE_VENUE_GROUP);
    }
    cluster.beginGroup(GROUP);

    cluster.recoverShards(null, 0);

    assertThat(cluster.findings)
        .containsExactly("single: left open; unknown: whether they executed");
  }

  @Test
  void keepsTheLoggedTermsOfAnAbortAndOfItsLaterCompletion() {
    cluster.beginGroup(GROUP);
    cluster.appendLock(0, 0, GROUP);
    cluster.recoverShards(null, 1);
    assertThat(cluster.listOutcomes()).extracting(FinalGroup::group).containsExactly(GROUP);
    assertThat(cluster.findings)
        .containsExactly(
            "basket: rebuilt as ABORTED; unknown: decidedAt, reason, whether they executed");

    cluster.appendLock(1, 0, GROUP, EntryType.EXECUTED);
    cluster.recoverShards(null);

    FinalGroup stored = cluster.listOutcomes().get(0);
    assertThat(stored.group()).isEqualTo(GROUP);
    assertThat(stored.outcome().fills()).isEqualTo(FILLS);
    assertThat(stored.outcome().getSubmittedBy()).isEqualTo("admin");
  }

  @Test
  void ignoresALoggedGroupWithOtherLegsThanTheLedgers() {
    cluster.decideCommit(0, createGroup("basket", 0, 2));
    cluster.appendLock(0, 0, GROUP, EntryType.EXECUTED);
    cluster.appendLock(1, 0, GROUP, EntryType.EXECUTED);

    cluster.recoverShards(null);

    assertThat(cluster.listOutcomes().get(0).group().legs()).isEqualTo(GROUP.legs());
  }

  @Test
  void refusesALedgerWithTheOnlyLockOfAGroupThatItsWitnessSawFinish() {
    cluster.appendLock(0, 0, ONE_VENUE_GROUP);
    cluster.getLedger(1).appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.NONE);

    assertThatThrownBy(() -> cluster.recoverShards(null))
        .hasMessageContainingAll("group \"single\"", "--accept-incomplete V00`");
    assertThat(cluster.listOutcomes()).isEmpty();

    cluster.recoverShards(null, 0);
    assertThat(cluster.findings).singleElement().asString().endsWith("whether they executed");
  }

  @Test
  void refusesALedgerWithTheOnlyLockOfAGroupThatItsSubstituteWitnessSawFinish() {
    LockTerms terms =
        new LockTerms(ONE_VENUE_GROUP.toVenueOrder(0), FILLS, List.of(0), /* witness= */ 2);
    cluster.getLedger(0).appendTerms(EntryType.RESERVED, 0, 0, terms);
    cluster.getLedger(2).appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.NONE);

    assertThatThrownBy(() -> cluster.recoverShards(null, 1))
        .hasMessageContaining("ends before the outcome of group \"single\"");
  }

  @Test
  void acceptsAnOpenLockOfAGroupThatItsWitnessListsAsOpen() {
    cluster.appendLock(0, 0, ONE_VENUE_GROUP);
    cluster
        .getLedger(1)
        .appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.ofUnsettled(List.of(0L)));

    cluster.recoverShards(null);

    assertThat(cluster.listOutcomes().get(0).outcome().isCommitted()).isFalse();
  }

  @Test
  void reportsAnUndecidedGroupBelowTheWatermarkOfAnotherLedger() {
    cluster.appendLock(0, 0, GROUP);
    cluster.appendLock(1, 0, GROUP);
    cluster.getLedger(2).appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.NONE);

    cluster.recoverShards(null);

    assertThat(cluster.findings).singleElement().asString().endsWith("whether they executed");
  }

  /** Both venues are on disks that were copied before they executed the group. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/recover-aborts-committed-group.md: no input has the execution",
      withExceptions = AssertionError.class)
  void keepsTheCommitOfAGroupThatOnlyOldLedgersHave() {
    cluster.appendLock(0, 0, GROUP);
    cluster.appendLock(1, 0, GROUP);
    cluster.getLedger(2).appendWatermark(0, new HistoryMark(77, 1), WatermarkExceptions.NONE);

    cluster.recoverShards(null);

    assertThat(cluster.listOutcomes().get(0).outcome().isCommitted()).isTrue();
  }

  /** Sequence 1 began and reached no venue. The watermark of the idle V02 has passed it. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/recover-refuses-intact-ledgers.md: an idle venue's watermark is ahead",
      withExceptions = AssertionError.class)
  void acceptsIntactLedgersThatEndBeforeTheWatermarkOfAnIdleVenue() {
    cluster.appendLock(0, 0, GROUP, EntryType.EXECUTED);
    cluster.appendLock(1, 0, GROUP, EntryType.EXECUTED);
    cluster.getLedger(2).appendWatermark(0, new HistoryMark(77, 2), WatermarkExceptions.NONE);

    Throwable refusal = catchThrowable(() -> cluster.recoverShards(null));

    if (refusal != null && !String.valueOf(refusal.getMessage()).contains("before sequence 1")) {
      throw new IllegalStateException("recoverShards failed for another reason", refusal);
    }
    assertThat(refusal).isNull();
  }

  @Test
  void asksForAnEmptyDiskAtAVenueWithAnUnfinishedBackfill() {
    LedgerGap gap = new LedgerGap(0, 0, List.of(), 0, 2, 9, List.of(), List.of());
    cluster
        .getLedger(1)
        .appendWatermark(0, HistoryMark.NONE, WatermarkExceptions.NONE, List.of(gap));

    cluster.recoverShards(null, 1);

    assertThat(cluster.progressLines)
        .filteredOn(line -> line.contains("empty disk"))
        .singleElement()
        .asString()
        .contains("the backfill of V01 cannot continue");
  }

  @Test
  void refusesALedgerThatLostADateToADropWhichNoInputHas() {
    int epochDay = 20_826;
    LedgerGap filledGap = new LedgerGap(0, 0, List.of(), 0, 9, 9, List.of(), List.of(epochDay));
    cluster
        .getLedger(1)
        .appendWatermark(0, HistoryMark.NONE, WatermarkExceptions.NONE, List.of(filledGap));

    assertThatThrownBy(() -> cluster.recoverShards(null))
        .hasMessageContainingAll("dropped tradeDate 2027-01-08", "--accept-incomplete V01`");

    TradeDateStatus drop = new TradeDateStatus(epochDay, TradeDateStatus.State.DROPPED, 0, 0);
    cluster.applyChange(0, RecoveryChange.ofControls(new ShardControls(List.of(), List.of(drop))));
    cluster.recoverShards(null);
  }

  @Test
  void reportsAPartialGroupInEveryRecoveryAndReconciliation() {
    cluster.appendLock(0, 0, GROUP, EntryType.EXECUTED);

    cluster.recoverShards(null, 1);
    assertThat(cluster.listDifferences()).singleElement().asString().contains("lacks some legs");

    cluster.recoverShards(null, 1);
    assertThat(cluster.findings)
        .containsExactly(
            "basket: rebuilt as COMMITTED; unknown: submitter, maxNetCost, decidedAt, some legs");
  }

  @Test
  void reconcilesARestoredExecutionUnlessItsLegIndexesShowALoss() {
    List<Group> groups = List.of(ONE_VENUE_GROUP, createGroup("gap", 0, 1, 0));
    for (int sequence = 0; sequence < groups.size(); sequence++) {
      LockTerms terms = RecoveryFixture.createTerms(groups.get(sequence), 0);
      cluster
          .getLedger(0)
          .appendTerms(
              EntryType.RESTORED_EXECUTION,
              0,
              sequence,
              new LockTerms(terms.order(), terms.fills(), List.of()));
    }

    cluster.recoverShards(null);

    assertThat(cluster.listDifferences()).singleElement().asString().startsWith("gap:");
  }

  @Test
  void reportsAGroupThatOneVenueExecutedAndAnotherReleased() {
    cluster.appendLock(0, 0, GROUP, EntryType.EXECUTED);
    cluster.appendLock(1, 0, GROUP, EntryType.EXPIRED);

    cluster.recoverShards(null);

    assertThat(cluster.findings)
        .contains(
            "basket: differs: the shard has COMMITTED, and the ledgers have [EXECUTED at V00, EXPIRED at V01]");
  }

  @Test
  void rebuildsTheFillsOfALockWhoseReservationIsInALostSegment() {
    cluster.appendLock(0, 0, GROUP, EntryType.EXECUTED);
    LedgerWriter ledger = cluster.getLedger(1);
    ledger.appendCheckpoint(
        () -> ledger.appendTerms(EntryType.OPEN_LOCK, 0, 0, RecoveryFixture.createTerms(GROUP, 1)));
    ledger.recordTime(0);
    ledger.appendKey(EntryType.IN_DOUBT, 0, 0);
    ledger.appendKey(EntryType.EXECUTED, 0, 0);

    cluster.recoverShards(null, 1);

    assertThat(cluster.listOutcomes().get(0).outcome().fills()).isEqualTo(FILLS);
  }
}
