package io.leglock.cli;

import io.leglock.operations.ClassArchive;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.ConfigClient;
import io.leglock.operations.CpuAffinity;
import io.leglock.operations.Host;
import io.leglock.operations.HostBundles;
import io.leglock.operations.HostList;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.MovedCertificates;
import io.leglock.operations.Provisioner;
import io.leglock.operations.UpgradeFinalizer;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ProcessConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates, starts, inspects and stops a cluster. */
@Command(
    name = "cluster",
    description = "Creates, starts, inspects and stops a cluster.",
    subcommands = {WaiveCommand.class, ResumeCommand.class})
final class ClusterCommand {

  @Command(
      name = "init",
      description = "Writes the config and credentials of a cluster on many hosts.")
  void initializeCluster(
      @Mixin ClusterOption cluster,
      @Mixin ClusterSizeOptions size,
      @Option(
              names = "--hosts",
              required = true,
              paramLabel = "FILE",
              description = "One line per host: HOST [ROLE...] [zone=ZONE] [venues=COUNT].")
          Path hostFile,
      @Option(
              names = "--base-port",
              defaultValue = "7400",
              paramLabel = "PORT",
              description = "The first port on each host (default: ${DEFAULT-VALUE}).")
          int basePort)
      throws IOException {
    List<Host> hosts = HostList.readFile(hostFile);
    int hostCount = countHosts(hosts, Host.Role.COORDINATOR);
    ClusterSpec spec =
        size.createSpecForHosts(
            hostCount, countHosts(hosts, Host.Role.SPARE), countHosts(hosts, Host.Role.GATEWAY));
    ClusterDirectory directory = cluster.getDirectory();
    ClusterConfig config = Provisioner.provisionHosts(directory, spec, hosts, basePort);
    hosts.forEach(host -> HostBundles.writeBundle(directory, config, host));
    if (hostCount < config.shards().get(0).nodes().size()) {
      System.err.println(
          "Warning: with " + hostCount + " coordinator hosts, replicas of a shard share a host.");
    }
    System.err.printf(
        "Wrote %s.%nCopy %s to each HOST, and there run: leglock cluster up --dir COPY --host HOST%n",
        describeSize(config), HostBundles.getBundlePath(directory, "HOST"));
  }

  @Command(
      name = "up",
      description =
          "Starts the processes that are down. Creates a loopback cluster if there is none.")
  void startCluster(
      @Mixin ClusterOption option,
      @Mixin ClusterSizeOptions size,
      @Mixin ProcessSelection selection)
      throws InterruptedException {
    // A cluster that this command creates cannot know the token in LEGLOCK_TOKEN.
    ClusterDirectory directory = option.getDirectory().withCallerToken(null);
    boolean isNewCluster = !directory.hasConfig() && selection.selectsAll();
    if (isNewCluster) {
      Provisioner.provisionLocal(directory, size.createLocalSpec());
    }
    try (LocalCluster cluster = openForStart(directory)) {
      ClusterConfig config = cluster.getConfig();
      size.requireMatch(config, isNewCluster);
      if (selection.selectsAll()) {
        startAllProcesses(cluster);
      } else {
        List<String> names = selection.selectNames(config, cluster::isNeeded);
        boolean isFirstStart =
            config.listProcesses().stream()
                .map(directory::getDataDirectory)
                .noneMatch(Files::exists);
        if (!selection.hasHost()) {
          cluster.requireOwnHost(names);
        }
        cluster.requireNoForeignProcess(names);
        names.forEach(cluster::start);
        cluster.awaitListening(names);
        System.err.println("Listening: " + String.join(", ", names));
        if (isFirstStart) {
          // A restart needs the archive, but has no CPU time to spare for creating it.
          ClassArchive.createIfMissing();
        }
      }
    }
  }

  @Command(
      name = "status",
      description =
          "Shows each process and shard, and why any is waiting. Exits with 1 if not healthy.")
  int printStatus(
      @Mixin OperatorOptions options,
      @Option(names = "--json", description = "Print JSON.") boolean json,
      @Option(
              names = "--wait",
              description = "First wait until all processes and shards are ready.")
          boolean waitsForHealth)
      throws IOException {
    try (LocalCluster cluster = LocalCluster.openDetached(options.getDirectory())) {
      ClusterStatus status =
          waitsForHealth
              ? ClusterStatus.waitUntilReady(cluster, options.getTimeout())
              : ClusterStatus.fetchStatus(cluster);
      System.out.println(json ? status.formatJson() : status.formatText());
      return status.healthy() ? 0 : 1;
    }
  }

  @Command(name = "down", description = "Stops the processes on this machine and keeps their data.")
  void stopCluster(@Mixin ClusterOption option, @Mixin ProcessSelection selection) {
    try (LocalCluster cluster = LocalCluster.openDetached(option.getDirectory())) {
      List<String> names =
          selection.selectNames(cluster.getConfig(), process -> cluster.isRunning(process.name()));
      cluster.stopAll(names);
      System.err.println("Stopped " + names.size() + " processes.");
    }
  }

