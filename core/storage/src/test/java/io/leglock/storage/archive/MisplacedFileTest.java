package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MisplacedFileTest {
  private static final FileLabel CLUSTER = FileLabel.ofCluster("ours");
  private static final int EPOCH_DAY = TradeDates.toEpochDay(LocalDate.of(2027, 1, 8));
  private static final String FILE_NAME = "shard-0.2027-01-08.groups";
  private static final List<FinalGroup> GROUPS = createGroups(0, 100);

  @TempDir Path root;
  private Path archive;
  private Path groupFile;

  @BeforeEach
  void storeTwoClusters() throws IOException {
    archive = root.resolve("ours");
    groupFile = archive.resolve(FILE_NAME);
    try (ArchiveStore store = openStore();
        ArchiveStore other =
            ArchiveStore.open(
                root.resolve("other"), FileLabel.ofCluster("other"), new DiskFaults())) {
      appendGroups(store.openPartition(0, EPOCH_DAY), GROUPS);
      appendGroups(store.openPartition(0, EPOCH_DAY - 1), createGroups(100, 200));
      appendGroups(store.openPartition(1, EPOCH_DAY), createGroups(300, 200));
      appendGroups(other.openPartition(0, EPOCH_DAY), createGroups(500, 200));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ours/shard-0.2027-01-07.groups",
        "ours/shard-1.2027-01-08.groups",
        "other/" + FILE_NAME
      })
  void quarantinesAMisplacedFileWithOrWithoutItsHeader(String source) throws IOException {
    byte[] content = Files.readAllBytes(root.resolve(source));
    for (int index = 0; index < 2; index++) {
      Files.write(groupFile, content);
      try (ArchiveStore store = openStore()) {
        assertThat(store.openPartition(0, EPOCH_DAY).getSize()).isZero();
      }
      assertThat(archive.resolve("corrupt-" + index).resolve(FILE_NAME)).hasBinaryContent(content);
      content[0] ^= 1;
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ours/shard-0.2027-01-07.groups", "other/" + FILE_NAME})
  void servesNoRecordOfAFileCopiedOverTheOpenOne(String source) throws IOException {
    byte[] expected = Files.readAllBytes(groupFile);
    try (ArchiveStore store = openStore()) {
      OutcomeArchive partition = store.openPartition(0, EPOCH_DAY);
      var records = partition.readRecords(GroupFile.DATA_OFFSET, 1 << 20).join();
      Files.write(groupFile, Files.readAllBytes(root.resolve(source)));

      assertThat(partition.readRecords(GroupFile.DATA_OFFSET, 1).join()).isEmpty();
      assertThat(partition.getDamagedOffset()).isEqualTo(GroupFile.DATA_OFFSET);
      partition.repairRecords(GroupFile.DATA_OFFSET, records).join();
      waitUntilGroupFileStartsWith(expected);
    }
    assertStoredGroups(GROUPS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAFileThatIsDeletedOrReplacedWhileOpen(boolean isReplaced) throws IOException {
    byte[] expected = Files.readAllBytes(groupFile);
    try (ArchiveStore store = openStore()) {
      OutcomeArchive partition = store.openPartition(0, EPOCH_DAY);
      if (isReplaced) {
        Files.move(
            root.resolve("other").resolve(FILE_NAME), groupFile, StandardCopyOption.ATOMIC_MOVE);
      } else {
        Files.delete(groupFile);
      }
      waitUntilGroupFileStartsWith(expected);
      appendGroups(partition, createGroups(100, 10));
    }
    assertStoredGroups(createGroups(0, 110));
    assertThat(Quarantine.listDirectories(archive)).hasSize(1);
  }

  @Test
  void keepsADateWhoseDropMarkerIsMisplaced() throws IOException {
    try (ArchiveStore store = openStore()) {
      store.openArchive(0).dropPartition(EPOCH_DAY - 1);
    }
    Files.copy(
        archive.resolve("shard-0.2027-01-07.dropped"),
        archive.resolve("shard-0.2027-01-08.dropped"));
    Files.createFile(archive.resolve("shard-0.2027-01-09.dropped"));

    try (ArchiveStore store = openStore()) {
      assertThat(store.openArchive(0).listDroppedEpochDays()).containsExactly(EPOCH_DAY - 1);
    }
    assertStoredGroups(GROUPS);
  }

  @Test
  void upgradeKeepsTheOffsetsBehindDamageAndQuarantinesAnotherDate() throws IOException {
    Encoder content =
        new Encoder().writeRaw(new byte[GroupFile.DATA_OFFSET], 0, GroupFile.DATA_OFFSET);
    List<FinalGroup> groups = createGroups(0, 20_000);
    groups.forEach(
        group -> RecordFormat.UNLABELLED.encodeRecord(new Encoder().write(group), content));
    byte[] bytes = content.toByteArray();
    System.arraycopy(
        new GroupHeader(3, 0, 7, bytes.length).encode(), 0, bytes, 0, GroupFile.DATA_OFFSET);
    Arrays.fill(bytes, 1_000, 100_000, (byte) 0);
    Files.write(groupFile, bytes);
    Files.write(archive.resolve("shard-0.groups"), bytes);

    ArchiveMigration.labelFiles(archive, CLUSTER, 1);

    assertThat(archive.resolve("corrupt-0").resolve(FILE_NAME)).hasBinaryContent(bytes);
    try (ArchiveStore store = openStore();
        ArchiveStore replica =
            ArchiveStore.open(root.resolve("replica"), CLUSTER, new DiskFaults())) {
      OutcomeArchive source = replica.openPartition(0, TradeDates.NONE);
      groups.forEach(group -> source.append(group.group().id(), group));
      OutcomeArchive partition = store.openPartition(0, TradeDates.NONE);
      long offset = partition.getDamagedOffset();
      assertThat(offset).isBetween(800L, 1_000L);
      partition.repairRecords(offset, source.readRecords(offset, 1 << 18).join()).join();
      while (!partition.tryFinishOpening()) {
        LockSupport.parkNanos(1_000_000);
      }
      assertThat(SampleGroups.readGroups(partition, 0, groups.size())).isEqualTo(groups);
    }
  }

  private void waitUntilGroupFileStartsWith(byte[] expected) throws IOException {
    while (!Files.exists(groupFile)
        || !Arrays.equals(
            Arrays.copyOf(Files.readAllBytes(groupFile), expected.length), expected)) {
      LockSupport.parkNanos(10_000_000);
    }
  }

  private void assertStoredGroups(List<FinalGroup> expected) throws IOException {
    try (ArchiveStore store = openStore()) {
      assertThat(SampleGroups.readGroups(store.openPartition(0, EPOCH_DAY), 0, 1_000))
          .isEqualTo(expected);
    }
  }

  private ArchiveStore openStore() throws IOException {
    return ArchiveStore.open(archive, CLUSTER, new DiskFaults());
  }
}
