package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.SegmentRepair;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.storage.log.MemoryLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A venue takes new locks during a long replay, and its ledger still gets each execution once. */
class BackfillTest extends GroupScript {
  private static final int GROUP_COUNT = 300;
  private static final LocalDate TRADE_DATE = LocalDate.ofEpochDay(20_826);

  /** The sequence number at each position of the scripted shard. Every group is committed. */
  private final List<Long> archive =
      new ArrayList<>(LongStream.range(0, GROUP_COUNT).boxed().toList());

  private long nextSequence = GROUP_COUNT;
  private long feedOffset;
  @TempDir Path directory;

  @BeforeEach
  void configureVenue() {
    venue.allowsBackfill = true;
    venue.settings = new ParticipantSettings(10, 2_000, 7, 2);
  }

  @Test
  void takesLocksBeforeTheLedgerHasTheOldExecutions() {
    openGap(new MemoryLog());
    assertThat(venue.participant.isAccepting(0)).isTrue();
    commitNewGroup();
    assertThat(listExecutedSequences()).hasSize(2 * 7 + 1);
    assertThat(getRemainingCount()).isEqualTo(GROUP_COUNT - 2 * 7);

    fillGaps();
    assertLedgerIsComplete();
    assertThat(venue.liquidity.executedCount).isEqualTo(2 * 7 + 1);
    assertThat(venue.liquidity.backfilledCount).isEqualTo(GROUP_COUNT - 2 * 7);
  }

  @Test
  void waitsForTheLastPageUnlessTheBooksAllowABackfill() {
    venue.allowsBackfill = false;
    openGap(new MemoryLog());
    assertThat(venue.requestVote(nextSequence, 0, 1)).isEqualTo(AbortCode.VENUE_RECOVERING);
    while (!venue.participant.isAccepting(0)) {
      answerRequest();
    }
    assertThat(venue.liquidity.executedCount).isEqualTo(GROUP_COUNT);
  }

