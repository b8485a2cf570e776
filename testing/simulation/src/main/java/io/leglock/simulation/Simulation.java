package io.leglock.simulation;

import io.leglock.protocol.metrics.Metrics;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.fault.ConfigFaults;
import io.leglock.simulation.fault.DataLoss;
import io.leglock.simulation.fault.Faults;
import io.leglock.simulation.fault.LivenessChecks;
import io.leglock.simulation.fault.RandomFaults;
import io.leglock.simulation.fault.ScriptedFaults;
import io.leglock.simulation.fault.VenueClosures;
import io.leglock.simulation.invariant.History;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.Trace;
import io.leglock.simulation.runtime.Violation;
import java.io.PrintStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a whole cluster, as a pure function of its seed. */
public final class Simulation {
  private static final int MAX_DISTANCE_MS = 25;

  private final long seed;
  private final RunContext context;
  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final LivenessChecks liveness;

  private Simulation(
      long seed, @Nullable PrintStream traceOutput, Consumer<Violation> violationHandler) {
    this.seed = seed;
    Scheduler scheduler = new Scheduler();
    context =
        new RunContext(
            scheduler, new SeededRandom(seed), new Trace(scheduler, traceOutput), new Metrics());
    ClusterShape shape = ClusterShape.drawShape(context.random());
    context.trace().recordEvent(shape.toString());
    cluster = new Cluster(context, shape, new History(violationHandler));
    int maxDistanceMs = Math.min(shape.lockTtlMs() / 2, MAX_DISTANCE_MS);
    for (VenueProcess venue : cluster.getVenues()) {
      if (context.random().nextBoolean(0.1)) {
        venue.setDistanceMs(context.random().nextInt(1, maxDistanceMs + 1));
      }
    }
    workload = new Workload(cluster);
    faults = new Faults(cluster);
    liveness = new LivenessChecks(cluster, workload, faults);
  }

  /**
   * Runs {@code seed} to its end or its first violation, printing to {@code traceOutput} if any.
   */
  public static RunResult runSeed(long seed, @Nullable PrintStream traceOutput) {
    Simulation simulation =
        new Simulation(
            seed,
            traceOutput,
            violation -> {
              throw violation;
            });
    return simulation.runPhases(simulation::checkLiveness);
  }

  /** Like {@link #runSeed}, with the config actors, config changes and longer faults. */
  public static RunResult runConfigSeed(long seed, @Nullable PrintStream traceOutput) {
    Simulation simulation =
        new Simulation(
            seed,
            traceOutput,
            violation -> {
              throw violation;
            });
    simulation.cluster.enableConfigActors();
    try {
      simulation.liveness.awaitReadyCluster();
      new ConfigFaults(
              simulation.cluster, simulation.workload, simulation.faults, simulation.liveness)
          .runPhase();
      simulation.liveness.checkFullRecovery();
      return simulation.createResult(null);
    } catch (Violation e) {
      return simulation.createResult(e);
    }
  }

  /**
   * Runs the faults of {@code seed} past safety violations, to count an unsafe variant's damage.
   */
  static Map<String, Long> countDamage(long seed) {
    Simulation simulation = new Simulation(seed, null, violation -> {});
    RunResult result =
        simulation.runPhases(
            () -> {
              simulation.liveness.awaitReadyCluster();
              simulation.context.scheduler().runFor(2 * Scheduler.SECOND_NS);
            });
    if (result.violation() != null) {
      throw result.violation();
    }
    return result.counts();
  }

  private RunResult runPhases(Runnable lastPhase) {
    try {
      // In the other runs, the faults hit the cluster while it first forms.
      if (context.random().nextBoolean(0.9)) {
        liveness.awaitReadyCluster();
        runScript();
      } else {
        faults.healCluster();
      }
      new RandomFaults(cluster, workload, faults).runPhase();
      lastPhase.run();
      return createResult(null);
    } catch (Violation e) {
      return createResult(e);
    }
  }

  private void runScript() {
    if (context.random().nextBoolean(0.32)) {
      ScriptedFaults scripts = new ScriptedFaults(cluster, workload, faults, liveness);
      List<Runnable> choices =
          List.of(
              scripts::runStaleMajority,
              scripts::runFullRestart,
              scripts::runRestartWithDeadMinority,
              scripts::runNodeReplacement,
              scripts::runFailureDuringCopy,
              scripts::runScatteredDamage);
      context.random().pickElement(choices).run();
      liveness.awaitReadyCluster();
    }
  }

  private void checkLiveness() {
    List<Runnable> partialChecks =
        List.of(liveness::checkPeersOnly, liveness::checkShardOnly, () -> {});
    context.random().pickElement(partialChecks).run();
    liveness.checkFullRecovery();
    cluster.getLeaseInvariants().checkDecisionTimes();
    // The stop that a conflict causes ends with a restart, so the recovery does not show it.
    if (context.metrics().getCounter("events", "event", "raft_leader_conflict").get() > 0) {
      throw new Violation(
          Violation.Invariant.SINGLE_LEADER,
          "a replica saw two leaders of a term, or one without a committed entry");
    }
    if (context.random().nextBoolean(0.25)) {
      new DataLoss(cluster, workload, faults, liveness).runPhase();
    } else if (context.random().nextBoolean(0.15)) {
      new ScriptedFaults(cluster, workload, faults, liveness).runHaltsDuringPendingGroup();
      liveness.checkFullRecovery();
    } else if (context.random().nextBoolean(0.25)) {
      new VenueClosures(cluster, workload, faults, liveness).runPhase();
      liveness.checkFullRecovery();
    } else if (context.random().nextBoolean(0.25)) {
      new DataLoss(cluster, workload, faults, liveness).runWithDeposedLeader();
    } else if (cluster.getShape().shardCount() > 1) {
      workload.useLimitedAccount();
      new RandomFaults(cluster, workload, faults).runPhase();
      liveness.checkFullRecovery();
    }
  }

  private RunResult createResult(@Nullable Violation violation) {
    Map<String, Long> counts = new TreeMap<>();
    context
        .metrics()
        .forEach(
            (series, value) -> {
              if (series.name().equals("events")) {
                counts.put(series.labels().get(1), value);
              }
            });
    counts.put("total_executed_groups", cluster.getHistory().countExecutedGroups());
    counts.put("total_broken_groups", cluster.getHistory().countBrokenGroups());
    counts.put("total_events", context.scheduler().getEventCount());
    counts.put("total_simulated_ms", context.scheduler().getNowNs() / Scheduler.MILLISECOND_NS);
    return new RunResult(seed, context.trace().getHash(), counts, violation);
  }
}
