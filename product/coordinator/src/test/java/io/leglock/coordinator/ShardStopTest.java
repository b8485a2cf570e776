package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShardStopTest {
  private static final ShardStop STOP = new ShardStop(ShardStop.Cause.DATA_LOST, "2 logs are lost");

  private final ScriptedShard script = new ScriptedShard();

  @Test
  void stoppedLeaderSendsNothingToVenues() {
    script.electLeader().submitGroup(createGroup(0, "open"));
    script.commitLog();
    script.discardMessages();
    script.lastLogonByVenue.clear();

    script.setReplicaStop(STOP);
    script.receiveFrom(0, new Inquiry(0, 0));
    script.advanceTime(1_000);
    script.electLeader().commitLog();

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);
    assertThat(script.takeVenueMessages(0)).isEmpty();
    assertThat(script.lastLogonByVenue).isEmpty();
    assertThat(script.shard.lifecycle.runMaintenance(false).waitReason())
        .isEqualTo("shard 0 is stopped (DATA_LOST): 2 logs are lost");
  }

  /**
   * Its log may be the only one that can win, and the others archive the record only on a commit.
   */
  @Test
  void replicaWithARecordThatNoOtherHasLeadsWithoutServing() throws IOException {
    Path root = new MemoryDisk().getRoot();
    ArchiveSettings settings =
        new ArchiveSettings(8, GroupKey::computeHash, new Random(0), name -> new InlineExecutor());
    ShardArchive archive = new ArchiveStore(root, new DiskFaults(), settings).openArchive(0);
    ScriptedShard damaged = new ScriptedShard(archive).electLeader();
    damaged.submitGroup(createGroup(0, "damaged"));
    damaged.commitLog();
    damaged.electLeader().commitLog();
    archive.flush();
    byte[] bytes = Files.readAllBytes(root.resolve("shard-0.groups"));
    bytes[bytes.length - 10] ^= 1;
    Files.write(root.resolve("shard-0.groups"), bytes, StandardOpenOption.WRITE);
    assertThat(damaged.shard.checkForOutcome(new GroupId(0, "damaged"))).isCompletedWithValue(true);
    damaged.shard.lifecycle.runMaintenance(false);
    assertThat(damaged.shard.lifecycle.canLead()).isFalse();

    long offset = archive.getOrCreatePartition(TradeDates.NONE).getDamagedOffset();
    for (int node : List.of(1, 2)) {
      damaged.shard.onNodeMessage(
          Address.ofCoordinator(node, 0),
          new ArchivePage(0, TradeDates.NONE, offset, false, new byte[0]));
    }
    assertThat(damaged.shard.lifecycle.canLead()).isTrue();

    damaged.lastLogonByVenue.clear();
    damaged.electLeader().commitLog();
    assertThat(damaged.lastLogonByVenue).isEmpty();
    assertThat(damaged.shard.lifecycle.canLead()).isFalse();
    damaged.advanceTime(1_000);
    assertThat(damaged.shard.lifecycle.canLead()).isTrue();
  }

  @Test
  void liftedStopStartsNewTerm() {
    script.electLeader().setReplicaStop(STOP);
    script.shard.lifecycle.runMaintenance(false);
    assertThat(script.hasResigned).isFalse();

    script.setReplicaStop(null);

    assertThat(script.shard.lifecycle.runMaintenance(false).stop()).isNull();
    assertThat(script.hasResigned).isTrue();
  }
}
