package io.leglock.harness.run;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.remote.HostGroup;
import io.leglock.checker.result.AuditResult;
import io.leglock.harness.load.LoadGenerator;
import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.Trace;
import io.leglock.harness.report.Report;
import io.leglock.harness.scenario.ClusterSize;
import io.leglock.harness.scenario.Scenario;
import io.leglock.operations.ClusterException;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.CpuAffinity;
import io.leglock.operations.Installation;
import io.leglock.operations.LocalCluster;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.venue.settings.VenueSettings;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Starts a cluster of real processes, runs a scenario on it, audits it and writes the report. */
public final class ScenarioRunner {
  /** Each host adds one second to it. */
  private static final Duration BASE_JOIN_TIMEOUT = Duration.ofMinutes(3);

  /** The exit code of {@link Report#getExitCode}, and the text to print. */
  public record Verdict(int exitCode, String summary) {}

  private final Scenario scenario;
  private final Path outputDirectory;
  private final PrintStream progress;
  private @Nullable Trace trace;
  private boolean keepData;
  private Path dataDirectory;
  private RunHosts hosts = RunHosts.ONE_MACHINE;
  private Installation nextInstallation = Installation.CURRENT;

  public ScenarioRunner(Scenario scenario, Path outputDirectory, PrintStream progress) {
    this.scenario = scenario;
    this.outputDirectory = outputDirectory;
    this.progress = progress;
    dataDirectory = outputDirectory;
  }

  /**
   * Makes this one of several runners, which have the same scenario and start at about the same
   * time.
   */
  public ScenarioRunner setHosts(RunHosts newHosts) {
    hosts = newHosts;
    return this;
  }

  /** Sets the release to which the action {@code upgrade} moves processes. */
  public ScenarioRunner setNextInstallation(Installation installation) {
    nextInstallation = installation;
    return this;
  }

