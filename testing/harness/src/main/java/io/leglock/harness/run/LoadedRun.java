package io.leglock.harness.run;

import io.leglock.checker.format.FaultFile;
import io.leglock.checker.remote.HostGroup;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.fault.FaultContext;
import io.leglock.harness.fault.FaultSchedule;
import io.leglock.harness.fault.ShardLeaders;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.LoadProgress;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.scenario.Scenario;
import io.leglock.operations.ClusterException;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.ShardHealth;
import io.leglock.runtime.config.ClusterConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * Takes one host's part of a ready cluster through warm-up, the measured period, healing,
 * quiescence and shutdown.
 */
final class LoadedRun {
  /** The counters are read this long before the measured period, while no fault is active yet. */
  private static final long BASELINE_LEAD_NS = 500_000_000L;

  /**
   * Added to the lock TTL. It is well above the 2 s of P3, so a lock that is left is a violation.
   */
  private static final Duration QUIESCENCE_TIMEOUT = Duration.ofSeconds(15);

  private final RunContext context;
  private final Scenario scenario;
  private final LocalCluster cluster;
  private final HostGroup group;
  private final PrintStream progress;
  private final ClockProbe.Reading clockReading;
  private final boolean isGenerator;
  private final LoadPlan plan;
  private final LoadGenerator generator;
  private final LoadGenerator.Clients clients;
  private final CounterCollector counters;
  private final ResourceMonitor resources;
  private final StealTimeline steal = new StealTimeline();
  private final RunClock clock;
  private Map<Integer, String> leadersByShard = Map.of();
  private List<List<String>> shardReplicas = List.of();

  LoadedRun(
      RunContext context, LoadPlan plan, LoadGenerator generator, ClockProbe.Reading clockReading) {
    this.plan = plan;
    this.generator = generator;
    this.context = context;
    this.clockReading = clockReading;
    scenario = context.scenario();
    cluster = context.cluster();
    group = context.group();
    progress = context.progress();
    isGenerator = context.hosts().listGenerators().contains(context.hosts().getName());
    counters = new CounterCollector(cluster, context.listLocalNames());
    resources =
        new ResourceMonitor(cluster, context.listLocalNames(), scenario.workload().hotVenue());
    // The first read loads classes in every process, which should not happen under load.
    counters.readAllProcesses();
    // Otherwise the time to connect would include the start of the other hosts' processes.
    group.awaitHosts("processes ready");
    group.beginPhase("client connection", LoadGenerator.CONNECT_TIMEOUT);
    clients = isGenerator ? generator.connectClients() : LoadGenerator.Clients.NONE;
    group.awaitHosts("clients connected");
    group.beginPhase("load", context.getLoadDuration().plus(LoadGenerator.START_DELAY));
    clock = agreeOnClock();
  }

  RunClock getClock() {
    return clock;
  }

  /** Returns the nodes of each shard at the end of {@link #executeRun}, on the first host. */
  List<List<String>> getShardReplicas() {
    return shardReplicas;
  }

  /** Leaves the processes stopped, and this host's histories and fault record on disk. */
  HostResult executeRun() throws IOException, InterruptedException {
    Path historyDirectory = Files.createDirectories(context.directory().getHistoryDirectory());
    FaultSchedule faults;
    MachineCounters.Usage machine;
    LoadGenerator.SendLagMs sendLag;
    try (generator) {
      if (isGenerator) {
        generator.startLoad(historyDirectory, clock);
      }
      faults =
          new FaultSchedule(
              scenario,
              new FaultContext(
                  cluster,
                  context.nextInstallation(),
                  context.listLocalNames(),
                  group,
                  generator,
                  clock,
                  counters::readProcess,
                  progress));
      machine = runLoadAndFaults(faults);
      group.beginPhase("load drain", LoadGenerator.FINISH_TIMEOUT);
      progress.print(generator.getFirstBasket());
      progress.println("Resolving open groups and reading old outcomes again");
      sendLag = generator.finishLoad(faults.listDestroyedNodes(), this::checkProcesses);
      counters.readLoadGenerator(generator.listMetrics());
    }
    String quiescenceError = awaitQuiescence();
    awaitBackfills();
    counters.readAllProcesses();
    checkProcesses();
    shardReplicas = fetchShardReplicas();
    group.beginPhase("shutdown", Duration.ofMinutes(1));
    cluster.stopAll(context.hosts().selectLocalNames(cluster.getConfig().coordinators()));
    group.awaitHosts("coordinators stopped");
    cluster.stopAll(context.listLocalNames());
    return new HostResult(
        context.hosts().getName(),
        clockReading,
        machine,
        resources.computeUsage(scenario.durationSeconds(), historyDirectory),
        resources.getCpuMicrosByRole(),
        leadersByShard,
        resources.listMemorySteps(),
        steal.listSteps(),
        counters.getIncreasesByProcess(),
        counters.getLoadIncreases(),
        clients,
        sendLag,
        faults.listRoundRecoveryMs(),
        quiescenceError);
  }

