package io.leglock.storage.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.disk.MarkerFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardArchiveTest {
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 4);
  private static final int GROUPS_PER_DAY = 3_000;
  private static final int RETAINED_DAY_COUNT = 2;

  @TempDir Path directory;

  @Test
  void storesOnlyTheRetainedDatesOverTenDays() throws IOException {
    List<Long> byteCounts = new ArrayList<>();
    for (int day = 0; day < 10; day++) {
      LocalDate date = FIRST_DATE.plusDays(day);
      LocalDate expiredDate = date.minusDays(RETAINED_DAY_COUNT);
      try (ArchiveStore store =
          ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults())) {
        ShardArchive archive = store.openArchive(0);
        appendGroups(archive, date);
        archive.dropPartition(TradeDates.toEpochDay(expiredDate));
        appendGroups(archive, expiredDate);

        assertThat(archive.find(createGroup(5, date).group().id())).isEqualTo(createGroup(5, date));
        assertThat(archive.find(createGroup(5, null).group().id())).isNull();
        assertThat(archive.getSize())
            .isEqualTo(Math.min(day + 1L, RETAINED_DAY_COUNT) * GROUPS_PER_DAY);
        assertThat(archive.listDroppedEpochDays()).hasSize(day + 1);
      }
      byteCounts.add(countBytes());
    }
    assertThat(byteCounts.get(9))
        .isCloseTo(RETAINED_DAY_COUNT * byteCounts.get(0), withinPercentage(1));
  }

  @Test
  void movesTheIndexOfAnIdleDateToTheDisk() throws IOException {
    try (ArchiveStore store =
        ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults())) {
      ShardArchive archive = store.openArchive(0);
      appendGroups(archive, FIRST_DATE);
      archive.flush();
      appendGroups(archive, FIRST_DATE.plusDays(1));
      archive.flush();
    }
    assertThat(directory.resolve("shard-0.2027-01-04.index/0-" + GROUPS_PER_DAY + ".run")).exists();
    assertThat(directory.resolve("shard-0.2027-01-05.index")).doesNotExist();
  }

  @Test
  void finishesADropThatACrashInterrupted() throws IOException {
    try (ArchiveStore store =
        ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults())) {
      appendGroups(store.openArchive(0), FIRST_DATE);
    }
    new MarkerFile(
            directory.resolve("shard-0.2027-01-04.dropped"),
            FileLabel.NO_CLUSTER.resolve("shard-0.2027-01-04"))
        .writeValue(0);

    try (ArchiveStore store =
        ArchiveStore.open(directory, FileLabel.NO_CLUSTER, new DiskFaults())) {
      assertThat(store.openArchive(0).getSize()).isZero();
    }
    assertThat(directory.resolve("shard-0.2027-01-04.groups")).doesNotExist();
  }

  private static FinalGroup createGroup(int sequence, LocalDate date) {
    FinalGroup sample = SampleGroups.createGroup(sequence);
    return new FinalGroup(sequence, sample.group().withTradeDate(date), sample.outcome());
  }

  private static void appendGroups(ShardArchive archive, LocalDate date) {
    for (int index = 0; index < GROUPS_PER_DAY; index++) {
      FinalGroup group = createGroup(index, date);
      archive.appendIfAbsent(group.group().id(), index, group);
    }
  }

  private long countBytes() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
