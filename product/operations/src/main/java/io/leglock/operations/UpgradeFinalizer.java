package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.ProcessConfig;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Raises {@code clusterVersion} to that of this release, once every node and gateway has it. */
public final class UpgradeFinalizer {
  private UpgradeFinalizer() {}

  /** Does nothing if the cluster has the version. Throws if a process is down or too old. */
  public static void finalizeUpgrade(
      ClusterDirectory directory, ConfigClient client, Consumer<String> progress) {
    int version = ClusterVersions.SUPPORTED.max();
    if (client.fetchConfig().getClusterVersionOrZero() != version) {
      // A node that is still leaving a shard votes and stores entries too.
      client.awaitFinishedMoves();
      client.changeConfig(
          current -> {
            List<ProcessConfig> processes = current.listServingProcesses();
            requireSupport(
                current,
                new AdminClient(directory, current).fetchHealth(processes).reports(),
                version);
            return current.withClusterVersion(version);
          });
    }
    progress.accept("The cluster version is " + version + ".");
  }

  /**
   * Throws unless each node and gateway that is not drained has reported {@code version}. A spare
   * that is down may be a lost node. It has no replica, and an earlier release exits when it
   * fetches the finalized config.
   */
  static void requireSupport(
      ClusterConfig config, Map<String, ProcessReport> reports, int version) {
    for (ProcessConfig process : config.listServingProcesses()) {
      ProcessReport report = Objects.requireNonNull(reports.get(process.name()));
      if (!report.reachable() && process.spare()) {
        continue;
      }
      if (!report.reachable()) {
        throw new ClusterException(
            "%s does not answer, so it may run an earlier release: start or drain it (%s)"
                .formatted(process.name(), report.waitReason()));
      }
      ClusterVersions supported = report.findClusterVersions();
      if (supported == null || supported.max() < version) {
        throw new ClusterException(
            "%s supports the cluster version %s: expected %d, so upgrade it first"
                .formatted(process.name(), Objects.toString(supported, "none"), version));
      }
    }
  }
}
