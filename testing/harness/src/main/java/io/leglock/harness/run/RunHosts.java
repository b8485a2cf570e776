package io.leglock.harness.run;

import io.leglock.checker.remote.Credentials;
import io.leglock.harness.audit.AuditCredentials;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Host;
import io.leglock.operations.HostList;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Provisioner;
import io.leglock.protocol.validation.FieldChecks;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The machines of a run, as one of them sees it.
 *
 * @param index the position of this machine in {@code hosts}. The first writes the report.
 * @param credentials a cluster directory of which every host has a copy, or null on one machine
 * @param hostTimeout for how long a host may send no heartbeat
 */
public record RunHosts(
    List<Host> hosts,
    int index,
    int basePort,
    @Nullable ClusterDirectory credentials,
    Duration hostTimeout) {
  static final RunHosts ONE_MACHINE =
      new RunHosts(List.of(Host.LOOPBACK), 0, 0, null, Duration.ZERO);

  /** What listens on the ports from {@code basePort}. */
  enum Port {
    BARRIERS(0),
    CLOCK(1),
    CHECKER(2),
    FIRST_PROCESS(3);

    private final int offset;

    Port(int offset) {
      this.offset = offset;
    }
  }

  public static RunHosts readFile(
      Path file,
      String hostName,
      int basePort,
      ClusterDirectory credentials,
      int hostTimeoutSeconds)
      throws IOException {
    FieldChecks.requireRange("host timeout", hostTimeoutSeconds, 1, 3_600);
    FieldChecks.requireRange(
        "base port", basePort, 1, ProcessConfig.MAX_PORT - Port.values().length);
    List<Host> hosts = HostList.readFile(file);
    int index = hosts.stream().map(Host::name).toList().indexOf(hostName.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException("host \"" + hostName + "\" is not in " + file);
    }
    if (!Files.exists(credentials.getCaKeyFile(/* isCoordinator= */ false))) {
      throw new IllegalArgumentException(
          credentials.root() + " has no CA keys: create it with `leglock cluster init --tls`");
    }
    return new RunHosts(
        hosts, index, basePort, credentials, Duration.ofSeconds(hostTimeoutSeconds));
  }

  String getName() {
    return hosts.get(index).name();
  }

  List<String> listNames() {
    return hosts.stream().map(Host::name).toList();
  }

  /** Returns the hosts that offer the load: the clients and operators, or else the first host. */
  List<String> listGenerators() {
    List<String> names =
        hosts.stream()
            .filter(
                host ->
                    host.roles().contains(Host.Role.CLIENT)
                        || host.roles().contains(Host.Role.OPERATOR))
            .map(Host::name)
            .toList();
    return names.isEmpty() ? listNames().subList(0, 1) : names;
  }

  /** Returns the names of those {@code processes} that run on this machine. */
  List<String> selectLocalNames(List<ProcessConfig> processes) {
    return processes.stream()
        .filter(process -> process.host().equals(getName()))
        .map(ProcessConfig::name)
        .toList();
  }

  /** Returns the address to connect to, or for this machine the address to listen on. */
  InetSocketAddress getAddress(int hostIndex, Port port) {
    String name = hosts.get(hostIndex).name();
    return hostIndex == index && !ProcessConfig.isLoopback(name)
        ? new InetSocketAddress(basePort + port.offset)
        : new InetSocketAddress(name, basePort + port.offset);
  }

  Credentials readCredentials(boolean isListener) throws IOException {
    return AuditCredentials.readCredentials(Objects.requireNonNull(credentials), null, isListener);
  }

  LocalCluster createCluster(Path root, ClusterSpec spec) throws IOException {
    if (credentials == null) {
      return LocalCluster.create(root, spec);
    }
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionOwnHost(
        directory,
        spec.useHostLayout(),
        hosts,
        basePort + Port.FIRST_PROCESS.offset,
        getName(),
        credentials);
    return LocalCluster.open(directory);
  }
}
