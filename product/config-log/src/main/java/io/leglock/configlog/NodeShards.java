package io.leglock.configlog;

import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;

/** A node's shard replicas, as its {@link ConfigActor} uses them. No method waits for a lane. */
public interface NodeShards {
  /** Returns a recent status of each replica. */
  List<ShardStatus> listShardStatuses();

  /** Logs {@code config} in {@code shard}, if this node leads it. */
  void proposeConfig(int shard, LoggedConfig config);

  /** Lets a sole voter lead, since no venue or node has reported another placement. */
  void confirmPlacement();

  /** Starts each empty shard without the initial nodes that it has left. Only a recovery may. */
  void bootstrapEmptyShards();
}
