package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.commit.IntentReport;
import io.leglock.protocol.message.commit.Vote;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.protocol.paxos.Witnesses;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group with a COMMIT decision at venue 0, in a cluster that was created with that venue. */
class AddedWitnessTest {
  private static final Leg LEG = new Leg(0, 1, Side.BUY, 10, 10_025);
  private static final IntentReport NO_WITNESS = new IntentReport(0, 0, false, Witnesses.NONE);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void decideCommit() {
    setVenueCount(1);
    script.submitGroup(new Group(new GroupId(7, "pair-1"), List.of(LEG, LEG)));
    script.commitLog();
    script.receiveFrom(
        0, new Vote(0, 0, null, List.of(new Fill(0, 10, 10_000), new Fill(1, 10, 10_000))));
    script.commitLog();
    script.discardMessages();
  }

  @Test
  void commitsWithoutAWitnessWhileTheVenueIsAlone() {
    script.receiveFrom(0, NO_WITNESS);
    script.commitLog();
    assertThat(script.takeMessages(CLIENT)).hasSize(1);
  }

  @Test
  void requiresTheWitnessOnceItHasReplayedEvenWithAnOutdatedConfig() {
    setVenueCount(2);
    script.receiveFrom(1, new ReplayRequest(0, 7, 0, ReplayRequest.FIRST_PAGE));
    script.commitLog();
    setVenueCount(1);
    checkWitnessIsRequired();
  }

  @Test
  void requiresAWitnessThatPrecedesTheTerm() {
    setVenueCount(2);
    script.electLeader();
    script.commitLog();
    checkWitnessIsRequired();
  }

  private void checkWitnessIsRequired() {
    script.receiveFrom(0, NO_WITNESS);
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isZero();
    script.receiveFrom(0, new IntentReport(0, 0, false));
    script.commitLog();
    assertThat(script.shard.getOutcomeCount()).isOne();
  }

  private void setVenueCount(int venueCount) {
    Catalog catalog = new Catalog(venueCount, 10, 10, new Catalog(1, 10, 10).manifest());
    script.lane.topology =
        new Topology(2, catalog, 1, List.of(), List.of(), script.lane.topology.shards());
  }
}
