package io.leglock.server;

import io.leglock.client.LeglockClient;
import io.leglock.configlog.ConfigNodeService;
import io.leglock.configlog.NodeShards;
import io.leglock.consensus.ConsensusSettings;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.coordinator.leader.LeaderMetrics;
import io.leglock.gateway.binary.BinaryGateway;
import io.leglock.gateway.http.HttpGateway;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.GroupId;
import io.leglock.runtime.Server;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.server.warmup.FollowerWarmUp;
import io.leglock.server.warmup.GatewayWarmUp;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.log.FileLog;
import io.leglock.transport.ActorHost;
import io.leglock.transport.VenueSockets;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Assembles a coordinator node: its lanes and their logs, the outcome archive and the gateways. */
final class CoordinatorServer implements Server, NodeShards {
  private static final long HANDOVER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);
  private static final long HANDOVER_POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Keeps a stop within the 10 s after which {@code cluster down} kills the process. */
  private static final int MAX_DRAIN_MS = 6_000;

  private static final long LOOKUP_TIMEOUT_MS = 1_000;

  private final ServerContext context;
  private final int node;
  private final String serviceToken;

  /** The counts of shards and lanes never change. */
  private final Topology initialTopology;

  private final List<ServerContext.HostedActor<CoordinatorLane>> lanes = new ArrayList<>();

  private final ReplicaHosts replicaHosts = new ReplicaHosts();
  private final FeedHub feedHub;
  private final BinaryGateway gateway;
  private final IdleWarmUp idleWarmUp;
  private volatile boolean stopping;

  /** How many outcomes the replicas had when all could first serve, or -1 before that. */
  private volatile long idleOutcomeCount = -1;

  private CoordinatorServer(ServerContext context) throws IOException {
    this.context = context;
    node = context.self.getIndex();
    serviceToken = context.readServiceToken();
    ClusterConfig config = context.configStore.getConfig();
    initialTopology = config.toTopology();
    idleWarmUp =
        context.addResource(
            new IdleWarmUp(Address.ofCoordinator(node, 0), context.tls, this::hasTraffic));
    context.monitor.watchSchedules(context.configStore::getConfig, context.configStore::getPolicy);
    context.openRecoveryMarkers();
    ArchiveStore store = context.openArchiveStore();
    store.reportRunCount(context.metrics.getGauge("max_index_runs"));
    List<ActorHost> hosts =
        IntStream.range(0, config.laneCount())
            .mapToObj(lane -> context.createHost(Address.ofCoordinator(node, lane)))
            .toList();
    feedHub = GatewayServer.createFeedHub(context);
    gateway = GatewayServer.startBinary(context, feedHub);
    hosts.forEach(host -> host.setClientHosts(gateway.listHosts()));
    context.addResource(new VenueSockets(hosts, context.listStandbyVenues())).start();
    for (int lane = 0; lane < config.laneCount(); lane++) {
      // A shard that leaves this node and returns gets the archive that is still open.
      Map<Integer, ShardArchive> archives = new HashMap<>();
      ActorHost host = hosts.get(lane);
      Address address = Address.ofCoordinator(node, lane);
      FileLog log = context.openLog("log-" + lane, host);
      lanes.add(
          ServerContext.HostedActor.start(
              host,
              nowNs -> {
                CoordinatorLane actor =
                    new CoordinatorLane(
                        address,
                        initialTopology,
                        context.configStore.getPolicy(),
                        new ShardSettings(
                            config.lockTtlMs(),
                            ConsensusSettings.createForHeap(
                                Runtime.getRuntime().maxMemory(), config.laneCount())),
                        host,
                        log,
                        shard ->
                            archives.computeIfAbsent(
                                shard,
                                unused -> store.openArchive(shard).setSyncListener(host::wakeUp)),
                        ServerContext.createRandom(),
                        context.metrics,
                        System::currentTimeMillis,
                        nowNs);
                actor.setPolicyExpiry(0);
                actor.setClock(ActorHost::getNowNs);
                actor.setFormerNodes(() -> context.configStore.getTransition().formerNodes());
                return actor;
              }));
    }
  }

  static Server start(ServerContext context) throws IOException {
    CoordinatorServer server = new CoordinatorServer(context);
    ActorHost socketHost = server.lanes.get(0).host();
    ActorHost configHost = socketHost.createSibling("config");
    ConfigNodeService configService =
        ConfigNodeService.start(
            context.createConfigService(socketHost, configHost),
            server.node,
            context.openLog("config-log", configHost),
            server,
            context.metrics);
    server.runOnLanes(lane -> lane.setConfigReadListener(configService::queueShardRead));
    server.lanes.forEach(
        lane ->
            server.replicaHosts.addHost(
                lane.host(), lane.actor().getReplicaHost(), shard -> "shard " + shard));
    server.replicaHosts.addHost(
        configHost, configService.getReplicaHost(), generation -> "the config log");
    LeglockClient client = ClusterClients.connectService(context);
    if (context.self.fixPort() != 0) {
      GatewayServer.startFix(
          context, context.self.fixPort(), server.feedHub, server::mayHaveOutcome);
    }
    context.addResource(
        HttpGateway.startCoordinator(
            context.createHttpSettings(context.self.httpPort()),
            server.addResumeRoute(context.registerServer(server, configService.listRoutes())),
            client,
            server.feedHub,
            server::mayHaveOutcome,
            server::listShardStatuses));

    context.addResource(
        FollowerWarmUp.start(server.lanes.stream().map(ServerContext.HostedActor::actor).toList()));
    server.startIdleWarmUp();
    return server;
  }

  /**
   * The route takes the last known admin tokens, since the stall that it ends withholds the lease.
   */
  private NodeInfo addResumeRoute(NodeInfo info) {
    Map<String, NodeInfo.AdminHandler> routes = new HashMap<>(info.adminRoutes());
    routes.put(
        ResumeRequest.PATH,
        (token, body) -> {
          Grant grant = context.configStore.getPolicy().findGrant(token);
          if (grant == null) {
            throw new IllegalArgumentException("the token has been revoked");
          }
          return replicaHosts.resumeReplicas(grant.name(), body);
        });
    return context.createNodeInfo(this::findWaitReason, routes);
  }

  private void startIdleWarmUp() {
    GatewayWarmUp.enableForHighLoad(idleWarmUp, context.configStore.getConfig());
    idleWarmUp.startIfEnabled(
        () -> {
          if (findServingError().isEmpty()) {
            idleOutcomeCount = countOutcomes();
          }
          return idleOutcomeCount >= 0;
        });
  }

  private boolean hasTraffic() {
    return stopping || (idleOutcomeCount >= 0 && countOutcomes() > idleOutcomeCount);
  }

  private long countOutcomes() {
    return lanes.stream().mapToLong(lane -> lane.actor().getOutcomeCount()).sum();
  }

  @Override
  public Optional<String> findWaitReason() {
    return findServingError().or(idleWarmUp::findWaitReason);
  }

  private Optional<String> findServingError() {
    if (stopping) {
      return Optional.of("the node is shutting down");
    }
    Optional<String> configReason = context.configStore.findStopReason();
    if (configReason.isPresent()) {
      return configReason;
    }
    Map<Integer, ShardStatus> statuses = new HashMap<>();
    for (ShardStatus status : listShardStatuses()) {
      if (status.stop() != null) {
        return Optional.of(status.stop().describeShard(status.shard()));
      }
      statuses.put(status.shard(), status);
    }
    List<ShardConfig> shards = context.configStore.getConfig().shards();
    for (int shard = 0; shard < shards.size(); shard++) {
      if (shards.get(shard).nodes().contains(context.self.name())) {
        ShardStatus status = statuses.get(shard);
        String reason = status == null ? "the replica is opening" : status.waitReason();
        if (reason != null) {
          return Optional.of("shard " + shard + ": " + reason);
        }
      }
    }
    return context.configStore.findWaitReason().or(this::findTokenError);
  }

  private Optional<String> findTokenError() {
    if (context.configStore.getConfig().getProcess(context.self.name()).drained()) {
      return Optional.of("HTTP and FIX cannot trade, because the node is drained");
    }
    return context.configStore.getPolicy().isAdmin(serviceToken)
        ? Optional.empty()
        : Optional.of(
            "HTTP and FIX cannot trade, because service.token is revoked or unknown: copy the current hosts/HOST to this host, and restart the node");
  }

  @Override
  public void applyConfig(ClusterConfig config) {
    LeaderMetrics.registerSeries(context.metrics, config.venues().size());
    Topology topology = config.toTopology();
    AccessPolicy policy = context.configStore.getPolicy();
    gateway.applyConfig(topology, policy);
    for (ServerContext.HostedActor<CoordinatorLane> lane : lanes) {
      lane.runOnActor(
          actor -> {
            lane.host().updateTopology(topology);
            actor.updateConfiguration(topology, policy);
          });
    }
  }

  @Override
  public void extendLease(long expiryNs) {
    runOnLanes(lane -> lane.setPolicyExpiry(expiryNs));
    gateway.extendLease(expiryNs);
  }

  @Override
  public void prepareShutdown() {
    stopping = true;
    gateway.beginShutdown();
    runOnLanes(CoordinatorLane::beginShutdown);
    // The successor may need this node's vote, so stepping down is not enough.
    Set<Integer> pendingShards = new HashSet<>();
    long startNs = System.nanoTime();
    int maxDrainMs = Math.min(context.configStore.getConfig().computeMaxLockTtlMs(), MAX_DRAIN_MS);
    long drainEndNs = startNs + TimeUnit.MILLISECONDS.toNanos(maxDrainMs);
    long lastDrainingNs = startNs;
    Map<Integer, Integer> firstTermsByShard = new HashMap<>();
    do {
      LockSupport.parkNanos(HANDOVER_POLL_INTERVAL_NS);
      for (ShardStatus status : listShardStatuses()) {
        if (status.leaderNode() == node
            && status.votingNodes().size() > 1
            && status.stop() == null) {
          pendingShards.add(status.shard());
          // In a stop of all nodes, a leadership that returns must not prolong the wait.
          if (firstTermsByShard.computeIfAbsent(status.shard(), shard -> status.term())
              == status.term()) {
            lastDrainingNs = Math.min(System.nanoTime(), drainEndNs);
          }
        } else if (status.leaderNode() >= 0) {
          pendingShards.remove(status.shard());
        }
      }
    } while (!pendingShards.isEmpty() && System.nanoTime() - lastDrainingNs < HANDOVER_TIMEOUT_NS);
    gateway.awaitDrain();
    replicaHosts.stopReplicas();
  }

  private CompletableFuture<Boolean> mayHaveOutcome(GroupId id) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    int lane = initialTopology.getLane(id.computeShard(initialTopology.shards().size()));
    lanes
        .get(lane)
        .runOnActor(
            actor -> {
              var unused = actor.checkForOutcome(id).thenAccept(result::complete);
            });
    return result.completeOnTimeout(true, LOOKUP_TIMEOUT_MS, TimeUnit.MILLISECONDS);
  }

  private void runOnLanes(Consumer<CoordinatorLane> action) {
    lanes.forEach(lane -> lane.runOnActor(action));
  }

  @Override
  public void proposeConfig(int shard, LoggedConfig config) {
    lanes.get(initialTopology.getLane(shard)).runOnActor(lane -> lane.proposeConfig(shard, config));
  }

  @Override
  public void confirmPlacement() {
    runOnLanes(CoordinatorLane::confirmPlacement);
  }

  @Override
  public void bootstrapEmptyShards() {
    runOnLanes(CoordinatorLane::bootstrapEmptyShards);
  }

  @Override
  public List<ShardStatus> listShardStatuses() {
    return lanes.stream()
        .flatMap(lane -> lane.actor().getShardStatuses().stream())
        .sorted(Comparator.comparingInt(ShardStatus::shard))
        .toList();
  }
}
