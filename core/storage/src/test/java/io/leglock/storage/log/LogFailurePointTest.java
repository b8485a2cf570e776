package io.leglock.storage.log;

import static io.leglock.storage.memory.FailurePoints.verifyEachFailure;
import static io.leglock.storage.memory.FailurePoints.verifyPowerLosses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFailurePointTest {
  private final MemoryDisk initial = new MemoryDisk();

  @Test
  void keepsTheRecordsOfALogWhoseCreationWasInterrupted() {
    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        disk -> syncRecord(openLog(disk), "first"),
        disk -> {
          syncRecord(openLog(disk), "second");
          verifyPowerLosses(disk, copy -> assertThat(readRecords(copy)).endsWith("second"));
        });
  }

  @Test
  void keepsTheRecordsThatARestartHasRead() {
    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        disk -> {
          MemoryLog log = openLog(disk);
          for (int index = 0; index < 3; index++) {
            long segment = log.startSegment();
            syncRecord(log, index + "x".repeat(10_000));
            log.deleteSegmentsBefore(segment);
            log.completeSync();
          }
        },
        disk -> {
          List<String> expected = readRecords(disk);
          verifyPowerLosses(disk, copy -> assertThat(readRecords(copy)).isEqualTo(expected));
        });
  }

  @Test
  void readErrorOnOpeningLosesNoRecord() {
    syncRecord(openLog(initial), "first");

    verifyEachFailure(
        initial,
        MemoryDisk::failOneReadAfter,
        LogFailurePointTest::openLog,
        disk -> assertThat(readRecords(disk)).containsExactly("first"));
  }

  @Test
  void readErrorDoesNotHideAMarker() throws IOException {
    new MarkerFile(getDirectory(initial).resolve("emptied"), FileLabel.NO_CLUSTER).writeValue(0);
    initial.failOneReadAfter(0);

    assertThatThrownBy(createRetainedLog(initial)::wasEmptied).isInstanceOf(IOException.class);
  }

  @Test
  void dropLeavesADurableCheckpoint() {
    syncRecord(openLog(initial), "first checkpoint");

    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        disk -> {
          MemoryLog log = openLog(disk);
          log.startSegment();
          syncRecord(log, "second checkpoint");
          log.sealRecords();
          assertThat(createRetainedLog(disk).listSupersededSegments()).containsExactly(0L);
        },
        disk -> {
          RetainedLog retained = createRetainedLog(disk);
          for (long segment : retained.listSupersededSegments()) {
            retained.deleteSegment(segment);
          }
          verifyPowerLosses(disk, copy -> assertThat(readRecords(copy)).isNotEmpty());
        });
  }

  @Test
  void repeatedMigrationRewritesAHeaderWhoseSyncFailed() throws IOException {
    DurableFiles.createDirectories(getDirectory(initial));
    DurableFiles.replacePrivateFile(
        getFirstSegment(initial),
        SegmentFormat.encodeHeader(FileLabel.NO_CLUSTER, 0, SegmentFormat.NO_SALT));
    syncRecord(openLog(initial), "first");
    Files.write(
        getFirstSegment(initial), SegmentFormat.encodeUnlabelledHeader(0), StandardOpenOption.SYNC);

    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        disk -> LogMigration.labelSegments(getDirectory(disk), FileLabel.NO_CLUSTER),
        disk -> {
          LogMigration.labelSegments(getDirectory(disk), FileLabel.NO_CLUSTER);
          verifyPowerLosses(disk, copy -> assertThat(readRecords(copy)).containsExactly("first"));
        });
  }

  @Test
  void sealsTheLastRecordOfAKilledProcess() throws IOException {
    syncRecord(openLog(initial), "first");
    MemoryDisk disk = initial.reopenAfterKill();
    openLog(disk).sealRecords();
    FileDamage.flipBit(getFirstSegment(disk), SegmentFormat.HEADER_BYTES + 20);

    assertThatThrownBy(() -> readRecords(disk)).isInstanceOf(CorruptLogException.class);
  }

  private static Path getDirectory(MemoryDisk disk) {
    return disk.getRoot().resolve("log");
  }

  private static Path getFirstSegment(MemoryDisk disk) {
    return new SegmentDirectory(getDirectory(disk), FileLabel.NO_CLUSTER).getPath(0);
  }

  private static RetainedLog createRetainedLog(MemoryDisk disk) {
    return new RetainedLog(
        getDirectory(disk), FileLabel.NO_CLUSTER, /* acceptsUnlabelled= */ false);
  }

  private static MemoryLog openLog(MemoryDisk disk) {
    return new MemoryLog(disk, "log", new DiskFaults());
  }

  private static void syncRecord(MemoryLog log, String record) {
    log.append(out -> out.writeString(record));
    log.flush();
    log.completeSync();
  }

  private static List<String> readRecords(MemoryDisk disk) {
    MemoryLog log = openLog(disk.reopenAfterKill());
    List<String> records = new ArrayList<>();
    log.listSegments()
        .forEach(segment -> log.readSegment(segment, in -> records.add(in.readString())));
    return records;
  }
}
