package io.leglock.server;

import io.leglock.client.ClientSettings;
import io.leglock.client.LeglockClient;
import io.leglock.runtime.ServerContext;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.transport.HostSettings;

/** Creates clients from the files of a cluster directory. No method waits for a connection. */
public final class ClusterClients {
  private ClusterClients() {}

  public static LeglockClient connectClient(
      ClusterDirectory directory, ClusterConfig config, String token) {
    return LeglockClient.connect(
        config.listSeeds(), ClientSettings.of(token), directory.findClientTls(config));
  }

  /** Like {@link #connectClient}, for an admin's or a gateway's token. It needs no gateway. */
  public static LeglockClient connectToShards(
      ClusterDirectory directory, ClusterConfig config, String token) {
    return LeglockClient.connectToShards(
        HostSettings.forOperator(config.listSeeds()).withTls(directory.findClientTls(config)),
        ClientSettings.of(token));
  }

  /** Returns a client with the service token of {@code context}, which watches and closes it. */
  static LeglockClient connectService(ServerContext context) {
    LeglockClient client =
        context.addResource(
            connectToShards(
                context.directory, context.configStore.getConfig(), context.readServiceToken()));
    context.monitor.watchThread(context.createClientName(), client::runProbe);
    return client;
  }
}
