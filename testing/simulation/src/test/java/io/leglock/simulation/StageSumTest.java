package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leglock.consensus.ConsensusSettings;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.metrics.Stage;
import io.leglock.protocol.metrics.StageHistogram;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.fault.Faults;
import io.leglock.simulation.fault.LivenessChecks;
import io.leglock.simulation.invariant.History;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.Trace;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stages that the client, the gateway, the leader and the venues time leave no time out. */
class StageSumTest {
  private static final int GROUP_COUNT = 128 * 8;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void stagesAddUpToTheLatencyAtTheClient(long seed) {
    Scheduler scheduler = new Scheduler();
    Metrics metrics = new Metrics();
    RunContext context =
        new RunContext(scheduler, new SeededRandom(seed), new Trace(scheduler, null), metrics);
    ClusterShape shape = new ClusterShape(3, 3, 1, 1, 3, 200, ConsensusSettings.DEFAULT, 40, -1);
    Cluster cluster =
        new Cluster(
            context,
            shape,
            new History(
                violation -> {
                  throw violation;
                }));
    Workload workload = new Workload(cluster);
    new LivenessChecks(cluster, workload, new Faults(cluster)).awaitReadyCluster();

    long latencySumMicros = 0;
    long stageSumMicros = 0;
    for (int index = 0; index < GROUP_COUNT; index++) {
      long earlierClientMicros = getStageMicros(metrics, Stage.CLIENT);
      long earlierSumMicros = sumStageMicros(metrics);
      long submittedNs = scheduler.getNowNs();
      AtomicLong answeredNs = new AtomicLong();
      workload.submitToAllVenues(0, result -> answeredNs.set(scheduler.getNowNs()));
      while (answeredNs.get() == 0) {
        scheduler.runFor(Scheduler.MILLISECOND_NS);
      }
      if (getStageMicros(metrics, Stage.CLIENT) > earlierClientMicros) {
        latencySumMicros += (answeredNs.get() - submittedNs) / 1_000;
        stageSumMicros += sumStageMicros(metrics) - earlierSumMicros;
      }
    }
    // The simulated network delays a timing and its reply independently, which hides about 2%.
    assertThat(stageSumMicros).isPositive().isCloseTo(latencySumMicros, withinPercentage(5));
  }

  private static long sumStageMicros(Metrics metrics) {
    return Stream.of(Stage.values()).mapToLong(stage -> getStageMicros(metrics, stage)).sum();
  }

  private static long getStageMicros(Metrics metrics, Stage stage) {
    return metrics.getCounter(StageHistogram.NAME + "_sum", "stage", stage.getLabel()).get();
  }
}
