package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.DurableFiles;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares indexed scans with a list of the groups, whose indexes are their positions. */
class AccountIndexTest {
  /** Gives segments of 24,576 records, and runs of about 200. */
  private static final int BATCH_KEY_COUNT = 1_000;

  private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
  private static final int RARE_ACCOUNT = 7;
  private static final FeedFilter RARE_FILTER =
      FeedFilter.ALL.withAccounts(AccountSet.ofAccount(RARE_ACCOUNT));

  private final Path root = new MemoryDisk().getRoot();
  private final Path indexDirectory = root.resolve("shard-0.accounts");
  private final List<FinalGroup> groups = new ArrayList<>();
  private ArchiveStore store = openStore();
  private ShardArchive archive = store.openArchive(0);

  AccountIndexTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void selectsTheGroupsOfAnyAccountsWhileTheIndexGrows(long seed) throws IOException {
    Random random = new Random(seed);
    for (int round = 0; round < 6; round++) {
      appendGroups(
          12_000,
          position -> (int) Math.exp(random.nextDouble() * 9),
          position -> random.nextInt(10) < 2 ? DATE.plusDays(position / 30_000) : null);
      advanceIndexes(random.nextBoolean() ? Integer.MAX_VALUE : random.nextInt(40));
      for (int count = 0; count < 15; count++) {
        int account = (int) Math.exp(random.nextDouble() * 9);
        FeedFilter filter =
            new FeedFilter(
                AccountSet.of(
                    List.of(
                        new AccountRange(account, account + random.nextInt(3)),
                        new AccountRange(5_000, 4_990 + random.nextInt(30)))),
                random.nextInt(4) == 0 ? random.nextInt(groups.size()) : 0,
                random.nextInt(4) == 0 ? TradeDates.toEpochDay(DATE) : TradeDates.NONE);
        int endPosition = 1 + random.nextInt(groups.size());
        FeedScan.Start next =
            assertPages(filter, new FeedScan.Start(random.nextInt(endPosition)), endPosition);
        // The bookmarks must not have skipped the groups of other accounts.
        assertPages(FeedFilter.ALL, next, Math.min(groups.size(), endPosition + 300));
      }
    }
  }

