package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.FileLocks;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.RecordFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Changes a running cluster. Each change is a new revision of the config, toward which the nodes
 * converge by themselves, so an interrupted operation leaves nothing to repair.
 */
public final class ClusterOperator {
  private final ClusterDirectory directory;
  private final Duration timeout;
  private final Consumer<String> progress;
  private final ConfigClient configClient;

  /** {@code timeout} bounds each wait for the cluster. */
  public ClusterOperator(ClusterDirectory directory, Duration timeout, Consumer<String> progress) {
    this.directory = directory;
    this.timeout = timeout;
    this.progress = progress;
    configClient = new ConfigClient(directory, timeout, progress);
  }

  /** Adds a coordinator node with no replica to the config, and writes its credentials. */
  public ProcessConfig registerNode(Host host) {
    return registerNode(host, /* isSpare= */ false);
  }

  /** Like {@link #registerNode}, for a node that gets replicas only when another is silent. */
  public ProcessConfig registerSpare(Host host) {
    return registerNode(host, /* isSpare= */ true);
  }

  private ProcessConfig registerNode(Host host, boolean isSpare) {
    List<ProcessConfig> nodes =
        provisionProcess(current -> Provisioner.provisionNode(directory, current, host, isSpare))
            .coordinators();
    return nodes.get(nodes.size() - 1);
  }

  /** Adds a gateway to the config, and writes its credentials. */
  public ProcessConfig registerGateway(Host host) {
    List<ProcessConfig> gateways =
        provisionProcess(current -> Provisioner.provisionGateway(directory, current, host))
            .gateways();
    return gateways.get(gateways.size() - 1);
  }

  /** Without the lock, two commands would write different credentials under one process name. */
  private ClusterConfig provisionProcess(UnaryOperator<ClusterConfig> change) {
    return FileLocks.callLocked(
        directory.root().resolve(".provision.lock"), () -> configClient.changeConfig(change));
  }

  public void awaitReady(String name) {
    AdminClient admin = new AdminClient(directory);
    waitWithProgress(() -> admin.isReady(name) ? null : name + " is not ready");
  }

  public void awaitListening(String name) {
    AdminClient admin = new AdminClient(directory);
    waitWithProgress(() -> admin.isListening(name) ? null : name + " is not listening");
  }

  /** Spreads replicas and leaders over the nodes that are not drained, and waits for the moves. */
  public void rebalanceNodes() {
    movePlacement(ClusterConfig::coordinators, null);
  }

  /** Like {@link #rebalanceNodes}, but fails if the new node {@code name} is down. */
  public void rebalanceOntoNode(String name) {
    movePlacement(ClusterConfig::coordinators, name);
  }

  /** Revokes a running or dead node's token, and waits until its replicas have moved. */
  public void drainNode(String name) {
    movePlacement(
        config -> {
          ProcessConfig node = config.getProcess(name).requireRole("coordinator");
          List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
          nodes.set(node.getIndex(), node.markDrained());
          return nodes;
        },
        null);
  }

  /**
   * Restarts local processes one at a time, each only while every shard has all its replicas. A
   * host without a node has no token with which to read the shards, and waits only for its
   * processes.
   */
  public void restartProcesses(LocalCluster cluster, List<String> names) {
    cluster.requireNoForeignProcess(names);
    for (String name : names) {
      if (!cluster.hasRunHere(name)) {
        throw new ClusterException(
            "%s has never run in %s: run the command on %s, or start it with `leglock cluster up`"
                .formatted(name, directory, cluster.getConfig().getProcess(name).host()));
      }
    }
    boolean awaitsShards =
        cluster.getAdminClient().hasToken()
            || names.stream()
                .map(cluster.getConfig()::getProcess)
                .anyMatch(ProcessConfig::isCoordinator);
    for (String name : names) {
      if (awaitsShards) {
        awaitHealthyShards();
      }
      progress.accept("Restarting " + name + ".");
      cluster.stop(name);
      cluster.start(name);
      if (cluster.getConfig().getProcess(name).drained()) {
        cluster.awaitListening(List.of(name));
      } else {
        cluster.awaitReady(List.of(name));
      }
    }
    if (awaitsShards) {
      awaitHealthyShards();
    }
  }

