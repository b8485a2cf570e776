package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createFill;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.RecoveryChange;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.ShardControls;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What clients see of a shard that has been recovered. */
class RecoveryServiceTest {
  private static final Grant GRANT = new Grant("desk", List.of(AccountRange.ALL), false);
  private static final Group GROUP = createGroup(0, "lost");
  private static final Outcome COMMIT = Outcome.ofCommit(List.of(createFill(0), createFill(1)));
  private static final Outcome ABORT = Outcome.ofAbort(AbortReason.of(AbortCode.REASON_LOST));
  private static final FinalGroup WHOLE_GROUP = createStoredGroup(GROUP, COMMIT, Submitter.UNKNOWN);
  private static final FinalGroup PARTIAL_GROUP =
      createStoredGroup(
          new Group(GROUP.id(), List.of(GROUP.legs().get(1))),
          Outcome.ofCommit(List.of(new Fill(0, 20, 10_000))),
          Submitter.ofPartialGroup(0b10));

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @Test
  void rejectsEveryCursorFromBeforeARecovery() {
    recoverShard(WHOLE_GROUP);
    long position = ((FeedPage) readFeed(0)).nextPosition();
    assertThat(readFeed(position)).isInstanceOf(FeedPage.class);
    assertThat(((Rejection) readFeed(1)).code()).isEqualTo(ErrorCode.INVALID);

    recoverShard(WHOLE_GROUP);

    assertThat(((Rejection) readFeed(position)).code()).isEqualTo(ErrorCode.INVALID);
    assertThat(((FeedPage) readFeed(0)).groups()).containsExactly(WHOLE_GROUP);
  }

  @Test
  void answersOnlyTheSameLegsWithARebuiltOutcome() {
    recoverShard(WHOLE_GROUP);

    assertThat(resubmitGroup(GROUP.withMaxNetCost(BigDecimal.TEN)))
        .isEqualTo(WHOLE_GROUP.outcome());
    Leg extraLeg = new Leg(2, 1, Side.BUY, 1, 1);
    script.submitGroup(
        new Group(GROUP.id(), List.of(GROUP.legs().get(0), GROUP.legs().get(1), extraLeg)));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
  }

  @Test
  void completesAPartialGroupAndNeverReducesIt() {
    recoverShard(PARTIAL_GROUP);
    assertThat(resubmitGroup(GROUP).fills()).containsExactly(createFill(1));

    recoverShard(WHOLE_GROUP);
    recoverShard(PARTIAL_GROUP);
    script.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());

