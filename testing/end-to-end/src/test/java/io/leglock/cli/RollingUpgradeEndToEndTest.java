package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.operations.AdminClient;
import io.leglock.operations.Polling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster under load to the {@link NextRelease}, which changes a message and a log
 * command, and back. The client and venue V01 stay on this release throughout.
 */
class RollingUpgradeEndToEndTest {
  private static final String NEW_MESSAGE = "version_8_message_sent";
  private static final String NEW_COMMAND = "version_8_command_applied";
  private static final List<String> NODES = List.of("C0", "C1", "C2");

  @TempDir private Path root;
  private CliCluster current;
  private CliCluster next;
  private AdminClient admin;

  @Test
  void tradesThroughAnUpgradeItsRollbackAndItsFinalization() throws IOException {
    current = new CliCluster(root.resolve("cluster"));
    next = current.withClassPath(NextRelease.createInstallation(root.resolve("next")));
    try {
      current.runCommand("cluster up --gateways 1 " + CliCluster.SIZE_OPTIONS);
      current.runCommand("cluster down --only V00,V01");
      next.runCommand("cluster up --only V00");
      admin = new AdminClient(current.directory);
      try (CliCluster venueHost = createVenueHost()) {
        venueHost.runCommand("cluster up --only V01");
        try (BackgroundLoad load = new BackgroundLoad(venueHost.directory)) {
          upgradeUnderLoad(load);
          load.stopLoad();
          restartProcess("V01", venueHost);
          next.runCommand("cluster status --wait");
          load.assertOutcomesUnchanged(0, 1, 2);
          LoadedCluster.assertExecutions(next.runCommand("ledger export"), load.getOutcomes());
        }
      }
    } finally {
      next.tryCommand("cluster down");
    }
  }

  private void upgradeUnderLoad(BackgroundLoad load) {
    load.awaitCommits();
    assertThat(countEvents("V00", NEW_MESSAGE)).isZero();
    next.assertCommandError(
        "cluster finalize-upgrade", "C0 supports the cluster version 7: expected 8");

    restartServers(List.of("C0", "G0", "C1", "C2"), next, load);
    awaitEvent("V00", NEW_MESSAGE);
    assertThat(NODES).allMatch(node -> countEvents(node, NEW_COMMAND) == 0);

    restartServers(List.of("C0", "C1"), current, load);
    restartServers(List.of("C0", "C1"), next, load);
    next.runCommand("cluster finalize-upgrade");
    NODES.forEach(node -> awaitEvent(node, NEW_COMMAND));

    next.runCommand("cluster down --only C0");
    CliProcess.Result rollback = current.tryCommand("cluster up --only C0");
    assertThat(rollback.stderr()).contains("clusterVersion is 8, but this release supports 7");
    assertThat(rollback.exitCode()).isEqualTo(2);
    next.runCommand("cluster up --only C0");
    load.awaitCommits();
  }

  /**
   * The host of V01 and the client has its own copy of cluster.yaml, which no finalization changes.
   */
  private CliCluster createVenueHost() throws IOException {
    Path hostRoot = Files.createDirectory(root.resolve("venue-host"));
    Files.copy(current.directory.configFile(), hostRoot.resolve("cluster.yaml"));
    Path clusterRoot = current.directory.root();
    Path credentials = current.directory.getCertificateFile("V01").getParent();
    for (String name :
        List.of("data", "admin.token", clusterRoot.relativize(credentials).getName(0).toString())) {
      Files.createSymbolicLink(hostRoot.resolve(name), clusterRoot.resolve(name));
    }
    return new CliCluster(hostRoot);
  }

  /** Follows the runbook, in which the mixed cluster is healthy after each step. */
  private static void restartServers(List<String> names, CliCluster release, BackgroundLoad load) {
    for (String name : names) {
      restartProcess(name, release);
      release.runCommand("cluster status --wait");
      load.awaitCommits();
    }
  }

  private static void restartProcess(String name, CliCluster release) {
    release.runCommand("cluster down --only " + name);
    release.runCommand("cluster up --only " + name);
  }

  private void awaitEvent(String process, String event) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> countEvents(process, event) > 0 ? null : process + " has not counted " + event);
  }

  private double countEvents(String process, String event) {
    try {
      return admin.fetchMetrics(process).entrySet().stream()
          .filter(series -> series.getKey().contains(event))
          .mapToDouble(Map.Entry::getValue)
          .sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
