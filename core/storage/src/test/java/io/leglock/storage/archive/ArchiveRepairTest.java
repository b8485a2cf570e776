package io.leglock.storage.archive;

import static io.leglock.storage.archive.OutcomeArchive.NO_DAMAGE;
import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.log.CorruptLogException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ArchiveRepairTest {
  /** Three runs, which are too few to merge, and a tail that is not indexed. */
  private static final List<FinalGroup> GROUPS = createGroups(0, 1000);

  @TempDir Path first;
  @TempDir Path second;

  @BeforeEach
  void storeTwoReplicas() throws IOException {
    for (Path directory : List.of(first, second)) {
      try (ArchiveStore store = openStore(directory, 300)) {
        appendGroups(store.openPartition(0, TradeDates.NONE), GROUPS);
      }
    }
  }

  @Test
  void repairsInterleavedDamageOfTwoReplicasThatCannotFinishOpening() throws IOException {
    byte[] expected = readRecordBytes(first);
    Files.write(getGroupFile(first), new byte[4096], StandardOpenOption.WRITE);
    for (int offset = 10_000; offset < 50_000; offset += 10_000) {
      FileDamage.flipBit(getGroupFile(first), offset);
      FileDamage.flipBit(getGroupFile(second), offset + 300);
    }
    FileDamage.truncateFile(getGroupFile(second), 55_000);
    repairEachOther(300);
    assertThat(readRecordBytes(first)).isEqualTo(expected);
    assertThat(readRecordBytes(second)).isEqualTo(expected);
  }

  @Test
  void scrubFindsARecordThatNobodyReadsAndRepairCopiesNothingBeyondTheEnd() throws IOException {
    byte[] expected = readRecordBytes(first);
    try (ArchiveStore store = openStore(second, 3000)) {
      appendGroups(store.openPartition(0, TradeDates.NONE), createGroups(1000, 50));
    }
    FileDamage.flipBit(getGroupFile(first), 30_000);
    repairEachOther(300);
    assertThat(readRecordBytes(first)).isEqualTo(expected);
  }

  @Test
  void rebuildsOnlyTheDamagedRunAlsoAcrossADamagedRecord() throws IOException {
    Path index = first.resolve("shard-0.index");
    byte[] intactRun = Files.readAllBytes(index.resolve("0-298.run"));
    FileDamage.flipBit(index.resolve("298-597.run"), 0);
    FileDamage.flipBit(getGroupFile(first), 35_000);
    repairEachOther(100);
    assertThat(index.resolve("0-298.run")).hasBinaryContent(intactRun);
    assertThat(index.resolve("298-597.run")).doesNotExist();
  }

  @Test
  void lookupTreatsAValidRecordOfAnotherIdAsDamage() throws IOException {
    Encoder record = new Encoder();
    SampleGroups.FORMAT.encodeRecord(new Encoder().write(GROUPS.get(500)), record);
    byte[] bytes = Files.readAllBytes(getGroupFile(first));
    System.arraycopy(record.getBuffer(), 0, bytes, GroupFile.DATA_OFFSET, record.getLength());
    Files.write(getGroupFile(first), bytes);
    try (ArchiveStore store = openStore(first, 300)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThat(canFindAll(archive)).isFalse();
      assertThat(archive.getDamagedOffset()).isEqualTo(GroupFile.DATA_OFFSET);
    }
  }

  /** Waits until the first replica finds damage, then exchanges records until both are intact. */
  private void repairEachOther(int batchKeyCount) throws IOException {
    try (ArchiveStore firstStore = openStore(first, batchKeyCount);
        ArchiveStore secondStore = openStore(second, batchKeyCount)) {
      List<OutcomeArchive> archives =
          List.of(
              firstStore.openPartition(0, TradeDates.NONE),
              secondStore.openPartition(0, TradeDates.NONE));
      while (archives.get(0).isIntact()) {
        LockSupport.parkNanos(1_000_000);
      }
      while (!archives.stream()
          .allMatch(
              archive -> archive.tryFinishOpening() && canFindAll(archive) && archive.isIntact())) {
        for (int replica = 0; replica < 2; replica++) {
          long offset = archives.get(replica).getDamagedOffset();
          if (offset != NO_DAMAGE) {
            archives
                .get(replica)
                .repairRecords(
                    offset, archives.get(1 - replica).readRecords(offset, 1 << 18).join())
                .join();
          }
        }
        LockSupport.parkNanos(1_000_000);
      }
      for (OutcomeArchive archive : archives) {
        assertThat(SampleGroups.readGroups(archive, 0, GROUPS.size())).isEqualTo(GROUPS);
      }
    }
  }

  /** Asserts that each lookup gives the right group or fails, and returns whether none failed. */
  private static boolean canFindAll(OutcomeArchive archive) {
    try {
      GROUPS.forEach(group -> assertThat(archive.find(group.group().id())).isEqualTo(group));
      return true;
    } catch (CorruptLogException e) {
      return false;
    }
  }

  private static ArchiveStore openStore(Path directory, int batchKeyCount) throws IOException {
    return new ArchiveStore(
        directory, new DiskFaults(), new ArchiveSettings(batchKeyCount, GroupKey::computeHash));
  }

  private static Path getGroupFile(Path directory) {
    return directory.resolve("shard-0.groups");
  }

  private static byte[] readRecordBytes(Path directory) throws IOException {
    byte[] bytes = Files.readAllBytes(getGroupFile(directory));
    return Arrays.copyOfRange(bytes, GroupFile.DATA_OFFSET, bytes.length);
  }
}
