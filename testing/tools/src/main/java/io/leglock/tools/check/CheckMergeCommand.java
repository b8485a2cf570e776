package io.leglock.tools.check;

import io.leglock.checker.remote.PartialResult;
import io.leglock.harness.report.Measurements;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Ends a distributed audit. */
@Command(
    name = "merge",
    sortOptions = false,
    description = "Merges the partial results of all checkers into one report.")
final class CheckMergeCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "FILE",
      description = "The output of each `check serve`.")
  private List<Path> files = new ArrayList<>();

  @Mixin private final ReportOptions report = new ReportOptions();

  @CommandLine.ArgGroup(exclusive = false)
  private @Nullable Totals totals;

  /** The figures that the processes of the run reported. */
  static final class Totals {
    @Option(
        names = "--throttle-rejects",
        required = true,
        paramLabel = "COUNT",
        description = "The sum over all venues, in the measured period.")
    private long throttleRejects;

    @Option(
        names = "--coordinator-cpu-micros",
        required = true,
        paramLabel = "MICROS",
        description = "The sum over all coordinator nodes, in the measured period.")
    private long coordinatorCpuMicros;
  }

  @Override
  public Integer call() throws IOException {
    PartialResult merged = PartialResult.mergeFiles(files);
    return report.publishReport(
        merged.settings(),
        merged.result(),
        totals == null
            ? null
            : new Measurements(
                totals.throttleRejects, totals.coordinatorCpuMicros, Map.of(), Map.of()));
  }
}
