package io.leglock.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.agrona.IoUtil;

/** Every node has lost its disk under load. */
class InterruptedRecoveryEndToEndTest extends InterruptedOperation {
  private enum Step {
    CONFIG_REINSTATED,
    SHARDS_STOPPED,
    OUTCOMES_LOADED,
    RECOVERY_RECORDED
  }

  @Override
  List<Step> listSteps() {
    return List.of(Step.values());
  }

  @Override
  void restartServers() {
    cluster.startProcesses(cluster.listNodes());
  }

  /** A recovery can lose an abort that no ledger has. */
  @Override
  String getUnexportedStatus() {
    return "ABORTED";
  }

  @Override
  void runOperation(int stepIndex) throws Exception {
    Path backup = root.resolve("backup-" + stepIndex);
    cluster.runCommand("backup " + backup);
    cluster.stopProcesses(cluster.listProcesses(), true);
    cluster
        .listNodes()
        .forEach(node -> IoUtil.delete(cluster.getDataDirectory(node).toFile(), false));
    restartServers();

    String command = "recover --backup " + backup;
    long markerTimeMs = readMarkerTime();
    Step step = listSteps().get(stepIndex);
    if (!runWithFault(
        command,
        () -> hasReached(step, markerTimeMs),
        List.of(COMMAND, EVERYTHING, "C0", "C1", "C2"))) {
      LoadedCluster.recoverCluster(cluster, command);
    }
    LoadedCluster.resumeTrading(cluster);
  }

  private boolean hasReached(Step step, long markerTimeMs) throws IOException {
    Path dataDirectory = cluster.getDataDirectory("C0");
    String progress = Files.readString(getStderrFile());
    boolean isStopped = progress.contains("Every shard is stopped");
    return switch (step) {
      case CONFIG_REINSTATED -> isStopped || progress.contains("Reinstated the config");
      case SHARDS_STOPPED -> isStopped;
      case OUTCOMES_LOADED ->
          isStopped && dataDirectory.resolve("archive/shard-0.groups").toFile().length() > 512;
      case RECOVERY_RECORDED -> readMarkerTime() != markerTimeMs;
    };
  }

  private long readMarkerTime() {
    return cluster.getDataDirectory("C0").resolve("valid-since").toFile().lastModified();
  }
}
