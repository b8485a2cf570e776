package io.leglock.participant;

import static io.leglock.participant.ScriptedVenue.LEADER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Prepare;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.DurableLog;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LedgerRetentionTest extends GroupScript {
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 4);
  private static final int GROUPS_PER_DAY = 200;

  private Path directory;
  private StoredLedger ledger;
  private long nextSequence;

  @BeforeEach
  void createDirectory(@TempDir Path dataDirectory) throws IOException {
    directory = Files.createDirectory(dataDirectory.resolve("ledger"));
    ledger = new StoredLedger(directory, "test", 0);
  }

  @Test
  void keepsEveryOtherEventAndTheStateOfARewrittenSegment() throws IOException {
    tradeDays(3, /* undatedInterval= */ 10);
    List<LedgerEvent> expected =
        readEvents().stream()
            .filter(event -> !FIRST_DATE.equals(event.order().id().tradeDate()))
            .toList();
    long recordBytes = countRecordBytes();

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});

    assertThat(readEvents()).isEqualTo(expected).hasSize(2 * (2 * GROUPS_PER_DAY + 20));
    assertThat(countRecordBytes()).isLessThan(recordBytes * 3 / 4);
    MemoryLog firstSegment = new MemoryLog();
    new LogReader(directory, ledger.getLabel())
        .readSegment(0, record -> copyRecord(record, firstSegment));
    firstSegment.flush();
    firstSegment.completeSync();
    venue.restart(firstSegment.crash());
    assertThat(venue.deliver(PEER, new Prepare(0, 0, PEER_BALLOT)))
        .containsExactly(new Forgotten(0, 0));
  }

  /** A replay from sequence number 0 would repeat the executions of the earlier segments. */
  @Test
  void neverStartsFromARewrittenSegmentWithoutItsWatermarks() throws IOException {
    tradeDays(1, /* undatedInterval= */ 2);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});
    List<byte[]> records = new ArrayList<>();
    new LogReader(directory, ledger.getLabel())
        .readSegment(1, record -> records.add(record.readRemainingBytes()));
    MemoryLog truncated = new MemoryLog();
    for (byte[] record : records.subList(0, records.size() - 1)) {
      copyRecord(new Decoder(record), truncated);
    }
    truncated.flush();
    truncated.completeSync();

    assertThatThrownBy(() -> venue.restart(truncated.crash()))
        .isInstanceOfSatisfying(
            CorruptLogException.class,
            damage -> assertThat(damage.getFile()).endsWith("000000000000.log"));
  }

  /** A replay onto an empty disk can write a segment that is larger than the largest frame. */
  @Test
  void mergesNoRecordsOfARewrittenSegment() throws IOException {
    tradeDays(1, /* undatedInterval= */ 2);
    int maxRecordBytes = findMaxRecordBytes(0);

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});

    assertThat(findMaxRecordBytes(0)).isBetween(1, 2 * maxRecordBytes);
  }

  @Test
  void keepsOnlyAnEmptySegmentBeforeTheLastOnceAllDatesAreDropped() throws IOException {
    tradeDays(2, /* undatedInterval= */ 0);
    List<Long> segments = new LogReader(directory, ledger.getLabel()).listSegments();

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE.plusDays(1), () -> {});
    assertThat(readEvents()).hasSize(2 * GROUPS_PER_DAY);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});

    assertThat(readEvents()).isEmpty();
    assertThat(segments).hasSizeGreaterThan(5);
    assertThat(new LogReader(directory, ledger.getLabel()).listSegments())
        .containsExactly(Collections.max(segments) - 1, Collections.max(segments));
    List<LedgerEvent> storedEvents = new ArrayList<>();
    ledger.readSegment(Collections.max(segments) - 1, new LedgerReader(storedEvents::add));
    assertThat(storedEvents).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void segmentsRecordADropWhoseMarkerIsLost(int undatedInterval) throws IOException {
    tradeDays(3, undatedInterval);
    int firstEpochDay = TradeDates.toEpochDay(FIRST_DATE);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});
    Files.delete(directory.resolve("dropped/" + FIRST_DATE));
    assertThat(ledger.scanEvents(event -> {}).reader().getDroppedEpochDays())
        .containsExactly(firstEpochDay);

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE.plusDays(1), () -> {});
    assertThat(ledger.scanEvents(event -> {}).reader().getDroppedEpochDays())
        .containsExactly(firstEpochDay, firstEpochDay + 1);
  }

  /** Without O_DIRECT, a frame whose sync has failed stays readable in the page cache. */
  @Test
  void keepsTheSegmentBeforeACheckpointThatNoFrameFollows() throws IOException {
    tradeDays(1, /* undatedInterval= */ 0);
    LogReader reader = new LogReader(directory, ledger.getLabel());
    long lastSegment = Collections.max(reader.listSegments());
    List<byte[]> records = new ArrayList<>();
    reader.readSegment(lastSegment, record -> records.add(record.readRemainingBytes()));
    SegmentRewriter rewriter = new SegmentRewriter(directory, ledger.getLabel(), lastSegment);
    rewriter.addRecord(records.get(0));
    rewriter.replaceSegment();
    Path file = directory.resolve("%012d.log".formatted(lastSegment));
    byte[] bytes = Files.readAllBytes(file);
    int endFrameBytes = 16;
    Files.write(file, Arrays.copyOf(bytes, bytes.length - endFrameBytes));

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});

    assertThat(reader.listSegments())
        .containsExactly(lastSegment - 2, lastSegment - 1, lastSegment);
  }

  @Test
  void noOtherDropHidesTheEventsDuringTheirExport() throws IOException {
    tradeDays(1, /* undatedInterval= */ 0);
    List<LedgerEvent> exported = new ArrayList<>();
    LedgerRetention.Exporter exporter =
        () -> {
          assertThatThrownBy(() -> LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {}))
              .hasMessageContaining("is in use");
          exported.addAll(readEvents());
        };

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, exporter);
    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, exported::clear);

    assertThat(exported).hasSize(2 * GROUPS_PER_DAY);
  }

  @Test
  void readsNoLedgerOfAnotherClusterOrVenue() throws IOException {
    tradeDays(1, /* undatedInterval= */ 0);

    for (StoredLedger other :
        List.of(new StoredLedger(directory, "other", 0), new StoredLedger(directory, "test", 1))) {
      assertThatThrownBy(() -> other.scanEvents(event -> {}))
          .isInstanceOf(IOException.class)
          .hasMessageContainingAll("belongs to another", other.getLabel().text());
    }
  }

  @Test
  void reportsAMissingFirstSegmentAndDropsNothing() throws IOException {
    tradeDays(2, /* undatedInterval= */ 0);
    Files.delete(directory.resolve("000000000000.log"));

    assertThatThrownBy(() -> LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {}))
        .isInstanceOf(IOException.class)
        .hasMessageEndingWith("000000000000.log is missing");
    List<LedgerEvent> events = new ArrayList<>();
    assertThat(ledger.scanEvents(events::add).problem()).endsWith("000000000000.log is missing");
    assertThat(events).hasSizeGreaterThan(2 * GROUPS_PER_DAY);
  }

  @Test
  void dropByRootLeavesEveryFileToTheVenuesUser() throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")));
    tradeDays(2, /* undatedInterval= */ 10);
    Files.createFile(directory.resolveSibling(".lock"));
    Files.createFile(directory.resolveSibling("identity"));
    for (Path path : listDataPaths()) {
      Files.setAttribute(path, "unix:uid", 12_345);
    }

    LedgerRetention.dropTradeDate(ledger, FIRST_DATE, () -> {});

    assertThat(listDataPaths())
        .contains(directory.resolve("dropped/" + FIRST_DATE))
        .allSatisfy(path -> assertThat(Files.getAttribute(path, "unix:uid")).isEqualTo(12_345));
  }

  private List<Path> listDataPaths() throws IOException {
    try (Stream<Path> paths = Files.walk(directory.resolveSibling(""))) {
      return paths.toList();
    }
  }

  @Test
  void oldDiskRecordsNoAbortForAnExecutionOfADroppedDate() {
    venue.tradeDate = FIRST_DATE;
    venue.requestVote(GROUP, 0, 1);
    MemoryLog oldDisk = venue.log.copy();
    venue.deliver(LEADER, CONFIRM);
    venue.droppedEpochDays = List.of(TradeDates.toEpochDay(FIRST_DATE));

    venue.restart(oldDisk);
    venue.completeReplay(GROUP + 1);
    venue.deliver(LEADER, new Forgotten(0, GROUP));
    venue.sendLogon(0, GROUP + 1);

    assertThat(venue.liquidity.heldCount).isZero();
    venue.restart(venue.log.crash());
    assertThat(venue.liquidity.heldCount).isZero();
    assertThat(venue.readEvents(GROUP))
        .containsExactly(LockEvent.RESERVED, LockEvent.IN_DOUBT, LockEvent.DISCARDED);
  }

  /**
   * Executes groups, of which one in {@code undatedInterval} has no date, and stores the ledger.
   */
  private void tradeDays(int dayCount, int undatedInterval) throws IOException {
    venue.settings = new ParticipantSettings(10, 2_000);
    venue.restart(new MemoryLog());
    venue.completeReplay(0);
    for (; nextSequence < (long) dayCount * GROUPS_PER_DAY; nextSequence++) {
      boolean isUndated = undatedInterval > 0 && nextSequence % undatedInterval == 0;
      venue.tradeDate = isUndated ? null : FIRST_DATE.plusDays(nextSequence / GROUPS_PER_DAY);
      venue.requestVote(nextSequence, 0, 1);
      venue.advanceMs(20);
      venue.deliver(LEADER, new Confirm(0, nextSequence));
      venue.sendLogon(0, nextSequence);
    }
    venue.storeLedger(ledger);
  }

  private static void copyRecord(Decoder record, DurableLog log) {
    log.append(Encoded.copyRemaining(record)::copyTo);
  }

  private int findMaxRecordBytes(long segment) throws IOException {
    List<Integer> recordSizes = new ArrayList<>();
    new LogReader(directory, ledger.getLabel())
        .readSegment(segment, record -> recordSizes.add(record.readRemainingBytes().length));
    return Collections.max(recordSizes);
  }

  private long countRecordBytes() {
    AtomicLong byteCount = new AtomicLong();
    new LogReader(directory, ledger.getLabel())
        .readRecords(record -> byteCount.addAndGet(record.readRemainingBytes().length));
    return byteCount.get();
  }

  private List<LedgerEvent> readEvents() throws IOException {
    List<LedgerEvent> events = new ArrayList<>();
    ledger.readEvents(events::add);
    return events;
  }
}
