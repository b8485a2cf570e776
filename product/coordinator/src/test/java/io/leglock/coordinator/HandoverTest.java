package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Health;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.Redirect;
import io.leglock.protocol.message.commit.LeaseTerms;
import io.leglock.protocol.message.path.PathQuery;
import io.leglock.protocol.message.path.PathReport;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.OutcomeArchive;
import io.leglock.storage.archive.ShardArchive;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 0 leads a shard that prefers node 1 and then node 2. */
class HandoverTest {
  private static final Health SLOW = new Health(5_000);

  private boolean isIntact = true;
  private final ShardArchive archive =
      new ShardArchive(ArchiveStore.createInMemory(), 0, this::addDamageSwitch);
  private ScriptedShard script = createLeader(new ScriptedShard(archive));

  private static ScriptedShard createLeader(ScriptedShard script) {
    script.electLeader();
    Topology current = script.lane.topology;
    List<Integer> nodes = List.of(1, 2, 0);
    script.lane.topology =
        new Topology(
            current.version() + 1,
            current.catalog(),
            current.laneCount(),
            current.coordinators(),
            current.venues(),
            List.of(new ShardPlacement(nodes, nodes)));
    script.caughtUpNodes = List.of(1, 2);
    return script;
  }

  @Test
  void waitsUntilThePreferredNodeHasWarmedUp() {
    script.healthByNode[1] = Health.INELIGIBLE;
    runFor(70_000);
    assertThat(script.transferTargets).isEmpty();

    script.healthByNode[1] = Health.BEST;
    runFor(800);
    assertThat(script.transferTargets).containsExactly(1);
  }

  @Test
  void movesToTheSecondNodeOnlyIfTheFirstStaysDown() {
    script.caughtUpNodes = List.of(2);
    runFor(59_000);
    assertThat(script.transferTargets).isEmpty();

    runFor(2_000);
    assertThat(script.transferTargets).containsExactly(2);
  }

  @Test
  void stoppingLeaderDecidesItsGroupsAndIgnoresAWarmUp() {
    script.healthByNode[1] = Health.INELIGIBLE;
    script.submitGroup(createGroup(1, "a"));
    script.commitLog();
    script.lane.shuttingDown = true;
    runFor(30);
    assertThat(script.transferTargets).isEmpty();

    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    runFor(10);
    assertThat(script.transferTargets).containsExactly(1);
  }

  @Test
  void slowLeaderHandsOverToAnEligibleNodeAfterOneSecond() {
    script.healthByNode[0] = SLOW;
    script.healthByNode[1] = Health.INELIGIBLE;
    runFor(900);
    assertThat(script.transferTargets).isEmpty();

    runFor(200);
    assertThat(script.transferTargets).containsExactly(2);
  }

  @Test
  void slowLeaderStaysIfAnotherReplicaIsAsSlow() {
    script.healthByNode[0] = SLOW;
    script.healthByNode[2] = SLOW;
    runFor(2_900);

    assertThat(script.transferTargets).isEmpty();
  }

  @Test
  void overloadedLeaderReturnsToThePreferredNode() {
    runFor(2_000);
    script.lane.standingDelayNs = 20_000_000;
    for (int step = 0; step < 150 && script.transferTargets.isEmpty(); step++) {
      for (int account = 0; account < 200; account++) {
        script.submitGroup(createGroup(account % 10, step + "-" + account));
      }
      runFor(10);
    }

    assertThat(script.transferTargets).containsExactly(1);
  }

  @Test
  void doesNotReturnToASlowPreferredNode() {
    script.healthByNode[1] = SLOW;
    runFor(10_000);

    assertThat(script.transferTargets).isEmpty();
  }

  @Test
  void leaderWithLowDiskSpaceHandsOverOnceAnotherNodeIsEligible() {
    script.diskFaults.setDiskFull(true);
    script.healthByNode[1] = Health.INELIGIBLE;
    script.healthByNode[2] = Health.INELIGIBLE;
    runFor(10_000);
    assertThat(script.transferTargets).isEmpty();

    script.healthByNode[2] = SLOW;
    runFor(1_100);
    assertThat(script.transferTargets).containsExactly(2);
  }

