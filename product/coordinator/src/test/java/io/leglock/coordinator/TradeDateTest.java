package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitReply;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import io.leglock.protocol.message.commit.Vote;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TradeDateTest {
  private static final LocalDate DATE = LocalDate.of(2027, 1, 8);
  private static final int EPOCH_DAY = TradeDates.toEpochDay(DATE);
  private static final Grant GRANT = new Grant("desk", List.of(AccountRange.ALL), false);

  private final ScriptedShard script = new ScriptedShard().electLeader();
  private long nextSequence;

  @Test
  void beginsAnIdOnceForEachDate() {
    for (LocalDate date : Arrays.asList(DATE, null, DATE.plusDays(1))) {
      abortGroup("a", date);
      script.submitGroup(createGroup("a", date));
      script.commitLog();
      assertThat(script.takeVenueMessages(0)).isEmpty();
      assertThat(script.takeMessages(CLIENT)).hasExactlyElementsOfTypes(SubmitReply.class);
    }
    assertThat(script.shard.getOutcomeCount()).isEqualTo(3);
  }

  @Test
  void beginsNothingOnceTheCloseIsProposed() {
    abortGroup("known", DATE);
    script.changeTradeDate(new TradeDateChange(EPOCH_DAY, State.CLOSED, 0));
    nextSequence += 2;
    submitNeedingOutcome("new");
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.OVERLOADED);
    script.commitLog();
    script.electLeader().discardMessages();

    submitNeedingOutcome("new");
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.TRADE_DATE_CLOSED);
    submitNeedingOutcome("known");
    assertThat(script.takeMessages(CLIENT)).hasExactlyElementsOfTypes(SubmitReply.class);
    assertThat(changeDate(State.OPEN, 0))
        .isEqualTo(new TradeDateStatus(EPOCH_DAY, State.OPEN, 1, 0));
    abortGroup("new", DATE);
  }

  @ParameterizedTest
  @CsvSource({"OPEN, CLOSED", "CLOSED, OPEN"})
  void delayedCopyOfAChangeDoesNotUndoALaterOne(State earlierState, State laterState) {
    abortGroup("a", DATE);
    TradeDateRequest earlier = createRequest(earlierState);
    assertThat(sendRequests(earlier, earlier))
        .hasExactlyElementsOfTypes(TradeDateReply.class, TradeDateReply.class);
    TradeDateRequest read = createRequest(laterState);
    TradeDateRequest later = new TradeDateRequest(2, 0, read.change(), read.readSequence());
    assertThat(sendRequests(later, earlier))
        .extracting(reply -> ((ClientReply) reply).requestId(), Message::getType)
        .containsExactlyInAnyOrder(
            tuple(2L, MessageType.TRADE_DATE_REPLY), tuple(1L, MessageType.REJECTION));

    script.electLeader();
    assertThat(sendRequests(earlier)).hasExactlyElementsOfTypes(Rejection.class);
    assertThat(readDates().statuses())
        .extracting(TradeDateStatus::state)
        .containsExactly(laterState);
  }

  @Test
  void changeSurvivesOtherGroupsAndAFailoverAfterItsRead() {
    TradeDateRequest close = createRequest(State.CLOSED);
    abortGroup("a", DATE);
    script.electLeader();
    assertThat(sendRequests(close)).hasExactlyElementsOfTypes(TradeDateReply.class);
    assertThat(readDates().statuses())
        .extracting(TradeDateStatus::state)
        .containsExactly(State.CLOSED);
  }

  @Test
  void dropsOnlyAClosedAndSettledDateWithTheExpectedCount() {
    script.submitGroup(createGroup("a", DATE));
    script.commitLog();
    changeDate(State.CLOSED, 0);
    assertThat(changeDate(State.DROPPED, 0))
        .isEqualTo(new TradeDateStatus(EPOCH_DAY, State.CLOSED, 0, 1));
    voteNo(0);
    assertThat(changeDate(State.DROPPED, 0).state()).isEqualTo(State.CLOSED);
    changeDate(State.OPEN, 0);
    assertThat(changeDate(State.DROPPED, 1).state()).isEqualTo(State.OPEN);
    changeDate(State.CLOSED, 0);

    assertThat(changeDate(State.DROPPED, 1).state()).isEqualTo(State.DROPPED);

    assertThat(changeDate(State.OPEN, 0).state()).isEqualTo(State.DROPPED);
    submitNeedingOutcome("a");
    script.shard.readStatus(script.createRequester(), createGroup("a", DATE).id());
    script.commitLog();
    assertThat(script.takeErrorCodes())
        .containsExactly(ErrorCode.TRADE_DATE_DROPPED, ErrorCode.TRADE_DATE_DROPPED);
    assertThat(script.takeVenueMessages(0)).isEmpty();
  }

  @Test
  void refusesADateBeyondTheLimitUntilOneIsDropped() {
    for (int day = 0; day < 1_000; day++) {
      setClock(DATE.plusDays(day));
      abortGroup("a", DATE.plusDays(day));
    }
    setClock(DATE);
    script.submitGroup(createGroup("a", DATE.minusDays(1)));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.DISK_FULL);

    changeDate(State.CLOSED, 0);
    changeDate(State.DROPPED, 1);
    abortGroup("a", DATE.minusDays(1));
  }

  @Test
  void distantDatesCannotBlockTheDatesNearToday() {
    setClock(DATE);
    for (int day = 0; day < 500; day++) {
      abortGroup("a", DATE.plusDays(100 + day));
    }
    script.electLeader().discardMessages();

    script.submitGroup(createGroup("a", DATE.plusDays(8)));
    script.submitGroup(createGroup("a", DATE.minusDays(8)));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.DISK_FULL, ErrorCode.DISK_FULL);
    for (int day : List.of(-7, 0, 7, 100)) {
      abortGroup("b", DATE.plusDays(day));
    }
  }

  @Test
  void feedKeepsItsOrderAndPositionsAcrossDatesAndDrops() {
    List<LocalDate> dates = Arrays.asList(DATE, null, DATE.minusDays(1));
    for (int index = 0; index < 4_000; index++) {
      abortGroup("id-" + index, dates.get(index % 3));
    }

    assertThat(readSequences(700, 0, TradeDates.NONE))
        .isEqualTo(LongStream.range(700, 4_000).boxed().toList());
    assertThat(readSequences(0, 0, EPOCH_DAY))
        .isEqualTo(LongStream.range(0, 4_000).filter(index -> index % 3 == 0).boxed().toList());
    changeDate(State.DROPPED, changeDate(State.CLOSED, 0).outcomeCount());
    assertThat(readSequences(1_500, 0, TradeDates.NONE))
        .isEqualTo(LongStream.range(1_500, 4_000).filter(index -> index % 3 != 0).boxed().toList());
  }

  @Test
  void feedFromATimeMissesNothingAfterTheClockStepsBack() {
    abortGroupsWithClockSteps(1);

    assertThat(readSequences(0, 1_900, TradeDates.NONE))
        .isEqualTo(LongStream.range(900, 3_000).boxed().toList());
    assertThat(readSequences(0, 2_000, TradeDates.NONE)).isEmpty();
  }

  @Test
  void feedFromATimeIsExactAfterAStepThatNoLeaderCompensates() {
    abortGroupsWithClockSteps(100_000);

    assertThat(readSequences(0, 1_900 * 100_000L, TradeDates.NONE))
        .isEqualTo(
            LongStream.range(0, 3_000).filter(index -> index % 1_000 >= 900).boxed().toList());
    assertThat(readSequences(0, 2_000 * 100_000L, TradeDates.NONE)).isEmpty();
  }

  @Test
  void clockThatWasFarAheadAffectsNoLaterOutcome() {
    for (long unixTimeMs : List.of(900_000_000L, 10_000L, 20_000L, 16_000L)) {
      script.unixTimeMs = unixTimeMs;
      abortGroup("id-" + unixTimeMs, null);
    }

    assertThat(readSequences(0, 20_000, TradeDates.NONE)).containsExactly(0L, 2L, 3L);
    assertThat(readSequences(0, 20_001, TradeDates.NONE)).containsExactly(0L);
  }

  @Test
  void correctedClockDoesNotJumpToTheTimeOfOneThatWasFarAhead() {
    for (long unixTimeMs : List.of(100_000L, 10_000L, 50_000L, 51_000L, 101_000L, 99_000L)) {
      script.unixTimeMs = unixTimeMs;
      abortGroup("id-" + unixTimeMs, null);
    }

    assertThat(readSequences(0, 50_001, TradeDates.NONE)).containsExactly(0L, 3L, 4L, 5L);
    assertThat(readSequences(0, 101_000, TradeDates.NONE)).containsExactly(4L, 5L);
  }

  @Test
  void onlyTheLastPageOfADateNeedsALeaderWithAQuorum() {
    for (int index = 0; index < 7_000 + FeedPage.MAX_SCANNED_COUNT; index++) {
      abortGroup("id-" + index, index < 7_000 ? DATE : null);
    }

    assertThat(script.shard.lifecycle.runMaintenance(false).waitReason()).isNull();
    script.shard.readFeed(script.createRequester(), GRANT, new FeedQuery(1, 0, 0, 0, EPOCH_DAY));
    assertThat(((FeedPage) script.takeMessages(CLIENT).get(0)).atEnd()).isFalse();

    script.shard.readFeed(
        script.createRequester(), GRANT, new FeedQuery(1, 0, 6_990, 0, EPOCH_DAY));
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    script.commitLog();
    FeedPage lastPage = (FeedPage) script.takeMessages(CLIENT).get(0);
    assertThat(lastPage.atEnd()).isTrue();
    assertThat(lastPage.groups()).hasSize(10);
  }

  /** The clock steps back by 999 intervals after each 1,000 groups. */
  private void abortGroupsWithClockSteps(long intervalMs) {
    for (int index = 0; index < 3_000; index++) {
      script.unixTimeMs = (1_000L + index % 1_000) * intervalMs;
      abortGroup("id-" + index, index % 2 == 0 ? DATE : null);
    }
  }

  private static Group createGroup(String id, LocalDate date) {
    return ScriptedShard.createGroup(7, id).withTradeDate(date);
  }

  private TradeDateRequest createRequest(State state) {
    return new TradeDateRequest(
        1, 0, new TradeDateChange(EPOCH_DAY, state, 0), readDates().nextSequence());
  }

  private TradeDateReply readDates() {
    return (TradeDateReply) sendRequests(new TradeDateRequest(1, 0, null, 0)).get(0);
  }

  private List<Message> sendRequests(TradeDateRequest... requests) {
    for (TradeDateRequest request : requests) {
      script.shard.changeTradeDate(
          new Requester(script.lane.getNetwork(), CLIENT, request.requestId()), request);
    }
    script.commitLog();
    ControlReplicatorTest.answerReleases(script);
    return script.takeMessages(CLIENT);
  }

  private void setClock(LocalDate date) {
    script.unixTimeMs = TimeUnit.DAYS.toMillis(date.toEpochDay());
  }

  private void submitNeedingOutcome(String id) {
    script.shard.submitGroup(
        script.createRequester(),
        SubmitView.of(
            new Submit(1, createGroup(id, DATE), Long.MAX_VALUE, true, ScriptedShard.SUBMITTER)));
  }

  private void abortGroup(String id, LocalDate date) {
    script.advanceTime(1);
    script.answerLogons();
    script.submitGroup(createGroup(id, date));
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).isEmpty();
    voteNo(nextSequence++);
  }

  private void voteNo(long sequence) {
    long storedCount = script.shard.getOutcomeCount();
    for (int venue = 0; venue < 2; venue++) {
      script.receiveFrom(
          venue,
          new Vote(0, sequence, new AbortReason(AbortCode.LOCK_EXPIRED, venue, venue), List.of()));
    }
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).allMatch(SubmitReply.class::isInstance);
    assertThat(script.shard.getOutcomeCount()).isEqualTo(storedCount + 1);
    script.discardMessages();
  }

  private TradeDateStatus changeDate(State state, long expectedOutcomeCount) {
    script.discardMessages();
    script.changeTradeDate(new TradeDateChange(EPOCH_DAY, state, expectedOutcomeCount));
    script.commitLog();
    nextSequence =
        state == State.OPEN ? nextSequence + 1 : ControlReplicatorTest.answerReleases(script) + 1;
    TradeDateReply reply = (TradeDateReply) script.takeMessages(CLIENT).get(0);
    return reply.statuses().stream()
        .filter(status -> status.epochDay() == EPOCH_DAY)
        .findFirst()
        .orElseThrow();
  }

  private List<Long> readSequences(long position, long sinceMs, int epochDay) {
    List<Long> sequences = new ArrayList<>();
    FeedPage page = new FeedPage(1, position, false, List.of());
    while (!page.atEnd()) {
      script.shard.readFeed(
          script.createRequester(),
          GRANT,
          new FeedQuery(1, 0, page.nextPosition(), sinceMs, epochDay));
      script.commitLog();
      page = (FeedPage) script.takeMessages(CLIENT).get(0);
      page.groups().forEach(group -> sequences.add(group.sequence()));
    }
    return sequences;
  }
}
