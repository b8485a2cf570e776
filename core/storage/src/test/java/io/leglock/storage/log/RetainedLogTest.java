package io.leglock.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RetainedLogTest {
  private static final FileLabel LABEL = new FileLabel("ours/V00/ledger");

  @TempDir Path root;
  private Path directory;
  private RetainedLog retained;

  @BeforeEach
  void storeThreeSegments() throws IOException {
    directory = root.resolve("ledger");
    retained = new RetainedLog(directory, LABEL, /* acceptsUnlabelled= */ false);
    try (FileLog log = openLog()) {
      for (int segment = 0; segment < 2; segment++) {
        log.append(out -> out.writeString("record"));
        log.startSegment();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"other/V00/ledger", "ours/V01/ledger", "ours/C0/log-0"})
  void refusesTheLogOfAnotherOwner(String label) {
    assertThatThrownBy(
            () -> FileLog.open(directory, new FileLabel(label), () -> {}, new DiskFaults()))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContainingAll("belongs to another", label);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void scrubFindsASegmentThatIsDeletedWhileTheLogIsOpen(int segment) throws IOException {
    try (FileLog log = openLog()) {
      Files.delete(getSegmentPath(segment));
      waitUntilScrubFindsDamage(log);
    }
  }

  @Test
  void scrubFindsAFlippedBitInAnEarlierSegment() throws IOException {
    FileDamage.flipBit(getSegmentPath(0), 40);
    try (FileLog log = openLog()) {
      waitUntilScrubFindsDamage(log);
    }
  }

  @Test
  void scrubFindsAnOlderCopyOfTheLastSegmentAndItsOwnerCanDeleteIt() throws IOException {
    Path copy = Files.copy(getSegmentPath(2), root.resolve("copy"));
    try (FileLog log = openLog()) {
      long position = log.append(out -> out.writeString("record"));
      log.flush();
      while (log.getDurablePosition() < position) {
        LockSupport.parkNanos(1_000_000);
      }
      Files.move(copy, getSegmentPath(2), StandardCopyOption.ATOMIC_MOVE);
      waitUntilScrubFindsDamage(log);

      Files.delete(getSegmentPath(1));
      log.deleteSegmentsBefore(log.startSegment());
      assertThat(log.hasDamagedSegment()).isFalse();
    }
    assertThat(retained.createReader().listSegments()).containsExactly(3L);
  }

  @Test
  void expectsEverySegmentThatNoDropHasDeleted() throws IOException {
    retained.deleteSegment(0);
    Files.delete(getSegmentPath(1));

    assertThat(retained.listExpectedSegments()).containsExactly(1L, 2L);
  }

  @Test
  void recordsThatADeletedLogWasReplaced() throws IOException {
    openLog().close();
    assertThat(retained.wasEmptied()).isFalse();

    IoUtil.delete(directory.toFile(), false);
    openLog().close();

    assertThat(retained.wasEmptied()).isTrue();
    assertThat(Quarantine.listDirectories(root)).hasSize(1);
  }

  @Test
  void quarantinesALogOnAnotherDiskInsideItsDirectory() throws IOException {
    Path otherDisk = Files.move(directory, root.resolve("other-disk"));
    Files.createSymbolicLink(directory, otherDisk);

    Quarantine.moveFile(directory, "the test damaged it");
    openLog().close();

    assertThat(directory).isSymbolicLink();
    assertThat(otherDisk.resolve("corrupt-0").resolve(getSegmentPath(1).getFileName())).exists();
    assertThat(Quarantine.listDirectories(otherDisk)).hasSize(1);
    assertThat(getSegmentPath(1)).doesNotExist();
    assertThat(retained.wasEmptied()).isTrue();
  }

  @Test
  void finishesAnInterruptedQuarantineBeforeItOpensTheRemainingSegments() throws IOException {
    Path staging = Files.createDirectory(directory.resolve("corrupt-staging"));
    Files.move(getSegmentPath(0), staging.resolve(getSegmentPath(0).getFileName()));

    openLog().close();

    assertThat(directory.resolve("corrupt-0").resolve(getSegmentPath(1).getFileName())).exists();
    assertThat(getSegmentPath(1)).doesNotExist();
    assertThat(retained.wasEmptied()).isTrue();
  }

  private void waitUntilScrubFindsDamage(FileLog log) {
    AtomicLong damagedFileCount = new AtomicLong();
    try (LogScrubber scrubber = new LogScrubber(damagedFileCount)) {
      scrubber.addLog(log, retained);
      while (!log.hasDamagedSegment()) {
        LockSupport.parkNanos(1_000_000);
      }
    }
    assertThat(damagedFileCount).hasValue(1);
  }

  private FileLog openLog() throws IOException {
    return retained.openLog(() -> {}, new DiskFaults());
  }

  private Path getSegmentPath(int segment) {
    return new SegmentDirectory(directory, LABEL).getPath(segment);
  }
}
