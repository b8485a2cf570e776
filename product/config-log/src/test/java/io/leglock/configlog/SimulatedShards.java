package io.leglock.configlog;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A node's shards, as Raft groups whose only state is the logged config. */
final class SimulatedShards implements NodeShards {
  private static final long READ_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  final ReplicaHost host;

  private final SimulatedConfigCluster cluster;
  private final int node;
  private final ConfigStore store;
  private final Map<Integer, Shard> shards = new TreeMap<>();
  private boolean isPlacementConfirmed;

  private final class Shard implements ReplicatedStateMachine {
    private final int index;
    private final Replica replica;
    private LoggedConfig logged = LoggedConfig.NONE;
    private boolean isLeader;
    private long nextReadNs;

    Shard(int index, ShardPlacement placement) {
      this.index = index;
      replica = host.openReplica(index, placement, this);
    }

    void readIfDue(Consumer<ConfigRead> listener) {
      long startNs = cluster.nowNs;
      if (isLeader && startNs >= nextReadNs) {
        nextReadNs = startNs + READ_INTERVAL_NS;
        replica.readLinearizably(
            () -> {
              ShardStatus status = replica.getStatus();
              listener.accept(
                  new ConfigRead(
                      index, startNs, logged, status.votingNodes(), status.latestMembers()));
            });
      }
    }

    @Override
    public void apply(byte[] entry) {
      LoggedConfig next = LoggedConfig.decode(new Decoder(entry));
      if (next.revision() > logged.revision()) {
        logged = next;
        cluster.committedRevisionsByShard.merge(index, next.revision(), Math::max);
      }
    }

    @Override
    public Snapshot takeSnapshot() {
      return new Snapshot(new Encoder().write(logged).toByteArray(), () -> true);
    }

    @Override
    public boolean prepareSnapshot(byte[] data, int sourceNode) {
      return true;
    }

    @Override
    public void installSnapshot(byte[] data) {
      logged = LoggedConfig.decode(new Decoder(data));
    }

    @Override
    public boolean hasJoined() {
      return false;
    }

    @Override
    public boolean hasCurrentPlacement() {
      return isPlacementConfirmed;
    }

    @Override
    public boolean canLead() {
      return true;
    }

    @Override
    public void onLeadershipAcquired(int term) {
      isLeader = true;
    }

    @Override
    public void onLeadershipLost() {
      isLeader = false;
    }
  }

  SimulatedShards(
      SimulatedConfigCluster cluster,
      Address self,
      ConfigStore store,
      MemoryLog log,
      Network network) {
    this.cluster = cluster;
    node = self.index();
    this.store = store;
    host = new RaftReplicaHost(self, log, network, cluster.random, new Metrics(), cluster.nowNs);
    for (int shard : host.listStoredShards()) {
      shards.put(shard, new Shard(shard, store.getTopology().shards().get(shard)));
    }
  }

  boolean isPaused() {
    return cluster.pausedShardNodes.contains(node);
  }

  /** Follows the store's placement as a lane does, and passes each read to {@code listener}. */
  void poll(Consumer<ConfigRead> listener) {
    if (isPaused()) {
      return;
    }
    shards.values().removeIf(shard -> shard.replica.isRemoved());
    List<ShardPlacement> placements = store.getTopology().shards();
    for (int index = 0; index < placements.size(); index++) {
      ShardPlacement placement = placements.get(index);
      Shard shard = shards.get(index);
      if (shard != null) {
        if (!cluster.stalledShards.contains(index)) {
          shard.replica.setDesiredNodes(placement.nodes());
        }
        shard.readIfDue(listener);
      } else if (placement.nodes().contains(node)
          || (placement.initialNodes().contains(node) && !host.isRemovedFrom(index))) {
        shards.put(index, new Shard(index, placement));
      }
    }
    host.poll(cluster.nowNs);
  }

  @Override
  public List<ShardStatus> listShardStatuses() {
    return shards.values().stream().map(shard -> shard.replica.getStatus()).toList();
  }

  @Override
  public void proposeConfig(int shard, LoggedConfig config) {
    if (cluster.logsRevisions) {
      shards.get(shard).replica.propose(new Encoder().write(config).toByteArray());
    }
  }

  @Override
  public void confirmPlacement() {
    isPlacementConfirmed = true;
  }

  @Override
  public void bootstrapEmptyShards() {
    shards.values().forEach(shard -> shard.replica.bootstrapOnDesiredNodes());
  }
}
