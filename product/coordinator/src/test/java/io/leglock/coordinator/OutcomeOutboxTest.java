package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.StatusReply;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Confirm;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.commit.Resolved;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.BackgroundExecutor;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No reply shows an outcome that only the logs have. The archive syncs only when told to. */
class OutcomeOutboxTest {
  private static final Group GROUP = createGroup(0, "basket");

  private final QueuedExecutor disk = new QueuedExecutor();
  private int wakeUpCount;
  private ScriptedShard script;

  @BeforeEach
  void electLeader() throws IOException {
    ArchiveSettings settings =
        new ArchiveSettings(100, GroupKey::computeHash, new Random(0), name -> disk);
    ArchiveStore store = new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings);
    script =
        new ScriptedShard(store.openArchive(0).setSyncListener(() -> wakeUpCount++)).electLeader();
  }

  @Test
  void everyReplyWithAnAbortWaitsForTheSync() {
    abortGroup(GROUP);
    script.submitGroup(GROUP);
    script.shard.readStatus(script.createRequester(), GROUP.id());
    script.shard.readFeed(
        script.createRequester(),
        new Grant("desk", List.of(AccountRange.ALL), false),
        new FeedQuery(1, 0, 0, 0, TradeDates.NONE));
    script.commitLog();
    script.advanceTime(1);
    assertThat(script.takeVenueMessages(0)).hasAtLeastOneElementOfType(Release.class);
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    disk.awaitTasks();
    script.advanceTime(1);

    assertThat(script.takeMessages(CLIENT))
        .hasExactlyElementsOfTypes(
            SubmitReply.class, SubmitReply.class, StatusReply.class, FeedPage.class);
  }

  @Test
  void aPageOfSyncedOutcomesWaitsForNoLaterSync() {
    Grant grant = new Grant("desk", List.of(AccountRange.ALL), false);
    abortGroup(GROUP);
    disk.awaitTasks();
    script.advanceTime(1);
    script.discardMessages();
    script.shard.readFeed(
        script.createRequester(), grant, new FeedQuery(1, 0, 0, 0, TradeDates.NONE));
    script.commitLog();
    // The page ends after the first outcome. It is read once the second one awaits its sync.
    abortGroup(ScriptedShard.createGroup(7, "second"));
    disk.diskTasks.remove().run();
    script.advanceTime(1);

    assertThat(script.takeMessages(CLIENT)).hasExactlyElementsOfTypes(FeedPage.class);
  }

  @Test
  void commitExecutesBeforeTheSyncAndIsReportedAfterIt() {
    script.submitGroup(GROUP);
    script.commitLog();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    script.commitLog();
    assertThat(script.takeVenueMessages(1)).hasAtLeastOneElementOfType(Confirm.class);
    script.receiveFrom(0, new Resolved(0, 0, Verdict.COMMIT, script.getFirstEpoch()));
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    script.shard.lifecycle.onLeadershipLost();
    disk.awaitTasks();
    script.advanceTime(1);

    assertThat(script.takeMessages(CLIENT)).hasExactlyElementsOfTypes(SubmitReply.class);
  }

  @Test
  void outcomeAfterTheStartOfASyncWaitsForTheNext() {
    abortGroup(GROUP);
    abortGroup(GROUP.withTradeDate(LocalDate.of(2027, 1, 8)));

    for (int sync = 0; sync < 2; sync++) {
      disk.awaitTasks();
      script.advanceTime(1);
      assertThat(script.takeMessages(CLIENT)).hasSize(1);
    }
  }

  @Test
  void endOfASyncWakesTheLane() {
    abortGroup(GROUP);
    assertThat(wakeUpCount).isZero();

    disk.awaitTasks();

    assertThat(wakeUpCount).isEqualTo(1);
  }

  @Test
  void replicaIsUnfitToLeadWhileASyncStalls() {
    abortGroup(GROUP);
    script.advanceTime(400);
    script.shard.lifecycle.runMaintenance(false);
    assertThat(script.isLeaderEligible).isTrue();

    script.advanceTime(200);
    script.shard.lifecycle.runMaintenance(false);
    assertThat(script.isLeaderEligible).isFalse();

    disk.awaitTasks();
    script.advanceTime(1);
    script.shard.lifecycle.runMaintenance(false);
    assertThat(script.isLeaderEligible).isTrue();
  }

  private void abortGroup(Group group) {
    long expectedCount = script.shard.getOutcomeCount() + 1;
    script.answerLogons();
    script.submitGroup(group);
    script.commitLog();
    script.advanceTime(50);
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isEqualTo(expectedCount);
  }

  static final class QueuedExecutor implements BackgroundExecutor {
    private final ArrayDeque<Runnable> diskTasks = new ArrayDeque<>();

    @Override
    public void execute(Runnable task) {
      diskTasks.add(task);
    }

    @Override
    public void executeAfter(long delayNs, Runnable task) {}

    @Override
    public void awaitTasks() {
      while (!diskTasks.isEmpty()) {
        diskTasks.remove().run();
      }
    }

    @Override
    public void close() {}
  }
}
