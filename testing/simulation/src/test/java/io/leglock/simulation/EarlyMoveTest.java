package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.invariant.History;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.simulation.runtime.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlyMoveTest {
  @Test
  void shardMovedBeforeItsFirstElectionGetsALeader() {
    Scheduler scheduler = new Scheduler();
    RunContext context =
        new RunContext(scheduler, new SeededRandom(1), new Trace(scheduler, null), new Metrics());
    ClusterShape shape = new ClusterShape(6, 3, 1, 1, 2, 50, ConsensusSettings.DEFAULT, 50, -1);
    Cluster cluster =
        new Cluster(
            context,
            shape,
            new History(
                violation -> {
                  throw violation;
                }));
    List<Integer> otherNodes =
        cluster.getCoordinators().stream()
            .filter(node -> !cluster.listReplicas(0).contains(node))
            .map(CoordinatorProcess::getIndex)
            .toList();
    cluster.moveShard(0, otherNodes);
    cluster.listProcesses().forEach(SimulatedProcess::startProcess);
    scheduler.runFor(5 * Scheduler.SECOND_NS);

    assertThat(cluster.findUnreadyShard()).isEmpty();
    assertThat(cluster.getCoordinators())
        .filteredOn(node -> node.findStatus(0).isPresent())
        .hasSameElementsAs(cluster.listReplicas(0));
  }
}
