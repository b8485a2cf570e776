package io.leglock.simulation.fault;

import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.cluster.NodeProcess;
import io.leglock.simulation.cluster.VenueProcess;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Keeps old, empty and damaged disks within what the protocol tolerates: a minority of a shard's
 * replicas at a time, and one venue of a group.
 */
final class DiskLossBudget {
  private static final long NOT_CAUGHT_UP = Long.MAX_VALUE;

  private final Cluster cluster;
  private final VenueProcess unreliableVenue;
  private final List<ShardBudget> shardBudgets;

  DiskLossBudget(Cluster cluster) {
    this.cluster = cluster;
    unreliableVenue = cluster.getContext().random().pickElement(cluster.getVenues());
    shardBudgets = cluster.getShape().listShards().stream().map(ShardBudget::new).toList();
  }

  VenueProcess getUnreliableVenue() {
    return unreliableVenue;
  }

  /**
   * Returns whether {@code node} may lose data of {@code shards} now, and if so counts the loss.
   */
  boolean tryAcquire(NodeProcess node, List<Integer> shards) {
    if (node instanceof VenueProcess) {
      return node == unreliableVenue;
    }
    if (!shards.stream().allMatch(shard -> shardBudgets.get(shard).permitsLoss(node.getIndex()))) {
      return false;
    }
    shards.forEach(shard -> shardBudgets.get(shard).addLoss(node.getIndex()));
    return true;
  }

  void releaseRepairedNodes() {
    shardBudgets.forEach(ShardBudget::releaseRepairedNodes);
  }

  private final class ShardBudget {
    private final int shard;
    private final Set<Integer> damagedNodes = new TreeSet<>();
    private int archiveSizeAtLoss;
    private long caughtUpNs = NOT_CAUGHT_UP;

    ShardBudget(int shard) {
      this.shard = shard;
    }

    boolean permitsLoss(int node) {
      ClusterShape shape = cluster.getShape();
      // A shard that moves between nodes can have one voter fewer for a while.
      int maxDamagedCount = shape.nodeCount() > shape.replicaCount() ? 1 : shape.replicaCount() / 2;
      return damagedNodes.contains(node) || damagedNodes.size() < maxDamagedCount;
    }

    void addLoss(int node) {
      damagedNodes.add(node);
      archiveSizeAtLoss = cluster.getHistory().getArchive(shard).getSize();
      caughtUpNs = NOT_CAUGHT_UP;
    }

    /**
     * Frees the budget once the damaged nodes have caught up and have synced what they received.
     */
    void releaseRepairedNodes() {
      if (damagedNodes.isEmpty() || !hasCaughtUp()) {
        caughtUpNs = NOT_CAUGHT_UP;
      } else if (caughtUpNs == NOT_CAUGHT_UP) {
        caughtUpNs = cluster.getContext().scheduler().getNowNs();
      } else {
        damagedNodes.removeIf(
            node -> cluster.getCoordinators().get(node).hasSyncedThrough(caughtUpNs));
      }
    }

    private boolean hasCaughtUp() {
      return cluster.findUnreadyReplica(shard).isEmpty()
          && cluster.listReplicas(shard).stream()
              .allMatch(replica -> replica.getArchiveSize(shard) >= archiveSizeAtLoss)
          && cluster.findDamagedGroupFile(shard).isEmpty();
    }
  }
}