  /** Only a spare changes the placement during a run. */
  private List<List<String>> fetchShardReplicas() {
    ClusterConfig config = cluster.getConfig();
    return config.listSpares().isEmpty() || context.hosts().index() != 0
        ? ClusterAudit.listShardReplicas(config.toTopology())
        : cluster.getAdminClient().fetchHealth(config.coordinators()).shards().stream()
            .map(ShardHealth::votingNodes)
            .toList();
  }

  /** The warm-up starts shortly after the last host is ready. Unix times are the first host's. */
  private RunClock agreeOnClock() {
    long offsetMicros = clockReading.offsetMicros();
    long readyMicros =
        Collections.max(
            group.shareValues("ready", ClockProbe.getUnixMicros() + offsetMicros, Long.class));
    RunClock local =
        plan.createClock(
            Instant.EPOCH
                .plus(readyMicros - offsetMicros, ChronoUnit.MICROS)
                .plus(LoadGenerator.START_DELAY));
    return new RunClock(local.originNs(), local.originMicros() + offsetMicros);
  }

  private MachineCounters.Usage runLoadAndFaults(FaultSchedule faults)
      throws IOException, InterruptedException {
    LoadProgress load =
        new LoadProgress(
            generator,
            clock,
            isGenerator ? progress : new PrintStream(OutputStream.nullOutputStream()));
    Runnable healthCheck =
        () -> {
          checkProcesses();
          faults.checkFaults();
          resources.sampleMemory(clock.getOffsetNs());
          resources.sampleThreads(clock.getOffsetNs());
          steal.sampleSteal(clock.getOffsetNs());
        };
    try {
      faults.scheduleClosures();
      load.waitUntil(-BASELINE_LEAD_NS, healthCheck);
      counters.readAllProcesses();
      counters.readLoadGenerator(generator.listMetrics());
      counters.resetSums();
      leadersByShard = ShardLeaders.fetchLocalLeaders(cluster, context.listLocalNames());
      faults.startFaults();
      load.waitUntil(0, healthCheck);
      resources.beginMeasuredPeriod();
      MachineCounters start = MachineCounters.readCounters();
      load.waitUntil(RunClock.toNanos(scenario.durationSeconds()), healthCheck);
      MachineCounters end = MachineCounters.readCounters();
      resources.endMeasuredPeriod(clock.getOffsetNs());
      group.beginPhase("fault repair", faults.computeMaxRepairDuration());
      faults.awaitHealed();
      return end.computeUsageSince(start, scenario.durationSeconds());
    } finally {
      FaultFile.write(context.directory().getFaultFile(), faults.stopFaults());
    }
  }

  /** Returns what stayed open, or an empty string. */
  private String awaitQuiescence() {
    Duration timeout =
        QUIESCENCE_TIMEOUT.plusMillis(context.cluster().getConfig().computeMaxLockTtlMs());
    group.beginPhase("quiescence", timeout);
    try {
      Polling.waitUntilClear(
          timeout,
          () -> {
            long groupCount = (long) counters.fetchGaugeSum("leglock_open_groups");
            long lockCount = (long) counters.fetchGaugeSum("leglock_locks_open");
            return groupCount + lockCount == 0
                ? null
                : groupCount + " groups and " + lockCount + " locks are still open";
          });
      return "";
    } catch (ClusterException e) {
      // The audit decides what this means for the promises.
      progress.println("The cluster did not quiesce: " + e.getMessage());
      return String.valueOf(e.getMessage());
    }
  }

  /** The audit refuses a ledger that still lacks old executions. */
  private void awaitBackfills() {
    Duration timeout = Duration.ofMinutes(10);
    group.beginPhase("backfill", timeout);
    Polling.waitUntilClear(
        timeout,
        () -> {
          long groupCount = (long) counters.fetchGaugeSum("leglock_backfill_remaining_groups");
          return groupCount == 0 ? null : groupCount + " groups remain to be backfilled";
        });
  }

  private void checkProcesses() {
    List<String> exits = cluster.listUnexpectedExits();
    if (!exits.isEmpty()) {
      throw new ClusterException(String.join("; ", exits));
    }
  }
}
