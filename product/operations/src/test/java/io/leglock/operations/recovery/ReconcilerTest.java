package io.leglock.operations.recovery;

import static io.leglock.operations.recovery.RecoveryFixture.createGroup;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReconcilerTest {
  /** Each group is in a range of its own, so that no other difference reveals its own. */
  private static final int SEQUENCE_STEP = 1_024;

  private static final List<Fill> FILLS = List.of(new Fill(0, 1, 10_000), new Fill(1, 1, 10_000));

  @TempDir private Path root;
  private RecoveryFixture cluster;

  @BeforeEach
  void createCluster() {
    cluster = new RecoveryFixture(root);
  }

  @Test
  void reportsEachDifferingGroupOfManySegmentsAndOutOfOrderOutcomes() {
    Random random = new Random(1);
    List<FinalGroup> outcomes = new ArrayList<>();
    List<String> expectedIds = new ArrayList<>();
    for (int index = 0; index < 3_000; index++) {
      long sequence = (long) index * SEQUENCE_STEP + random.nextInt(SEQUENCE_STEP);
      Group group = createGroup("g" + index, 0, 1);
      int defect = index % 250 == 125 ? index / 250 : -1;
      if (defect != 0) {
        outcomes.add(new FinalGroup(sequence, group, Outcome.ofCommit(FILLS)));
      }
      if (defect >= 0) {
        expectedIds.add(group.id().text());
      }
      cluster.appendLock(0, sequence, group, EntryType.EXECUTED);
      appendSecondLeg(sequence, group, defect);
      if (random.nextInt(100) == 0) {
        cluster.getLedger(random.nextInt(2)).startSegment(() -> {});
      }
    }
    Collections.shuffle(outcomes, random);
    storeOutcomes(outcomes);

    assertThat(cluster.listDifferences().stream().map(line -> line.split(":", 2)[0]).distinct())
        .containsExactlyElementsOf(expectedIds);
  }

  private void appendSecondLeg(long sequence, Group group, int defect) {
    switch (defect) {
      case 1 -> {}
      case 2 -> cluster.appendLock(1, sequence, group);
      case 3 -> cluster.appendLock(1, sequence, group, EntryType.RELEASED);
      case 4 -> appendExecution(sequence, group, new Leg(1, 2, Side.BUY, 1, 10_025), 10_000);
      case 5 -> appendExecution(sequence, group, new Leg(1, 1, Side.BUY, 2, 10_025), 10_000);
      case 6 -> appendExecution(sequence, group, new Leg(1, 1, Side.BUY, 1, 10_026), 10_000);
      case 7 -> appendExecution(sequence, group, new Leg(1, 1, Side.BUY, 1, 10_025), 10_001);
      case 8 -> cluster.appendLock(1, sequence, createGroup("g2125", 1, 0), EntryType.EXECUTED);
      case 9 -> cluster.appendLock(2, sequence, createGroup("g2375", 0, 2), EntryType.EXECUTED);
      case 10 ->
          cluster.appendLock(
              1,
              sequence,
              new Group(createOtherAccountId(group), group.legs()),
              EntryType.EXECUTED);
      case 11 -> {
        cluster.appendLock(1, sequence, group, EntryType.EXECUTED);
        cluster.appendLock(1, sequence, group, EntryType.EXECUTED);
      }
      default -> cluster.appendLock(1, sequence, group, EntryType.EXECUTED);
    }
  }

  private static GroupId createOtherAccountId(Group group) {
    return new GroupId(group.id().account() + 1, group.id().text());
  }

  private void appendExecution(long sequence, Group group, Leg leg, long priceTicks) {
    Group other = new Group(group.id(), List.of(group.legs().get(0), leg));
    List<Fill> fills = List.of(new Fill(1, leg.quantity(), priceTicks));
    LockTerms terms = new LockTerms(other.toVenueOrder(1), fills, other.listVenues());
    cluster.getLedger(1).appendTerms(EntryType.RESERVED, 0, sequence, terms);
    cluster.getLedger(1).appendKey(EntryType.EXECUTED, 0, sequence);
  }

  @Test
  void acceptsAGroupThatEndsBetweenThePassesInANewSegment() {
    Group group = createGroup("slow", 0, 1);
    cluster.decideCommit(0, group);
    cluster.appendLock(0, 0, group, EntryType.EXECUTED);

    List<String> differences =
        cluster.listDifferences(
            () -> {
              cluster.acknowledgeGroup(0, group);
              cluster.getLedger(1).startSegment(() -> {});
              cluster.appendLock(1, 0, group, EntryType.EXECUTED);
              cluster.storeLedgers();
            });

    assertThat(differences).isEmpty();
  }

  @Test
  void readsOnlyTheDifferingPartsAgain() throws IOException {
    List<FinalGroup> outcomes = new ArrayList<>();
    for (int sequence = 0; sequence < 20_000; sequence++) {
      Group group = createGroup("g" + sequence, 0, 1);
      outcomes.add(new FinalGroup(sequence, group, Outcome.ofCommit(FILLS)));
      cluster.appendLock(0, sequence, group, EntryType.EXECUTED);
      appendSecondLeg(sequence, group, sequence == 15_000 ? 1 : -1);
      if (sequence == 10_000) {
        cluster.getLedger(0).startSegment(() -> {});
        cluster.getLedger(0).appendWatermark(0, new HistoryMark(1, 5), WatermarkExceptions.NONE);
      }
    }
    storeOutcomes(outcomes);
    AtomicInteger pageCount = new AtomicInteger();
    List<String> ids = new ArrayList<>();

    try (Reconciler reconciler =
        new Reconciler(cluster.interceptPages(pageCount::incrementAndGet), storeWholeLedgers())) {
      assertThat(reconciler.scanRanges()).isEqualTo(20_000);
      assertThat(pageCount.getAndSet(0)).isGreaterThan(2);
      damageFirstSegment();
      reconciler.reportDifferences(cluster.markets, (id, finding) -> ids.add(id.text()));
    }

    assertThat(ids).containsExactly("g15000");
    assertThat(pageCount).hasValue(1);
  }

  @Test
  void namesADamagedSegment() throws IOException {
    cluster.getLedger(0).startSegment(() -> {});
    LedgerSet ledgers = storeWholeLedgers();
    Path segment = damageFirstSegment();

    try (Reconciler reconciler = new Reconciler(cluster.shards, ledgers)) {
      assertThatThrownBy(reconciler::scanRanges).hasMessageContaining(segment.toString());
    }
  }

  @Test
  void refusesALedgerThatAwaitsABackfill() {
    LedgerGap gap = new LedgerGap(0, 5, List.of(), 0, 0, 5, List.of(), List.of());
    cluster
        .getLedger(1)
        .appendWatermark(0, new HistoryMark(1, 5), WatermarkExceptions.NONE, List.of(gap));

    try (Reconciler reconciler = new Reconciler(cluster.shards, storeWholeLedgers())) {
      assertThatThrownBy(reconciler::scanRanges).hasMessageContaining("until V01 has backfilled");
    }
  }

  private LedgerSet storeWholeLedgers() {
    LedgerSet ledgers = cluster.storeLedgers();
    ledgers.acceptEmptiedLedgers();
    return ledgers;
  }

  private Path damageFirstSegment() throws IOException {
    return Files.write(root.resolve("0/ledger/000000000000.log"), new byte[512]);
  }

  private void storeOutcomes(List<FinalGroup> outcomes) {
    cluster.applyChange(0, RecoveryChange.ofControls(ShardControls.NONE).withGroups(outcomes));
  }
}
