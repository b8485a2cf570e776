package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares scans with a list of the groups, whose indexes are their positions. */
class FeedScanTest {
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 8);
  private static final long POSITION_OFFSET = 1L << 50;

  private final List<FinalGroup> groups = new ArrayList<>();
  private long maxDecidedAtMs;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void selectsTheGroupsOfEveryFilterAndRange(long seed) throws IOException {
    Random random = new Random(seed);
    ShardArchive archive =
        new ArchiveStore(
                new MemoryDisk().getRoot(),
                new DiskFaults(),
                SampleGroups.createInlineSettings(1_000))
            .openArchive(0);
    appendFirstReleaseGroups(archive, random.nextInt(600));
    appendGroups(archive, 25_000, random);

    for (int count = 0; count < 30; count++) {
      int firstAccount = random.nextInt(3_000);
      FeedFilter filter =
          new FeedFilter(
              AccountSet.of(
                  List.of(new AccountRange(firstAccount, firstAccount + random.nextInt(2_000)))),
              random.nextBoolean() ? 0 : random.nextInt(groups.size()),
              random.nextBoolean()
                  ? TradeDates.NONE
                  : TradeDates.toEpochDay(FIRST_DATE.plusDays(random.nextInt(6))));
      int endPosition = random.nextInt(groups.size() + 1);
      FeedScan.Start start = new FeedScan.Start(count < 5 ? 0 : random.nextInt(endPosition + 1));
      start = assertScans(archive, filter, start, endPosition);
      // Where one filter has stopped, another continues.
      assertScans(archive, FeedFilter.ALL, start, Math.min(groups.size(), endPosition + 500));
    }
  }

  @Test
  void anotherThreadReadsWhileTheOwnerAppends(@TempDir Path directory) throws IOException {
    Random random = new Random(1);
    try (ArchiveStore store =
        new ArchiveStore(
            directory, new DiskFaults(), new ArchiveSettings(1_000, GroupKey::computeHash))) {
      ShardArchive archive = store.openArchive(0);
      appendGroups(archive, 1_000, random);
      for (int count = 0; count < 100; count++) {
        int position = groups.size() - 1 - random.nextInt(1_000);
        List<FinalGroup> expected = List.copyOf(groups.subList(position, groups.size()));
        FeedScan scan =
            new FeedScan(archive, FeedFilter.ALL, new FeedScan.Start(position), groups.size());
        CompletableFuture<FeedScan.Page> page =
            CompletableFuture.supplyAsync(() -> scan.readPage(0), archive.getReadExecutor());
        appendGroups(archive, 300, random);
        assertThat(page.join().entries().decodeGroups()).isEqualTo(expected);
      }
    }
  }

  private FeedScan.Start assertScans(
      ShardArchive archive, FeedFilter filter, FeedScan.Start start, int endPosition) {
    List<FinalGroup> scannedGroups = new ArrayList<>();
    FeedScan.Start next = start;
    do {
      FeedScan.Page page =
          new FeedScan(archive, filter, next, endPosition).readPage(POSITION_OFFSET);
      page.entries()
          .forEachEntry(
              entry -> {
                scannedGroups.add(entry.decodeGroup());
                assertThat(entry.decodeGroup())
                    .isEqualTo(groups.get((int) (entry.getPosition() - POSITION_OFFSET)));
              });
      next = page.next();
    } while (next.position() < endPosition);
    assertThat(next.position()).isEqualTo(endPosition);
    assertThat(scannedGroups)
        .isEqualTo(
            groups.subList((int) start.position(), endPosition).stream()
                .filter(group -> isSelected(filter, group))
                .toList());
    return next;
  }

  private static boolean isSelected(FeedFilter filter, FinalGroup group) {
    GroupId id = group.group().id();
    Provenance provenance = group.outcome().provenance();
    return filter.accounts().listRanges().get(0).contains(id.account())
        && (provenance == null ? 0 : provenance.decidedAtMs()) >= filter.sinceMs()
        && (filter.epochDay() == TradeDates.NONE || filter.epochDay() == id.epochDay());
  }

  /** They have neither a provenance nor feed keys. */
  private void appendFirstReleaseGroups(ShardArchive archive, int count) {
    groups.addAll(SampleGroups.createGroups(0, count));
    SampleGroups.appendGroups(archive.getOrCreatePartition(TradeDates.NONE), groups);
  }

  /** Neighboring dates overlap, and neither sequence numbers nor times are in order. */
  private void appendGroups(ShardArchive archive, int count, Random random) {
    for (int index = 0; index < count; index++) {
      int position = groups.size();
      FinalGroup sample = SampleGroups.createGroup(position);
      long decidedAtMs = 1L + position + random.nextInt(300);
      maxDecidedAtMs = Math.max(maxDecidedAtMs, decidedAtMs);
      LocalDate tradeDate = FIRST_DATE.plusDays((position + random.nextInt(1_000)) / 6_000);
      FinalGroup group =
          new FinalGroup(
              position + random.nextInt(300),
              sample.group().withTradeDate(random.nextInt(20) == 0 ? null : tradeDate),
              sample.outcome().withProvenance(new Provenance(decidedAtMs, Submitter.UNKNOWN)));
      groups.add(group);
      archive
          .getOrCreatePartition(group.group().id().epochDay())
          .append(
              group.group().id(),
              out ->
                  ArchivedGroup.writeKeys(
                      out.write(group), position - group.sequence(), maxDecidedAtMs - decidedAtMs));
    }
  }
}
