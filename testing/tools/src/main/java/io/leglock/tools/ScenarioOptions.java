package io.leglock.tools;

import io.leglock.harness.load.LoadPlan;
import io.leglock.harness.load.Trace;
import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.ScenarioReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options with which {@code run} and {@code load} choose and adjust a scenario. */
final class ScenarioOptions {
  private static final String RATE_FIELD = "workload.rate";

  @Parameters(
      paramLabel = "SCENARIO",
      description = "A scenario file, such as scenarios/peak.yaml.")
  private @Nullable Path file;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Groups per second. Book depth and session caps follow it.")
  private @Nullable Double rate;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "The measured period. Fault times scale with it.")
  private @Nullable Double durationSeconds;

  @Option(
      names = "--seed",
      paramLabel = "K",
      description = "Seeds the groups, the venue clocks and the faults.")
  private @Nullable Long seed;

  @Option(
      names = "--trace",
      paramLabel = "FILE",
      description = "JSON Lines of groups with atMicros, to replay after the warm-up.")
  private @Nullable Path traceFile;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Overrides a scenario field, such as cluster.venueCount=8.")
  private Map<String, String> assignments = new LinkedHashMap<>();

  /** Applies {@code defaults} over the scenario file, and the options over both. */
  LoadPlan readPlan(Map<String, String> defaults, int shareIndex, int shareCount)
      throws IOException {
    Map<String, String> overrides = new LinkedHashMap<>(defaults);
    overrides.putAll(assignments);
    if (rate != null) {
      overrides.put(RATE_FIELD, rate.toString());
    }
    if (seed != null) {
      overrides.put("seed", seed.toString());
    }
    Path scenarioFile = Objects.requireNonNull(file);
    Scenario scenario = ScenarioReader.readFile(scenarioFile, overrides);
    Trace trace = traceFile == null ? null : Trace.readFile(traceFile, scenario);
    if (trace != null) {
      overrides.putIfAbsent(RATE_FIELD, Double.toString(Math.ceil(trace.getMeanRate())));
      scenario =
          ScenarioReader.readFile(scenarioFile, overrides)
              .withDuration((double) trace.getDurationSeconds());
    }
    if (durationSeconds != null) {
      scenario = scenario.withDuration(durationSeconds);
    }
    return new LoadPlan(scenario, trace, shareIndex, shareCount);
  }
}