  public ScenarioRunner setDataDirectory(Path directory) {
    dataDirectory = directory;
    return this;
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
   * Runs this host's part. The first host writes the report, and every host returns its exit code.
   *
   * @throws io.leglock.operations.ClusterException if a process exits by itself, if the cluster
   *     does not recover from a fault, or if another host fails. All data then stays.
   */
  public Verdict runScenario() throws IOException, InterruptedException {
    try (HostGroup group = new HostGroup(hosts.listNames(), hosts.index(), hosts.hostTimeout())) {
      if (hosts.hosts().size() == 1) {
        return runOwnPart(group);
      }
      ExitGuard exitGuard = new ExitGuard(group, progress);
      try {
        group.connectHosts(
            hosts.getAddress(0, RunHosts.Port.BARRIERS),
            hosts.readCredentials(hosts.index() == 0),
            BASE_JOIN_TIMEOUT.plusSeconds(hosts.hosts().size()));
        return runOwnPart(group);
      } catch (IOException | InterruptedException | RuntimeException e) {
        group.expectExits();
        throw new ClusterException(
            group.reportFailure(Objects.requireNonNullElse(e.getMessage(), e.toString())), e);
      } finally {
        exitGuard.markRunReturned();
      }
    }
  }

  private Verdict runOwnPart(HostGroup group) throws IOException, InterruptedException {
    try (RunDirectory directory = new RunDirectory(outputDirectory, dataDirectory, scenario);
        LocalCluster cluster =
            hosts.createCluster(
                directory.getClusterDirectory(),
                createSpec(scenario).setTls(scenario.cluster().tls()))) {
      RunContext context =
          new RunContext(scenario, hosts, group, cluster, nextInstallation, directory, progress);
      requireEqualInput(context);
      ClockProbe.Reading clockReading =
          ClockProbe.measureClock(hosts, group, "first clock exchange");
      group.beginPhase("start-up", LocalCluster.READY_TIMEOUT);
      progress.printf(
          "Starting %d coordinator nodes, %d gateways and %d venues%n",
          hosts.selectLocalNames(cluster.getConfig().coordinators()).size(),
          hosts.selectLocalNames(cluster.getConfig().gateways()).size(),
          hosts.selectLocalNames(cluster.getConfig().venues()).size());
      CpuAffinity.avoidDiskInterrupts(dataDirectory);
      context.listLocalNames().forEach(cluster::start);
      cluster.awaitReady(context.listLocalNames());
      List<String> generators = hosts.listGenerators();
      LoadPlan plan =
          new LoadPlan(
              scenario, trace, Math.max(0, generators.indexOf(hosts.getName())), generators.size());
      LoadedRun run;
      List<HostResult> results;
      try (LoadGenerator generator = new LoadGenerator(cluster.getDirectory(), plan)) {
        run = new LoadedRun(context, plan, generator, clockReading);
        results = group.collectValues("measurements", run.executeRun(), HostResult.class);
      }
      progress.println("Auditing the ledgers and the client histories");
      Verdict verdict =
          auditRun(context, run, new RunAudit(context, run.getClock(), clockReading), results);
      group.beginPhase("cleanup", Duration.ZERO);
      if ((verdict.exitCode() == 0 || verdict.exitCode() == Report.MISSED_OBJECTIVE_EXIT_CODE)
          && !keepData) {
        directory.deleteBulkData();
      }
      group.expectExits();
      group.awaitHosts("exit");
      return verdict;
    }
  }

  private void requireEqualInput(RunContext context) {
    String digest =
        AccessPolicy.hashToken(
            YamlFiles.formatValue(
                List.of(
                    scenario,
                    context.cluster().getConfig(),
                    hosts.listNames(),
                    hosts.listGenerators(),
                    hosts.hostTimeout().toSeconds())));
    if (!context
        .group()
        .shareValues("input", hosts.index() == 0 ? digest : null, String.class)
        .contains(digest)) {
      throw new IllegalArgumentException(
          "the scenario, its options or the host list differ from those of "
              + hosts.listNames().get(0));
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
            .setSpareCount(size.spareCount())
            .setSpareTimeoutSeconds(size.spareTimeoutSeconds())
            .setGatewayCount(size.gatewayCount())
            .setAccountTokens(scenario.workload().clientPerAccount())
            .setLockTtlMs(size.lockTtlMs())
            .setSymbolCount(scenario.workload().symbolCount())
            .setAccountCount(scenario.workload().accountCount())
            .setFaultControl(!scenario.faults().isEmpty() || scenario.chaos() != null)
            .setVenueConfigs(venue -> venues.get(venue).toConfig());
    if (scenario.markets() != null) {
      spec.setMarkets(scenario.createMarkets());
    }
    Optional.ofNullable(size.creditLimit()).ifPresent(spec::setCreditLimit);
    Optional.ofNullable(size.laneCount()).ifPresent(spec::setLaneCount);
    Optional.ofNullable(size.shardCount()).ifPresent(spec::setShardCount);
    return spec;
  }

  private Verdict auditRun(
      RunContext context, LoadedRun run, RunAudit audit, List<HostResult> results)
      throws IOException, InterruptedException {
    AuditSettings settings = audit.agreeOnSettings(run.getShardReplicas());
    AuditResult result = audit.auditGroups(settings);
    context.group().beginPhase("report", Duration.ZERO);
    Report report = null;
    if (hosts.index() == 0) {
      report =
          Report.create(
              scenario.description(),
              settings,
              result,
              new MergedResults(scenario, context.cluster().getConfig(), results)
                  .toMeasurements(result.allGroups().sumTallies().getCommittedCount()),
              scenario.objectives());
      report.write(outputDirectory);
    }
    Verdict verdict =
        context
            .group()
            .shareValues(
                "verdict",
                report == null ? null : new Verdict(report.getExitCode(), report.formatVerdict()),
                Verdict.class)
            .get(0);
    return new Verdict(
        verdict.exitCode(),
        report == null
            ? "The report is on " + hosts.listNames().get(0) + "\n" + verdict.summary()
            : report.formatSummary());
  }
}
