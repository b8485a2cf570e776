package io.leglock.cli;

import io.leglock.operations.GatewayOperator;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.GatewayServer;
import io.leglock.server.ServerMain;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a gateway process, or changes the gateways of a running cluster. */
@Command(
    name = "gateway",
    description = "Runs one gateway in the foreground, or adds and drains gateways under load.")
final class GatewayCommand implements Callable<Integer> {
  @Option(names = "--config", paramLabel = "FILE", description = "The cluster.yaml file.")
  private @Nullable Path configFile;

  @Option(
      names = "--dir",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:LEGLOCK_DIR}",
      description =
          "Without --config, the directory that holds cluster.yaml (default: $LEGLOCK_DIR).")
  private @Nullable Path root;

  @Option(
      names = {"--name", "--node"},
      paramLabel = "NAME",
      description =
          "A gateway of the config, such as G0. Or a node, with whose host and credentials the"
              + " process serves only the ports below (default: ${DEFAULT-VALUE}).")
  private String name = "C0";

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Beside a node, serves the HTTP API on this port.")
  private int httpPort;

  @Option(
      names = "--fix-port",
      paramLabel = "PORT",
      description = "Beside a node, serves FIX on this port.")
  private int fixPort;

  @Override
  public Integer call() throws IOException, InterruptedException {
    FieldChecks.requireRange("--http-port", httpPort, 0, ProcessConfig.MAX_PORT);
    FieldChecks.requireRange("--fix-port", fixPort, 0, ProcessConfig.MAX_PORT);
    boolean hasPort = httpPort != 0 || fixPort != 0;
    if (ProcessConfig.getRoleOf(name).equals("gateway")) {
      if (hasPort) {
        throw new IllegalArgumentException(
            name + " has its ports in the config: omit --http-port and --fix-port");
      }
      ServerMain.runGateway(getConfigFile(), name);
    } else if (hasPort) {
      GatewayServer.runBesideNode(getConfigFile(), name, httpPort, fixPort);
    } else {
      throw new IllegalArgumentException(
          "no port is set: expected --http-port, --fix-port or both, or a gateway's --name, such as G0");
    }
    return 0;
  }

  @Command(
      name = "add",
      description = "Adds a gateway, prints its name and waits until it is ready.")
  void addGateway(
      @Mixin OperatorOptions options,
      @Mixin NewProcessOptions host,
      @Option(names = "--no-wait", description = "Only write its config and credentials.")
          boolean noWait) {
    ProcessConfig gateway =
        host.registerProcess(options.getDirectory(), options.createOperator()::registerGateway);
    if (!noWait) {
      NewProcessOptions.awaitStart(options, gateway);
      options.createOperator().awaitReady(gateway.name());
      System.err.println(gateway.name() + " is ready.");
    }
  }

  @Command(
      name = "drain",
      description = "Moves the Java clients off a running or dead gateway, and revokes its token.")
  void drainGateway(
      @Mixin OperatorOptions options,
      @Parameters(paramLabel = "GATEWAY", description = "Such as G1.") String gatewayName) {
    new GatewayOperator(options.getDirectory(), options.createConfigClient(), System.err::println)
        .drainGateway(gatewayName);
    System.err.printf(
        "%s is out of service, and its token is revoked. Stop it on its host with: leglock cluster down --only %s%n",
        gatewayName, gatewayName);
  }

  @Command(name = "replace", description = "Adds a gateway, then drains a running or dead one.")
  void replaceGateway(
      @Mixin OperatorOptions options,
      @Mixin NewProcessOptions host,
      @Parameters(paramLabel = "GATEWAY", description = "Such as G1.") String gatewayName) {
    ProcessConfig oldGateway =
        options.getDirectory().readConfig().getProcess(gatewayName).requireRole("gateway");
    addGateway(options, host, /* noWait= */ false);
    drainGateway(options, oldGateway.name());
  }

  private Path getConfigFile() {
    if (configFile != null) {
      return configFile;
    }
    if (root == null) {
      throw new IllegalArgumentException(
          "no config is set: expected --config FILE or --dir DIRECTORY");
    }
    return new ClusterDirectory(root).configFile();
  }
}
