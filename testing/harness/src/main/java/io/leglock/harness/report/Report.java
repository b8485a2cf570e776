package io.leglock.harness.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.checker.model.AuditSettings;
import io.leglock.checker.result.AuditResult;
import io.leglock.checker.result.Violations;
import io.leglock.harness.scenario.Objectives;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The verdict and the figures of one run, as JSON, as a web page and as text. */
public final class Report {
  /** The promises hold, but the run has missed an objective of its scenario. */
  public static final int MISSED_OBJECTIVE_EXIT_CODE = 3;

  private static final int MAX_SUMMARY_EXAMPLES = 3;
  private static final int MAX_SUMMARY_HOSTS = 16;

  private final ObjectNode json;
  private final Violations violations;

  private Report(ObjectNode json, Violations violations) {
    this.json = json;
    this.violations = violations;
  }

  /** Creates a report. Without {@code measurements}, the fields that need them are null. */
  public static Report create(
      String title,
      AuditSettings settings,
      AuditResult result,
      @Nullable Measurements measurements) {
    return create(title, settings, result, measurements, null);
  }

  /** Also compares the availability with {@code objectives}. */
  public static Report create(
      String title,
      AuditSettings settings,
      AuditResult result,
      @Nullable Measurements measurements,
      @Nullable Objectives objectives) {
    return new Report(
        new ReportJson(settings, result).build(title, measurements, objectives),
        result.violations());
  }

  public boolean isPassed() {
    return json.path("passed").asBoolean();
  }

  /** Returns 1 on a violation, 2 if the audit is incomplete, 3 on a missed objective, or 0. */
  public int getExitCode() {
    if (!isPassed()) {
      return violations.countsByPromise().isEmpty() ? 2 : 1;
    }
    return json.path("missedObjectives").isEmpty() ? 0 : MISSED_OBJECTIVE_EXIT_CODE;
  }

  public ObjectNode getJson() {
    return json;
  }

  /** Returns the JSON without its timelines, which are too long for a terminal. */
  public String formatBriefJson() {
    ObjectNode brief = json.deepCopy();
    brief.remove("timeline");
    brief.path("splits").forEach(split -> ((ObjectNode) split).remove("timeline"));
    return brief.toPrettyString();
  }

  /** Writes report.json and report.html. */
  public void write(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    Files.writeString(outputDirectory.resolve("report.json"), json.toPrettyString() + "\n");
    // The data is inserted last, and without any "<", so no text in it can become markup.
    String page =
        readResource("report.html")
            .replace("/*STYLE*/", readResource("report.css"))
            .replace("/*SCRIPT*/", readResource("chart.js") + readResource("report.js"))
            .replace("/*DATA*/", json.toString().replace("<", "\\u003c"));
    Files.writeString(outputDirectory.resolve("report.html"), page);
  }

  public String formatSummary() {
    StringBuilder text = new StringBuilder();
    appendFields(text, "groups", json, "offered", "committed", "aborted", "refused", "unknown");
    appendFields(
        text, "goodput", json, "committedPerSecond", "commitRatio", "coordinatorCpuMicrosPerGroup");
    appendAllFields(text, "latency ms", json.path("commitLatencyMs"));
    appendStages(text);
    appendAllFields(text, "stages ms", json.path("stageSumMs"));
    appendFields(
        text, "clients", json, "clientCount", "clientConnectMs", "gatewayCpuMicrosPerGroup");
    appendAllFields(text, "stream ms", json.path("streamDelayMs"));
    appendAllFields(text, "credit", json.path("credit"));
    appendAllFields(text, "aborts", json.path("abortsByReason"));
    appendAllFields(text, "refusals", json.path("refusalsByCode"));
    appendFields(text, "venues", json, "maxLockMs", "throttleRejects", "duplicateReservations");

    if (!json.path("faults").isEmpty()) {
      appendFields(text, "faults", json, "maxFailoverMs");
      appendFields(text, "available", json.path("availability"), "commitRatio", "maxPauseMs");
      json.at("/availability/outages").forEach(outage -> appendAllFields(text, "outage", outage));
    }
    appendFields(text, "network", json.path("network"), "tls", "idleRoundTripMs");
    appendAllFields(text, "floor ms", json.at("/network/floorMs"));
    appendHosts(text);
    appendAllRoles(text);
    appendFields(
        text, "most losses", json.at("/lossesByHost/0"), "name", "slowRatio", "abortRatio");
    appendAllFields(text, "violations", json.path("violations"));
    text.append(
        "%-11s %s violations, %s excused locks, held for p50 %s ms and at most %s ms\n"
            .formatted(
                "P3",
                json.at("/violations/P3"),
                json.path("excusedLocks"),
                json.at("/locks/excusedMs/p50"),
                json.at("/locks/excusedMs/max")));
    appendAllFields(text, "by rule", json.path("violationsByRule"));
    violations.examples().stream()
        .limit(MAX_SUMMARY_EXAMPLES)
        .forEach(
            example -> {
              text.append(
                  "%s %s in %s: %s\n"
                      .formatted(
                          example.rule().getPromise(),
                          example.rule(),
                          example.group(),
                          example.detail()));
              example.records().forEach(record -> text.append("    ").append(record).append('\n'));
            });
    json.path("incomplete").forEach(gap -> text.append("incomplete: " + gap.asText() + "\n"));
    return text.append(formatVerdict()).toString();
  }

