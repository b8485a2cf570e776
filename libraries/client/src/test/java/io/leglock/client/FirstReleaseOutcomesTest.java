package io.leglock.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FirstReleaseOutcomesTest {
  private static final int SHARD_COUNT = 2;
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(50);
  private static final Group UNDATED =
      Group.of(
          "A0007",
          "a",
          List.of(new Leg(0, 1, Side.BUY, 1, 10_000), new Leg(1, 1, Side.SELL, 1, 10_000)));
  private static final Group DATED = UNDATED.withTradeDate(LocalDate.of(2027, 1, 8));
  private static final int UNDATED_SHARD = UNDATED.id().computeShard(SHARD_COUNT);
  private static final Outcome FIRST_RELEASE_OUTCOME = Outcome.ofCommit(List.of());
  private static final Outcome LATER_OUTCOME = createOutcome(5, new Submitter("desk", 1));
  private static final GroupResult FAILED_READ =
      GroupResult.ofError(UNDATED.id(), null, ErrorCode.UNKNOWN, "no quorum");

  /** The token sees none of the shard's first page, and every status read fails. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void needsALookupOnlyIfTheShardHasOutcomesOfTheFirstRelease(int firstReleaseCount) {
    FirstReleaseOutcomes outcomes =
        new FirstReleaseOutcomes(
            (shard, sinceMs) ->
                completedFuture(
                    new FeedPage(
                        1, 1_024 + (sinceMs > 0 ? firstReleaseCount : 0), false, List.of())),
            id -> completedFuture(GroupResult.ofError(id, null, ErrorCode.UNKNOWN, "no venue")),
            (id, timeout) -> completedFuture(FAILED_READ));
    Group group =
        Group.of("A0007", "a", List.of(new Leg(0, 1, Side.BUY, 1, 10_000)))
            .withTradeDate(LocalDate.of(2027, 1, 8));

    assertThat(outcomes.findConflict(group, 1, Duration.ofSeconds(30)).join().isPresent())
        .isEqualTo(firstReleaseCount > 0);
  }

  /** A backup restores the time 0. A group that was open at the upgrade has a later time. */
  @ParameterizedTest
  @ValueSource(longs = {0, 5})
  void rejectsTheResendOfAGroupWithoutASubmitter(long decidedAtMs) {
    Outcome outcome = createOutcome(decidedAtMs, Submitter.UNKNOWN);

    assertThat(findConflict(shard -> createPage(1, outcome), createResult(UNDATED, outcome)))
        .isPresent();
  }

  @Test
  void rejectsTheResendOfARebuiltGroupBeyondTheFirstPageOfARecoveredShard() {
    Group partial = new Group(UNDATED.id(), UNDATED.legs().subList(1, 2));
    GroupResult rebuilt = createResult(partial, createOutcome(5, Submitter.ofPartialGroup(2)));

    assertThat(findConflict(shard -> createPage(1L << 50, LATER_OUTCOME), rebuilt)).isPresent();
  }

  @Test
  void acceptsAGroupOnARecoveredShardThatCannotProveAnAbsence() {
    Outcome rebuilt = createOutcome(5, Submitter.UNKNOWN);

    assertThat(findConflict(shard -> createPage(1L << 50, rebuilt), FAILED_READ)).isEmpty();
  }

  @Test
  void acceptsADatedCopyOfAGroupOfALaterRelease() {
    assertThat(
            findConflict(
                shard -> createPage(1, FIRST_RELEASE_OUTCOME),
                createResult(UNDATED, LATER_OUTCOME)))
        .isEmpty();
  }

  @Test
  void rejectsTheResendOfAGroupThatIsStillOpen() {
    assertThat(
            findConflict(
                shard -> createPage(1, FIRST_RELEASE_OUTCOME), createResult(UNDATED, null)))
        .isPresent();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void needsAnUnreachableShardOnlyIfAnotherHasOutcomesOfTheFirstRelease(boolean hasOutcomes) {
    assertThat(
            findConflictWithoutShard(hasOutcomes ? FIRST_RELEASE_OUTCOME : LATER_OUTCOME)
                .isPresent())
        .isEqualTo(hasOutcomes);
  }

  @Test
  @ExpectedToFail(
      value =
          "journal/bugs/upgrade-resend-trades-twice.md: no reachable shard shows that 0.1.0 ran",
      withExceptions = AssertionError.class)
  void rejectsAResendIfOnlyAnUnreachableShardHasOutcomesOfTheFirstRelease() {
    assertThat(findConflictWithoutShard(LATER_OUTCOME)).isPresent();
  }

  private static Optional<String> findConflictWithoutShard(Outcome otherShardOutcome) {
    return findConflict(
        shard ->
            shard == UNDATED_SHARD ? new CompletableFuture<>() : createPage(1, otherShardOutcome),
        FAILED_READ);
  }

  private static Optional<String> findConflict(
      IntFunction<CompletableFuture<FeedPage>> pageByShard, GroupResult undatedResult) {
    GroupResult datedResult = GroupResult.ofError(DATED.id(), null, ErrorCode.NOT_FOUND, "");
    return new FirstReleaseOutcomes(
            (shard, sinceMs) -> pageByShard.apply(shard),
            id -> completedFuture(id.equals(UNDATED.id()) ? undatedResult : datedResult),
            (id, timeout) -> completedFuture(undatedResult))
        .findConflict(DATED, SHARD_COUNT, PROBE_TIMEOUT)
        .join();
  }

  private static CompletableFuture<FeedPage> createPage(long nextPosition, Outcome outcome) {
    return completedFuture(
        new FeedPage(1, nextPosition, true, List.of(new FinalGroup(0, UNDATED, outcome))));
  }

  private static GroupResult createResult(Group group, Outcome outcome) {
    return GroupResult.ofKnownGroup(group, outcome, false);
  }

  private static Outcome createOutcome(long decidedAtMs, Submitter submitter) {
    return FIRST_RELEASE_OUTCOME.withProvenance(new Provenance(decidedAtMs, submitter));
  }
}
