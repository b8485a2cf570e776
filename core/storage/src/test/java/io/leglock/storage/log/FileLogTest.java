package io.leglock.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.disk.FileLabel;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FileLogTest {
  private final Semaphore wakeUps = new Semaphore(0);
  private final DiskFaults faults = new DiskFaults();
  @TempDir Path directory;

  @Test
  void keepsRecordsOfAnySizeAcrossRestarts() throws Exception {
    List<String> expected = new ArrayList<>();
    for (int size : new int[] {0, 1, 4040, 4096, 70_000, 3_000_000, 5}) {
      try (FileLog log = openLog()) {
        for (String record : List.of("a".repeat(size), "b" + size)) {
          syncRecord(log, record);
          expected.add(record);
        }
      }
    }
    assertThat(readRecords()).isEqualTo(expected);
  }

  @Test
  void recycledSegmentShowsNoOldRecord() throws Exception {
    try (FileLog log = openLog()) {
      syncRecord(log, "old");
      syncRecord(log, "x".repeat(200_000));
      log.deleteSegmentsBefore(log.startSegment());
      syncRecord(log, "kept");
      log.startSegment();
      syncRecord(log, "new");
      assertThat(Files.size(getSegmentPath(2))).isGreaterThan(200_000);
      assertThat(log.listSegments()).containsExactly(1L, 2L);
      assertThat(readRecords()).containsExactly("kept", "new");
    }
  }

  @Test
  void doesNotRecycleAHardLinkedSegment() throws Exception {
    try (FileLog log = openLog()) {
      log.startSegment();
      syncRecord(log, "first");
      Path backup = Files.createLink(directory.resolve("backup"), getSegmentPath(0));
      byte[] expected = Files.readAllBytes(backup);

      log.deleteSegmentsBefore(1);
      log.startSegment();
      syncRecord(log, "second");
      log.startSegment();
      syncRecord(log, "third");

      assertThat(backup).hasBinaryContent(expected);
    }
  }

  @Test
  void closeOnAnInterruptedThreadWaitsForTheWriter() throws IOException {
    faults.setSyncDelay(Duration.ofMillis(50));
    try (FileLog log = openLog()) {
      log.append(out -> out.writeString("flushed"));
      log.flush();
      Thread.currentThread().interrupt();
    }

    assertThat(Thread.interrupted()).isTrue();
    assertThat(readRecords()).containsExactly("flushed");
  }

  @Test
  void readerSeesEveryDurableRecordWhileTheOwnerAppends() throws Exception {
    List<String> expected =
        IntStream.range(0, 300).mapToObj(index -> index + "x".repeat(index)).toList();
    try (FileLog log = openLog()) {
      for (String record : expected) {
        if (log.append(out -> out.writeString(record)) % 100 == 0) {
          log.startSegment();
        }
        log.flush();
        int durableCount = (int) log.getDurablePosition();
        List<String> records = readRecords();
        assertThat(records)
            .hasSizeGreaterThanOrEqualTo(durableCount)
            .isEqualTo(expected.subList(0, records.size()));
      }
    }
  }

  @Test
  void truncatesATornTail() throws Exception {
    storeRecords("first", "x".repeat(1000));
    FileDamage.truncateFile(getSegmentPath(0), 512);
    storeRecords("second");
    assertThat(readRecords()).containsExactly("first", "second");
  }

  @Test
  void reportsATruncationThatNoCrashCanCause() throws Exception {
    storeRecords("first", "x".repeat(1000));
    FileDamage.truncateFile(getSegmentPath(0), 500);

    assertThatThrownBy(this::readRecords)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("truncated inside a frame");
  }

  @Test
  void reportsCorruptionWithFileAndOffset() throws Exception {
    storeRecords("only record");
    FileDamage.flipBit(getSegmentPath(0), 40);
    assertThatThrownBy(this::openLog)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("000000000000.log is corrupt at offset 32");
  }

  @Test
  void reportsAMissingSegment() throws Exception {
    try (FileLog log = openLog()) {
      log.startSegment();
      log.startSegment();
    }
    Files.delete(getSegmentPath(1));
    assertThatThrownBy(this::openLog)
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("000000000001.log");
  }

  /** The record has the marker that its offset has in another log with the same label. */
  @Test
  void tornRecordCannotImitateALaterFrame() throws Exception {
    storeRecords("first");
    byte[] bytes = Files.readAllBytes(getSegmentPath(0));
    int recordOffset = new String(bytes, StandardCharsets.ISO_8859_1).indexOf("first") - 1;
    int frameOffset = recordOffset - 1 - SegmentFormat.FRAME_HEADER_BYTES;
    long marker = SegmentFormat.wrapBytes(bytes).getLong(frameOffset) + recordOffset - frameOffset;
    Files.delete(getSegmentPath(0));
    try (FileLog log = openLog()) {
      log.append(
          out ->
              out.writeRaw(
                  SegmentFormat.wrapBytes(new byte[Long.BYTES]).putLong(marker).array(),
                  0,
                  Long.BYTES));
      syncRecord(log, "torn");
    }
    bytes = Files.readAllBytes(getSegmentPath(0));
    Arrays.fill(bytes, recordOffset + Long.BYTES, bytes.length, (byte) 0);
    Files.write(getSegmentPath(0), bytes);

    storeRecords("next");

    assertThat(readRecords()).containsExactly("next");
  }

  @Test
  void refusesALaterVersionWithoutReportingCorruption() throws Exception {
    byte[] header = SegmentFormat.encodeHeader(FileLabel.NO_CLUSTER, 0, 1);
    header[4] = 4;
    CRC32C checksum = new CRC32C();
    checksum.update(header, 0, 16);
    SegmentFormat.wrapBytes(header).putInt(16, (int) checksum.getValue());
    Files.write(getSegmentPath(0), header);
    assertThatThrownBy(this::openLog)
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining("format version 4");
  }

  @Test
  void refusesASecondOwnerAndStaysSmall() throws Exception {
    try (FileLog log = openLog()) {
      assertThatThrownBy(this::openLog).hasMessageContaining("is in use");
      syncRecord(log, "record");
    }
    assertThat(Files.size(getSegmentPath(0))).isLessThan(64 << 10);
  }

  @Test
  void fullDiskRefusesNewWorkAndAFailedWriteThrows() throws Exception {
    try (FileLog log = openLog()) {
      assertThat(log.hasSpaceForNewWork()).isTrue();
      faults.setDiskFull(true);
      assertThat(log.hasSpaceForNewWork()).isFalse();
      syncRecord(log, "open work");
      faults.setWriteFailing(true);
      assertThatThrownBy(() -> syncRecord(log, "lost"))
          .isInstanceOf(UncheckedIOException.class)
          .hasMessageContaining("No space left");
    }
    assertThat(readRecords()).containsExactly("open work");
  }

  private FileLog openLog() throws IOException {
    return FileLog.open(directory, FileLabel.NO_CLUSTER, wakeUps::release, faults);
  }

  private Path getSegmentPath(long segment) {
    return new SegmentDirectory(directory, FileLabel.NO_CLUSTER).getPath(segment);
  }

  private void storeRecords(String... records) throws IOException, InterruptedException {
    try (FileLog log = openLog()) {
      for (String record : records) {
        syncRecord(log, record);
      }
    }
  }

  private void syncRecord(FileLog log, String record) throws InterruptedException {
    long position = log.append(out -> out.writeString(record));
    log.flush();
    while (log.getDurablePosition() < position) {
      wakeUps.acquire();
    }
  }

  private List<String> readRecords() {
    List<String> records = new ArrayList<>();
    new LogReader(directory, FileLabel.NO_CLUSTER).readRecords(in -> records.add(in.readString()));
    return records;
  }
}
