package io.leglock.configlog;

import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.runtime.config.replication.ReportedConfigVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Renews the {@link ConfigLease} from the reads of the shards that this node leads, and logs this
 * node's revision in them.
 */
final class ShardVersions {
  private final ConfigContext context;
  private final ConfigStore store;
  private final ConfigLease lease;
  private final NodeShards shards;
  private final Map<Integer, ConfigVersion> versionsByNode = new HashMap<>();

  ShardVersions(ConfigContext context, ConfigLease lease, NodeShards shards) {
    this.context = context;
    store = context.store();
    this.lease = lease;
    this.shards = shards;
  }

  void recordVersion(int node, ConfigVersion version) {
    versionsByNode.put(node, version);
  }

  void onRead(ConfigRead read, long nowNs) {
    ConfigVersion logged = ConfigVersion.of(read.config());
    if (store.getRecord().containsVersion(logged)) {
      lease.renewFromRead(read);
    } else {
      store.addReportedVersion(
          new ReportedConfigVersion("the log of shard " + read.shard(), logged));
      read.voters().forEach(node -> context.pollNode(node, nowNs));
      return;
    }
    ConfigVersion own = store.getVersion();
    if (!own.hash().isEmpty() && !own.equals(logged)) {
      proposeOnceStored(read, own, nowNs);
    }
  }

  /**
   * A shard grants no lease to a node that lacks its revision. So a majority of its voters store a
   * revision first, or the loss of this node could make the shard depend on the config log.
   */
  private void proposeOnceStored(ConfigRead read, ConfigVersion own, long nowNs) {
    List<Integer> outdatedVoters =
        read.voters().stream()
            .filter(node -> !context.isSelf(node) && !own.equals(versionsByNode.get(node)))
            .toList();
    if (2 * outdatedVoters.size() >= read.voters().size()) {
      outdatedVoters.forEach(node -> context.pollNode(node, nowNs));
    } else if (store.findMissingVersion().isEmpty()) {
      int clusterVersion = store.getConfig().getClusterVersionOrZero();
      shards.proposeConfig(
          read.shard(), new LoggedConfig(own.revision(), own.hash(), clusterVersion));
    }
  }
}
