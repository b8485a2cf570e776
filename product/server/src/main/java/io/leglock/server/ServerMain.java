package io.leglock.server;

import io.leglock.runtime.ServerRunner;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.server.warmup.CoordinatorWarmUp;
import io.leglock.server.warmup.GatewayWarmUp;
import java.nio.file.Path;

/** Runs one coordinator node or gateway as the JVM's only job. */
public final class ServerMain {
  private ServerMain() {}

  /** Takes the config file and the process name. */
  public static void main(String[] arguments) {
    if (ProcessConfig.getRoleOf(arguments[1]).equals("gateway")) {
      runGateway(Path.of(arguments[0]), arguments[1]);
    } else {
      runServer(Path.of(arguments[0]), arguments[1]);
    }
  }

  /** Returns after a signal has stopped the node. A failure halts the JVM. */
  public static void runServer(Path configFile, String name) {
    CoordinatorWarmUp.preloadClasses();
    ServerRunner.runServer(
        configFile,
        name,
        "coordinator",
        CoordinatorWarmUp::warmUpCoordinator,
        CoordinatorServer::start);
  }

  /** Like {@link #runServer}, for a gateway. */
  public static void runGateway(Path configFile, String name) {
    CoordinatorWarmUp.preloadClasses();
    ServerRunner.runServer(
        configFile, name, "gateway", GatewayWarmUp::warmUpGateway, GatewayServer::start);
  }
}
