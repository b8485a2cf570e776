package io.leglock.storage.archive;

import static io.leglock.storage.archive.SampleGroups.appendGroups;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CollidingIdsTest {
  @Test
  void lookupReadsNoRecordOfOtherIdsWithTheSameShardHash() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    try (ArchiveStore store =
        new ArchiveStore(
            disk.getRoot(), new DiskFaults(), SampleGroups.createInlineSettings(300))) {
      OutcomeArchive archive = store.openPartition(0, TradeDates.NONE);
      List<FinalGroup> groups =
          IntStream.range(0, 1_000).mapToObj(CollidingIdsTest::createCollidingGroup).toList();
      appendGroups(archive, groups);
      GroupId absentId = createCollidingGroup(1_000).group().id();
      assertThat(groups)
          .allMatch(group -> group.group().id().computeHash() == absentId.computeHash());

      disk.failOneReadAfter(10);

      assertThat(archive.find(absentId)).isNull();
      assertThat(archive.find(groups.get(500).group().id())).isEqualTo(groups.get(500));
      assertThat(disk.hasFailed()).as("more than 10 reads").isFalse();
    }
  }

  private static FinalGroup createCollidingGroup(int index) {
    FinalGroup sample = SampleGroups.createGroup(index);
    GroupId id = new GroupId(0, new UUID(0x01d2ee0ae40a48dcL, index).toString());
    return new FinalGroup(index, new Group(id, sample.group().legs()), sample.outcome());
  }
}
