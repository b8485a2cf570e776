package io.leglock.cli;

import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.report.Report;
import io.leglock.harness.run.ScenarioRunner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Starts a cluster, applies a scenario's load and faults, and audits the result.",
    footer =
        "Exits with 1 on a violation, and with 2 if the run or its audit could not be completed.")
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

  @Override
  public Integer call() throws IOException, InterruptedException {
    LoadPlan plan = scenario.readPlan(Map.of(), 0, 1);
    Report report =
        new ScenarioRunner(plan.scenario(), Objects.requireNonNull(outputDirectory), System.err)
            .setTrace(plan.trace())
            .setKeepData(keepData)
            .runScenario();
    System.out.println(report.formatSummary());
    return report.getExitCode();
  }
}
