package io.leglock.coordinator;

import static io.leglock.coordinator.ScriptedShard.createGroup;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Health;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 0 leads a shard that prefers node 1 and then node 2. */
class HandoverTest {
  private static final Health SLOW = new Health(5_000);

  private final ScriptedShard script = new ScriptedShard().electLeader();

  @BeforeEach
  void preferOtherNodes() {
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
  }

  @Test
  void waitsUntilThePreferredNodeHasWarmedUp() {
    script.healthByNode[1] = Health.UNFIT;
    runFor(70_000);
    assertThat(script.transferTargets).isEmpty();

    script.healthByNode[1] = Health.BEST;
    runFor(500);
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
    script.healthByNode[1] = Health.UNFIT;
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
  void slowLeaderHandsOverToAFitNodeAfterOneSecond() {
    script.healthByNode[0] = SLOW;
    script.healthByNode[1] = Health.UNFIT;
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
  void doesNotReturnToASlowPreferredNode() {
    script.healthByNode[1] = SLOW;
    runFor(10_000);

    assertThat(script.transferTargets).isEmpty();
  }

  @Test
  void leaderWithLowDiskSpaceHandsOverOnceAnotherNodeIsFit() {
    script.diskFaults.setDiskFull(true);
    script.healthByNode[1] = Health.UNFIT;
    script.healthByNode[2] = Health.UNFIT;
    runFor(10_000);
    assertThat(script.transferTargets).isEmpty();

    script.healthByNode[2] = SLOW;
    runFor(1_100);
    assertThat(script.transferTargets).containsExactly(2);
  }

  private void runFor(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 10) {
      script.shard.runMaintenance(/* isWarmingUp= */ false);
      script.advanceTime(10);
      script.commitLog();
      script.discardMessages();
    }
  }
}
