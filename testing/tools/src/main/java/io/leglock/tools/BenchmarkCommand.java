package io.leglock.tools;

import io.leglock.checker.result.Violations;
import io.leglock.cli.LeglockCommand;
import io.leglock.harness.benchmark.InterfaceBenchmark;
import io.leglock.harness.load.LoadPlan;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the client interfaces. */
@Command(
    name = "benchmark",
    description =
        "Times the Java client, HTTP, FIX and `submit` on a new cluster, and audits them.")
final class BenchmarkCommand implements Callable<Integer> {
  private static final Pattern STEP =
      Pattern.compile("(java|http|fix|quickfix|node-http|node-fix|submit)=([1-9]\\d{0,6})");

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A new directory for the cluster's data and the histories.")
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--steps",
      split = ",",
      paramLabel = "STEP",
      description =
          "java, http, fix, quickfix, node-http or node-fix=GROUPS_PER_SECOND, or submit=GROUPS"
              + " (default: ${DEFAULT-VALUE}).")
  private List<String> steps = List.of("java=100000", "http=20000", "fix=20000", "submit=1000000");

  @Option(
      names = "--share-cpus",
      description =
          "Lets every process use every CPU. By default, with 16 or more, the gateway, the"
              + " senders and the cluster each have their own in HTTP and FIX steps.")
  private boolean sharesCpus;

  @Mixin private ScenarioOptions scenarioOptions = new ScenarioOptions();

  @Override
  public Integer call() throws Exception {
    List<Matcher> parsedSteps = steps.stream().map(BenchmarkCommand::parseStep).toList();
    LoadPlan plan = scenarioOptions.readPlan(Map.of(), 0, 1);
    if (plan.trace() != null) {
      throw new IllegalArgumentException("--trace is valid only for `run` and `load`");
    }
    try (InterfaceBenchmark benchmark =
        new InterfaceBenchmark(plan.scenario(), outputDirectory, LeglockCommand.class)) {
      if (!sharesCpus && benchmark.enableCpuPartition()) {
        System.err.println("HTTP and FIX steps give the gateway and the senders their own CPUs");
      }
      for (Matcher step : parsedSteps) {
        System.err.println("Measuring " + step.group());
        int size = Integer.parseInt(step.group(2));
        System.out.println(
            step.group(1).equals("submit")
                ? benchmark.measureSubmit(size)
                : benchmark.measureProtocol(
                    InterfaceBenchmark.Protocol.valueOf(
                        step.group(1).toUpperCase(Locale.ROOT).replace('-', '_')),
                    size));
      }
      Violations violations = benchmark.auditAnswers();
      System.out.println("Violations: " + violations.countsByRule());
      violations.examples().forEach(System.out::println);
      return violations.countsByRule().isEmpty() ? 0 : 1;
    }
  }

  private static Matcher parseStep(String text) {
    Matcher step = STEP.matcher(text);
    if (!step.matches()) {
      throw new IllegalArgumentException("--steps has \"" + text + "\": expected " + STEP);
    }
    return step;
  }
}
