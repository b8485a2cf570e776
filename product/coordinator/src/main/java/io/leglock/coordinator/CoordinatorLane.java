package io.leglock.coordinator;

import io.leglock.consensus.Replica;
import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.ShardMessage;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.DurableLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * The actor of one event loop of a coordinator node. It routes events to the shards that it hosts.
 */
public final class CoordinatorLane implements Actor {
  private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

  private final LaneContext context;
  private final RaftReplicaHost replicaHost;
  private final IntFunction<ShardArchive> archiveOpener;
  private final Int2ObjectHashMap<ShardReplica> shards = new Int2ObjectHashMap<>(8, 0.5f, false);
  private final ClientConnections clients;
  private long nextMaintenanceNs;
  private volatile List<ShardStatus> shardStatuses = List.of();
  private volatile long outcomeCount;
  private volatile boolean isWarmingUp;

  public CoordinatorLane(
      Address self,
      Topology topology,
      AccessPolicy policy,
      ShardSettings settings,
      Network network,
      DurableLog log,
      IntFunction<ShardArchive> archiveOpener,
      Random random,
      Metrics metrics,
      LongSupplier unixTimeMs,
      long nowNs) {
    this.context =
        new LaneContext(
            self, topology, policy, settings, network, log, random, metrics, unixTimeMs);
    this.replicaHost =
        new RaftReplicaHost(self, log, network, random, metrics, nowNs, settings.consensus());
    this.archiveOpener = archiveOpener;
    this.clients = new ClientConnections(context, shards);
    context.nowNs = nowNs;
    context.getPaths().start(clients::listDirectClients);
    context.clientBroadcaster = clients::broadcastNotice;
    replicaHost.listStoredShards().forEach(index -> openShard(index, archiveOpener.apply(index)));
    applyPlacement(/* isStarting= */ true);
  }

  public void updateConfiguration(Topology topology, AccessPolicy policy) {
    boolean hasNewCatalog = !topology.catalog().equals(context.topology.catalog());
    context.topology = topology;
    context.setPolicy(policy);
    clients.refreshGrants();
    if (hasNewCatalog) {
      clients.broadcastTopology();
    }
    applyPlacement(/* isStarting= */ false);
  }

  /** Has the lane redirect clients from {@code expiryNs} on. Without a call it never does. */
  public void setPolicyExpiry(long expiryNs) {
    context.policyExpiryNs = expiryNs;
  }

  /** Has each leader on this lane read its shard's config revision for {@code listener}. */
  public void setConfigReadListener(Consumer<ConfigRead> listener) {
    context.configReadListener = listener;
  }

  /** Logs {@code config} in {@code shard}, if this lane leads it. */
  public void proposeConfig(int shard, LoggedConfig config) {
    ShardReplica replica = shards.get(shard);
    if (replica != null) {
      replica.lifecycle.proposeConfig(config);
    }
  }

  /** Lets a sole voter lead before the node has a config lease, which needs a leader. */
  public void confirmPlacement() {
    context.isPlacementConfirmed = true;
  }

  /** Calls {@link Replica#bootstrapOnDesiredNodes} on each open replica. */
  public void bootstrapEmptyShards() {
    for (ShardReplica shard : shards.values()) {
      Replica replica = shard.lifecycle.getReplica();
      if (replica != null) {
        replica.bootstrapOnDesiredNodes();
      }
    }
  }

  /** Sets the source of the nodes that shards are leaving, which may lead until they have. */
  public void setFormerNodes(Supplier<List<Integer>> formerNodes) {
    context.formerNodes = formerNodes;
  }

  /** Sets the source of each {@code nowNs}, which a leader reads again to check a deadline. */
  public void setClock(LongSupplier clockNs) {
    context.clockNs = clockNs;
  }

  /** Hands every present and future leadership of this lane to another node. */
  public void beginShutdown() {
    context.shuttingDown = true;
  }

  /** Only the lane's thread may call the result. */
  public RaftReplicaHost getReplicaHost() {
    return replicaHost;
  }

  /** While it is set, leaders defer planned handovers to this lane. Any thread may call this. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /** Finds out whether a replica on this lane stores an outcome of {@code id}. */
  public CompletableFuture<Boolean> checkForOutcome(GroupId id) {
    return clients.checkForOutcome(id);
  }

  /** Returns a recent count of the hosted replicas' outcomes. Any thread may call this. */
  public long getOutcomeCount() {
    return outcomeCount;
  }

  /** Returns a recent status of each hosted replica. Any thread may call this. */
  public List<ShardStatus> getShardStatuses() {
    return shardStatuses;
  }

