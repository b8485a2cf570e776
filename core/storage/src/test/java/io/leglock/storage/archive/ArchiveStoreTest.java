package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static io.leglock.storage.archive.SampleGroups.createGroup;
import static io.leglock.storage.archive.SampleGroups.createGroups;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileDamage;
import io.leglock.storage.disk.IoCounters;
import io.leglock.storage.log.CorruptLogException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ArchiveStoreTest {
  private static final int BATCH_KEY_COUNT = 300;

  private final DiskFaults faults = new DiskFaults();
  @TempDir Path directory;

  @Test
  void readsGroupsFromMemoryFileAndCompactedIndex() throws IOException {
    List<FinalGroup> groups = createGroups(0, 5000);
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      // The monitor keeps the merges from finishing before the lookups that overlap them.
      synchronized (store.mergeScheduler) {
        appendGroups(archive, groups);
        assertContents(archive, groups);
      }
      store.merger.submitTask(() -> finishMerges(store));
      CompletableFuture<Void> merging = CompletableFuture.runAsync(store.merger::awaitTasks);
      do {
        assertContents(archive, groups);
      } while (!merging.isDone());
      store.throwIfFailed();
      assertThat(listFiles(store.files.getIndexDirectory("shard-0"))).hasSize(1);
    }
    assertStoredContents(groups);
  }

  @Test
  void readsChunksThatWaitForASlowDisk() throws IOException {
    List<FinalGroup> groups = createGroups(0, 500);
    faults.setSyncDelay(Duration.ofMillis(200));
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      for (int start = 0; start < groups.size(); start += 50) {
        appendGroups(archive, groups.subList(start, start + 50));
        archive.flush();
      }
      assertContents(archive, groups);
      faults.setSyncDelay(Duration.ZERO);
      store.getWriter(0).awaitTasks();
      assertThat(archive.getDurableSize()).isEqualTo(groups.size());
    }
  }

  @Test
  void distinguishesIdsWithEqualHashes() throws IOException {
    List<FinalGroup> groups = createGroups(0, 800);
    for (int start = 0; start < groups.size(); start += 400) {
      try (ArchiveStore store =
          new ArchiveStore(
              directory,
              faults,
              new ArchiveSettings(40, (id, key) -> id.computeHash(key) & 0xFF))) {
        OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
        appendGroups(archive, groups.subList(start, start + 400));
        finishMerges(store);
        assertContents(archive, groups.subList(0, start + 400));
      }
    }
  }

  @Test
  void storesAGroupLargerThanTheReadBuffers() throws IOException {
    List<FinalGroup> groups = new ArrayList<>(createGroups(0, 3));
    groups.add(
        1,
        new FinalGroup(
            9,
            createGroup(9).group(),
            Outcome.ofCommit(Collections.nCopies(50_000, new Fill(0, 1, 1)))));
    storeGroups(groups);
    assertStoredContents(groups);
  }

  @Test
  void keepsHundredsOfShardsApart() throws IOException {
    try (ArchiveStore store = openStore()) {
      List<OutcomeArchive> archives =
          IntStream.range(0, 200)
              .mapToObj(shard -> store.openPartition(shard, TradeDates.NONE))
              .toList();
      for (int shard = 0; shard < archives.size(); shard++) {
        appendGroups(archives.get(shard), createShardGroups(shard));
      }
      assertThatThrownBy(() -> store.openPartition(0, TradeDates.NONE))
          .hasMessageContaining("shard-0 is open");
      archives.get(0).close();
    }
    try (ArchiveStore store = openStore()) {
      for (int shard = 0; shard < 200; shard++) {
        OutcomeArchive archive = store.openPartition(shard, TradeDates.NONE);
        assertContents(archive, createShardGroups(shard));
        assertThat(archive.find(createGroup(0).group().id()))
            .isEqualTo(shard == 0 ? createGroup(0) : null);
      }
    }
  }

  @Test
  void truncatesATornTail() throws IOException {
    storeGroups(createGroups(0, 400));
    Encoder tail = new Encoder().writeRaw(new byte[40], 0, 40);
    SampleGroups.FORMAT.encodeRecord(new Encoder().write(createGroup(-1)), tail);
    Files.write(getGroupFile(), tail.toByteArray(), StandardOpenOption.APPEND);
    storeGroups(createGroups(400, 10));
    assertStoredContents(createGroups(0, 410));
  }

  @Test
  void rewritesAValidTailThatMayBeOnlyInThePageCache() throws IOException {
    storeGroups(List.of());
    byte[] emptyHeader = Files.readAllBytes(getGroupFile());
    List<FinalGroup> groups = createGroups(0, 200);
    storeGroups(groups);
    Files.write(getGroupFile(), emptyHeader, StandardOpenOption.WRITE);
    long startBytes = IoCounters.readWrittenBytes();
    assertStoredContents(groups);
    assertThat(IoCounters.readWrittenBytes() - startBytes)
        .isGreaterThanOrEqualTo(Files.size(getGroupFile()) - GroupFile.DATA_OFFSET);
  }

  @Test
  void rebuildsADeletedIndex() throws IOException {
    storeGroups(createGroups(0, 1000));
    IoUtil.delete(directory.resolve("shard-0.index").toFile(), false);
    assertStoredContents(createGroups(0, 1000));
  }

  @Test
  void neverMissesAGroupBecauseOfADamagedRun() throws IOException {
    List<FinalGroup> groups = createGroups(0, 310);
    storeGroups(groups);
    Path run = directory.resolve("shard-0.index/0-298.run");
    int entriesBytes = BATCH_KEY_COUNT * RunFormat.ENTRY_BYTES;
    int fileBytes = (int) Files.size(run);
    for (int offset = fileBytes - 1;
        offset >= entriesBytes;
        offset -= offset > fileBytes - 110 ? 4 : 300) {
      FileDamage.flipBit(run, offset);
      assertStoredContents(groups);
    }
    FileDamage.truncateFile(run, 10);
    assertStoredContents(groups);
    FileDamage.flipBit(run, 0);
    assertThatThrownBy(() -> assertStoredContents(groups))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("0-298.run");
  }

  /** Each restart finds what a crash can leave: missing runs, merge inputs and temporary files. */
  @Test
  void keepsEveryGroupAcrossCrashes() throws IOException {
    Random random = new Random(1);
    List<FinalGroup> expected = new ArrayList<>();
    Map<Path, byte[]> everStoredRuns = new TreeMap<>();
    Path indexDirectory = directory.resolve("shard-0.index");
    for (int restart = 0; restart < 25; restart++) {
      try (ArchiveStore store =
          new ArchiveStore(
              directory,
              faults,
              new ArchiveSettings(20, (id, key) -> id.computeHash(key) & 0x3FF))) {
        OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
        List<FinalGroup> groups = createGroups(expected.size(), 30 + random.nextInt(50));
        appendGroups(archive, groups);
        expected.addAll(groups);
        store.getWriter(0).awaitTasks();
        store.indexer.awaitTasks();
        for (int stepCount = random.nextInt(3); stepCount > 0; stepCount--) {
          store.mergeScheduler.tryAdvanceMerge();
        }
        assertContents(archive, expected);
      }
      for (Path run : listFiles(indexDirectory)) {
        everStoredRuns.put(run, Files.readAllBytes(run));
        Files.delete(run);
      }
      for (Map.Entry<Path, byte[]> run : everStoredRuns.entrySet()) {
        Files.write(
            random.nextInt(10) == 0 ? Path.of(run.getKey() + ".tmp") : run.getKey(),
            run.getValue());
      }
    }
    assertThat(everStoredRuns.values())
        .anyMatch(run -> run.length > 4 * 4 * 20 * RunFormat.ENTRY_BYTES);
  }

  @Test
  void mergesRunsThatTakeSeveralWriteSteps() throws IOException {
    List<FinalGroup> groups = createGroups(0, 80_000);
    try (ArchiveStore store =
        new ArchiveStore(directory, faults, new ArchiveSettings(20_000, GroupKey::computeHash))) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      appendGroups(archive, groups);
      finishMerges(store);
      assertThat(listFiles(store.files.getIndexDirectory("shard-0"))).hasSize(1);
      assertContents(archive, groups);
    }
  }

  @Test
  @Timeout(60)
  void mergesTheRunsThatItFindsOnOpeningAndReportsTheirCount()
      throws IOException, InterruptedException {
    List<FinalGroup> groups = createGroups(0, 4 * BATCH_KEY_COUNT);
    storeWithoutMerging(groups, BATCH_KEY_COUNT);
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      AtomicLong runCount = new AtomicLong();
      store.reportRunCount(runCount);
      while (runCount.get() != 1) {
        Thread.sleep(10);
      }
      store.merger.awaitTasks();
      assertThat(listFiles(store.files.getIndexDirectory("shard-0"))).hasSize(1);
      assertContents(archive, groups);
    }
  }

  @Test
  void mergesARunThatIsDeletedWhileItIsOpen() throws IOException {
    List<FinalGroup> groups = createGroups(0, 4 * BATCH_KEY_COUNT);
    storeWithoutMerging(groups, BATCH_KEY_COUNT);
    try (ArchiveStore store = openStore()) {
      // The monitor keeps the scrubber from finding the deletion first.
      synchronized (store.mergeScheduler) {
        OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
        Files.delete(directory.resolve("shard-0.index/0-298.run"));
        finishMerges(store);

        assertContents(archive, groups);
      }
    }
  }

  @Test
  void cancelsASuspendedMergeOnClosing() throws IOException {
    List<FinalGroup> groups = createGroups(0, 79_700);
    storeWithoutMerging(groups, 20_000);
    try (ArchiveStore store = openStore()) {
      // The monitor keeps the merge thread from finishing the merge.
      synchronized (store.mergeScheduler) {
        OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
        store.mergeScheduler.tryAdvanceMerge();
        assertThat(listFiles(store.files.getIndexDirectory("shard-0"))).hasSize(5);
        archive.close();
        assertThat(listFiles(store.files.getIndexDirectory("shard-0"))).hasSize(4);
      }
    }
    assertStoredContents(groups);
  }

  /** The kernel may evict a mapped page at any time, and read it from the disk again. */
  @Test
  void reportsDamageToTheSummariesAfterOpeningInsteadOfAMiss() throws IOException {
    List<FinalGroup> groups = createGroups(0, 310);
    storeGroups(groups);
    int summaryOffset = (int) RunFormat.computeSummariesOffset(BATCH_KEY_COUNT);
    try (ArchiveStore store = openStore();
        FileChannel run =
            FileChannel.open(
                directory.resolve("shard-0.index/0-298.run"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE)) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      ByteBuffer summary =
          run.map(FileChannel.MapMode.READ_WRITE, summaryOffset, RunFormat.SUMMARY_BYTES);
      byte[] original = new byte[RunFormat.SUMMARY_BYTES];
      summary.get(0, original);
      for (int offset = 0; offset < original.length; offset += 7) {
        summary.put(offset, (byte) (original[offset] ^ 1));
        assertLookupsFail(archive, groups);
        summary.put(0, original);
      }
      int lineBytes = RunFormat.LINE_BYTES;
      for (int offset = lineBytes; offset < original.length; offset += lineBytes) {
        summary.put(offset, new byte[lineBytes]);
        assertLookupsFail(archive, groups);
        summary.put(offset, original, 0, lineBytes);
        assertLookupsFail(archive, groups);
        summary.put(0, original);
      }
      assertContents(archive, groups);
    }
  }

  @Test
  void reportsCorruptionOfASyncedRecordOnOpening() throws IOException {
    storeGroups(createGroups(0, 10));
    FileDamage.flipBit(getGroupFile(), GroupFile.DATA_OFFSET + 5);
    assertThat(findDamageOnOpening()).isEqualTo(GroupFile.DATA_OFFSET);
  }

  @Test
  void reportsAFileShorterThanItsIndex() throws IOException {
    storeGroups(createGroups(0, 400));
    FileDamage.truncateFile(getGroupFile(), 1000);
    assertThat(findDamageOnOpening()).isBetween(850L, 1000L);
  }

  @Test
  void reportsCorruptionOfAnIndexedRecordInsteadOfAMiss() throws IOException {
    storeGroups(createGroups(0, 400));
    FileDamage.flipBit(getGroupFile(), GroupFile.DATA_OFFSET + 5);
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThatThrownBy(() -> archive.find(createGroup(0).group().id()))
          .isInstanceOf(CorruptLogException.class);
    }
  }

  @Test
  void reportsAFailedWrite() throws IOException {
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      faults.setWriteFailing(true);
      appendGroups(archive, createGroups(0, 1));
      archive.flush();
      store.getWriter(0).awaitTasks();
      assertThatThrownBy(archive::getDurableSize).hasMessageContaining("No space left");
    }
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }

  private static List<FinalGroup> createShardGroups(int shard) {
    return createGroups(shard * 100L, shard % 20 == 0 ? 20 : 3);
  }

  private ArchiveStore openStore() throws IOException {
    return new ArchiveStore(
        directory, faults, new ArchiveSettings(BATCH_KEY_COUNT, GroupKey::computeHash));
  }

  private Path getGroupFile() {
    return directory.resolve("shard-0.groups");
  }

  private void storeGroups(List<FinalGroup> groups) throws IOException {
    try (ArchiveStore store = openStore()) {
      appendGroups(store.openPartition(0, TradeDates.NONE), groups);
    }
  }

  private void storeWithoutMerging(List<FinalGroup> groups, int batchKeyCount) throws IOException {
    faults.setDiskFull(true);
    try (ArchiveStore store =
        new ArchiveStore(
            directory, faults, new ArchiveSettings(batchKeyCount, GroupKey::computeHash))) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      groups.forEach(group -> archive.append(group.group().id(), group));
    }
    faults.setDiskFull(false);
    assertThat(listFiles(directory.resolve("shard-0.index"))).hasSize(4);
  }

  private static void finishMerges(ArchiveStore store) throws IOException {
    store.getWriter(0).awaitTasks();
    store.indexer.awaitTasks();
    while (store.mergeScheduler.tryAdvanceMerge()) {}
  }

  private static void assertLookupsFail(OutcomeArchive archive, List<FinalGroup> groups) {
    assertThatThrownBy(() -> assertContents(archive, groups))
        .isInstanceOf(CorruptLogException.class)
        .hasMessageContaining("a summary line is invalid");
  }

  private long findDamageOnOpening() throws IOException {
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThat(archive.tryFinishOpening()).isFalse();
      return archive.getDamagedOffset();
    }
  }

  private void assertStoredContents(List<FinalGroup> expected) throws IOException {
    try (ArchiveStore store = openStore()) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      assertThat(archive.getDurableSize()).isEqualTo(expected.size());
      assertContents(archive, expected);
    }
  }

  private static void assertContents(OutcomeArchive archive, List<FinalGroup> expected) {
    assertThat(archive.getSize()).isEqualTo(expected.size());
    for (FinalGroup group : expected) {
      assertThat(archive.find(group.group().id())).isEqualTo(group);
    }
    assertThat(archive.find(createGroup(-1).group().id())).isNull();
    for (int position = 0; position < expected.size(); position += 97) {
      assertThat(SampleGroups.readGroups(archive, position, 300))
          .isEqualTo(expected.subList(position, Math.min(position + 300, expected.size())));
    }
    assertThat(SampleGroups.readGroups(archive, expected.size(), 1)).isEmpty();
  }
}
