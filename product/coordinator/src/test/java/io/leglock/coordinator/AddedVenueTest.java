package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.Submit;
import io.leglock.protocol.message.client.SubmitView;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.commit.Forgotten;
import io.leglock.protocol.message.commit.Inquiry;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.message.session.ShardProgress;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The config gets venue 3 after a cold start, as when a recovery reinstates a later config. */
class AddedVenueTest {
  private static final int ADDED_VENUE = ScriptedShard.VENUE_COUNT;
  private static final Group GROUP =
      new Group(
          new GroupId(0, "lost"),
          List.of(new Leg(0, 1, Side.BUY, 1, 1), new Leg(ADDED_VENUE, 1, Side.BUY, 1, 1)));

  private final ScriptedShard script = new ScriptedShard();

  @BeforeEach
  void addVenueAfterColdStart() {
    script.startNextTerm();
    script.commitLog();
    Topology old = script.lane.topology;
    script.lane.topology =
        new Topology(
            2,
            new Catalog(ADDED_VENUE + 1, 10, 10, old.catalog().manifest()),
            1,
            List.of(),
            List.of(),
            old.shards());
    script.advanceTime(1);
  }

  @Test
  void logsNoAbortUntilAVenueOfTheGroupIsVerified() {
    script.shard.waiveVenues(script.createRequester(), new WaiverRequest(1, 0, List.of(0, 1, 2)));
    script.commitLog();
    requestOutcome();
    script.answerLogon(1, script.term, ShardProgress.NONE);
    requestOutcome();
    assertThat(script.shard.getOutcomeCount()).isZero();

    script.answerLogon(ADDED_VENUE, script.term, ShardProgress.NONE);
    requestOutcome();
    assertThat(script.shard.getOutcomeCount()).isOne();
  }

  @Test
  void answersNoReplayBeforeTheLogonThatStopsTheShard() {
    script.receiveFrom(ADDED_VENUE, new ReplayRequest(0, 7, 0, ReplayRequest.FIRST_PAGE));
    script.commitLog();
    assertThat(script.takeVenueMessages(ADDED_VENUE)).isEmpty();

    script.answerLogon(ADDED_VENUE, script.term, new ShardProgress(1, 0));
    script.commitLog();
    assertThat(script.shard.lifecycle.getStop()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tellsTheVerifiedVenueOfAnAbortWithoutALeader(boolean restoresSnapshot) {
    script.shard.waiveVenues(script.createRequester(), new WaiverRequest(1, 0, List.of(0, 1, 2)));
    script.answerLogon(ADDED_VENUE, script.term, ShardProgress.NONE);
    script.commitLog();
    requestOutcome();
    script.shard.lifecycle.runMaintenance(false);
    script.shard.lifecycle.onLeadershipLost();
    script.discardMessages();
    if (restoresSnapshot) {
      script.shard.lifecycle.installSnapshot(script.shard.lifecycle.takeSnapshot().data());
    }
    script.receiveFrom(ADDED_VENUE, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(ADDED_VENUE)).containsExactly(new Forgotten(0, 0));

    // The next cold start has an outdated config, and so gives the venue no bound either.
    Command coldStart = new Command.StartTerm(Collections.nCopies(3, new ShardProgress(1, 1)));
    script.shard.lifecycle.apply(
        new Encoder().write(new CommandBatch(2, 1, List.of(coldStart))).toByteArray());
    script.receiveFrom(ADDED_VENUE, new Inquiry(0, 0));
    assertThat(script.takeVenueMessages(ADDED_VENUE)).isEmpty();
  }

  private void requestOutcome() {
    script.shard.submitGroup(
        script.createRequester(),
        SubmitView.of(new Submit(1, GROUP, script.lane.nowNs - 1, true, ScriptedShard.SUBMITTER)));
    script.commitLog();
  }
}
