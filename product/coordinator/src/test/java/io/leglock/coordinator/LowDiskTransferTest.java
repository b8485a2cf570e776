package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.time.LocalDate;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LowDiskTransferTest {
  private static final Address PEER = Address.ofCoordinator(1, 0);
  private static final int FIRST_EPOCH_DAY = 20_000;
  private static final int DROPPED_EPOCH_DAY = FIRST_EPOCH_DAY + 30;

  @Test
  void replicaThatLacksSpaceForATransferLearnsOfADrop() throws IOException {
    DiskFaults faults = new DiskFaults();
    ShardArchive archive =
        new ArchiveStore(
                new MemoryDisk().getRoot(),
                faults,
                new ArchiveSettings(
                    100, GroupKey::computeHash, new Random(1), name -> new InlineExecutor()))
            .openArchive(0);
    ShardArchive sourceArchive = ArchiveStore.createInMemory().openArchive(0);
    ScriptedShard source = new ScriptedShard(sourceArchive).electLeader();
    source.submitGroup(ScriptedShard.createGroup(0, "missed"));
    source.commitLog();
    source.electLeader().commitLog();
    byte[] snapshot = source.shard.lifecycle.takeSnapshot().data();
    ScriptedShard lagging = new ScriptedShard(archive);
    for (int epochDay = FIRST_EPOCH_DAY; epochDay < FIRST_EPOCH_DAY + 40; epochDay++) {
      Group group =
          ScriptedShard.createGroup(0, "stored").withTradeDate(LocalDate.ofEpochDay(epochDay));
      archive.appendIfAbsent(group.id(), 0, new FinalGroup(0, group, Outcome.ofCommit(List.of())));
    }
    faults.setDiskFull(true);
    assertThat(lagging.shard.lifecycle.prepareSnapshot(snapshot, 1)).isFalse();

    sourceArchive.dropPartition(DROPPED_EPOCH_DAY);
    exchangeMessages(lagging, source);

    assertThat(archive.listDroppedEpochDays()).containsExactly(DROPPED_EPOCH_DAY);
    assertThat(lagging.shard.lifecycle.prepareSnapshot(snapshot, 1)).isFalse();
    assertThat(lagging.shard.lifecycle.runMaintenance(false).waitReason())
        .contains("disk is nearly full");
    faults.setDiskFull(false);
    exchangeMessages(lagging, source);
    assertThat(lagging.shard.lifecycle.prepareSnapshot(snapshot, 1)).isTrue();
  }

  /** Runs for 3 s, in which node 2 answers nothing. */
  private static void exchangeMessages(ScriptedShard lagging, ScriptedShard source) {
    for (int step = 0; step < 30; step++) {
      lagging.advanceTime(100);
      lagging.shard.lifecycle.runMaintenance(false);
      lagging
          .takeMessages(PEER)
          .forEach(message -> source.shard.onNodeMessage(PEER, (ShardMessage) message));
      source
          .takeMessages(PEER)
          .forEach(message -> lagging.shard.onNodeMessage(PEER, (ShardMessage) message));
    }
  }
}
