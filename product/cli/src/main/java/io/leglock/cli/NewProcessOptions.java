package io.leglock.cli;

import io.leglock.operations.Host;
import io.leglock.operations.HostBundles;
import io.leglock.operations.LocalCluster;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a node or a gateway that joins a running cluster runs. */
final class NewProcessOptions {
  @Option(
      names = "--host",
      paramLabel = "HOST",
      description =
          "The new process's host (default: ${DEFAULT-VALUE}, where this command starts it).")
  private String hostName = Host.LOOPBACK.name();

  @Option(names = "--zone", paramLabel = "ZONE", description = "The host's zone.")
  private @Nullable String zone;

  /** Prints the name that {@code registrar} assigns, and writes the bundle of a remote host. */
  ProcessConfig registerProcess(
      ClusterDirectory directory, Function<Host, ProcessConfig> registrar) {
    Host host = new Host(hostName, zone);
    ProcessConfig process = registrar.apply(host);
    System.out.println(process.name());
    if (!isLocal(process)) {
      HostBundles.writeBundle(directory, directory.readConfig(), host);
      System.err.printf(
          "Copy %s to its host, and there run: leglock cluster up --dir COPY --host %s%n",
          HostBundles.getBundlePath(directory, host.name()), host.name());
    }
    return process;
  }

  /** Starts {@code process} if it is local, and waits until it listens. */
  static void awaitStart(OperatorOptions options, ProcessConfig process) {
    if (isLocal(process)) {
      try (LocalCluster cluster = LocalCluster.openDetached(options.getDirectory())) {
        cluster.start(process.name());
        cluster.awaitListening(List.of(process.name()));
      }
    } else {
      options.createOperator().awaitListening(process.name());
    }
  }

  private static boolean isLocal(ProcessConfig process) {
    return process.host().equals(Host.LOOPBACK.name());
  }
}
