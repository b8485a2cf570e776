package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static io.leglock.storage.memory.FailurePoints.verifyEachFailure;
import static io.leglock.storage.memory.FailurePoints.verifyPowerLosses;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ArchiveGapTest {
  private static final List<FinalGroup> GROUPS = createGroups(0, 70);
  private static final int SKIPPED_COUNT = 45;
  private static final int PAGE_BYTES = 700;

  private final OutcomeArchive source =
      ArchiveStore.createInMemory().openPartition(0, TradeDates.NONE);
  private final MemoryDisk initial = new MemoryDisk();
  private ArchivePrefix skipped = ArchivePrefix.EMPTY;

  @BeforeEach
  void fillSource() {
    appendGroups(source, GROUPS.subList(0, SKIPPED_COUNT));
    skipped = new ArchivePrefix(source.getSize(), source.getEndOffset());
    appendGroups(source, GROUPS.subList(SKIPPED_COUNT, GROUPS.size()));
  }

  @Test
  void keepsLaterGroupsAndResumesTheCopyAfterARestart() throws IOException {
    try (ArchiveStore store = openStore(initial)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      archive.skipRecords(skipped);
      appendGroups(archive, GROUPS.subList(SKIPPED_COUNT, GROUPS.size()));
      for (int count = 0; count < 3; count++) {
        copyPage(archive);
      }
      while (store.mergeScheduler.tryAdvanceMerge()) {}
    }

    try (ArchiveStore store = openStore(initial)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThat(archive.tryFinishOpening()).isTrue();
      assertThat(archive.getDurableSize()).isEqualTo(GROUPS.size());
      assertThat(archive.getDamagedOffset()).isGreaterThan(3 * PAGE_BYTES);
      assertThat(archive.countMissingBytes())
          .isEqualTo(skipped.endOffset() - archive.getDamagedOffset());
      assertThat(archive.isIntact()).isFalse();
      assertThatThrownBy(() -> archive.find(GROUPS.get(SKIPPED_COUNT - 1).group().id()))
          .isInstanceOf(CorruptLogException.class);
      assertThatThrownBy(() -> SampleGroups.readGroups(archive, 0, GROUPS.size()))
          .isInstanceOf(CorruptLogException.class);
      assertThat(archive.readRecords(skipped.endOffset(), PAGE_BYTES).join())
          .isEqualTo(source.readRecords(skipped.endOffset(), PAGE_BYTES).join());
    }
    finishCopy(initial);
  }

  @Test
  void losesNoGroupIfAnyWriteOrSyncOfTheCopyFails() {
    verifyEachFailure(
        initial,
        MemoryDisk::failAfter,
        this::finishCopy,
        disk -> verifyPowerLosses(disk, this::finishCopy));
  }

  @Test
  void treatsAGapWhoseMarkerIsLostAsDamage() throws IOException {
    try (ArchiveStore store = openStore(initial)) {
      store.openPartition(0, TradeDates.NONE).skipRecords(skipped);
    }
    Files.delete(initial.getRoot().resolve("archive/shard-0.index/" + SKIPPED_COUNT + ".gap"));

    try (ArchiveStore store = openStore(initial)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThat(archive.tryFinishOpening()).isFalse();
      assertThat(archive.isBacklogged()).isFalse();
    }
    finishCopy(initial);
  }

  @Test
  void dropOfATradeDateEndsItsGap() throws IOException {
    try (ArchiveStore store = openStore(initial)) {
      ShardArchive archive = store.openArchive(0);
      archive.skipRecords(Map.of(20_000, skipped));
      assertThat(archive.hasGap()).isTrue();

      archive.dropPartition(20_000);

      assertThat(archive.isIntact()).isTrue();
    }
    assertThat(initial.getRoot().resolve("archive/shard-0.2024-10-04.dropped")).exists();
    assertThat(initial.getRoot().resolve("archive/shard-0.2024-10-04.index")).doesNotExist();
  }

  @Test
  void leavesNoGapThatTheDiskCannotFill() throws IOException {
    DiskFaults faults = new DiskFaults();
    ShardArchive archive =
        new ArchiveStore(initial.getRoot(), faults, SampleGroups.createInlineSettings(10))
            .openArchive(0);
    faults.setDiskFull(true);

    archive.skipRecords(Map.of(TradeDates.NONE, skipped));

    assertThat(archive.getSize()).isZero();
  }

  /** Continues from whatever {@code disk} has, and verifies every group. */
  private void finishCopy(MemoryDisk disk) throws IOException {
    try (ArchiveStore store = openStore(disk)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      while (!archive.tryFinishOpening()) {
        copyPage(archive);
      }
      if (archive.getSize() == 0) {
        archive.skipRecords(skipped);
      }
      appendGroups(archive, GROUPS.subList((int) archive.getSize(), GROUPS.size()));
      for (int count = 0; count < GROUPS.size() && !archive.isIntact(); count++) {
        copyPage(archive);
        store.mergeScheduler.tryAdvanceMerge();
      }
      GROUPS.forEach(group -> assertThat(archive.find(group.group().id())).isEqualTo(group));
      assertThat(SampleGroups.readGroups(archive, 0, GROUPS.size())).isEqualTo(GROUPS);
    }
  }

  private void copyPage(OutcomeArchive archive) {
    long offset = archive.getDamagedOffset();
    if (offset != OutcomeArchive.NO_DAMAGE) {
      var unused = archive.repairRecords(offset, source.readRecords(offset, PAGE_BYTES).join());
    }
  }

  private static ArchiveStore openStore(MemoryDisk disk) throws IOException {
    return new ArchiveStore(
        disk.getRoot().resolve("archive"), new DiskFaults(), SampleGroups.createInlineSettings(10));
  }
}
