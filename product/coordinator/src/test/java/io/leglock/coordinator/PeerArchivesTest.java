package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardStop;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import org.junit.jupiter.api.Test;

/** Every log has lost its last entries, whose outcomes remain only in a follower's archive. */
class PeerArchivesTest {
  private final ScriptedShard follower = abortGroup(new ScriptedShard().electLeader(), "lost");
  private final ScriptedShard script = new ScriptedShard();

  @Test
  void newLeaderLogsAStopAndBeginsNoGroup() {
    script.shard.lifecycle.onPeerProgress(follower.shard.lifecycle.encodeProgress());
    abortGroup(script.electLeader(), "new");

    assertThat(script.shard.lifecycle.getStop()).isEqualTo(ShardStop.LOG_BEHIND_ARCHIVE);
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  @Test
  void lateReportStopsTheShardOnceTheStopCommits() {
    script.electLeader().shard.lifecycle.onPeerProgress(follower.shard.lifecycle.encodeProgress());
    assertThat(script.shard.lifecycle.runMaintenance(false).stop()).isNull();

    script.commitLog();
    assertThat(script.shard.lifecycle.getStop()).isEqualTo(ShardStop.LOG_BEHIND_ARCHIVE);
  }

  @Test
  void deposedLeaderServesAgainOnceItHasCaughtUp() {
    script.electLeader().shard.lifecycle.onPeerProgress(follower.shard.lifecycle.encodeProgress());
    script.shard.lifecycle.runMaintenance(false);
    script.startNextTerm();
    script.shard.lifecycle.onLeadershipLost();
    follower.committedEntries.forEach(script.shard.lifecycle::apply);

    abortGroup(script.electLeader(), "new");

    assertThat(script.shard.lifecycle.runMaintenance(false).stop()).isNull();
    assertThat(script.shard.getOutcomeCount()).isEqualTo(2);
  }

  @Test
  void followerStopsWhenANewGroupTakesTheIndexOfItsLastRecord() {
    follower.shard.lifecycle.onLeadershipLost();
    follower.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());

    abortGroup(script.electLeader(), "new")
        .committedEntries
        .forEach(follower.shard.lifecycle::apply);

    assertThat(follower.shard.lifecycle.runMaintenance(false).stop())
        .isEqualTo(ShardStop.LOG_BEHIND_ARCHIVE);
  }

  @Test
  void rejectsAPeerWithAnotherOutcomeAndAcceptsAnOldCopy() {
    byte[] oldProgress = abortGroup(script.electLeader(), "first").shard.lifecycle.encodeProgress();
    abortGroup(script, "second");

    assertThat(script.shard.lifecycle.onPeerProgress(oldProgress)).isTrue();
    assertThat(script.shard.lifecycle.onPeerProgress(follower.shard.lifecycle.encodeProgress()))
        .isFalse();
  }

  @Test
  void rejectsAPeerThatHasLostItsLogAndHasAShorterArchiveOfAnotherHistory() {
    ShardArchive staleArchive = ArchiveStore.createInMemory().openArchive(0);
    abortGroup(new ScriptedShard(staleArchive).electLeader(), "stale");
    abortGroup(abortGroup(script.electLeader(), "first"), "second");

    assertThat(
            script.shard.lifecycle.onPeerProgress(
                new ScriptedShard(staleArchive).shard.lifecycle.encodeProgress()))
        .isFalse();
  }

  private static ScriptedShard abortGroup(ScriptedShard leader, String id) {
    leader.submitGroup(createGroup(0, id));
    leader.commitLog();
    leader.advanceTime(100);
    leader.commitLog();
    return leader;
  }
}
