package io.leglock.configlog;

import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigPoll;
import io.leglock.runtime.config.replication.ConfigRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Computes until when a node serves the routes of {@code recover}, which must work while no shard
 * has a leader, and while the nodes have different histories. Unlike the {@link ConfigLease} it
 * admits no trade and no read of an outcome.
 */
final class RecoveryAccess {
  private final ConfigContext context;
  private final Map<Integer, Long> polledNsByNode = new HashMap<>();
  private long expiryNs;

  RecoveryAccess(ConfigContext context) {
    this.context = context;
  }

  /** {@code reply} must have no successor of this node's config. */
  void recordReply(int node, ConfigPoll.Reply reply) {
    polledNsByNode.merge(node, reply.sentNs(), Math::max);
    expiryNs = Math.max(expiryNs, ConfigLease.computeExpiryNs(reply));
  }

  /**
   * Counts any node's lease, or else replies from all nodes of the config log. Returns 0 if there
   * has been neither.
   */
  long computeExpiryNs(long leaseExpiryNs, long nowNs) {
    long polledNs = nowNs;
    for (int node : context.listShardNodes(ConfigRecord.LOG_SHARD)) {
      if (!context.isSelf(node)) {
        polledNs = Math.min(polledNs, polledNsByNode.getOrDefault(node, 0L));
      }
    }
    if (polledNs > 0) {
      expiryNs = Math.max(expiryNs, polledNs + ConfigLease.DURATION.toNanos());
    }
    return Math.max(expiryNs, leaseExpiryNs);
  }
}
