package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedMark;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.storage.archive.ArchiveSettings;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.memory.InlineExecutor;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A leader's answers to a gateway's long polls. The archive syncs only when told to. */
class FeedTailTest {
  private static final Address GATEWAY = Address.ofClient(1);

  private final OutcomeOutboxTest.QueuedExecutor disk = new OutcomeOutboxTest.QueuedExecutor();
  private ScriptedShard script;

  @BeforeEach
  void createShard() throws IOException {
    ArchiveSettings settings =
        new ArchiveSettings(
            100,
            GroupKey::computeHash,
            new Random(0),
            name -> name.equals("archive-reader") ? new InlineExecutor() : disk);
    ArchiveStore store = new ArchiveStore(new MemoryDisk().getRoot(), new DiskFaults(), settings);
    script = new ScriptedShard(store.openArchive(0));
  }

  @Test
  void sendsAnOutcomeDuringItsSyncAndMarksItBeforeTheReply() {
    script.electLeader();
    FeedTailPage end = readEnd();
    pollAfter(end);
    abortGroup("basket");

    FeedTailPage page = takeAnswer(FeedTailPage.class);
    assertThat(page.entries().decodeGroups()).hasSize(1);
    assertThat(page.durablePosition()).isZero();
    pollAfter(page);
    assertThat(script.takeMessages(GATEWAY)).isEmpty();
    assertThat(script.takeMessages(CLIENT)).isEmpty();

    finishSync();
    List<Message> replies = script.takeMessages(CLIENT);
    assertThat(replies).hasExactlyElementsOfTypes(FeedMark.class, SubmitReply.class);
    assertThat(replies.get(0)).isEqualTo(new FeedMark(0, end.sourceId(), 1));
    script.advanceTime(4);
    assertThat(takeAnswer(FeedTailPage.class).durablePosition()).isEqualTo(1);
  }

  @Test
  void confirmsItsEndAtMostEveryTenMilliseconds() {
    script.electLeader();
    readEnd();
    sendQuery(0, FeedTailQuery.END, 0);
    sendQuery(0, FeedTailQuery.END, 0);
    assertThat(script.takeMessages(GATEWAY)).isEmpty();

    script.advanceTime(10);
    script.commitLog();
    assertThat(script.takeMessages(GATEWAY))
        .hasExactlyElementsOfTypes(FeedTailPage.class, FeedTailPage.class);
  }

  @Test
  void endWaitsForTheSync() {
    script.electLeader();
    abortGroup("basket");
    sendQuery(0, FeedTailQuery.END, 0);
    assertThat(script.takeMessages(GATEWAY)).isEmpty();

    finishSync();
    assertThat(takeAnswer(FeedTailPage.class).nextPosition()).isEqualTo(1);
  }

  @Test
  void answersAnIdlePollAtItsTimeout() {
    script.electLeader();
    pollAfter(readEnd());
    script.advanceTime(249);
    assertThat(script.takeMessages(GATEWAY)).isEmpty();

    script.advanceTime(1);
    assertThat(takeAnswer(FeedTailPage.class).entries().getByteCount()).isZero();
  }

  @Test
  void nextLeaderRepeatsWhatWasNotKnownToBeDurable() {
    script.electLeader();
    pollAfter(readEnd());
    abortGroup("basket");
    FeedTailPage page = takeAnswer(FeedTailPage.class);
    pollAfter(page);
    script.electLeader();
    script.commitLog();
    takeAnswer(Redirect.class);

    finishSync();
    pollAfter(page);
    FeedTailPage repeatedPage = takeAnswer(FeedTailPage.class);
    assertThat(repeatedPage.sourceId()).isNotEqualTo(page.sourceId());
    assertThat(repeatedPage.entries()).isEqualTo(page.entries());
  }

  @Test
  void waitsForTheVenuesAfterAColdStart() {
    script.startNextTerm();
    sendQuery(0, 0, 0);
    assertThat(takeAnswer(Rejection.class).code()).isEqualTo(ErrorCode.UNKNOWN);
  }

  @Test
  void rejectsAPositionBeyondTheEnd() {
    script.electLeader();
    long sourceId = readEnd().sourceId();
    script.advanceTime(10);
    sendQuery(sourceId, 0, 1);
    assertThat(takeAnswer(Rejection.class).code()).isEqualTo(ErrorCode.INVALID);
  }

  private FeedTailPage readEnd() {
    sendQuery(0, FeedTailQuery.END, 0);
    return takeAnswer(FeedTailPage.class);
  }

  private void pollAfter(FeedTailPage page) {
    sendQuery(page.sourceId(), page.durablePosition(), page.nextPosition());
  }

  private void sendQuery(long sourceId, long durablePosition, long position) {
    script.shard.readFeedTail(
        new Requester(script.lane.getNetwork(), GATEWAY, 1),
        new FeedTailQuery(1, 0, sourceId, durablePosition, position, 0));
    script.commitLog();
    script.shard.poll();
  }

  private <T> T takeAnswer(Class<T> type) {
    List<Message> answers = script.takeMessages(GATEWAY);
    assertThat(answers).hasExactlyElementsOfTypes(type);
    return type.cast(answers.get(0));
  }

  private void abortGroup(String id) {
    script.submitGroup(createGroup(0, id));
    script.commitLog();
    script.advanceTime(50);
    script.commitLog();
  }

  private void finishSync() {
    for (int count = 0; count < 2; count++) {
      disk.awaitTasks();
      script.advanceTime(1);
    }
  }
}