  @Test
  void readsOneBlockForEachGroupOfTheAccountAlsoAfterARestart() throws IOException {
    appendRareGroups(60_000);
    assertThat(countScannedRecords()).isEqualTo(59_999);

    advanceIndexes(Integer.MAX_VALUE);
    assertIndexedScan();
    reopenArchive();
    assertIndexedScan();
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.5, 0.95})
  void losesNoGroupToADamagedRunAndRebuildsIt(double fileFraction) throws IOException {
    appendRareGroups(30_000);
    advanceIndexes(Integer.MAX_VALUE);
    for (Path run : DurableFiles.listEntries(indexDirectory)) {
      byte[] bytes = Files.readAllBytes(run);
      for (int offset = (int) (bytes.length * fileFraction); offset < bytes.length; offset += 16) {
        bytes[offset] ^= 1;
      }
      Files.write(run, bytes);
    }

    assertPages(RARE_FILTER, new FeedScan.Start(1), groups.size());
    advanceIndexes(Integer.MAX_VALUE);
    assertIndexedScan();
    reopenArchive();
    advanceIndexes(Integer.MAX_VALUE);
    assertIndexedScan();
  }

  @Test
  void losesNoGroupToAMissingRun() throws IOException {
    appendRareGroups(30_000);
    advanceIndexes(Integer.MAX_VALUE);
    store.close();
    for (Path run : DurableFiles.listEntries(indexDirectory)) {
      if (String.valueOf(run.getFileName()).startsWith("0-")) {
        Files.delete(run);
      }
    }
    store = openStore();
    archive = store.openArchive(0);

    assertThat(countScannedRecords()).isEqualTo(29_999);
    advanceIndexes(Integer.MAX_VALUE);
    assertIndexedScan();
  }

  @Test
  void discardsTheRunsPastTheEndOfAnOlderGroupFile() throws IOException {
    Path groupFile = root.resolve("shard-0.groups");
    appendRareGroups(5_000);
    byte[] olderFile = Files.readAllBytes(groupFile);
    appendGroups(10_000, position -> 100, position -> null);
    advanceIndexes(Integer.MAX_VALUE);
    store.close();
    Files.write(groupFile, olderFile);
    groups.subList(5_000, groups.size()).clear();
    store = openStore();
    archive = store.openArchive(0);

    appendRareGroups(15_000);
    advanceIndexes(Integer.MAX_VALUE);
    assertIndexedScan();
  }

  @Test
  void isDeletedWithItsTradeDate() throws IOException {
    Path datedDirectory = root.resolve("shard-0." + DATE + ".accounts");
    appendGroups(1_000, position -> position, position -> DATE);
    advanceIndexes(Integer.MAX_VALUE);
    assertThat(datedDirectory).isNotEmptyDirectory();

    archive.dropPartition(TradeDates.toEpochDay(DATE));

    assertThat(datedDirectory).doesNotExist();
  }

  @Test
  void aFirstPageEndsAtTheSamePositionWithAnIndex() throws IOException {
    appendRareGroups(20_000);
    FeedScan.Start start = new FeedScan.Start(0);
    long expected = new FeedScan(archive, RARE_FILTER, start, 20_000).readPage(0).next().position();

    advanceIndexes(Integer.MAX_VALUE);

    assertThat(new FeedScan(archive, RARE_FILTER, start, 20_000).readPage(0).next().position())
        .isEqualTo(expected)
        .isLessThan(20_000);
  }

  private ArchiveStore openStore() throws IOException {
    return new ArchiveStore(
        root, new DiskFaults(), SampleGroups.createInlineSettings(BATCH_KEY_COUNT));
  }

  private void reopenArchive() throws IOException {
    store.close();
    store = openStore();
    archive = store.openArchive(0);
  }

  /** Besides the account's blocks, a scan reads the last indexed one and any unindexed records. */
  private void assertIndexedScan() {
    int rareCount = groups.size() / 5_000;
    assertThat(countScannedRecords()).isLessThan((rareCount + 2) * AccountIndex.BLOCK_RECORD_COUNT);
    assertPages(RARE_FILTER, new FeedScan.Start(1), groups.size());
  }

  private int countScannedRecords() {
    List<Long> positions = new ArrayList<>();
    new FeedScan(archive, RARE_FILTER, new FeedScan.Start(1), groups.size())
        .scanEntries(0, Integer.MAX_VALUE, entry -> positions.add(entry.getPosition()));
    return positions.size();
  }

  private FeedScan.Start assertPages(FeedFilter filter, FeedScan.Start start, int endPosition) {
    List<FinalGroup> scannedGroups = new ArrayList<>();
    FeedScan.Start next = start;
    do {
      FeedScan.Page page = new FeedScan(archive, filter, next, endPosition).readPage(0);
      scannedGroups.addAll(page.entries().decodeGroups());
      next = page.next();
    } while (next.position() < endPosition);
    assertThat(scannedGroups)
        .isEqualTo(
            groups.subList((int) start.position(), endPosition).stream()
                .filter(group -> group.sequence() + 1 >= filter.sinceMs())
                .filter(group -> isSelected(filter, group.group().id()))
                .toList());
    return next;
  }

  private static boolean isSelected(FeedFilter filter, GroupId id) {
    return filter.accounts().contains(id.account())
        && (filter.epochDay() == TradeDates.NONE || filter.epochDay() == id.epochDay());
  }

  private void advanceIndexes(int maxStepCount) throws IOException {
    List<OutcomeArchive> partitions = new ArrayList<>();
    archive.forEachPartition((epochDay, partition) -> partitions.add(partition));
    for (OutcomeArchive partition : partitions) {
      AccountIndex index = ((FileArchive) partition).accountIndex;
      for (int stepCount = 0; stepCount < maxStepCount && index.tryAdvance(); stepCount++) {
        store.mergeScheduler.tryAdvanceMerge();
      }
    }
  }

  /** One group in 5,000 is of {@link #RARE_ACCOUNT}. */
  private void appendRareGroups(int count) {
    appendGroups(
        count,
        position -> position % 5_000 == 2_500 ? RARE_ACCOUNT : 100 + position % 50,
        position -> null);
  }

  private void appendGroups(
      int count, IntUnaryOperator accounts, IntFunction<@Nullable LocalDate> tradeDates) {
    for (int index = 0; index < count; index++) {
      int position = groups.size();
      FinalGroup sample = SampleGroups.createGroup(position);
      GroupId id =
          new GroupId(accounts.applyAsInt(position), sample.group().id().text())
              .withTradeDate(tradeDates.apply(position));
      FinalGroup group =
          new FinalGroup(
              position,
              sample.group().withId(id),
              sample.outcome().withProvenance(new Provenance(position + 1, Submitter.UNKNOWN)));
      groups.add(group);
      archive
          .getOrCreatePartition(id.epochDay())
          .append(id, out -> ArchivedGroup.writeKeys(out.write(group), 0, 0));
    }
    archive.flush();
  }
}
