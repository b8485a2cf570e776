package io.leglock.configlog;

import io.leglock.consensus.raft.RaftReplicaHost;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.replication.ConfigService;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.storage.log.DurableLog;
import io.leglock.transport.ActorHost;
import java.time.InstantSource;
import java.util.Map;

/** Runs a {@link ConfigNode} on the thread of a {@link ConfigService}. */
public final class ConfigNodeService {
  private final ConfigService service;
  private final ConfigNode node;
  private final ConfigRoutes routes;

  private ConfigNodeService(ConfigService service, ConfigNode node, ConfigRoutes routes) {
    this.service = service;
    this.node = node;
    this.routes = routes;
  }

  /** Starts {@code service} with the follower and the log of coordinator {@code nodeIndex}. */
  public static ConfigNodeService start(
      ConfigService service, int nodeIndex, DurableLog log, NodeShards shards, Metrics metrics) {
    ConfigNode node =
        service.startServer(
            Address.ofCoordinator(nodeIndex, 0),
            (actor, nowNs) ->
                ConfigNode.addToActor(actor, shards, log, metrics, InstantSource.system(), nowNs));
    return new ConfigNodeService(
        service,
        node,
        new ConfigRoutes(service.getStore(), node.log, shards, service.getExecutor()));
  }

  /** Returns the HTTP handlers by path. */
  public Map<String, NodeInfo.AdminHandler> listRoutes() {
    return routes.listHandlers();
  }

  /** Returns the config log's replicas. Only the actor's thread may call them. */
  public RaftReplicaHost getReplicaHost() {
    return node.getReplicaHost();
  }

  /** Passes a lane's {@code read} to the node. Any thread may call this. */
  public void queueShardRead(ConfigRead read) {
    service.queueTask(() -> node.onShardRead(read, ActorHost.getNowNs()));
  }
}
