package io.leglock.operations;

import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes a gateway of a running cluster out of service. Each step can be repeated. */
public final class GatewayOperator {
  /** A client that is paused or cut off must not delay a revocation for long. */
  private static final Duration CLIENT_MOVE_TIMEOUT = Duration.ofSeconds(10);

  private final ClusterDirectory directory;
  private final ConfigClient configClient;
  private final Consumer<String> progress;

  public GatewayOperator(
      ClusterDirectory directory, ConfigClient configClient, Consumer<String> progress) {
    this.directory = directory;
    this.configClient = configClient;
    this.progress = progress;
  }

  /**
   * Moves the Java clients off a running or dead gateway, and then revokes its token. It takes two
   * revisions, because only a gateway with a valid token learns of the first and tells its clients.
   */
  public void drainGateway(String name) {
    ClusterConfig config = configClient.fetchConfig();
    ProcessConfig gateway = config.getProcess(name).requireRole("gateway");
    if (!gateway.drained()) {
      config = configClient.changeConfig(current -> markDrained(current, gateway.getIndex()));
    }
    AdminClient admin = new AdminClient(directory, config);
    try {
      Polling.waitUntilClear(
          CLIENT_MOVE_TIMEOUT, () -> describeClients(admin, gateway.name()), progress);
    } catch (ClusterException e) {
      progress.accept("Warning: " + e.getMessage() + ". They fail over once its token is revoked.");
    }
    configClient.changeConfig(current -> Tokens.revokeServiceTokens(current, List.of(gateway)));
  }

  private static ClusterConfig markDrained(ClusterConfig config, int index) {
    List<ProcessConfig> gateways = new ArrayList<>(config.gateways());
    gateways.set(index, gateways.get(index).markDrained());
    return config.withGateways(gateways);
  }

  /** Returns null if the gateway has no Java client, or does not answer. */
  private static @Nullable String describeClients(AdminClient admin, String name) {
    try {
      long clientCount =
          admin
              .fetchMetrics(name)
              .getOrDefault("leglock_gateway_client_connections", 0.0)
              .longValue();
      return clientCount == 0 ? null : name + " still has " + clientCount + " Java clients";
    } catch (IOException e) {
      return null;
    }
  }
}
