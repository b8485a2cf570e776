package io.leglock.cli;

import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.GatewayServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the HTTP and FIX gateways outside the coordinator's JVM. */
@Command(
    name = "gateway",
    description = "Serves HTTP, FIX 4.4 or both in the foreground, beside a coordinator node.")
final class GatewayCommand implements Callable<Integer> {
  @Mixin private ClusterOption cluster = new ClusterOption();

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "The node whose host and credentials to use (default: ${DEFAULT-VALUE}).")
  private String node = "C0";

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serves the HTTP API on this port.")
  private int httpPort;

  @Option(names = "--fix-port", paramLabel = "PORT", description = "Serves FIX on this port.")
  private int fixPort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FieldChecks.requireRange("--http-port", httpPort, 0, ProcessConfig.MAX_PORT);
    FieldChecks.requireRange("--fix-port", fixPort, 0, ProcessConfig.MAX_PORT);
    if (httpPort == 0 && fixPort == 0) {
      throw new IllegalArgumentException(
          "no port is set: expected --http-port, --fix-port or both");
    }
    GatewayServer.runBesideNode(cluster.getDirectory().configFile(), node, httpPort, fixPort);
    return 0;
  }
}
