package io.leglock.server;

import io.leglock.gateway.LocalOutcomes;
import io.leglock.gateway.fix.FixGateway;
import io.leglock.gateway.fix.FixSettings;
import io.leglock.gateway.http.HttpGateway;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.control.ConfigStore;
import io.leglock.runtime.http.HttpSettings;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the gateways as a process of their own, which shares no garbage collector with the shards.
 */
public final class GatewayServer {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayServer.class);

  private static final String TOKEN_HINT =
      "no node answers a gateway whose service.token is revoked";

  private GatewayServer() {}

  /**
   * Serves each port that is not 0 with the host and credentials of node {@code name}, until the
   * JVM ends.
   */
  public static void runServer(Path configFile, String name, int httpPort, int fixPort)
      throws IOException, InterruptedException {
    ClusterDirectory directory = ClusterDirectory.ofConfigFile(configFile);
    ConfigStore configStore = ConfigStore.openInMemory(directory);
    ProcessConfig node = configStore.getConfig().getProcess(name).requireRole("coordinator");
    ServerRunner.installHaltHandlers();
    try (ServerContext context =
        new ServerContext(directory, configStore, node, ServerRunner::haltProcess)) {
      followConfig(context);
      if (fixPort != 0) {
        startFix(context, fixPort, LocalOutcomes.NONE);
      }
      if (httpPort != 0) {
        startHttp(context, httpPort);
      }
      Thread.currentThread().join();
    }
  }

  /** Polls the nodes as a client, and returns once the gateway has their tokens. */
  private static void followConfig(ServerContext context) throws InterruptedException {
    ClusterConfig config = context.configStore.getConfig();
    HostSettings settings =
        HostSettings.forClient(config.listSeeds()).withTls(context.directory.findClientTls(config));
    ActorHost host =
        context.addResource(new ActorHost(settings, new Metrics(), ServerRunner::haltProcess));
    context.configStore.setListener(changed -> host.updateTopology(changed.toTopology()));
    context
        .createConfigService(host, host)
        .startFollower(settings.self(), context.readServiceToken());
    LOG.info("waiting for the config from {}; {}", config.listSeeds(), TOKEN_HINT);
    while (!context.configStore.hasLease()) {
      Thread.sleep(10);
    }
  }

  private static void startHttp(ServerContext context, int port) throws IOException {
    HttpSettings settings = context.createHttpSettings(port);
    context.addResource(
        HttpGateway.startCoordinator(
            settings,
            context.createNodeInfo(
                () ->
                    context.configStore.findWaitReason().map(reason -> reason + "; " + TOKEN_HINT),
                Map.of()),
            context.connectClient(),
            LocalOutcomes.NONE,
            List::of));
    LOG.info("the HTTP gateway listens on {}", settings.listen());
  }

  /** The gateway has its own client, so that FIX and HTTP share no in-flight limit. */
  static void startFix(ServerContext context, int port, LocalOutcomes localOutcomes)
      throws IOException {
    FixSettings settings =
        new FixSettings(
            new Endpoint(context.getBindHost(), port),
            context.createHttpSettings(port).serverTls(),
            context.configStore,
            localOutcomes,
            FixSettings.DEFAULT_MAX_LIST_AGE);
    context
        .addResource(new FixGateway(settings, context.connectClient(), context.metrics))
        .registerThreads(context.monitor::watchThread);
    LOG.info("the FIX gateway listens on {}", settings.listen());
  }
}