    assertThat(resubmitGroup(GROUP)).isEqualTo(WHOLE_GROUP.outcome());
    assertThat(((FeedPage) readFeed(0)).groups()).containsExactly(WHOLE_GROUP);
  }

  @Test
  void commitsARebuiltAbortThatALaterLedgerHasExecuted() {
    recoverShard(createStoredGroup(GROUP, ABORT, Submitter.UNKNOWN));
    recoverShard(WHOLE_GROUP);

    assertThat(resubmitGroup(GROUP)).isEqualTo(WHOLE_GROUP.outcome());
  }

  /** Only a recovery gives REASON_LOST, so such an abort is rebuilt even if it has a submitter. */
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "REASON_LOST")
  void keepsAnOutcomeThatWasNotRebuilt(AbortCode code) {
    FinalGroup original =
        createStoredGroup(GROUP, Outcome.ofAbort(AbortReason.of(code)), ScriptedShard.SUBMITTER);
    recoverShard(original);
    recoverShard(WHOLE_GROUP);

    assertThat(resubmitGroup(GROUP)).isEqualTo(original.outcome());
  }

  @Test
  void sendsTheSubmittedLegIndexToAVenueThatStillHoldsTheLock() {
    applyRecovery(PARTIAL_GROUP, List.of(PARTIAL_GROUP));
    script.startNextTerm();
    script.commitLog();
    script.answerLogons();
    script.commitLog();
    script.advanceTime(100);

    assertThat(script.takeVenueMessages(1))
        .contains(new Execution(0, 5, GROUP.toVenueOrder(1), List.of(createFill(1))));
  }

  @Test
  void restoresTheDropOfADateThatHasAnOpenGroup() {
    Group dated = GROUP.withTradeDate(LocalDate.of(2027, 1, 4));
    script.submitGroup(dated);
    script.commitLog();
    sendRequest(new RecoveryRequest(1, 0, true, null, Long.MAX_VALUE, List.of()));
    TradeDateStatus dropped =
        new TradeDateStatus(dated.id().epochDay(), TradeDateStatus.State.DROPPED, 0, 0);
    RecoveryChange change =
        RecoveryChange.ofControls(new ShardControls(List.of(), List.of(dropped)));

    sendRequest(new RecoveryRequest(2, 0, false, change, Long.MAX_VALUE, List.of()));
    recoverShard(WHOLE_GROUP);

    script.submitGroup(dated);
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.TRADE_DATE_DROPPED);
    assertThat(((FeedPage) readFeed(0)).groups()).containsExactly(WHOLE_GROUP);
  }

  @Test
  void keepsTheTimeAndTheConflictCheckOfAnOutcomeWithoutProvenance() {
    recoverShard(new FinalGroup(5, GROUP, COMMIT));

    assertThat(resubmitGroup(GROUP).getDecidedAt()).isNull();
    script.submitGroup(GROUP.withMaxNetCost(BigDecimal.TEN));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
  }

  @Test
  void rejectsANetLimitThatTheFillsOfARebuiltGroupExceed() {
    recoverShard(WHOLE_GROUP);

    script.submitGroup(
        GROUP.withMaxNetCost(GROUP.computeNetCost(COMMIT.fills()).subtract(BigDecimal.ONE)));

    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.CONFLICT);
  }

  @Test
  void closesACommittedGroupThatItsVenuesHaveForgotten() {
    applyRecovery(WHOLE_GROUP, List.of(WHOLE_GROUP));
    script.electLeader().commitLog();

    for (int venue = 0; venue < 2; venue++) {
      assertThat(readWatermark()).isEqualTo(WHOLE_GROUP.sequence());
      script.receiveFrom(venue, new Forgotten(0, WHOLE_GROUP.sequence()));
      script.commitLog();
    }

    assertThat(readWatermark()).isGreaterThan(WHOLE_GROUP.sequence());
    assertThat(script.lastLogonByVenue.get(1).exceptions().unsettledSequences()).isEmpty();
  }

  private long readWatermark() {
    for (int heartbeat = 0; heartbeat < 11; heartbeat++) {
      script.advanceTime(50);
    }
    return script.lastLogonByVenue.get(1).watermark();
  }

  @Test
  void stopsAReplicaWhoseArchiveHasOtherGroupsThanARecoveryRestores() {
    recoverShard(WHOLE_GROUP);
    ShardArchive archive = ArchiveStore.createInMemory().openArchive(0);
    for (int index = 0; index < 2; index++) {
      Group group = createGroup(0, "stale-" + index);
      archive.appendIfAbsent(group.id(), index, new FinalGroup(index, group, COMMIT));
    }
    ScriptedShard follower = new ScriptedShard(archive);

    script.committedEntries.forEach(follower.shard.lifecycle::apply);
    follower.shard.lifecycle.runMaintenance(false);

    assertThat(follower.shard.lifecycle.getStop()).isEqualTo(ShardStop.LOG_BEHIND_ARCHIVE);
  }

  @Test
  void proposesNoChangeToARunningShard() {
    RecoveryChange change =
        new RecoveryChange(ShardControls.NONE, List.of(WHOLE_GROUP), List.of(), List.of());
    sendRequest(new RecoveryRequest(1, 0, true, change, Long.MAX_VALUE, List.of()));

    assertThat(((RecoveryReply) script.takeConfirmedReplies().get(0)).stop()).isNull();
    assertThat(((FeedPage) readFeed(0)).groups()).isEmpty();
  }

  private static FinalGroup createStoredGroup(Group group, Outcome outcome, Submitter submitter) {
    return new FinalGroup(5, group, outcome.withProvenance(new Provenance(1, submitter)));
  }

  private void recoverShard(FinalGroup group) {
    applyRecovery(group, List.of());
    script.electLeader().commitLog();
    script.discardMessages();
  }

  private void applyRecovery(FinalGroup group, List<FinalGroup> unsettledGroups) {
    script.commitLog();
    sendRequest(new RecoveryRequest(1, 0, true, null, Long.MAX_VALUE, List.of()));
    assertThat(script.shard.lifecycle.getStop()).isEqualTo(ShardStop.RECOVERY);
    RecoveryChange change =
        new RecoveryChange(
            ShardControls.NONE, List.of(group), unsettledGroups, List.of(6L, 6L, 6L));
    sendRequest(new RecoveryRequest(2, 0, false, change, Long.MAX_VALUE, List.of()));
  }

  private void sendRequest(RecoveryRequest request) {
    script.shard.onRecoveryRequest(script.createRequester(), request);
    script.commitLog();
  }

  private Outcome resubmitGroup(Group group) {
    script.submitGroup(group);
    return ((SubmitReply) script.takeMessages(CLIENT).get(0)).outcome();
  }

  private Message readFeed(long position) {
    script.shard.readFeed(
        script.createRequester(), GRANT, new FeedQuery(1, 0, position, 0, TradeDates.NONE));
    return script.takeConfirmedReplies().get(0);
  }
}
