package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Rejection;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * After a cold start of a shard that has logged no quorum, as with empty disks, venue 2 has not
 * logged on. No group has a leg there.
 */
class ColdStartWaitTest {
  private ScriptedShard script = new ScriptedShard();

  @BeforeEach
  void electLeaderWithoutVenue2() {
    script.startNextTerm();
    script.answerLogon(0, script.term, ShardProgress.NONE);
    script.answerLogon(1, script.term, ShardProgress.NONE);
    script.commitLog();
  }

  @Test
  void newGroupAndFeedWaitForEveryVenue() {
    assertThat(readFeed()).singleElement().isInstanceOf(Rejection.class);
    assertThat(tryStartGroup("waiting")).isFalse();

    script.answerLogon(2, script.term, ShardProgress.NONE);
    script.advanceTime(1);
    script.commitLog();

    assertThat(script.takeVenueMessages(0)).hasSize(1);
    assertThat(readFeed()).singleElement().isInstanceOf(FeedPage.class);
  }

  @Test
  void refusalNamesTheVenueAndClaimsNoLookup() {
    script.shard.submitGroup(
        script.createRequester(),
        SubmitView.of(
            new Submit(
                1, createGroup(0, "lost"), script.lane.nowNs, true, ScriptedShard.SUBMITTER)));
    script.advanceTime(1);
    script.commitLog();

    Rejection rejection = (Rejection) script.takeMessages(CLIENT).get(0);
    assertThat(rejection.code()).isEqualTo(ErrorCode.VENUE_UNAVAILABLE);
    assertThat(rejection.detail()).contains("leglock cluster waive V02");
    assertThat(rejection.lookedUp()).isFalse();
    assertThat(script.shard.getOutcomeCount()).isZero();
  }

  @Test
  void onlyTheWaiverOfThatVenueEndsTheWait() {
    assertThat(waiveVenue(0)).containsExactly(2);
    assertThat(readFeed()).singleElement().isInstanceOf(Rejection.class);
    assertThat(script.shard.lifecycle.runMaintenance(false).awaitedVenues()).containsExactly(2);

    assertThat(waiveVenue(2)).isEmpty();

    assertThat(tryStartGroup("new")).isTrue();
    assertThat(readFeed()).singleElement().isInstanceOf(FeedPage.class);
    assertThat(script.shard.lifecycle.runMaintenance(false).awaitedVenues()).isEmpty();
    script.shard.readStatus(script.createRequester(), new GroupId(0, "absent"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void feedEndsOnceEveryVenueIsWaived() {
    script = new ScriptedShard();
    script.startNextTerm();
    for (int venue = 0; venue < ScriptedShard.VENUE_COUNT; venue++) {
      assertThat(readFeed()).singleElement().isInstanceOf(Rejection.class);
      waiveVenue(venue);
    }

    assertThat(readFeed()).singleElement().isInstanceOf(FeedPage.class);
    script.shard.readStatus(script.createRequester(), new GroupId(0, "absent"));
    assertThat(script.takeErrorCodes()).containsExactly(ErrorCode.UNKNOWN);
  }

  @Test
  void waitAndWaiverSurviveAFailover() {
    failOver();
    assertThat(readFeed()).singleElement().isInstanceOf(Rejection.class);

    waiveVenue(2);
    failOver();

    assertThat(tryStartGroup("new")).isTrue();
  }

  @Test
  void nextColdStartEndsTheWaiver() {
    waiveVenue(2);

    restartFromSnapshot();
    assertThat(tryStartGroup("first")).isFalse();

    electLeaderWithoutVenue2();
    assertThat(tryStartGroup("second")).isFalse();
  }

  /** The shard's log is that of a rollback to before the ID traded at venue 2 alone. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/rollback-id-trades-twice.md: only the waived venue knows the ID",
      withExceptions = AssertionError.class)
  void beginsNoLostIdThatOnlyAWaivedVenueKnows() {
    waiveVenue(2);
    boolean hasStarted = tryStartGroup("lost");
    script.answerLogon(2, script.term, new ShardProgress(1, 1));
    script.commitLog();
    Objects.requireNonNull(script.shard.lifecycle.getStop(), "venue 2 did not show the rollback");

    assertThat(hasStarted).isFalse();
  }

  private void failOver() {
    script.shard.lifecycle.onLeadershipLost();
    script.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());
    electLeaderWithoutVenue2();
  }

  private void restartFromSnapshot() {
    ScriptedShard restarted = new ScriptedShard();
    restarted.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());
    restarted.term = script.term;
    script = restarted;
    electLeaderWithoutVenue2();
  }

  private boolean tryStartGroup(String id) {
    script.submitGroup(createGroup(0, id));
    script.commitLog();
    return !script.takeVenueMessages(0).isEmpty();
  }

  private List<Message> readFeed() {
    script.shard.readFeed(
        script.createRequester(),
        new Grant("desk", List.of(AccountRange.ALL), true),
        new FeedQuery(1, 0, 0, 0, TradeDates.NONE));
    return script.takeConfirmedReplies();
  }

  private List<Integer> waiveVenue(int venue) {
    script.shard.waiveVenues(script.createRequester(), new WaiverRequest(1, 0, List.of(venue)));
    script.commitLog();
    return ((WaiverReply) script.takeMessages(CLIENT).get(0)).awaitedVenues();
  }
}
