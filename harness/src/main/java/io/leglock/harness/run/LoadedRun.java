package io.leglock.harness.run;

import io.leglock.checker.format.FaultFile;
import io.leglock.harness.cluster.ClusterException;
import io.leglock.harness.cluster.LocalCluster;
import io.leglock.harness.cluster.Polling;
import io.leglock.harness.fault.FaultContext;
import io.leglock.harness.fault.FaultSchedule;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.LoadProgress;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.report.Measurements;
import io.leglock.harness.scenario.Scenario;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Takes a ready cluster through warm-up, the measured period, healing, quiescence and shutdown. */
final class LoadedRun {
  /** The counters are read this long before the measured period, while no fault is active yet. */
  private static final long BASELINE_LEAD_NS = 500_000_000L;

  /**
   * Added to the lock TTL. It is well above the 2 s of P3, so a lock that is left is a violation.
   */
  private static final Duration QUIESCENCE_TIMEOUT = Duration.ofSeconds(15);

  private final LoadPlan plan;
  private final Scenario scenario;
  private final LocalCluster cluster;
  private final RunDirectory directory;
  private final PrintStream progress;
  private final CounterCollector counters;
  private final ResourceMonitor resources;
  private final StealTimeline steal = new StealTimeline();
  private final RunClock clock;
  private final Map<String, Object> reportSections = new LinkedHashMap<>();

  LoadedRun(LoadPlan plan, LocalCluster cluster, RunDirectory directory, PrintStream progress) {
    this.plan = plan;
    this.cluster = cluster;
    this.directory = directory;
    this.progress = progress;
    scenario = plan.scenario();
    counters = new CounterCollector(cluster);
    resources = new ResourceMonitor(cluster, scenario.workload().hotVenue());
    // The first read loads classes in every process, which should not happen under load.
    counters.readAllProcesses();
    clock = plan.createClock(Instant.now().plus(LoadGenerator.START_DELAY));
  }

  RunClock getClock() {
    return clock;
  }

  /** Leaves the processes stopped, and the histories and the fault record on disk. */
  Measurements executeRun() throws IOException, InterruptedException {
    try (LoadGenerator generator = new LoadGenerator(cluster.getDirectory(), plan, clock)) {
      generator.startThreads(directory.getHistoryDirectory());
      runLoadAndFaults(generator);
      progress.println("Resolving open groups and reading old outcomes again");
      reportSections.put("sendLagMs", generator.finishLoad(Set.of(), this::checkProcesses));
    }
    awaitQuiescence();
    counters.readAllProcesses();
    checkProcesses();
    cluster.stopAll();
    reportSections.put(
        "resources",
        resources.computeUsage(scenario.durationSeconds(), directory.getHistoryDirectory()));
    reportSections.put("memory", resources.listMemorySteps());
    reportSections.put("cpuSteal", steal.listSteps());
    reportSections.put("counters", counters.getSumsByRole());
    return new Measurements(
        counters.getCounterSum("leglock_throttle_rejects"),
        resources.getCoordinatorCpuMicros(),
        reportSections);
  }

  private void runLoadAndFaults(LoadGenerator generator) throws IOException, InterruptedException {
    LoadProgress load = new LoadProgress(generator, clock, progress);
    FaultSchedule faults =
        new FaultSchedule(
            scenario, new FaultContext(cluster, generator, clock, counters::readProcess, progress));
    Runnable healthCheck =
        () -> {
          checkProcesses();
          faults.checkFaults();
          resources.sampleMemory(clock.getOffsetNs());
          steal.sampleSteal(clock.getOffsetNs());
        };
    try {
      load.waitUntil(-BASELINE_LEAD_NS, healthCheck);
      counters.readAllProcesses();
      counters.resetSums();
      faults.startFaults();
      load.waitUntil(0, healthCheck);
      resources.beginMeasuredPeriod();
      load.waitUntil(RunClock.toNanos(scenario.durationSeconds()), healthCheck);
      resources.endMeasuredPeriod();
      faults.awaitHealed();
    } finally {
      FaultFile.write(directory.getFaultFile(), faults.stopFaults());
    }
    if (scenario.chaos() != null) {
      reportSections.put("chaosRoundRecoveryMs", faults.listRoundRecoveryMs());
    }
  }

  private void awaitQuiescence() {
    try {
      Polling.waitUntilClear(
          QUIESCENCE_TIMEOUT.plusMillis(scenario.cluster().lockTtlMs()),
          () -> {
            long groupCount = (long) counters.fetchGaugeSum("leglock_open_groups");
            long lockCount = (long) counters.fetchGaugeSum("leglock_locks_open");
            return groupCount + lockCount == 0
                ? null
                : groupCount + " groups and " + lockCount + " locks are still open";
          });
    } catch (ClusterException timeout) {
      // The audit decides what this means for the promises.
      progress.println("The cluster did not quiesce: " + timeout.getMessage());
      reportSections.put("quiescenceError", String.valueOf(timeout.getMessage()));
    }
  }

  private void checkProcesses() {
    List<String> exits = cluster.listUnexpectedExits();
    if (!exits.isEmpty()) {
      throw new ClusterException(String.join("; ", exits));
    }
  }
}