  /** Returns one line with the result of the audit and each broken rule. */
  public String formatVerdict() {
    StringBuilder line =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%s: %,d groups audited against P1 to P5",
                List.of("PASS", "FAIL", "INCOMPLETE", "MISSED").get(getExitCode()),
                json.at("/audited/groups").asLong()));
    violations
        .countsByRule()
        .forEach(
            (rule, count) ->
                line.append(
                    String.format(
                        Locale.ROOT, "; %,d broke %s %s", count, rule.getPromise(), rule)));
    json.path("missedObjectives").forEach(miss -> line.append("; ").append(miss.asText()));
    return line.toString();
  }

  private void appendStages(StringBuilder text) {
    StringJoiner stages = new StringJoiner(", ", "mean/p99 ms ", "\n").setEmptyValue("");
    json.path("stageLatencyMs")
        .properties()
        .forEach(
            stage ->
                stages.add(
                    "%s %s/%s"
                        .formatted(
                            stage.getKey(),
                            stage.getValue().path("mean"),
                            stage.getValue().path("p99"))));
    text.append(stages);
  }

  private void appendHosts(StringBuilder text) {
    for (int index = 0; index < Math.min(MAX_SUMMARY_HOSTS, json.path("hosts").size()); index++) {
      JsonNode host = json.path("hosts").get(index);
      JsonNode names = host.path("processes");
      text.append(
          "%-11s %-6s busy %s/%s, steal %s, segments out/s %s, rtt ms %s\n"
              .formatted(
                  host.path("name").asText(),
                  names.path(0).asText("load") + (names.size() > 1 ? "+" + (names.size() - 1) : ""),
                  host.path("busyCores"),
                  host.path("cpuCount"),
                  host.path("stealCores"),
                  host.path("tcpSegmentsOutPerSecond"),
                  host.path("idleRoundTripMs")));
    }
  }

  private void appendAllRoles(StringBuilder text) {
    StringJoiner roles = new StringJoiner(", ", "cores       ", "\n").setEmptyValue("");
    json.path("resources")
        .properties()
        .forEach(role -> roles.add(role.getKey() + " " + role.getValue().path("meanCores")));
    text.append(roles);
  }

  private static String readResource(String name) throws IOException {
    try (InputStream stream =
        Objects.requireNonNull(Report.class.getResourceAsStream(name), name)) {
      return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static void appendAllFields(StringBuilder text, String label, JsonNode object) {
    appendFields(
        text,
        label,
        object,
        object.properties().stream().map(Map.Entry::getKey).toArray(String[]::new));
  }

  private static void appendFields(
      StringBuilder text, String label, JsonNode object, String... fields) {
    String values =
        Stream.of(fields)
            .filter(object::hasNonNull)
            .map(field -> field + " " + object.get(field))
            .collect(Collectors.joining(", "));
    if (!values.isEmpty()) {
      text.append("%-11s %s\n".formatted(label, values));
    }
  }
}
