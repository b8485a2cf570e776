package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.BackgroundThread;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.disk.Quarantine;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ManyPartitionsTest {
  private static final int FIRST_EPOCH_DAY = 20_000;
  private static final int CACHE_CAPACITY = 6;

  /** The writer, the indexer, the merger and the test can each be about to open one more. */
  private static final int MAX_OPEN_COUNT = CACHE_CAPACITY + 4;

  private static final List<FinalGroup> GROUPS = createGroups(0, 50);

  @TempDir Path directory;

  @Test
  void shardSyncsWhileTheWriterOfAnotherIsBlocked() throws IOException {
    CompletableFuture<Boolean> stall = new CompletableFuture<>();
    try (ArchiveStore store = openStore()) {
      store.getWriter(0).submitTask(stall::join);
      try {
        OutcomeArchive partition = store.openPartition(1, TradeDates.NONE);
        appendGroups(partition, GROUPS);
        partition.flush();
        store.getWriter(1).awaitTasks();

        assertThat(partition.getDurableSize()).isEqualTo(GROUPS.size());
      } finally {
        stall.complete(true);
      }
    }
  }

  @Test
  void boundsDescriptorsAndMappingsAlsoAfterARestart() throws IOException {
    for (int start = 0; start < 2; start++) {
      try (ArchiveStore store = openStore()) {
        List<OutcomeArchive> partitions = storePartitions(store);

        for (FinalGroup group : GROUPS) {
          assertThat(partitions)
              .allMatch(partition -> group.equals(partition.find(group.group().id())));
        }
        // The monitor keeps the scrubber from opening files during the count.
        synchronized (store.mergeScheduler) {
          assertThat(countArchiveFiles(listDescriptorTargets())).isBetween(1, MAX_OPEN_COUNT);
          assertThat(countArchiveFiles(Files.readAllLines(Path.of("/proc/self/maps"))))
              .isBetween(1, MAX_OPEN_COUNT);
        }
      }
    }
  }

  @Test
  void repairsAGroupFileThatIsDeletedWhileItIsClosed() throws IOException {
    ArchiveSettings settings =
        new ArchiveSettings(
            100,
            GroupKey::computeHash,
            new Random(1),
            name -> new InlineExecutor(),
            new FileCache(CACHE_CAPACITY, CACHE_CAPACITY));
    Path root = new MemoryDisk().getRoot();
    try (ArchiveStore store = new ArchiveStore(root, new DiskFaults(), settings)) {
      List<OutcomeArchive> partitions = storePartitions(store);
      OutcomeArchive first = partitions.get(0);
      var records = first.readRecords(GroupFile.DATA_OFFSET, 1 << 20).join();
      partitions.forEach(partition -> partition.readRecords(GroupFile.DATA_OFFSET, 1).join());
      Files.delete(root.resolve(ArchiveStore.formatPartitionName(0, FIRST_EPOCH_DAY) + ".groups"));

      assertThatThrownBy(() -> first.find(GROUPS.get(9).group().id()))
          .isInstanceOf(CorruptLogException.class);
      assertThat(first.getDamagedOffset()).isEqualTo(GroupFile.DATA_OFFSET);
      first.repairRecords(GroupFile.DATA_OFFSET, records).join();

      assertThat(first.isIntact()).isTrue();
      assertThat(SampleGroups.readGroups(first, 0, GROUPS.size())).isEqualTo(GROUPS);
      assertThat(Quarantine.listDirectories(root)).hasSize(1);
    }
  }

  @Test
  void idlePartitionsDoNotShrinkTheRunsOfABusyOne() throws IOException {
    try (ArchiveStore store =
        new ArchiveStore(
            new MemoryDisk().getRoot(),
            new DiskFaults(),
            SampleGroups.createInlineSettings(1_000))) {
      IntStream.range(0, 400).forEach(day -> store.openPartition(0, FIRST_EPOCH_DAY + day));

      appendGroups(store.openPartition(0, TradeDates.NONE), createGroups(0, 2_500));

      assertThat(DurableFiles.listEntries(store.files.getIndexDirectory("shard-0"))).hasSize(3);
    }
  }

  @Test
  void leavesTheCreationOfAGroupFileToTheWriter() throws IOException {
    Path file = directory.resolve("shard-0.groups");
    CompletableFuture<Void> stall = new CompletableFuture<>();
    try (ArchiveStore store = openStore()) {
      store.getWriter(0).submitTask(stall::join);
      try {
        OutcomeArchive partition = store.openPartition(0, TradeDates.NONE);
        appendGroups(partition, GROUPS);
        partition.flush();

        assertThat(SampleGroups.readGroups(partition, 0, GROUPS.size())).isEqualTo(GROUPS);
        assertThat(partition.getDurableSize()).isZero();
        assertThat(file).doesNotExist();
      } finally {
        stall.complete(null);
      }
    }
    assertThat(file).exists();
  }

  @Test
  void reportsABacklogThatIsSpreadOverPartitions() throws IOException {
    byte[] payload = new byte[1 << 20];
    CompletableFuture<Void> stall = new CompletableFuture<>();
    try (ArchiveStore store = openStore()) {
      List<OutcomeArchive> partitions =
          IntStream.range(0, 8)
              .mapToObj(day -> store.openPartition(0, FIRST_EPOCH_DAY + day))
              .toList();
      store.getWriter(0).submitTask(stall::join);
      try {
        for (FinalGroup group : GROUPS.subList(0, 17)) {
          partitions.forEach(
              partition -> partition.append(group.group().id(), out -> out.writeBytes(payload)));
        }

        assertThat(partitions).allMatch(OutcomeArchive::isBacklogged);
      } finally {
        // The failure makes the writer skip the queued writes.
        stall.cancel(false);
      }
    }
  }

  private static List<OutcomeArchive> storePartitions(ArchiveStore store) {
    List<OutcomeArchive> partitions =
        IntStream.range(0, 40)
            .mapToObj(day -> store.openPartition(0, FIRST_EPOCH_DAY + day))
            .toList();
    for (OutcomeArchive partition : partitions) {
      appendGroups(partition, GROUPS.subList((int) partition.getSize(), GROUPS.size()));
      partition.flush();
    }
    store.getWriter(0).awaitTasks();
    store.indexer.awaitTasks();
    return partitions;
  }

  private int countArchiveFiles(List<String> lines) {
    return (int)
        lines.stream().filter(line -> line.contains(directory.getFileName() + "/shard-")).count();
  }

  private static List<String> listDescriptorTargets() throws IOException {
    List<String> targets = new ArrayList<>();
    for (Path descriptor : DurableFiles.listEntries(Path.of("/proc/self/fd"))) {
      try {
        targets.add(Files.readSymbolicLink(descriptor).toString());
      } catch (NoSuchFileException e) {
        // The descriptor was closed after the listing.
      }
    }
    return targets;
  }

  private ArchiveStore openStore() throws IOException {
    return new ArchiveStore(
        directory,
        new DiskFaults(),
        new ArchiveSettings(
            100,
            GroupKey::computeHash,
            new Random(1),
            BackgroundThread::new,
            new FileCache(CACHE_CAPACITY, CACHE_CAPACITY)));
  }
}
