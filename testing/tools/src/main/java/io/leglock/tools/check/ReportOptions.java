package io.leglock.tools.check;

import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.result.AuditResult;
import io.leglock.harness.report.Measurements;
import io.leglock.harness.report.Report;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Where a command writes its report. */
final class ReportOptions {
  @Spec(Spec.Target.MIXEE)
  private @Nullable CommandSpec spec;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Also writes report.json, with its timelines, and report.html there.")
  private @Nullable Path outputDirectory;

  @Option(names = "--title", paramLabel = "TEXT", description = "The title of the report.")
  private String title = "Audit";

  /** Prints the JSON to stdout and the summary to stderr. Returns the exit code. */
  int publishReport(AuditSettings settings, AuditResult result, @Nullable Measurements measurements)
      throws IOException {
    Report report = Report.create(title, settings, result, measurements);
    CommandLine command = Objects.requireNonNull(spec).commandLine();
    command.getOut().println(report.formatBriefJson());
    command.getErr().println(report.formatSummary());
    if (outputDirectory != null) {
      report.write(outputDirectory);
    }
    return report.getExitCode();
  }
}
