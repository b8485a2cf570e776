package io.leglock.tools;

import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.run.RunHosts;
import io.leglock.harness.run.ScenarioRunner;
import io.leglock.operations.Installation;
import io.leglock.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Starts a cluster, applies a scenario's load and faults, and audits the result.",
    footer =
        "Exits with 1 on a violation, 2 if the run or its audit is incomplete, and 3 on a missed objective.")
final class RunCommand implements Callable<Integer> {
  @Mixin private ScenarioOptions scenario = new ScenarioOptions();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "Receives report.json, report.html and the logs.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--keep-data",
      description = "Keeps ledgers, replica data and histories after an audit with no violation.")
  private boolean keepData;

  @Option(
      names = "--data",
      paramLabel = "DIRECTORY",
      description = "Receives ledgers, replica data and histories (default: the output directory).")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--upgrade-to",
      paramLabel = "DIRECTORY",
      description = "The unpacked distribution for the action upgrade (default: this one).")
  private @Nullable Path nextHome;

  @CommandLine.ArgGroup(
      exclusive = false,
      heading = "On many hosts, each of which runs this command:%n")
  private @Nullable HostOptions hosts;

  static final class HostOptions {
    @Option(
        names = "--hosts",
        required = true,
        paramLabel = "FILE",
        description = "The host list. Its first host writes the report.")
    private @Nullable Path file;

    @Option(
        names = "--host",
        required = true,
        paramLabel = "NAME",
        description = "This machine's name in the host list.")
    private String name = "";

    @Option(
        names = "--credentials",
        required = true,
        paramLabel = "DIRECTORY",
        description = "A copy of one directory from `cluster init --tls`. It is only read.")
    private @Nullable Path credentials;

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        defaultValue = "7000",
        description = "The first port on each host (default: 7000).")
    private int basePort;

    @Option(
        names = "--host-timeout",
        paramLabel = "SECONDS",
        defaultValue = "60",
        description = "The run fails if a host sends no heartbeat for this long (default: 60).")
    private int hostTimeoutSeconds;

    RunHosts readHosts() throws IOException {
      return RunHosts.readFile(
          Objects.requireNonNull(file),
          name,
          basePort,
          new ClusterDirectory(Objects.requireNonNull(credentials)),
          hostTimeoutSeconds);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadPlan plan = scenario.readPlan(Map.of(), 0, 1);
    ScenarioRunner runner =
        new ScenarioRunner(plan.scenario(), Objects.requireNonNull(outputDirectory), System.err)
            .setDataDirectory(Objects.requireNonNullElse(dataDirectory, outputDirectory))
            .setTrace(plan.trace())
            .setKeepData(keepData);
    if (nextHome != null) {
      runner.setNextInstallation(Installation.ofDirectory(nextHome));
    }
    if (hosts != null) {
      runner.setHosts(hosts.readHosts());
    }
    ScenarioRunner.Verdict verdict = runner.runScenario();
    System.out.println(verdict.summary());
    return verdict.exitCode();
  }
}