  @Test
  void takesNoLockWithAStoredGapThatItsBooksDoNotAllow() {
    openGap(new MemoryLog());
    venue.allowsBackfill = false;
    venue.restart(venue.log.crash());
    answerRequest();
    assertThat(venue.requestVote(nextSequence, 0, 1)).isEqualTo(AbortCode.VENUE_REFUSED);
    fillGaps();
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  @Test
  void opensNoGapUntilTheShardHasTheAcknowledgementsOfThisProcess() {
    venue.restart(new MemoryLog());
    answerRequest();
    answerRequest();
    venue.sendLogon(5, GROUP_COUNT - 1);
    venue.sendLogon(4, GROUP_COUNT);
    assertThat(venue.participant.isAccepting(0)).isFalse();
    venue.sendLogon(5, GROUP_COUNT);
    assertThat(venue.participant.isAccepting(0)).isTrue();
  }

  @Test
  void keepsARestoredLockInAGapUntilItsExecutionArrives() {
    venue.requestVote(200, 0, 1);
    openGap(venue.log.crash());
    venue.deliver(PEER, new Forgotten(0, 200));
    commitNewGroup();
    assertThat(venue.liquidity.heldCount).isEqualTo(1);

    fillGaps();
    assertThat(venue.readEvents(200))
        .containsExactly(LockEvent.RESERVED, LockEvent.IN_DOUBT, LockEvent.EXECUTED);
    assertLedgerIsComplete();
  }

  @Test
  void restoresAGroupThatWasPendingOnTheOldDisk() {
    archive.remove(Long.valueOf(5));
    venue.restart(new MemoryLog());
    while (!venue.participant.isAccepting(0)) {
      answerRequest();
    }
    sendWatermark(List.of(5L));
    archive.addAll(LongStream.range(GROUP_COUNT, 2 * GROUP_COUNT).boxed().toList());
    archive.add(5L);
    nextSequence = 2 * GROUP_COUNT;

    openGap(venue.log.crash());
    assertThat(venue.readEvents(5)).isEmpty();
    fillGaps();
    assertThat(venue.readEvents(5)).containsExactly(LockEvent.EXECUTED);
  }

  @Test
  void spacesItsRequestsUnlessARestoredLockWaitsForThem() {
    venue.requestVote(30, 0, 1);
    openGap(venue.log.crash());
    venue.advanceMs(2);
    for (int count = 0; count < 10; count++) {
      venue.deliver(LEADER, createPage(venue.lastReplayRequest));
    }
    // No time has passed since position 14.
    assertThat(venue.liquidity.heldCount).isZero();
    assertThat(venue.lastReplayRequest.position()).isEqualTo(28);
    venue.advanceMs(2);
    assertThat(venue.lastReplayRequest.position()).isEqualTo(35);
  }

  @Test
  void losesAPageTogetherWithItsPosition() {
    archive.addAll(LongStream.range(GROUP_COUNT, 20_000).boxed().toList());
    nextSequence = archive.size();
    venue.settings = new ParticipantSettings(10, 1 << 20, 5_000, 2);
    openGap(new MemoryLog());
    venue.advanceMs(2);
    long recordCount = venue.log.getAppendedPosition();
    answerRequest();
    assertThat(listExecutedSequences()).hasSize(15_000);
    assertThat(venue.log.getAppendedPosition()).isEqualTo(recordCount + 1);
  }

  @Test
  void restoresEachExecutionOnceAcrossCrashesOldDisksAndPendingGroups() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      archive.removeIf(sequence -> sequence >= GROUP_COUNT);
      nextSequence = GROUP_COUNT;
      Collections.shuffle(archive, random);
      // These groups are pending at the first watermark, although the archive already has them.
      List<Long> pendingSequences = List.of(archive.get(100), archive.get(GROUP_COUNT - 1));
      venue.restart(new MemoryLog());
      answerRequest();
      answerRequest();
      sendWatermark(pendingSequences);
      MemoryLog oldDisk = venue.log.copy();
      for (int step = 0; step < 150; step++) {
        switch (random.nextInt(30)) {
          case 0 -> venue.restart(venue.log.crash());
          case 1 -> venue.restart(oldDisk.copy());
          case 2 -> oldDisk = venue.log.copy();
          case 3 -> venue.deliver(LEADER, venue.createExecution(random.nextLong(nextSequence)));
          case 4, 5, 6, 7 -> sendWatermark(List.of());
          case 8, 9, 10, 11, 12, 13, 14, 15, 16, 17 -> {
            if (venue.participant.isAccepting(0)) {
              commitNewGroup();
            }
          }
          default -> answerRequest();
        }
      }
      while (!venue.participant.isAccepting(0)) {
        answerRequest();
      }
      fillGaps();
      assertThat(listExecutedSequences())
          .as("seed %d", seed)
          .isEqualTo(archive.stream().sorted().toList());
    }
  }

  @Test
  void exitsIfARecoveryHasReorderedTheArchive() {
    openGap(new MemoryLog());
    venue.restart(venue.log.crash());
    feedOffset = 1L << 50;
    assertThatThrownBy(this::answerRequest)
        .hasMessageContaining("reordered the outcomes of shard 0");
  }

  @Test
  void readersReportALedgerWithAGap() throws IOException {
    openGap(new MemoryLog());
    for (int count = 0; count < 20; count++) {
      answerRequest();
    }
    StoredLedger ledger = storeLedger();
    String message = "backfilled it from " + getRemainingCount() + " more groups";
    assertThat(ledger.listSegments()).hasSizeGreaterThan(2);
    assertThatThrownBy(ledger::requireNoGap).hasMessageContaining(message);
    assertThatThrownBy(() -> ledger.readEvents(event -> {})).hasMessageContaining(message);
    assertThat(ledger.scanEvents(event -> {}).problem()).contains(message);
    assertThatThrownBy(() -> LedgerRetention.dropTradeDate(ledger, TRADE_DATE, this::failExport))
        .hasMessageContaining(message);

    fillGaps();
    StoredLedger filled = storeLedger();
    filled.requireNoGap();
    assertThat(filled.scanEvents(event -> {}).problem()).isNull();
  }

  @Test
  void dropsADateThatTheShardsDroppedDuringTheBackfillOnlyAsIncomplete() throws IOException {
    venue.droppedEpochDays = List.of(20_825);
    openGap(new MemoryLog());
    venue.droppedEpochDays = List.of(20_825, 20_826);
    fillGaps();
    StoredLedger ledger = storeLedger();
    assertThatThrownBy(() -> LedgerRetention.dropTradeDate(ledger, TRADE_DATE, this::failExport))
        .hasMessageContaining("ledger drop " + TRADE_DATE + " --accept-incomplete V00");

    LedgerRetention.hideTradeDate(ledger, TRADE_DATE, () -> {});
    LedgerRetention.dropTradeDate(ledger, TRADE_DATE, this::failExport);
  }

  @Test
  void repairsASegmentOfBackfilledExecutionsOnceTheGapIsFilled() throws IOException {
    openGap(new MemoryLog());
    ReplayRequest repairRequest = new ReplayRequest(0, 1, 0, ReplayRequest.FIRST_PAGE);
    venue.participant.requestRepairPage(repairRequest, 0, false);
    assertThat(ScriptedVenue.selectMessages(venue.pollAndSync(), LEADER))
        .doesNotContain(repairRequest);
    fillGaps();
    StoredLedger ledger = storeLedger();
    Files.delete(ledger.directory().resolve("%012d.log".formatted(2)));

    assertThat(
            new SegmentRepair(ledger, 2, 1)
                .tryRepairSegment((request, minWatermark) -> createPage(request), 1))
        .isTrue();
    List<Long> sequences = new ArrayList<>();
    ledger.readEvents(event -> sequences.add(event.sequence()));
    assertThat(sequences).containsExactlyInAnyOrderElementsOf(archive);
  }

  private void openGap(MemoryLog disk) {
    venue.restart(disk);
    answerRequest();
    answerRequest();
    sendWatermark(List.of());
  }

  private void sendWatermark(List<Long> pendingSequences) {
    venue.advanceMs(100);
    WatermarkExceptions exceptions = new WatermarkExceptions(List.of(), pendingSequences);
    venue.deliver(
        LEADER,
        new Logon(0, 1, 0, nextSequence, exceptions, List.of(), ScriptedVenue.NODES, 0, 0, 0, 0));
  }

  private void commitNewGroup() {
    long sequence = nextSequence++;
    assertThat(venue.requestVote(sequence, 0, 1)).isNull();
    venue.deliver(LEADER, new Confirm(0, sequence));
    archive.add(sequence);
    sendWatermark(List.of());
  }

  private void fillGaps() {
    for (int count = 0; getRemainingCount() > 0; count++) {
      assertThat(count).isLessThan(10_000);
      answerRequest();
    }
  }

  private void answerRequest() {
    venue.advanceMs(2);
    venue.deliver(LEADER, createPage(venue.lastReplayRequest));
  }

  private ReplayPage createPage(ReplayRequest request) {
    List<Long> selected =
        archive.stream()
            .filter(
                sequence ->
                    sequence >= request.watermark()
                        || request.pendingSequences().contains(sequence))
            .toList();
    int start = (int) request.position();
    if (start < 0) {
      start = selected.isEmpty() ? archive.size() : archive.indexOf(selected.get(0));
    }
    int end = Math.min(archive.size(), start + venue.settings.pageGroupCount());
    List<Execution> executions =
        archive.subList(start, end).stream()
            .filter(Set.copyOf(selected)::contains)
            .map(venue::createExecution)
            .toList();
    return new ReplayPage(
        0,
        request.incarnation(),
        request.position(),
        end,
        archive.size(),
        nextSequence,
        0,
        executions,
        venue.droppedEpochDays,
        false,
        List.of(),
        feedOffset);
  }

  private long getRemainingCount() {
    return venue.metrics.getGauge("backfill_remaining_groups").get();
  }

  private List<Long> listExecutedSequences() {
    return venue.readLedger().stream()
        .filter(event -> event.event() == LockEvent.EXECUTED)
        .map(LedgerEvent::sequence)
        .sorted()
        .toList();
  }

  private void assertLedgerIsComplete() {
    assertThat(listExecutedSequences()).isEqualTo(archive);
  }

  private StoredLedger storeLedger() throws IOException {
    Path dataDirectory = Files.createTempDirectory(directory, "data");
    StoredLedger ledger =
        new StoredLedger(Files.createDirectory(dataDirectory.resolve("ledger")), "test", 0);
    venue.storeLedger(ledger);
    return ledger;
  }

  private void failExport() {
    throw new AssertionError("the drop exported the ledger");
  }
}
