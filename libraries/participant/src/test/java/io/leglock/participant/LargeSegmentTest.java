package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerRetention;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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

  @Test
  void dropsADateFromASegmentThatExceedsTheHeap(@TempDir Path dataDirectory) throws Exception {
    StoredLedger ledger = new StoredLedger(dataDirectory.resolve("ledger"), "test", 0);
    long groupCount = writeReplay(ledger);
    Path segment = ledger.directory().resolve("000000000000.log");
    long originalBytes = Files.size(segment);
    Path output = dataDirectory.resolve("output");

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx" + HEAP_BYTES,
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                DropProcess.class.getName(),
                ledger.directory().toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(output)).isZero();
    assertThat(Files.size(segment)).isLessThan(originalBytes * 2 / 3);
    AtomicLong nextSequence = new AtomicLong();
    long watermark =
        ledger
            .readEvents(event -> assertThat(event.sequence()).isEqualTo(nextSequence.getAndAdd(2)))
            .getWatermark(0);
    assertThat(nextSequence).hasValue(groupCount);
    assertThat(watermark).isEqualTo(groupCount);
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
        venue.tradeDate = sequence % 2 == 1 ? DROPPED_DATE : null;
        Execution execution = venue.createExecution(sequence);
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
