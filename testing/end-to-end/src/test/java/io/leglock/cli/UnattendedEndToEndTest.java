package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.harness.report.Report;
import io.leglock.runtime.config.ClusterVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.StreamSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs unattended-small.yaml with an upgrade to {@link NextRelease}. It asserts no duration. */
class UnattendedEndToEndTest {
  /** The load that must remain once the nodes are ready, for the test to require a commit. */
  private static final int MIN_REMAINING_LOAD_MS = 10_000;

  @TempDir private Path root;

  @Test
  void runsEveryEventWithoutACommandAndPassesTheAudit() throws IOException {
    NextRelease.createInstallation(root.resolve("next"));
    Path outputDirectory = root.resolve("output");

    CliProcess.Result result =
        CliProcess.runCommand(
            List.of(
                "run",
                Path.of("../../scenarios/unattended-small.yaml").toAbsolutePath().toString(),
                "--output=" + outputDirectory,
                "--upgrade-to=" + root.resolve("next"),
                // The dead venue's locks then stay within P3 even if it restarts slowly.
                "--set=cluster.lockTtlMs=60000",
                "--set=workload.timeoutMs=10000"));

    String output = result.stderr() + "\n" + result.stdout();
    assertThat(result.exitCode()).as(output).isIn(0, Report.MISSED_OBJECTIVE_EXIT_CODE);
    JsonNode report = CliCluster.JSON.readTree(outputDirectory.resolve("report.json").toFile());
    assertThat(report.get("faults").findValuesAsText("detail"))
        .contains("destroy C0, replaced by C3")
        .containsSubsequence(
            "upgrade C2",
            "downgrade C2",
            "upgrade C1",
            "upgrade C2",
            "upgrade C3",
            "upgrade G0",
            "upgrade G1",
            "finalize_upgrade",
            "kill C1 C2 C3 for 1000 ms");
    assertThat(outputDirectory.resolve("cluster/cluster.yaml"))
        .content()
        .contains("clusterVersion: " + (ClusterVersions.SUPPORTED.max() + 1));
    assertThat(report.at("/refusalsByCode/VENUE_CLOSED").asInt()).as(output).isPositive();
    assertThat(report.at("/availability/committed").asInt()).as(output).isPositive();

    double loadEndMs = report.get("measuredSeconds").asDouble() * 1_000;
    for (String event : List.of("stop C1", "downgrade C2", "finalize_upgrade")) {
      double endMs = computeLastFaultEndMs(report, event);
      if (endMs + MIN_REMAINING_LOAD_MS < loadEndMs) {
        assertThat(report.get("timeline"))
            .as("a commit after %s", event)
            .anyMatch(
                step -> step.get("atMs").asDouble() > endMs && step.get("committed").asInt() > 0);
      }
    }

    // On a slow machine, the earlier faults delay the power loss until the load has ended.
    if (computeLastFaultEndMs(report, "kill C1") + MIN_REMAINING_LOAD_MS < loadEndMs) {
      assertThat(report.at("/availability/outages").findValuesAsText("resumed"))
          .as(output)
          .containsExactly("true");
    }
  }

  private static double computeLastFaultEndMs(JsonNode report, String detailPrefix) {
    return StreamSupport.stream(report.get("faults").spliterator(), false)
        .filter(fault -> fault.get("detail").asText().startsWith(detailPrefix))
        .mapToDouble(fault -> fault.get("atMs").asDouble() + fault.get("durationMs").asDouble())
        .max()
        .orElseThrow();
  }
}
