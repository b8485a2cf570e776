package io.leglock.cli;

import io.leglock.operations.AdminClient;
import io.leglock.operations.ShardHealth;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.RecordFile;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** The steps of the {@code node} commands, as other processes can observe them. */
abstract class InterruptedMove extends InterruptedOperation {
  enum Step {
    NODE_REGISTERED,
    NODE_STARTED,
    PLACEMENT_COMMITTED,
    ARCHIVE_OPENED,
    LEARNER_PROMOTED,
    VOTER_REMOVED
  }

  private ClusterConfig adminConfig;
  private AdminClient admin;

  @Override
  List<Step> listSteps() {
    return List.of(Step.values());
  }

  @Override
  void restartServers() {
    cluster.tryCommand("cluster up --host 127.0.0.1");
  }

  /**
   * Runs {@code command}, and after a failure continues it with {@code continuation}.
   *
   * @param movingNodes the source and the target, which are likelier victims
   */
  void runMove(String command, String continuation, Step step, String... movingNodes)
      throws Exception {
    ClusterConfig before = cluster.cli.directory.readConfig();
    List<String> victims = new ArrayList<>(List.of(COMMAND, EVERYTHING));
    Collections.addAll(victims, movingNodes);
    victims.add(selectRandom(cluster.listNodes()));
    victims.add(selectRandom(cluster.listProcesses()));
    if (!runWithFault(command + " --timeout 100", () -> hasReached(step, before), victims)) {
      restartServers();
      cluster.runCommand(continuation + " --timeout 100");
    }
  }

  String getNextNodeName() {
    return "C" + cluster.cli.directory.readConfig().coordinators().size();
  }

  void stopDrainedNode(String name) {
    cluster.stopProcesses(List.of(name), true);
  }

  private boolean hasReached(Step step, ClusterConfig before) {
    ClusterDirectory directory = cluster.cli.directory;
    ClusterConfig config = directory.readConfig();
    String lastNode = "C" + (config.coordinators().size() - 1);
    boolean isAdded = config.coordinators().size() > before.coordinators().size();
    boolean isPlaced =
        RecordFile.ofHost(directory)
            .findValidRecord(config.clusterId())
            .map(ConfigRecord::config)
            .filter(committed -> !committed.shards().equals(before.shards()))
            .isPresent();
    return switch (step) {
      case NODE_REGISTERED -> isAdded;
      case NODE_STARTED -> isAdded && Files.exists(cluster.getDataDirectory(lastNode));
      case PLACEMENT_COMMITTED -> isPlaced;
      case ARCHIVE_OPENED ->
          isPlaced && fetchShards().stream().allMatch(InterruptedMove::hasOpenedReplicas);
      case LEARNER_PROMOTED ->
          isPlaced
              && fetchShards().stream()
                  .anyMatch(
                      shard ->
                          !before
                              .shards()
                              .get(shard.shard())
                              .nodes()
                              .containsAll(shard.votingNodes()));
      case VOTER_REMOVED ->
          isPlaced
              && fetchShards().stream()
                  .allMatch(
                      shard ->
                          Set.copyOf(shard.votingNodes()).equals(Set.copyOf(shard.desiredNodes())));
    };
  }

  private static boolean hasOpenedReplicas(ShardHealth shard) {
    return shard.problems().stream().noneMatch(problem -> problem.contains("has not opened"));
  }

  private List<ShardHealth> fetchShards() {
    ClusterConfig config = cluster.cli.directory.readConfig();
    if (!config.equals(adminConfig)) {
      adminConfig = config;
      admin = new AdminClient(cluster.cli.directory);
    }
    return admin.fetchHealth(config.coordinators()).shards();
  }
}