  @Command(
      name = "restart",
      description = "Restarts this machine's nodes and gateways one at a time, without an outage.")
  void restartCluster(@Mixin OperatorOptions options, @Mixin ProcessSelection selection) {
    try (LocalCluster cluster = openForStart(options.getDirectory())) {
      List<String> names =
          selection.selectNames(
              cluster.getConfig(),
              process -> !process.isVenue() && cluster.isRunning(process.name()));
      options.createOperator().restartProcesses(cluster, names);
      System.err.println("Restarted " + names.size() + " processes.");
    }
  }

  @Command(name = "apply", description = "Commits an edited cluster.yaml as the next revision.")
  void applyConfig(
      @Mixin OperatorOptions options,
      @Parameters(
              arity = "0..1",
              paramLabel = "FILE",
              description = "An edited copy (default: the directory's cluster.yaml).")
          @Nullable Path file)
      throws IOException {
    ClusterDirectory directory = options.getDirectory();
    options.createConfigClient().applyFile(file == null ? directory.configFile() : file);
    for (ProcessConfig process :
        MovedCertificates.reissueCertificates(directory, directory.readConfigOrFallback())) {
      System.err.printf(
          "%s has a certificate for its new host: copy %s there before it starts.%n",
          process.name(), HostBundles.getBundlePath(directory, process.host()));
    }
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Raises clusterVersion once every node and gateway runs this release. It ends the option to roll back.")
  void finalizeUpgrade(@Mixin OperatorOptions options) {
    UpgradeFinalizer.finalizeUpgrade(
        options.getDirectory(), options.createConfigClient(), System.err::println);
  }

  @Command(name = "pull", description = "Replaces cluster.yaml with the cluster's current config.")
  void pullConfig(@Mixin OperatorOptions options) {
    ClusterConfig config = options.createConfigClient().fetchConfig();
    options.getDirectory().writeConfig(config);
    System.err.println("Wrote config revision " + config.revision() + ".");
  }

  @Command(
      name = "history",
      description = "Prints who changed the config or a kill switch, when, and how.")
  void printHistory(@Mixin OperatorOptions options) {
    ClusterHistory.printChanges(options);
  }

  @Command(
      name = "renew",
      description =
          "Renews the CAs and certificates, issues missing credentials and rewrites the hosts' directories.")
  void renewCertificates(@Mixin ClusterOption cluster) throws IOException {
    ClusterDirectory directory = cluster.getDirectory();
    new ConfigClient(directory, Duration.ZERO, System.err::println).tryUpdateFiles();
    ClusterConfig config = directory.readConfig();
    if (!Provisioner.issueMissingCredentials(directory, config) && config.usesTls()) {
      Provisioner.renewCertificates(directory, config);
    }
    HostBundles.rewriteBundles(directory, config);
    System.err.printf(
        "Copy %s to each HOST. Its processes load renewed certificates while they run.%n",
        HostBundles.getBundlePath(directory, "HOST"));
  }

  /** Throws if {@code cluster.yaml} is invalid, since no process would start with it. */
  private static LocalCluster openForStart(ClusterDirectory directory) {
    directory.readConfig();
    return LocalCluster.openDetached(directory);
  }

  private static void startAllProcesses(LocalCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    if (!config.isLoopback()) {
      throw new IllegalArgumentException(
          "--host is missing: the cluster has hosts other than loopback");
    }
    if (Provisioner.issueMissingCredentials(cluster.getDirectory(), config)) {
      System.err.println(
          "Replaced " + cluster.getDirectory().getCaFile() + ": clients need the new file.");
    }
    System.err.println("Starting " + describeSize(config) + ".");
    CpuAffinity.avoidDiskInterrupts(cluster.getDirectory().root());
    cluster.startAll();
    ProcessConfig node =
        config.coordinators().stream()
            .filter(process -> !process.drained())
            .findFirst()
            .orElseThrow();
    System.err.printf(
        "Ready. The HTTP API and the operator page are at %s%nThe admin token is in %s%n",
        config.getHttpUrl(node), cluster.getDirectory().getAdminTokenFile());
  }

  private static int countHosts(List<Host> hosts, Host.Role role) {
    return (int) hosts.stream().filter(host -> host.roles().contains(role)).count();
  }

  private static String describeSize(ClusterConfig config) {
    int spareCount = config.listSpares().size();
    int gatewayCount = config.toTopology().gateways().size();
    return "%d coordinator nodes, %s%s%d shards and %d venues"
        .formatted(
            config.listSeeds().size() - spareCount,
            spareCount == 0 ? "" : spareCount + " spares, ",
            gatewayCount == 0 ? "" : gatewayCount + " gateways, ",
            config.shards().size(),
            config.venues().size());
  }
}