  @Override
  public void onStandingDelay(long delayNs) {
    context.standingDelayNs = delayNs;
  }

  @Override
  public void onMessage(Address sender, Message message, long nowNs) {
    context.nowNs = nowNs;
    ShardMessage shardMessage = message.asShardMessage();
    if (message instanceof ConsensusMessage) {
      replicaHost.onMessage(sender, message, nowNs);
    } else if (sender.role() == Address.Role.CLIENT) {
      if (message instanceof ClientRequest request) {
        clients.onRequest(sender, request);
      }
    } else if (shardMessage != null) {
      ShardReplica shard = shards.get(shardMessage.shard());
      if (shard != null
          && !context.getPaths().tryHandleMessage(sender, shardMessage)
          && !clients.tryHandleTunnelMessage(sender, shardMessage)) {
        shard.onNodeMessage(sender, shardMessage);
      }
    }
  }

  @Override
  public void onDisconnect(Address peer, long nowNs) {
    context.nowNs = nowNs;
    switch (peer.role()) {
      case CLIENT -> clients.removeClient(peer);
      case COORDINATOR -> replicaHost.onDisconnect(peer, nowNs);
      case VENUE -> {
        context.getPaths().onVenueDisconnect(peer.index());
        shards.values().forEach(shard -> shard.onVenueDisconnect(peer.index()));
      }
    }
  }

  /** Starts the next replication round, which then overlaps the poll's work on the last one. */
  @Override
  public void onInputEnd(long nowNs) {
    context.nowNs = nowNs;
    for (ShardReplica shard : shards.values()) {
      shard.proposeCommands();
    }
    replicaHost.onInputEnd(nowNs);
  }

  @Override
  public long poll(long nowNs) {
    context.nowNs = nowNs;
    // The first call applies what has committed. The second replicates what the leaders propose.
    replicaHost.poll(nowNs);
    if (nowNs >= nextMaintenanceNs) {
      nextMaintenanceNs = nowNs + MAINTENANCE_INTERVAL_NS;
      runMaintenance();
    }
    while (!context.localMessages.isEmpty()) {
      onMessage(context.getSelf(), context.localMessages.remove(), nowNs);
    }
    long deadlineNs = nextMaintenanceNs;
    for (ShardReplica shard : shards.values()) {
      deadlineNs = Math.min(deadlineNs, shard.poll());
    }
    return Math.min(deadlineNs, replicaHost.poll(nowNs));
  }

  private void runMaintenance() {
    clients.closeIdleTunnels();
    for (ShardReplica shard : shards.values()) {
      if (shard.lifecycle.isRemoved()) {
        shard.markArchiveRemoved();
      }
    }
    if (shards.values().removeIf(shard -> shard.lifecycle.isRemoved())) {
      applyPlacement(/* isStarting= */ false);
    }
    List<ShardStatus> statuses = new ArrayList<>();
    long archivedCount = 0;
    for (ShardReplica shard : shards.values()) {
      statuses.add(shard.lifecycle.runMaintenance(isWarmingUp));
      archivedCount += shard.getOutcomeCount();
    }
    outcomeCount = archivedCount;
    statuses.sort(Comparator.comparingInt(ShardStatus::shard));
    shardStatuses = List.copyOf(statuses);
  }

  private void applyPlacement(boolean isStarting) {
    List<ShardPlacement> placements = context.topology.shards();
    for (int index = 0; index < placements.size(); index++) {
      List<Integer> nodes = placements.get(index).nodes();
      ShardReplica shard = shards.get(index);
      if (shard != null) {
        shard.lifecycle.setDesiredNodes(nodes);
      } else if (context.coversShard(index) && needsReplica(index, placements.get(index))) {
        ShardArchive archive = archiveOpener.apply(index);
        if (!isStarting || replicaHost.isRemovedFrom(index)) {
          // Since the shard left this node, a recovery may have put its outcomes in another order.
          archive.deleteContent();
        } else if (archive.isRemoved()) {
          // The tombstone is lost with the log, so this node must not count as a new one.
          archive.deleteContent();
          archive.markJoined();
        }
        openShard(index, archive);
      }
    }
  }

  /** The first election needs the initial nodes, even if the placement has already left them. */
  private boolean needsReplica(int shard, ShardPlacement placement) {
    int node = context.getNode();
    return placement.nodes().contains(node)
        || (placement.initialNodes().contains(node) && !replicaHost.isRemovedFrom(shard));
  }

  private void openShard(int index, ShardArchive archive) {
    archive.clearRemoved();
    shards.put(
        index, new ShardReplica(index, context, replicaHost, archive, clients::broadcastNotice));
  }
}
