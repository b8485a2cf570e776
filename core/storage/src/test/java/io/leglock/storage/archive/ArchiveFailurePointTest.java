package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static io.leglock.storage.memory.FailurePoints.verifyEachFailure;
import static io.leglock.storage.memory.FailurePoints.verifyPowerLosses;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class ArchiveFailurePointTest {
  private static final int BATCH_KEY_COUNT = 10;
  private static final List<FinalGroup> GROUPS = createGroups(0, 55);

  private final MemoryDisk initial = new MemoryDisk();

  @Test
  void keepsEveryGroupAfterAFailedWriteOrSyncAndARestart() {
    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        disk -> storeMissingGroups(disk, GROUPS),
        disk -> {
          storeMissingGroups(disk, GROUPS);
          verifyPowerLosses(disk, ArchiveFailurePointTest::assertHasAllGroups);
        });
  }

  @Test
  void readErrorOnOpeningLosesNoGroup() throws IOException {
    storeMissingGroups(initial, GROUPS);

    verifyEachFailure(
        initial,
        MemoryDisk::failOneReadAfter,
        disk -> openStore(disk).openArchive(0),
        ArchiveFailurePointTest::assertHasAllGroups);
  }

  @Test
  void powerLossDoesNotRestoreTheRunsOfARolledBackGroupFile() throws IOException {
    storeMissingGroups(initial, List.of());
    Path groupFile = initial.getRoot().resolve("archive/shard-0.groups");
    byte[] olderCopy = Files.readAllBytes(groupFile);
    storeMissingGroups(initial, createGroups(1000, BATCH_KEY_COUNT));
    DurableFiles.replacePrivateFile(groupFile, olderCopy);
    try (ArchiveStore store = openStore(initial, 2 * GROUPS.size())) {
      appendGroups(store.openPartition(0, TradeDates.NONE), GROUPS);
    }

    verifyPowerLosses(initial, ArchiveFailurePointTest::assertHasAllGroups);
  }

  private static void storeMissingGroups(MemoryDisk disk, List<FinalGroup> groups)
      throws IOException {
    try (ArchiveStore store = openStore(disk)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      appendGroups(archive, groups.subList((int) archive.getSize(), groups.size()));
      while (store.mergeScheduler.tryAdvanceMerge()) {}
    }
  }

  private static void assertHasAllGroups(MemoryDisk disk) throws IOException {
    try (ArchiveStore store = openStore(disk)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      GROUPS.forEach(group -> assertThat(archive.find(group.group().id())).isEqualTo(group));
    }
  }

  private static ArchiveStore openStore(MemoryDisk disk) throws IOException {
    return openStore(disk, BATCH_KEY_COUNT);
  }

  private static ArchiveStore openStore(MemoryDisk disk, int batchKeyCount) throws IOException {
    return new ArchiveStore(
        disk.getRoot().resolve("archive"),
        new DiskFaults(),
        SampleGroups.createInlineSettings(batchKeyCount));
  }
}
