package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.SegmentRepair;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.Quarantine;
import io.leglock.storage.log.FileLog;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.log.RetainedLog;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A repaired ledger has each execution once, and no lock without an end. */
class SegmentRepairTest extends GroupScript {
  private static final int GROUP_COUNT = 300;

  /** So many locks are open at any time, and so at every end of a segment or of its intact part. */
  private static final int OPEN_LOCK_COUNT = 5;

  private static final LocalDate FIRST_DATE = LocalDate.ofEpochDay(20_826);

  private LongFunction<LocalDate> tradeDateBySequence = sequence -> null;
  private StoredLedger ledger;

  @BeforeEach
  void storeLedger(@TempDir Path dataDirectory) throws IOException {
    venue.settings = new ParticipantSettings(10, 2_000);
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    for (long sequence = -OPEN_LOCK_COUNT; sequence < GROUP_COUNT; sequence++) {
      if (sequence + OPEN_LOCK_COUNT < GROUP_COUNT) {
        venue.tradeDate = tradeDateBySequence.apply(sequence + OPEN_LOCK_COUNT);
        venue.requestVote(sequence + OPEN_LOCK_COUNT, 0, 1);
      }
      venue.advanceMs(5);
      if (sequence >= 0) {
        venue.deliver(
            LEADER, isCommitted(sequence) ? new Confirm(0, sequence) : new Release(0, sequence));
        venue.sendLogon(0, sequence);
      }
    }
    ledger = new StoredLedger(Files.createDirectory(dataDirectory.resolve("ledger")), "test", 0);
    venue.storeLedger(ledger);
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 900", "2, 2, 900", "2, 2, 0", "0, 1, -1", "1, 3, 900", "1, 3, 0"})
  void restoresEveryExecutionOnce(int firstSegment, int lastSegment, int offset)
      throws IOException {
    for (int segment = firstSegment; segment <= lastSegment; segment++) {
      damageSegment(segment, offset);
    }
    for (long segment : ledger.listSegments()) {
      assertThat(tryRepairSegment(segment))
          .isEqualTo(segment >= firstSegment && segment <= lastSegment);
    }
    assertLedgerIsComplete();
    assertThat(Quarantine.listDirectories(ledger.directory().getParent()))
        .hasSize(lastSegment - firstSegment + 1);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "2, 2", "1, 3"})
  void restoresEveryExecutionOfAnUnreadableSegment(int firstSegment, int lastSegment)
      throws IOException {
    MemoryDisk disk = storeLedgerInMemory();
    for (int segment = firstSegment; segment <= lastSegment; segment++) {
      disk.markUnreadable(getSegmentPath(segment), 0);
    }
    assertThatThrownBy(() -> ledger.readEvents(event -> {}))
        .hasMessageContaining(getSegmentPath(firstSegment).toString());

    for (long segment : ledger.listSegments()) {
      assertThat(tryRepairSegment(segment))
          .isEqualTo(segment >= firstSegment && segment <= lastSegment);
    }
    assertLedgerIsComplete();
  }

  /** A repair reads each segment several times, and each read must give the same records. */
  @Test
  void losesAndRepeatsNoExecutionAfterOneFailedRead() throws IOException {
    MemoryDisk disk;
    int readCount = 0;
    do {
      disk = storeLedgerInMemory();
      disk.markUnreadable(getSegmentPath(1), 0);
      disk.failOneReadAfter(readCount);
      readCount += 3;
      try {
        tryRepairSegment(1);
      } catch (IOException | UncheckedIOException e) {
        assertThat(disk.hasFailed()).isTrue();
      }
      if (disk.hasFailed()) {
        for (long segment : ledger.listSegments()) {
          tryRepairSegment(segment);
        }
        assertLedgerIsComplete();
      }
    } while (disk.hasFailed());
  }

  @Test
  void leavesAnUnreadableSegmentThatTheVenueWrites() throws IOException {
    MemoryDisk disk = storeLedgerInMemory();
    long lastSegment = Collections.max(ledger.listSegments());
    disk.markUnreadable(getSegmentPath(lastSegment), 0);
    assertThat(tryRepairSegment(lastSegment)).isFalse();
    assertThat(Quarantine.listDirectories(disk.getRoot())).isEmpty();
  }