  @Test
  void handoverToThePreferredNodeWaitsWhileVotesArrive() {
    script = createLeader(new ScriptedShard(archive, 1_000));
    runFor(2_900);
    script.answerLogons();
    for (String id : List.of("a", "b", "c")) {
      script.submitGroup(createGroup(1, id));
    }
    for (int sequence = 0; sequence < 3; sequence++) {
      runFor(sequence == 0 ? 300 : 250);
      assertThat(script.transferTargets).isEmpty();
      script.receiveYesVote(0, sequence);
      script.receiveYesVote(1, sequence);
    }
    runFor(20);

    assertThat(script.transferTargets).containsExactly(1);
  }

  @Test
  void stoppingLeaderAdmitsNoGroupWhileASlowVoteIsOpen() {
    script = createLeader(new ScriptedShard(archive, 1_000));
    script.submitGroup(createGroup(1, "a"));
    script.lane.shuttingDown = true;
    runFor(800);
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    runFor(20);

    assertThat(script.transferTargets).containsExactly(1);
    assertThat(getEventCount("leadership_handover_abandoned")).isZero();
  }

  @Test
  void stoppingLeaderWaitsForTheTtlThatTheVenuesGrant() {
    script.leaseTerms = new LeaseTerms(1_000, 0);
    script.answerLogons();
    script.submitGroup(createGroup(1, "a"));
    script.lane.shuttingDown = true;
    runFor(800);

    assertThat(script.shard.getOutcomeCount()).isZero();
    assertThat(getEventCount("leadership_handover_abandoned")).isZero();
  }

  @Test
  void abandonedHandoverStartsNoTransfer() {
    runFor(2_990);
    for (int step = 0; step < 50; step++) {
      script.shard.lifecycle.runMaintenance(/* isWarmingUp= */ false);
      script.advanceTime(10);
    }
    assertThat(getEventCount("leadership_handover_abandoned")).isOne();
    script.commitLog();

    assertThat(script.transferTargets).isEmpty();
  }

  @Test
  void leaderWithADamagedArchiveDecidesItsGroupsAndHandsOver() {
    beginGroupAndDamageArchive();
    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    runFor(10);

    assertThat(script.transferTargets).containsExactly(1);
    assertThat(script.hasResigned).isFalse();
  }

  @Test
  void leaderWithADamagedArchiveAndNoSuccessorResignsAfterItsGroups() {
    script.caughtUpNodes = List.of();
    beginGroupAndDamageArchive();
    assertThat(script.hasResigned).isFalse();
    script.shard.readStatus(script.createRequester(), createGroup(1, "b").id());
    assertThat(script.takeConfirmedReplies()).singleElement().isInstanceOf(Redirect.class);

    script.receiveYesVote(0, 0);
    script.receiveYesVote(1, 0);
    runFor(20);
    assertThat(script.hasResigned).isTrue();
  }

  private void beginGroupAndDamageArchive() {
    script.submitGroup(createGroup(1, "a"));
    script.commitLog();
    isIntact = false;
    runFor(20);
    assertThat(script.transferTargets).isEmpty();
  }

  private long getEventCount(String event) {
    return script.lane.getMetrics().getCounter("events", "event", event).get();
  }

  private OutcomeArchive addDamageSwitch(OutcomeArchive partition) {
    return (OutcomeArchive)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {OutcomeArchive.class},
            (proxy, method, arguments) ->
                method.getName().equals("isIntact")
                    ? (Object) isIntact
                    : method.invoke(partition, arguments));
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      script.shard.lifecycle.runMaintenance(/* isWarmingUp= */ false);
      script.advanceTime(10);
      script.commitLog();
      answerSurvey();
      script.discardMessages();
    }
  }

  /** Both followers report that they have the same paths as the leader. */
  private void answerSurvey() {
    for (int node = 1; node <= 2; node++) {
      Address follower = Address.ofCoordinator(node, 0);
      for (Message message : script.takeMessages(follower)) {
        if (message instanceof PathQuery query) {
          PathReport report =
              new PathReport(
                  0, query.surveyId(), false, List.of(), List.of(), List.of(), List.of());
          script.lane.getPaths().tryHandleMessage(follower, report);
        }
      }
    }
  }
}