  /** Waits until any one process can restart without an outage. */
  public void awaitHealthyShards() {
    awaitHealth(
        health -> {
          String problem = health.findShardBelow(ShardHealth.State.HEALTHY);
          return problem != null ? problem : health.findPendingReturn();
        });
  }

  private void movePlacement(
      Function<ClusterConfig, List<ProcessConfig>> listNodes, @Nullable String newNode) {
    // Only a leader can change a membership, so no move starts until every shard has one.
    awaitShards(ShardHealth.State.MOVING);
    Map<String, ProcessReport> reports = fetchHealth(ClusterConfig::coordinators).reports();
    Predicate<String> isDown = name -> !reports.containsKey(name) || !reports.get(name).reachable();
    ClusterConfig committed =
        configClient.changeConfig(
            current -> {
              ClusterConfig next =
                  PlacementPlanner.planRebalance(
                      current,
                      activateNeededSpares(current, listNodes.apply(current), isDown),
                      isDown.and(name -> !name.equals(newNode)));
              requireReachableTargets(current, next, isDown);
              return next;
            });
    for (ProcessConfig node : committed.coordinators()) {
      if (!node.drained() && !node.spare() && isDown.test(node.name())) {
        progress.accept(
            "Warning: %s is down, and gets no new replica: drain it, or start it and run `leglock node rebalance`."
                .formatted(node.name()));
      }
    }
    awaitShards(ShardHealth.State.DEGRADED);
    configClient.awaitFinishedMoves();
  }

  /** Returns {@code nodes} with as many running spares in service as the replica counts need. */
  static List<ProcessConfig> activateNeededSpares(
      ClusterConfig config, List<ProcessConfig> nodes, Predicate<String> isDown) {
    long missingCount =
        config.shards().stream().mapToInt(shard -> shard.nodes().size()).max().orElseThrow()
            - nodes.stream().filter(node -> !node.drained() && !node.spare()).count();
    List<ProcessConfig> result = new ArrayList<>(nodes);
    nodes.stream()
        .filter(node -> node.spare() && !node.drained() && !isDown.test(node.name()))
        .limit(Math.max(0, missingCount))
        .forEach(spare -> result.set(spare.getIndex(), spare.withSpare(false)));
    return result;
  }

  private static void requireReachableTargets(
      ClusterConfig current, ClusterConfig next, Predicate<String> isDown) {
    for (int shard = 0; shard < next.shards().size(); shard++) {
      for (String name : next.shards().get(shard).nodes()) {
        if (!current.shards().get(shard).nodes().contains(name) && isDown.test(name)) {
          throw new ClusterException(
              "%s would receive a replica of shard %d, but it is down: start it or drain it first"
                  .formatted(name, shard));
        }
      }
    }
  }

  private ClusterHealth fetchHealth(Function<ClusterConfig, List<ProcessConfig>> listProcesses) {
    ClusterConfig config = directory.readConfig();
    return new AdminClient(directory, config).fetchHealth(listProcesses.apply(config));
  }

  private void awaitShards(ShardHealth.State minimum) {
    awaitHealth(health -> health.findShardBelow(minimum));
  }

  private void awaitHealth(Function<ClusterHealth, @Nullable String> findWaitReason) {
    ClusterConfig file = directory.readConfig();
    // A copy of hosts/HOST can have an earlier placement than this host's node.
    ClusterConfig config =
        RecordFile.ofHost(directory)
            .findValidRecord(file.clusterId())
            .map(ConfigRecord::config)
            .filter(committed -> committed.revision() > file.revision())
            .orElse(file);
    AdminClient admin = new AdminClient(directory, config);
    waitWithProgress(() -> findWaitReason.apply(admin.fetchCurrentHealth(config.coordinators())));
  }

  private void waitWithProgress(Supplier<@Nullable String> findWaitReason) {
    Polling.waitUntilClear(timeout, findWaitReason, progress);
  }
}
