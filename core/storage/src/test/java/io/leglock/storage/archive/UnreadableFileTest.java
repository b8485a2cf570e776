package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.disk.Quarantine;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UnreadableFileTest {
  private static final List<FinalGroup> GROUPS = createGroups(0, 700);
  private static final int STORED_COUNT = 650;
  private static final int PAGE_BYTES = 4096;
  private static final String FIRST_RUN = "shard-0.index/0-298.run";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsEachUnreadablePage(boolean restarts) throws IOException {
    OutcomeArchive source = openPartition(openStore(new MemoryDisk().getRoot()));
    appendGroups(source, GROUPS);
    MemoryDisk initial = new MemoryDisk();
    try (ArchiveStore store = openStore(initial.getRoot())) {
      appendGroups(openPartition(store), GROUPS.subList(0, STORED_COUNT));
    }
    for (String name : List.of("shard-0.groups", FIRST_RUN)) {
      for (int offset = 0;
          offset < Files.size(initial.getRoot().resolve(name));
          offset += PAGE_BYTES) {
        MemoryDisk disk = initial.copySynced();
        FileArchive archive = openPartition(openStore(disk.getRoot()));
        disk.markUnreadable(disk.getRoot().resolve(name), offset);
        if (restarts) {
          archive = openPartition(openStore(disk.reopenAfterKill().getRoot()));
        }

        catchUp(archive, source);

        OutcomeArchive reopened = openPartition(openStore(disk.reopenAfterKill().getRoot()));
        assertThat(SampleGroups.readGroups(reopened, 0, GROUPS.size()))
            .as("offset %d of %s", offset, name)
            .isEqualTo(GROUPS);
      }
    }
  }

  @Test
  void doesNotReplaceAFileWhileEveryReadFails() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    try (ArchiveStore store = openStore(disk.getRoot())) {
      try (FileArchive archive = openPartition(store)) {
        appendGroups(archive, GROUPS);
      }
      Path file = disk.getRoot().resolve("shard-0.groups");
      for (int offset = 0; offset < Files.size(file); offset += PAGE_BYTES) {
        disk.markUnreadable(file, offset);
      }

      assertThatThrownBy(() -> openPartition(store)).hasMessageContaining("unreadable sector");
      assertThat(Quarantine.listDirectories(disk.getRoot())).isEmpty();
    }
  }

  /** The JVM reports a failed read of a mapping in another way in each tier of compilation. */
  @Test
  void rebuildsARunThatIsTruncatedWhileItIsMapped(@TempDir Path directory) throws IOException {
    List<GroupId> absentIds =
        createGroups(1_000, 1_000).stream().map(group -> group.group().id()).toList();
    try (ArchiveStore store = openStore(directory)) {
      FileArchive archive = openPartition(store);
      appendGroups(archive, GROUPS);
      for (int passCount = 1; passCount < 3_000; passCount *= 3) {
        for (int pass = 0; pass < passCount; pass++) {
          absentIds.forEach(archive::find);
        }
        FileDamage.truncateFile(directory.resolve(FIRST_RUN), 0);
        assertThatThrownBy(() -> archive.find(absentIds.get(0)))
            .isInstanceOf(CorruptLogException.class)
            .hasMessageContaining(FIRST_RUN);
        catchUp(archive, archive);

        FileDamage.truncateFile(directory.resolve(FIRST_RUN), 0);
        archive.scrubber.startPass();
        while (archive.scrubber.tryAdvance()) {}
        assertThat(archive.isIntact()).isFalse();
        catchUp(archive, archive);
      }
    }
  }

  /** Repairs and extends {@code archive} from {@code source}, until each lookup succeeds. */
  private static void catchUp(FileArchive archive, OutcomeArchive source) throws IOException {
    do {
      long offset = archive.getDamagedOffset();
      if (offset != OutcomeArchive.NO_DAMAGE) {
        var unused = archive.repairRecords(offset, source.readRecords(offset, 1_000).join());
      }
      archive.repair.tryDiscardDamagedRun();
      if (archive.tryFinishOpening()) {
        appendGroups(archive, GROUPS.subList((int) archive.getSize(), GROUPS.size()));
        archive.flush();
        try {
          GROUPS.forEach(group -> assertThat(archive.find(group.group().id())).isEqualTo(group));
        } catch (CorruptLogException e) {
          assertThat(archive.isIntact()).isFalse();
        }
      }
    } while (!archive.isIntact());
  }

  private static FileArchive openPartition(ArchiveStore store) {
    return (FileArchive) store.openPartition(0, TradeDates.NONE);
  }

  private static ArchiveStore openStore(Path directory) throws IOException {
    return new ArchiveStore(directory, new DiskFaults(), SampleGroups.createInlineSettings(300));
  }
}