  /** A drop moves the state of a segment out of its first record. */
  @ParameterizedTest
  @ValueSource(ints = {7, 40, 130})
  void restoresEveryExecutionBetweenDropsAndOtherRepairs(int datedInterval, @TempDir Path directory)
      throws IOException {
    tradeDateBySequence =
        sequence ->
            sequence % datedInterval == 1
                ? FIRST_DATE.plusDays(sequence / datedInterval % 3)
                : null;
    storeLedger(directory);
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      storeLedgerInMemory();
      venue.droppedEpochDays = new ArrayList<>();
      for (int step = 0; step < 5; step++) {
        if (random.nextBoolean()) {
          LocalDate tradeDate = FIRST_DATE.plusDays(random.nextInt(3));
          venue.droppedEpochDays.add(TradeDates.toEpochDay(tradeDate));
          LedgerRetention.dropTradeDate(ledger, tradeDate, () -> {});
        }
        List<Long> segments = ledger.listSegments();
        for (long segment : segments.subList(0, segments.size() - 1)) {
          if (random.nextInt(3) == 0) {
            damageSegment(segment, random.nextInt((int) Files.size(getSegmentPath(segment))));
          }
        }
        for (long segment : segments) {
          tryRepairSegment(segment);
        }
        assertLedgerIsComplete();
      }
    }
  }

  @Test
  void ignoresTheEndPositionOfADeposedLeader() throws IOException {
    damageSegment(0, 900);
    AtomicInteger pageCount = new AtomicInteger();
    SegmentRepair.PageSource source =
        (request, minWatermark) -> {
          long position = request.position();
          return position != ReplayRequest.FIRST_PAGE && pageCount.incrementAndGet() == 1
              ? new ReplayPage(0, 0, position, position, 1, 1, 0, List.of(), List.of())
              : createPage(request);
        };

    assertThat(new SegmentRepair(ledger, 0, 1).tryRepairSegment(source, 1)).isTrue();

    assertLedgerIsComplete();
  }

  /** A rebuilt segment lacks watermarks and verdicts, so a replay would repeat executions. */
  @ParameterizedTest
  @CsvSource({"INTACT, false", "DELETED, true", "EMPTY, true"})
  void neverStartsFromARebuiltSegment(String lastSegmentState, boolean startsEmpty)
      throws IOException {
    long lastSegment = Collections.max(ledger.listSegments());
    for (long segment : List.of(lastSegment - 1, 0L)) {
      damageSegment(segment, 0);
      assertThat(tryRepairSegment(segment)).isTrue();
    }
    if (lastSegmentState.equals("DELETED")) {
      Files.delete(getSegmentPath(lastSegment));
    } else if (lastSegmentState.equals("EMPTY")) {
      byte[] bytes = Files.readAllBytes(getSegmentPath(lastSegment));
      int headerBytes = 20;
      Files.write(getSegmentPath(lastSegment), Arrays.copyOf(bytes, headerBytes));
    }

    assertThat(opensEmpty()).isEqualTo(startsEmpty);
  }

  /** The operator's rewrite of a lost identity file runs the migration again. */
  @Test
  void neverStartsFromARebuiltSegmentAfterAMigration() throws IOException {
    long lastSegment = Collections.max(ledger.listSegments());
    damageSegment(lastSegment - 1, 0);
    assertThat(tryRepairSegment(lastSegment - 1)).isTrue();
    new RetainedLog(ledger.directory(), ledger.getLabel(), true).labelMarkers();
    Files.delete(getSegmentPath(lastSegment));

    assertThat(opensEmpty()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void neverStartsFromARebuiltSegmentWithADamagedMarker(boolean isLastDeleted, boolean isMigrated)
      throws IOException {
    long lastSegment = Collections.max(ledger.listSegments());
    removeEndFrame(lastSegment);
    for (long segment : List.of(lastSegment - 1, 0L)) {
      damageSegment(segment, 0);
      assertThat(tryRepairSegment(segment)).isTrue();
      Files.writeString(ledger.directory().resolve("emptied"), "damaged");
    }
    damageSegment(1, 0);
    assertThat(tryRepairSegment(1)).isTrue();
    if (isMigrated) {
      new RetainedLog(ledger.directory(), ledger.getLabel(), true).labelMarkers();
    }
    if (!isLastDeleted) {
      assertThat(opensEmpty()).isFalse();
      assertThat(ledger.directory().resolve("emptied")).content().contains("value=" + lastSegment);
    }
    Files.delete(getSegmentPath(lastSegment));

    assertThat(opensEmpty()).isTrue();
  }

  /** So a repair that has a page knows that the checkpoint after its segment is durable. */
  @Test
  void requestsNoPageBeforeTheLedgerIsDurable() {
    int segmentCount = venue.log.listSegments().size();
    for (long sequence = GROUP_COUNT; venue.log.listSegments().size() == segmentCount; sequence++) {
      venue.pollAndSync();
      venue.participant.onMessage(LEADER, new Release(0, sequence), venue.nowNs);
      venue.pollWithoutSync();
    }
    ReplayRequest request = new ReplayRequest(0, 1, 0, ReplayRequest.FIRST_PAGE);

    venue.participant.requestRepairPage(request, 0, /* isRetry= */ false);

    assertThat(venue.pollWithoutSync()).isEmpty();
    assertThat(ScriptedVenue.selectMessages(venue.pollAndSync(), LEADER)).contains(request);
  }

  /** The locks that are open at the earlier damage would count as released. */
  @Test
  void leavesASegmentWhileAnEarlierOneIsDamaged() throws IOException {
    damageSegment(0, 900);
    damageSegment(2, 900);
    assertThat(tryRepairSegment(2)).isFalse();
  }

  @Test
  void repairsASegmentBesideARebuiltOne() throws IOException {
    for (int segment : List.of(2, 1, 3, 2)) {
      damageSegment(segment, 0);
      assertThat(tryRepairSegment(segment)).isTrue();
      assertLedgerIsComplete();
    }
  }

  @Test
  void keepsASegmentThatMayHoldADateWhichOnlyTheShardsHaveDropped() throws IOException {
    damageSegment(0, 900);
    venue.droppedEpochDays = List.of(20_826);
    assertThatThrownBy(() -> tryRepairSegment(0)).hasMessageContaining("2027-01-08");
    assertThatThrownBy(() -> ledger.readEvents(event -> {}))
        .hasMessageContaining("000000000000.log");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/repair-waits-for-absent-date.md: only `ledger drop` marks a date",
      withExceptions = IOException.class)
  void repairsALedgerThatBeganAfterADrop(@TempDir Path dataDirectory) throws IOException {
    venue.droppedEpochDays = List.of(20_826);
    storeLedger(dataDirectory);
    damageSegment(0, 900);

    assertThat(tryRepairSegment(0)).isTrue();
  }

  @Test
  void rebuildsSuchASegmentOnceTheOperatorHasHiddenTheDate() throws IOException {
    damageSegment(0, 900);
    venue.droppedEpochDays = List.of(20_826);
    List<LedgerEvent> exported = new ArrayList<>();
    LedgerRetention.hideTradeDate(
        ledger, LocalDate.ofEpochDay(20_826), () -> ledger.scanEvents(exported::add));

    assertThat(exported).isNotEmpty();
    assertThat(tryRepairSegment(0)).isTrue();
    assertLedgerIsComplete();
    assertThat(ledger.readEvents(event -> {}).getDroppedEpochDays()).containsExactly(20_826);
  }

  @Test
  @ExpectedToFail(
      value = "after `trade-date drop`, the damaged segment has the only copy in the cluster",
      withExceptions = AssertionError.class)
  void exportsEveryExecutionOfADateThatOnlyTheShardsHaveDropped(@TempDir Path dataDirectory)
      throws IOException {
    tradeDateBySequence = sequence -> FIRST_DATE;
    storeLedger(dataDirectory);
    int executionCount = listExecutions(0, GROUP_COUNT).size();
    venue.droppedEpochDays = List.of(20_826);
    damageSegment(0, 900);
    try {
      tryRepairSegment(0);
    } catch (IOException e) {
      // The repair waits for the operator, who can only accept an incomplete export.
    }

    List<LedgerEvent> exported = new ArrayList<>();
    LedgerRetention.hideTradeDate(ledger, FIRST_DATE, () -> ledger.scanEvents(exported::add));
    assertThat(exported.stream().filter(event -> event.event() == LockEvent.EXECUTED).count())
        .isEqualTo(executionCount);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/damaged-drop-marker.md: the drop rewrote no segment",
      withExceptions = IOException.class)
  void readsALedgerWhoseDropMarkerWasDamaged() throws IOException {
    Path marker = damageDropMarker();
    LedgerRetention.restoreDropMarkers(ledger);
    assertLedgerIsComplete();
    assertThat(marker).exists();
  }

  @Test
  void restoresOnlyTheDropMarkersThatACheckpointLists(@TempDir Path dataDirectory)
      throws IOException {
    tradeDateBySequence = sequence -> FIRST_DATE.plusDays(sequence % 2);
    storeLedger(dataDirectory);
    venue.droppedEpochDays = List.of(20_826);
    Path marker = damageDropMarker();
    Path foreignFile = Files.copy(marker, marker.resolveSibling(FIRST_DATE.plusDays(1).toString()));

    assertThat(LedgerRetention.restoreDropMarkers(ledger)).containsExactly(FIRST_DATE);

    assertThatThrownBy(ledger::readDroppedEpochDays).hasMessageContaining(foreignFile.toString());
    Files.delete(foreignFile);
    assertLedgerIsComplete();
  }

  @Test
  void repeatedDropReplacesADamagedMarkerThatWasDeleted() throws IOException {
    Path marker = damageDropMarker();
    assertThatThrownBy(() -> ledger.readEvents(event -> {}))
        .hasMessageContaining(marker.toString());
    Files.delete(marker);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});
    assertLedgerIsComplete();
    assertThat(ledger.readDroppedEpochDays()).containsExactly(20_826);
  }

  private Path damageDropMarker() throws IOException {
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});
    Path marker = ledger.directory().resolve("dropped/" + FIRST_DATE);
    byte[] bytes = Files.readAllBytes(marker);
    bytes[0] ^= 1;
    return Files.write(marker, bytes);
  }

  @Test
  void rebuildsASegmentOfTheVenuesEarlierLedger() throws IOException {
    byte[] earlierSegment = Files.readAllBytes(getSegmentPath(0));
    venue.restart(new MemoryLog());
    venue.completeReplay(GROUP_COUNT, listExecutions(0, GROUP_COUNT).toArray(Execution[]::new));
    venue.sendLogon(0, GROUP_COUNT);
    storeLedgerInMemory();
    Files.write(getSegmentPath(0), earlierSegment);

    assertThatThrownBy(() -> ledger.readEvents(event -> {}))
        .hasMessageContaining("000000000000.log belongs to another ledger");
    tryRepairSegment(0);

    assertLedgerIsComplete();
  }

  /**
   * The copy of a fork's segment can be ended, or truncated as one that the venue still wrote. A
   * fork at -1 is an empty disk.
   */
  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 40, 41, 42, 120})
  void rebuildsEverySegmentOfAForkedLedger(int forkSequence) throws IOException {
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    runGroups(0, Math.max(0, forkSequence));
    MemoryLog oldDisk = forkSequence < 0 ? new MemoryLog() : venue.log.copy();
    runGroups(Math.max(0, forkSequence), 200);
    storeLedgerInMemory();
    List<byte[]> copies = new ArrayList<>();
    for (long segment : ledger.listSegments()) {
      copies.add(Files.readAllBytes(getSegmentPath(segment)));
    }
    int forkSegment = oldDisk.listSegments().size() - 1;
    venue.restart(oldDisk);
    venue.completeReplay(200, listExecutions(0, 200).toArray(Execution[]::new));
    runGroups(200, GROUP_COUNT);
    restartVenue();
    int copyCount = Math.min(copies.size(), venue.log.listSegments().size() - 1);
    assertThat(copyCount).isGreaterThan(forkSegment + 1);

    for (int seed = 0; seed < 30; seed++) {
      Random random = new Random(seed);
      storeLedgerInMemory();
      List<Long> expectedRepairs = new ArrayList<>();
      for (int segment = 0; segment < copyCount; segment++) {
        byte[] copy = copies.get(segment);
        int choice = random.nextInt(3);
        if (choice > 0) {
          int byteCount = choice == 1 ? copy.length : random.nextInt(copy.length);
          Files.write(getSegmentPath(segment), Arrays.copyOf(copy, byteCount));
          if (segment >= forkSegment || byteCount < copy.length) {
            expectedRepairs.add((long) segment);
          }
        }
      }
      assertThat(repairAllSegments()).as("seed %d", seed).isEqualTo(expectedRepairs);
      assertLedgerIsComplete();
      assertThat(repairAllSegments()).isEmpty();
    }
  }

  /** A crash loop exceeds the starts that a lineage lists for one segment. */
  @Test
  void acceptsItsOwnSegmentsAfterRestartsDropsAndRepairs() throws IOException {
    tradeDateBySequence = sequence -> sequence % 50 == 1 ? FIRST_DATE : null;
    venue.settings = new ParticipantSettings(10, 1 << 20);
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    for (int sequence = 0; sequence < GROUP_COUNT; sequence += 3) {
      runGroups(sequence, sequence + 3);
      if (sequence == 201) {
        venue.settings = new ParticipantSettings(10, 4_000);
      }
      restartVenue();
    }
    storeLedgerInMemory();
    assertThat(repairAllSegments()).isEmpty();

    venue.droppedEpochDays = List.of(20_826);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});
    assertThat(repairAllSegments()).isEmpty();
    damageSegment(0, (int) Files.size(getSegmentPath(0)) / 2);

    assertThat(repairAllSegments()).containsExactly(0L);
    assertLedgerIsComplete();
  }

  private void restartVenue() {
    venue.restart(venue.log.copy());
    venue.completeReplay(0);
  }

  private void runGroups(long startSequence, long endSequence) {
    for (long sequence = startSequence; sequence < endSequence; sequence++) {
      venue.sendLogon(0, sequence);
      venue.tradeDate = tradeDateBySequence.apply(sequence);
      assertThat(venue.requestVote(sequence, 0, 1)).isNull();
      venue.advanceMs(5);
      venue.deliver(
          LEADER, isCommitted(sequence) ? new Confirm(0, sequence) : new Release(0, sequence));
    }
  }

  /** Returns the segments that needed a repair. */
  private List<Long> repairAllSegments() throws IOException {
    List<Long> repairedSegments = new ArrayList<>();
    for (long segment : ledger.listSegments()) {
      if (tryRepairSegment(segment)) {
        repairedSegments.add(segment);
      }
    }
    return repairedSegments;
  }

  @Test
  void restoresExecutionsOnBothSidesOfASkip() throws IOException {
    List<Execution> executions = new ArrayList<>(listExecutions(0, GROUP_COUNT));
    for (long index = 0; index < GROUP_COUNT; index++) {
      long sequence = (1L << 40) + index;
      venue.sendLogon(0, index == 0 ? GROUP_COUNT : sequence);
      venue.requestVote(sequence, 0, 1);
      venue.deliver(LEADER, new Confirm(0, sequence));
      venue.advanceMs(5);
      executions.add(createExecution(sequence));
    }
    storeLedgerInMemory();
    List<Long> segments = ledger.listSegments();
    List<Long> damagedSegments = segments.subList(0, segments.size() - 1);
    for (long segment : damagedSegments) {
      damageSegment(segment, 0);
    }

    for (long segment : damagedSegments) {
      SegmentRepair.PageSource source =
          (request, minWatermark) ->
              new ReplayPage(0, 0, request.position(), 1, 1, 1, 0, executions, List.of());
      assertThat(new SegmentRepair(ledger, segment, 1).tryRepairSegment(source, 1)).isTrue();
    }

    List<Long> executedSequences = new ArrayList<>();
    ledger.readEvents(
        event -> {
          if (event.event() == LockEvent.EXECUTED) {
            executedSequences.add(event.sequence());
          }
        });
    assertThat(executedSequences)
        .containsExactlyInAnyOrderElementsOf(executions.stream().map(Execution::sequence).toList());
  }

  @Test
  void leavesTheSegmentThatTheVenueWrites() throws IOException {
    long lastSegment = Collections.max(ledger.listSegments());
    damageSegment(lastSegment, 0);
    assertThat(tryRepairSegment(lastSegment)).isFalse();
  }

  /** Makes {@code segment} one that the venue still writes. */
  private void removeEndFrame(long segment) throws IOException {
    byte[] bytes = Files.readAllBytes(getSegmentPath(segment));
    int endFrameBytes = 16;
    Files.write(getSegmentPath(segment), Arrays.copyOf(bytes, bytes.length - endFrameBytes));
  }

  private boolean opensEmpty() throws IOException {
    RetainedLog retainedLog = new RetainedLog(ledger.directory(), ledger.getLabel(), false);
    try (FileLog log = retainedLog.openLog(() -> {}, new DiskFaults())) {
      AtomicInteger recordCount = new AtomicInteger();
      log.listSegments()
          .forEach(segment -> log.readSegment(segment, record -> recordCount.incrementAndGet()));
      return recordCount.get() == 0;
    }
  }

  private void assertLedgerIsComplete() throws IOException {
    List<Execution> executions = new ArrayList<>();
    Map<Long, LockEvent> lastEvents = new HashMap<>();
    ledger.readEvents(
        event -> {
          lastEvents.put(event.sequence(), event.event());
          if (event.event() == LockEvent.EXECUTED) {
            executions.add(new Execution(0, event.sequence(), event.order(), event.fills()));
          }
        });
    assertThat(executions).containsExactlyInAnyOrderElementsOf(listExecutions(0, GROUP_COUNT));
    assertThat(lastEvents)
        .allSatisfy(
            (sequence, event) ->
                assertThat(event)
                    .isEqualTo(isCommitted(sequence) ? LockEvent.EXECUTED : LockEvent.RELEASED));
  }

  private MemoryDisk storeLedgerInMemory() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    ledger = new StoredLedger(Files.createDirectory(disk.getRoot().resolve("ledger")), "test", 0);
    venue.storeLedger(ledger);
    return disk;
  }

  private Path getSegmentPath(long segment) {
    return ledger.directory().resolve("%012d.log".formatted(segment));
  }

  /** Flips a bit at {@code offset}, or deletes the file if that is negative. */
  private void damageSegment(long segment, int offset) throws IOException {
    Path file = getSegmentPath(segment);
    byte[] bytes = Files.readAllBytes(file);
    Files.delete(file);
    if (offset >= 0) {
      bytes[offset] ^= 1;
      Files.write(file, bytes);
    }
  }

  private boolean tryRepairSegment(long segment) throws IOException {
    return new SegmentRepair(ledger, segment, 1)
        .tryRepairSegment((request, minWatermark) -> createPage(request), 1);
  }

  private ReplayPage createPage(ReplayRequest request) {
    long start = Math.max(request.watermark(), request.position());
    long end = Math.min(GROUP_COUNT, start + 7);
    return new ReplayPage(
        0,
        0,
        request.position(),
        end,
        GROUP_COUNT,
        GROUP_COUNT,
        0,
        listExecutions(start, end),
        venue.droppedEpochDays);
  }

  private List<Execution> listExecutions(long start, long end) {
    return LongStream.range(start, end)
        .filter(SegmentRepairTest::isCommitted)
        .mapToObj(this::createExecution)
        .filter(execution -> !venue.droppedEpochDays.contains(execution.order().id().epochDay()))
        .toList();
  }

  private Execution createExecution(long sequence) {
    venue.tradeDate = tradeDateBySequence.apply(sequence);
    return venue.createExecution(sequence);
  }

  private static boolean isCommitted(long sequence) {
    return sequence % 3 != 0;
  }
}
