package io.leglock.configlog;

import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Plans the revision in which a spare and a dead node change roles. A false suspicion is safe, and
 * costs one copy of the node's shards.
 */
final class SparePlanner {
  /** A shard with fewer has no majority without the dead node, so it cannot move. */
  private static final int MIN_REPLICA_COUNT = 3;

  private SparePlanner() {}

  /**
   * Returns nothing during a move, or unless exactly one node with replicas is silent. So a
   * partition takes at most one spare, and gives one back when it ends.
   */
  static Optional<ClusterConfig> planReplacement(ConfigRecord current, SilenceDetector detector) {
    ClusterConfig config = current.config();
    if (config.listSpares().isEmpty() || !current.transition().isFinished()) {
      return Optional.empty();
    }
    List<ProcessConfig> silentNodes =
        config.shards().stream()
            .flatMap(shard -> shard.nodes().stream())
            .distinct()
            .map(name -> getNode(config, name))
            .filter(node -> !detector.isResponsive(node.getIndex()))
            .toList();
    if (silentNodes.size() != 1
        || !detector.isDead(
            silentNodes.get(0).getIndex(), config.getSpareTimeoutSecondsOrDefault())) {
      return Optional.empty();
    }
    ProcessConfig dead = silentNodes.get(0);
    return config.listSpares().stream()
        .filter(spare -> detector.isResponsive(spare.getIndex()))
        .filter(
            spare ->
                config.shards().stream().allMatch(shard -> canReplace(config, shard, dead, spare)))
        // A spare of another zone may be the only one for a node of that zone.
        .min(Comparator.comparing(spare -> !Objects.equals(spare.zone(), dead.zone())))
        .map(spare -> swapNodes(config, dead, spare));
  }

  /** The shard's replicas must share no more hosts or zones than before. */
  private static boolean canReplace(
      ClusterConfig config, ShardConfig shard, ProcessConfig dead, ProcessConfig spare) {
    if (!shard.nodes().contains(dead.name())) {
      return true;
    }
    int conflictChange =
        shard.nodes().stream()
            .filter(name -> !name.equals(dead.name()))
            .map(name -> getNode(config, name))
            .mapToInt(other -> spare.computeConflict(other) - dead.computeConflict(other))
            .sum();
    return shard.nodes().size() >= MIN_REPLICA_COUNT && conflictChange <= 0;
  }

  private static ClusterConfig swapNodes(
      ClusterConfig config, ProcessConfig dead, ProcessConfig spare) {
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    nodes.set(dead.getIndex(), dead.withSpare(true));
    nodes.set(spare.getIndex(), spare.withSpare(false));
    List<ShardConfig> shards = new ArrayList<>();
    for (ShardConfig shard : config.shards()) {
      List<String> names = new ArrayList<>(shard.nodes());
      Collections.replaceAll(names, dead.name(), spare.name());
      shards.add(new ShardConfig(shard.initialNodes(), List.copyOf(names)));
    }
    return config.withPlacement(nodes, shards);
  }

  private static ProcessConfig getNode(ClusterConfig config, String name) {
    return config.coordinators().get(NameFormat.COORDINATOR.parse(name));
  }
}
