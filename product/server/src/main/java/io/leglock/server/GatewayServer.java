package io.leglock.server;

import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.binary.BinaryGateway;
import io.leglock.gateway.fix.FixGateway;
import io.leglock.gateway.fix.FixSettings;
import io.leglock.gateway.http.HttpGateway;
import io.leglock.gateway.stream.BinaryFeedService;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.Server;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.runtime.monitor.NodeInfo;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.runtime.warmup.SocketWarmUp;
import io.leglock.server.warmup.GatewayWarmUp;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.Listener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a gateway process, which shares no garbage collector with the shards. It stores no
 * state: it follows the config under a lease, and forwards its clients' requests to the leaders.
 */
public final class GatewayServer implements Server {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayServer.class);

  private static final String TOKEN_HINT =
      "no node answers a gateway whose service.token is revoked";

  /** More threads write smaller batches to each lane; see journal/gateway-tier.md. */
  private static final int MAX_THREAD_COUNT = 2;

  private final ServerContext context;
  private final ActorHost configHost;
  private final NodeInfo nodeInfo;
  private final FeedHub feedHub;

  /** Null beside a node, which has the only binary port of its name. */
  private final @Nullable BinaryGateway binaryGateway;

  private final IdleWarmUp idleWarmUp;
  private volatile boolean stopping;

  /** Starts polling the nodes for the config. */
  private GatewayServer(ServerContext context) {
    this.context = context;
    ClusterConfig config = context.configStore.getConfig();
    HostSettings settings =
        HostSettings.forOperator(config.listSeeds())
            .withTls(context.directory.findClientTls(config));
    configHost =
        context.addResource(new ActorHost(settings, new Metrics(), ServerRunner::haltProcess));
    feedHub = createFeedHub(context);
    binaryGateway = context.self.isGateway() ? startBinary(context, feedHub) : null;
    idleWarmUp =
        context.addResource(
            new IdleWarmUp(
                () -> SocketWarmUp.openForGateway(context.self.getIndex(), context.tls),
                this::hasTraffic));
    nodeInfo = context.registerServer(this, Map.of());
    context
        .createConfigService(configHost, configHost)
        .startFollower(settings.self(), context.readServiceToken());
    LOG.info("waiting for the config from {}; {}", config.listSeeds(), TOKEN_HINT);
  }

  /** Starts a gateway of the config. It listens at once, so hosts can start in any order. */
  static Server start(ServerContext context) throws IOException {
    GatewayServer server = new GatewayServer(context);
    context.addResource(
        Listener.openForGateway(
            new Endpoint(context.getBindHost(), context.self.port()),
            Objects.requireNonNull(server.binaryGateway).listHosts()));
    GatewayWarmUp.enableForHighLoad(server.idleWarmUp, context.configStore.getConfig());
    server.idleWarmUp.startIfEnabled(() -> true);
    server.openTextPorts(context.self.httpPort(), context.self.fixPort());
    return server;
  }

  private boolean hasTraffic() {
    return stopping || (binaryGateway != null && !binaryGateway.isIdle());
  }

  /**
   * Serves each port that is not 0 with the host and credentials of node {@code name}, until the
   * JVM ends. Such a gateway is not in the config, so it has no Java clients.
   */
  public static void runBesideNode(Path configFile, String name, int httpPort, int fixPort)
      throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.ofConfigFile(configFile);
    ConfigStore configStore = ConfigStore.openForGateway(directory);
    ProcessConfig node = configStore.getConfig().getProcess(name).requireRole("coordinator");
    ServerRunner.installHaltHandlers();
    ServerRunner.limitNameCaching();
    try (ServerContext context =
        new ServerContext(directory, configStore, node, ServerRunner::haltProcess)) {
      GatewayServer server = new GatewayServer(context);
      while (!configStore.hasLease()) {
        Thread.sleep(10);
      }
      server.openTextPorts(httpPort, fixPort);
      Thread.currentThread().join();
    }
  }

  @Override
  public void applyConfig(ClusterConfig config) {
    configHost.updateTopology(config.toTopology());
    if (binaryGateway != null) {
      binaryGateway.applyConfig(config.toTopology(), context.configStore.getPolicy());
    }
  }

  @Override
  public void extendLease(long expiryNs) {
    if (binaryGateway != null) {
      binaryGateway.extendLease(expiryNs);
    }
  }

  @Override
  public Optional<String> findWaitReason() {
    if (stopping) {
      return Optional.of("the gateway is shutting down");
    }
    return findMembershipError()
        .or(() -> context.configStore.findWaitReason().map(reason -> reason + "; " + TOKEN_HINT))
        .or(idleWarmUp::findWaitReason);
  }

  /** A gateway starts with its host's file, which may be older than the committed config. */
  private Optional<String> findMembershipError() {
    ProcessConfig self = context.self;
    if (!self.isGateway()) {
      return Optional.empty();
    }
    List<ProcessConfig> gateways = context.configStore.getConfig().gateways();
    if (self.getIndex() >= gateways.size()) {
      return Optional.of("the committed config has no gateway " + self.name() + ": stop it");
    }
    ProcessConfig committed = gateways.get(self.getIndex());
    if (committed.drained()) {
      return Optional.of("the gateway is drained");
    }
    return committed.getEndpoint().equals(self.getEndpoint())
        ? Optional.empty()
        : Optional.of(
            "the config has the endpoint %s, but the gateway listens on %s: restart it"
                .formatted(committed.getEndpoint(), self.getEndpoint()));
  }

  @Override
  public void prepareShutdown() {
    stopping = true;
    if (binaryGateway != null) {
      binaryGateway.beginShutdown();
      binaryGateway.awaitDrain();
    }
  }

  /** The hub has its own client, so that no submission delays a stream. */
  static FeedHub createFeedHub(ServerContext context) {
    ClusterConfig config = context.configStore.getConfig();
    return FeedHub.createForHeap(
        config.clusterId(),
        config.shards().size(),
        ClusterClients.connectService(context)::sendFeedQuery,
        context.metrics);
  }

  /** Starts one thread for each two cores. */
  static BinaryGateway startBinary(ServerContext context, FeedHub feedHub) {
    int threadCount =
        Math.min(MAX_THREAD_COUNT, (Runtime.getRuntime().availableProcessors() + 1) / 2);
    BinaryGateway gateway =
        new BinaryGateway(
            Stream.generate(context::createGatewayHost).limit(threadCount).toList(),
            context.readServiceToken(),
            context.configStore.getConfig().toTopology(),
            context.configStore.getPolicy(),
            context.metrics);
    gateway.addService(host -> new BinaryFeedService(feedHub, host, host::wakeUp));
    for (int index = 0; index < threadCount; index++) {
      context.monitor.watchTradingThread("binary gateway " + index, gateway.listHosts().get(index));
    }
    return gateway;
  }

  /** Opens the HTTP port last, since {@code cluster up} waits for it. */
  private void openTextPorts(int httpPort, int fixPort) throws IOException {
    if (fixPort != 0) {
      startFix(context, fixPort, feedHub, LocalOutcomes.NONE);
    }
    if (httpPort != 0) {
      HttpSettings settings = context.createHttpSettings(httpPort);
      context.addResource(
          HttpGateway.startCoordinator(
              settings,
              nodeInfo,
              ClusterClients.connectService(context),
              feedHub,
              LocalOutcomes.NONE,
              List::of));
      LOG.info("the HTTP gateway listens on {}", settings.listen());
    }
  }

  /** The gateway has its own client, so that FIX and HTTP share no in-flight limit. */
  static void startFix(
      ServerContext context, int port, FeedHub feedHub, LocalOutcomes localOutcomes)
      throws IOException {
    FixSettings settings =
        new FixSettings(
            new Endpoint(context.getBindHost(), port),
            context.createHttpSettings(port).serverTls(),
            context.configStore,
            localOutcomes,
            FixSettings.DEFAULT_MAX_LIST_AGE);
    context
        .addResource(
            new FixGateway(
                settings, ClusterClients.connectService(context), feedHub, context.metrics))
        .registerThreads(context.monitor::watchThread);
    LOG.info("the FIX gateway listens on {}", settings.listen());
  }
}
