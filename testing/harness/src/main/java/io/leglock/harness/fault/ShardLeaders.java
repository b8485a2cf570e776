package io.leglock.harness.fault;

import io.leglock.operations.LocalCluster;
import io.leglock.operations.ShardHealth;
import io.leglock.runtime.config.ProcessConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the shards that the nodes of this host lead. */
public final class ShardLeaders {
  private ShardLeaders() {}

  /** Returns the name of each shard's leader, if that is one of {@code localNames}. */
  public static Map<Integer, String> fetchLocalLeaders(
      LocalCluster cluster, List<String> localNames) {
    List<ProcessConfig> nodes =
        cluster.getConfig().coordinators().stream()
            .filter(node -> localNames.contains(node.name()))
            .toList();
    Map<Integer, String> leadersByShard = new HashMap<>();
    for (ShardHealth shard : cluster.getAdminClient().fetchHealth(nodes).shards()) {
      if (shard.leader() != null) {
        leadersByShard.put(shard.shard(), shard.leader());
      }
    }
    return leadersByShard;
  }
}
