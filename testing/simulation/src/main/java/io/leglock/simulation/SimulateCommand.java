package io.leglock.simulation;

import io.leglock.simulation.runtime.Violation;
import java.io.PrintStream;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a range of seeds, or replays one with its trace. */
@Command(
    name = "simulate",
    description = "Run the deterministic simulation of a cluster under faults.")
public final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 1_000;

  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long firstSeed;

  @Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
  private long seedCount = 1_000;

  @Option(names = "--threads", description = "The seeds to run at once (default: one per core).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Run only the first seed, and print every event.")
  private boolean isTracing;

  @Option(names = "--config", description = "Run the config actors too, and change the config.")
  private boolean changesConfig;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
  }

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      throw new IllegalArgumentException(
          "--count " + seedCount + " and --threads " + threadCount + " must be positive");
    }
    SeedRange range = new SeedRange(firstSeed, isTracing ? 1 : seedCount);
    SeedRange.Summary summary = range.runSeeds(threadCount, this::runSeed);
    summary.counts().forEach((name, count) -> System.out.printf("%-36s %d%n", name, count));
    System.out.printf(
        "%d seeds, %d failed, trace hash %016x%n",
        range.seedCount(), summary.violationsBySeed().size(), summary.traceHash());
    return summary.violationsBySeed().isEmpty() ? 0 : 1;
  }

  private RunResult runSeed(long seed) {
    PrintStream traceOutput = isTracing ? System.out : null;
    RunResult result =
        changesConfig
            ? Simulation.runConfigSeed(seed, traceOutput)
            : Simulation.runSeed(seed, traceOutput);
    Violation violation = result.violation();
    if (violation != null) {
      System.out.println("seed " + seed + " violates " + violation.getMessage());
      if (isTracing) {
        violation.printStackTrace(System.out);
      }
    }
    if ((seed - firstSeed + 1) % PROGRESS_INTERVAL == 0) {
      System.err.println((seed - firstSeed + 1) + " of " + seedCount + " seeds");
    }
    return result;
  }
}
