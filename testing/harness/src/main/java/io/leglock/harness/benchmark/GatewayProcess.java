package io.leglock.harness.benchmark;

import io.leglock.operations.ClusterException;
import io.leglock.operations.JvmOptions;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.PortAllocator;
import io.leglock.protocol.cluster.Endpoint;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;

/** A {@code leglock gateway} process beside node C0. */
final class GatewayProcess implements AutoCloseable {
  final Endpoint httpEndpoint;
  final Endpoint fixEndpoint;

  private final Path logFile;
  private final Process process;

  GatewayProcess(CliLauncher launcher, LocalCluster cluster) throws IOException {
    String host = cluster.getConfig().coordinators().get(0).host();
    int firstPort = PortAllocator.findFreePorts(2, Set.of());
    httpEndpoint = new Endpoint(host, firstPort);
    fixEndpoint = new Endpoint(host, firstPort + 1);
    logFile = cluster.getDirectory().getLogFile("gateway");
    process =
        launcher
            .createBuilder(
                JvmOptions.listOptions("gateway"),
                "gateway",
                "--dir=" + cluster.getDirectory().root(),
                "--http-port=" + httpEndpoint.port(),
                "--fix-port=" + fixEndpoint.port())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
  }

  long getPid() {
    return process.pid();
  }

  /** Waits for the HTTP port, which the process binds last. */
  void awaitListening() {
    Polling.waitUntilClear(
        Duration.ofMinutes(2),
        () -> {
          if (!process.isAlive()) {
            throw new ClusterException(
                "the gateway exited with code " + process.exitValue() + ": see " + logFile);
          }
          try {
            new Socket(httpEndpoint.host(), httpEndpoint.port()).close();
            return null;
          } catch (IOException e) {
            return "the gateway does not listen on " + httpEndpoint + ": " + e;
          }
        });
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
