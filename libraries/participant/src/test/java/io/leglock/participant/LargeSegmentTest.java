package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.SegmentRepair;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replay onto an empty disk writes the whole history as one segment. */
class LargeSegmentTest {
  private static final LocalDate DROPPED_DATE = LocalDate.of(2027, 1, 8);
  private static final int HEAP_BYTES = 32 << 20;

  static final class DropProcess {
    public static void main(String[] arguments) throws IOException {
      StoredLedger ledger = new StoredLedger(Path.of(arguments[0]), "test", 0);
      LedgerRetention.dropTradeDate(ledger, DROPPED_DATE, () -> {});
    }
  }

  static final class RepairProcess {
    public static void main(String[] arguments) throws IOException {
      StoredLedger ledger = new StoredLedger(Path.of(arguments[0]), "test", 0);
      long groupCount = Long.parseLong(arguments[1]);
      ScriptedVenue venue = new ScriptedVenue(0);
      SegmentRepair.PageSource source =
          (request, minWatermark) -> {
            long start = Math.max(0, request.position());
            long end = Math.min(groupCount, start + 1_000);
            List<Execution> executions =
                LongStream.range(start, end)
                    .mapToObj(sequence -> createExecution(venue, sequence))
                    .toList();
            return new ReplayPage(
                0, 0, request.position(), end, groupCount, groupCount, 0, executions, List.of());
          };
      new SegmentRepair(ledger, 0, 1).tryRepairSegment(source, 1);
    }
  }

  @Test
  void repairsASegmentThatExceedsTheHeap(@TempDir Path dataDirectory) throws Exception {
    StoredLedger ledger = new StoredLedger(dataDirectory.resolve("ledger"), "test", 0);
    long groupCount = writeReplay(ledger);
    try (RandomAccessFile file =
        new RandomAccessFile(ledger.directory().resolve("000000000000.log").toFile(), "rw")) {
      file.seek(file.length() / 10);
      file.writeLong(-1);
    }

    runWithSmallHeap(RepairProcess.class, ledger, groupCount);

    AtomicLong nextSequence = new AtomicLong();
    ledger.readEvents(
        event -> assertThat(event.sequence()).isEqualTo(nextSequence.getAndIncrement()));
    assertThat(nextSequence).hasValue(groupCount);
  }

  @Test
  void dropsADateFromASegmentThatExceedsTheHeap(@TempDir Path dataDirectory) throws Exception {
    StoredLedger ledger = new StoredLedger(dataDirectory.resolve("ledger"), "test", 0);
    long groupCount = writeReplay(ledger);
    Path segment = ledger.directory().resolve("000000000000.log");
    long originalBytes = Files.size(segment);

    runWithSmallHeap(DropProcess.class, ledger, groupCount);

    assertThat(Files.size(segment)).isLessThan(originalBytes * 2 / 3);
    AtomicLong nextSequence = new AtomicLong();
    long watermark =
        ledger
            .readEvents(event -> assertThat(event.sequence()).isEqualTo(nextSequence.getAndAdd(2)))
            .getWatermark(0);
    assertThat(nextSequence).hasValue(groupCount);
    assertThat(watermark).isEqualTo(groupCount);
  }

  private static void runWithSmallHeap(Class<?> mainClass, StoredLedger ledger, long groupCount)
      throws IOException, InterruptedException {
    Path output = ledger.directory().resolveSibling("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_BYTES,
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                ledger.directory().toString(),
                String.valueOf(groupCount))
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
  }

  private static Execution createExecution(ScriptedVenue venue, long sequence) {
    venue.tradeDate = sequence % 2 == 1 ? DROPPED_DATE : null;
    return venue.createExecution(sequence);
  }

  /** Returns the number of executions, of which those with an odd sequence number have the date. */
  private static long writeReplay(StoredLedger ledger) throws IOException {
    ScriptedVenue venue = new ScriptedVenue(0);
    try (FileLog log =
        FileLog.open(ledger.directory(), ledger.getLabel(), () -> {}, new DiskFaults())) {
      LedgerWriter writer = new LedgerWriter(0, log, () -> 1, () -> 1);
      writer.appendCheckpoint(() -> {});
      long sequence = 0;
      for (; log.getSegmentBytes() < 2L * HEAP_BYTES || sequence % 2 == 1; sequence++) {
        Execution execution = createExecution(venue, sequence);
        writer.recordTime(0);
        writer.appendTerms(
            EntryType.RESTORED_EXECUTION,
            0,
            sequence,
            new LockTerms(execution.order(), execution.fills(), List.of()));
      }
      HistoryMark mark = new HistoryMark(0, sequence);
      writer.startSegment(() -> writer.appendWatermark(0, mark, WatermarkExceptions.NONE));
      writer.flush();
      return sequence;
    }
  }
}
