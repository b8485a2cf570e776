package io.leglock.harness.run;

import io.leglock.checker.format.FaultFile;
import io.leglock.checker.model.AuditSettings;
import io.leglock.harness.audit.ClusterAudit;
import io.leglock.harness.cluster.ClusterSpec;
import io.leglock.harness.cluster.CpuAffinity;
import io.leglock.harness.cluster.LocalCluster;
import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.RunClock;
import io.leglock.harness.load.Trace;
import io.leglock.harness.report.Measurements;
import io.leglock.harness.report.Report;
import io.leglock.harness.scenario.ClusterSize;
import io.leglock.harness.scenario.Scenario;
import io.leglock.venue.VenueSettings;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts a cluster of real processes, runs a scenario on it, audits it and writes the report. */
public final class ScenarioRunner {
  private final Scenario scenario;
  private final Path outputDirectory;
  private final PrintStream progress;
  private @Nullable Trace trace;
  private boolean keepData;

  public ScenarioRunner(Scenario scenario, Path outputDirectory, PrintStream progress) {
    this.scenario = scenario;
    this.outputDirectory = outputDirectory;
    this.progress = progress;
  }

  public ScenarioRunner setTrace(@Nullable Trace newTrace) {
    trace = newTrace;
    return this;
  }

  /** Sets whether ledgers, replica data and histories stay after an audit with no violation. */
  public ScenarioRunner setKeepData(boolean keep) {
    keepData = keep;
    return this;
  }

  /**
   * Returns the report, which may show violations.
   *
   * @throws io.leglock.harness.cluster.ClusterException if a process exits by itself, or if the
   *     cluster does not recover from a fault. All data then stays in the output directory.
   */
  public Report runScenario() throws IOException, InterruptedException {
    try (RunDirectory directory = new RunDirectory(outputDirectory, scenario);
        LocalCluster cluster =
            LocalCluster.create(directory.getClusterDirectory(), createSpec(scenario))) {
      progress.printf(
          "Starting %d coordinator nodes and %d venues%n",
          scenario.cluster().nodeCount(), scenario.cluster().venueCount());
      CpuAffinity.avoidDiskInterrupts(outputDirectory);
      cluster.startAll();
      LoadedRun run =
          new LoadedRun(new LoadPlan(scenario, trace, 0, 1), cluster, directory, progress);
      Measurements measurements = run.executeRun();
      progress.println("Auditing the ledgers and the client histories");
      Report report = auditRun(cluster, directory, run.getClock(), measurements);
      report.write(outputDirectory);
      if (report.isPassed() && !keepData) {
        directory.deleteBulkData();
      }
      return report;
    }
  }

  /** Returns the cluster that {@code scenario} needs. */
  public static ClusterSpec createSpec(Scenario scenario) {
    ClusterSize size = scenario.cluster();
    List<VenueSettings> venues =
        scenario.venues().createSettings(size, scenario.workload(), scenario.seed());
    ClusterSpec spec =
        new ClusterSpec()
            .setVenueCount(size.venueCount())
            .setNodeCount(size.nodeCount())
            .setReplicaCount(size.replicaCount())
            .setLockTtlMs(size.lockTtlMs())
            .setSymbolCount(scenario.workload().symbolCount())
            .setAccountCount(scenario.workload().accountCount())
            .setFaultControl(!scenario.faults().isEmpty() || scenario.chaos() != null)
            .setVenueSettings(venues::get);
    Optional.ofNullable(size.laneCount()).ifPresent(spec::setLaneCount);
    Optional.ofNullable(size.shardCount()).ifPresent(spec::setShardCount);
    return spec;
  }

  private Report auditRun(
      LocalCluster cluster, RunDirectory directory, RunClock clock, Measurements measurements)
      throws IOException {
    // A process that shares its core with others starts that many times slower.
    int processesPerCore =
        Math.max(1, cluster.listNames().size() / Runtime.getRuntime().availableProcessors());
    AuditSettings settings =
        new AuditSettings(
            scenario.cluster().lockTtlMs(),
            0,
            AuditSettings.DEFAULT_MAX_RESTART_MS * processesPerCore,
            clock.originMicros(),
            clock.originMicros() + RunClock.toNanos(scenario.durationSeconds()) / 1_000,
            ClusterAudit.listShardReplicas(cluster.getConfig().toTopology()),
            ReportSplits.listSplits(scenario),
            FaultFile.read(directory.getFaultFile()));
    List<Path> ledgerDirectories =
        cluster.getConfig().venues().stream()
            .map(venue -> cluster.getDataDirectory(venue.name()).resolve("ledger"))
            .toList();
    return Report.create(
        scenario.description(),
        settings,
        ClusterAudit.audit(
            ledgerDirectories,
            directory.getHistoryDirectory(),
            settings,
            directory.getAuditDirectory()),
        measurements);
  }
}
