package io.leglock.operations;

import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Manifest;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.TokenConfig;
import io.leglock.runtime.config.VenueConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.RecordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes the config and the credentials of a new cluster. */
public final class Provisioner {
  private Provisioner() {}

  /** Provisions a cluster on free loopback ports. */
  public static ClusterConfig provisionLocal(ClusterDirectory directory, ClusterSpec spec) {
    int portCount =
        (spec.nodeCount + spec.spareCount) * (spec.getLaneCount() + 2)
            + spec.venueCount * 2
            + spec.gatewayCount * 3;
    return provisionHosts(
        directory, spec, List.of(Host.LOOPBACK), PortAllocator.findFreePorts(portCount, Set.of()));
  }

  /** Provisions a cluster on {@code hosts}, each of which uses ports from {@code basePort} up. */
  public static ClusterConfig provisionHosts(
      ClusterDirectory directory, ClusterSpec spec, List<Host> hosts, int basePort) {
    for (Path path : List.of(directory.configFile(), directory.root().resolve("data"))) {
      if (Files.exists(path)) {
        throw new IllegalArgumentException(
            path + " already exists: a new cluster needs a new directory");
      }
    }
    PortAllocator ports = new PortAllocator(basePort);
    List<ProcessConfig> nodes = new ArrayList<>();
    for (Host host : assignEvenly(hosts, Host.Role.COORDINATOR, spec.nodeCount)) {
      String name = NameFormat.COORDINATOR.format(nodes.size());
      nodes.add(createServer(name, host, ports, spec.getLaneCount(), spec.fix));
    }
    for (Host host : assignEvenly(hosts, selectRole(hosts, Host.Role.SPARE), spec.spareCount)) {
      String name = NameFormat.COORDINATOR.format(nodes.size());
      nodes.add(createServer(name, host, ports, spec.getLaneCount(), spec.fix).withSpare(true));
    }
    List<ProcessConfig> venues = new ArrayList<>();
    for (Host host : assignVenues(hosts, spec.venueCount)) {
      venues.add(createVenue(venues.size(), host, ports, spec.getVenueConfig(venues.size())));
    }
    List<ProcessConfig> gateways = new ArrayList<>();
    for (Host host : assignEvenly(hosts, selectRole(hosts, Host.Role.GATEWAY), spec.gatewayCount)) {
      gateways.add(
          createServer(NameFormat.GATEWAY.format(gateways.size()), host, ports, 1, spec.fix));
    }
    List<ShardConfig> shards =
        PlacementPlanner.planNewCluster(
            nodes, spec.getLaneCount(), spec.getShardCount(), spec.getReplicaCount());
    List<TokenConfig> tokens = new ArrayList<>();
    tokens.add(Tokens.issueAdminToken("admin", directory.getAdminTokenFile(), spec::createToken));
    Stream.concat(nodes.stream(), gateways.stream())
        .forEach(
            process -> tokens.add(Tokens.issueServiceToken(directory, process, spec::createToken)));
    if (spec.hasAccountTokens) {
      tokens.addAll(Tokens.issueAccountTokens(directory, spec.accountCount, spec::createToken));
    }
    ClusterConfig config =
        new ClusterConfig(
            ClusterConfig.FORMAT_VERSION,
            ClusterVersions.SUPPORTED.max(),
            spec.createClusterId(),
            ClusterConfig.FIRST_REVISION,
            spec.getLaneCount(),
            spec.lockTtlMs,
            spec.spareTimeoutSeconds,
            spec.symbolCount,
            spec.accountCount,
            spec.faultControl,
            spec.tls,
            nodes,
            venues,
            gateways,
            shards,
            tokens,
            List.of(),
            spec.creditLimits,
            List.of(),
            spec.markets == null ? null : spec.markets.getCatalog().manifest());
    if (spec.markets != null) {
      spec.markets.getTablesByHash().values().forEach(directory.getMarketDirectory()::writeTable);
    }
    issueMissingCredentials(directory, config);
    // The config comes last, so a directory that has one is complete.
    directory.writeConfig(config);
    return config;
  }

  /**
   * Writes the venue tokens, the audit token and the CAs, where they are missing. Returns whether
   * it created the CAs, and with them new certificates.
   */
  public static boolean issueMissingCredentials(ClusterDirectory directory, ClusterConfig config) {
    boolean needsAuthorities =
        config.usesTls() && Files.notExists(directory.getAuthorityFiles().venueCaFile());
    if (needsAuthorities) {
      Path caKeyFile = directory.getCaKeyFile(/* isCoordinator= */ true);
      if (Files.exists(directory.getCaFile()) && !Files.exists(caKeyFile)) {
        throw new IllegalArgumentException(
            caKeyFile + " is missing: run `leglock cluster renew` on the operator's host");
      }
      // A single CA has signed the venues' certificates, which cannot be revoked, so it is
      // replaced.
      CertificateAuthority.createAuthority(
          directory, config.clusterId(), /* isCoordinator= */ true);
      CertificateAuthority.createAuthority(
          directory, config.clusterId(), /* isCoordinator= */ false);
      issueCertificates(directory, config);
    }
    Tokens.issueIfMissing(directory.getAuditTokenFile());
    config
        .venues()
        .forEach(venue -> Tokens.issueIfMissing(directory.getVenueTokenFile(venue.name())));
    return needsAuthorities;
  }

  /**
   * Provisions one host's part of a cluster under the CAs of {@code source}. Every host that has a
   * copy of {@code source} gets the same config.
   */
  public static void provisionOwnHost(
      ClusterDirectory directory,
      ClusterSpec spec,
      List<Host> hosts,
      int basePort,
      String hostName,
      ClusterDirectory source)
      throws IOException {
    Files.createDirectories(directory.root());
    for (boolean isCoordinator : List.of(true, false)) {
      Files.copy(
          source.getAuthorityFiles().getCaFile(isCoordinator),
          directory.getAuthorityFiles().getCaFile(isCoordinator));
      Files.createSymbolicLink(
          directory.getCaKeyFile(isCoordinator), source.getCaKeyFile(isCoordinator));
    }
    provisionHosts(directory, spec.setSecret(source.readAdminToken()), hosts, basePort)
        .listProcesses()
        .parallelStream()
        .filter(process -> process.host().equals(hostName))
        .forEach(process -> CertificateAuthority.issueCertificate(directory, process));
  }

  /** Extends both CAs, and replaces the key and certificate of every process. */
  public static void renewCertificates(ClusterDirectory directory, ClusterConfig config) {
    CertificateAuthority.renewAuthority(directory, /* isCoordinator= */ true);
    CertificateAuthority.renewAuthority(directory, /* isCoordinator= */ false);
    issueCertificates(directory, config);
  }

  /** Writes a new key and certificate for every process that is not drained, or still votes. */
  public static void issueCertificates(ClusterDirectory directory, ClusterConfig config) {
    config.listProcesses().parallelStream()
        .filter(RecordFile.readHostTransition(directory, config)::isNeeded)
        .forEach(process -> CertificateAuthority.issueCertificate(directory, process));
  }

  /** Writes the credentials of a new node, and returns the revision that includes it. */
  static ClusterConfig provisionNode(
      ClusterDirectory directory, ClusterConfig config, Host host, boolean isSpare) {
    List<ProcessConfig> nodes = new ArrayList<>(config.coordinators());
    String name = NameFormat.COORDINATOR.format(nodes.size());
    ProcessConfig node =
        createAdditionalServer(config, name, host, config.laneCount()).withSpare(isSpare);
    nodes.add(node);
    return issueCredentials(directory, config, node).withPlacement(nodes, config.shards());
  }

  /** Like {@link #provisionNode}, for a gateway. */
  static ClusterConfig provisionGateway(
      ClusterDirectory directory, ClusterConfig config, Host host) {
    List<ProcessConfig> gateways = new ArrayList<>(config.gateways());
    String name = NameFormat.GATEWAY.format(gateways.size());
    ProcessConfig gateway = createAdditionalServer(config, name, host, 1);
    gateways.add(gateway);
    return issueCredentials(directory, config, gateway).withGateways(gateways);
  }

  private static ProcessConfig createAdditionalServer(
      ClusterConfig config, String name, Host host, int binaryPortCount) {
    PortAllocator ports = new PortAllocator(findNextPort(config, host, binaryPortCount + 2));
    return createServer(
        name, host, ports, binaryPortCount, config.coordinators().get(0).fixPort() != 0);
  }

  /** Returns {@code config} with the service token of {@code process}. */
  private static ClusterConfig issueCredentials(
      ClusterDirectory directory, ClusterConfig config, ProcessConfig process) {
    if (config.usesTls()) {
      CertificateAuthority.issueCertificate(directory, process);
    }
    List<TokenConfig> tokens = new ArrayList<>(config.tokens());
    tokens.add(Tokens.issueServiceToken(directory, process, name -> Tokens.generateToken()));
    return config.withTokens(tokens);
  }

  /** Returns the revision with {@code markets}, and writes the credentials of their new venues. */
  static ClusterConfig provisionVenues(
      ClusterDirectory directory, ClusterConfig config, Manifest markets, Host host) {
    List<ProcessConfig> venues = new ArrayList<>(config.venues());
    int newCount = markets.venues().size() - venues.size();
    if (newCount > 0) {
      PortAllocator ports = new PortAllocator(findNextPort(config, host, 2 * newCount));
      while (venues.size() < markets.venues().size()) {
        int port = ports.allocatePorts(host.name(), 2);
        ProcessConfig venue =
            new ProcessConfig(
                NameFormat.VENUE.format(venues.size()),
                host.name(),
                port,
                port + 1,
                0,
                host.zone(),
                false,
                null,
                venues.get(venues.size() - 1).settings());
        if (config.usesTls()) {
          CertificateAuthority.issueCertificate(directory, venue);
        }
        Tokens.issueIfMissing(directory.getVenueTokenFile(venue.name()));
        venues.add(venue);
      }
    }
    return config.withMarkets(venues, markets);
  }

  private static int findNextPort(ClusterConfig config, Host host, int portCount) {
    if (ProcessConfig.isLoopback(host.name()) != config.isLoopback()) {
      throw new IllegalArgumentException(
          "host %s cannot join a cluster on %s: either every host is loopback or none is"
              .formatted(host.name(), config.coordinators().get(0).host()));
    }
    TreeSet<Integer> assignedPorts = new TreeSet<>();
    for (ProcessConfig process : config.listProcesses()) {
      if (process.host().equals(host.name())) {
        assignedPorts.addAll(process.listPorts(config.laneCount()));
      }
    }
    if (config.isLoopback()) {
      return PortAllocator.findFreePorts(portCount, assignedPorts);
    }
    return assignedPorts.isEmpty() ? config.coordinators().get(0).port() : assignedPorts.last() + 1;
  }

  /** Returns a node or a gateway. */
  private static ProcessConfig createServer(
      String name, Host host, PortAllocator ports, int binaryPortCount, boolean fix) {
    return new ProcessConfig(
        name,
        host.name(),
        ports.allocatePorts(host.name(), binaryPortCount),
        ports.allocatePorts(host.name(), 1),
        fix ? ports.allocatePorts(host.name(), 1) : 0,
        host.zone(),
        false,
        null,
        Map.of());
  }

  private static ProcessConfig createVenue(
      int venue, Host host, PortAllocator ports, VenueConfig settings) {
    int port = ports.allocatePorts(host.name(), 2);
    Map<String, Object> overrides = YamlFiles.findOverrides(VenueConfig.DEFAULT, settings);
    String name = NameFormat.VENUE.format(venue);
    return new ProcessConfig(
        name, host.name(), port, port + 1, 0, host.zone(), false, null, overrides);
  }

  /** In a list with no host of {@code role}, its processes share the coordinator hosts. */
  private static Host.Role selectRole(List<Host> hosts, Host.Role role) {
    return hosts.stream().anyMatch(host -> host.roles().contains(role))
        ? role
        : Host.Role.COORDINATOR;
  }

  /** Hosts with a fixed venue count get the lowest venue indexes, in list order. */
  private static List<Host> assignVenues(List<Host> hosts, int venueCount) {
    List<Host> assigned = new ArrayList<>();
    hosts.forEach(host -> assigned.addAll(Collections.nCopies(host.venueCount(), host)));
    if (assigned.size() > venueCount) {
      throw new IllegalArgumentException(
          "the host list assigns %d venues, but the venue count is %d"
              .formatted(assigned.size(), venueCount));
    }
    List<Host> others = hosts.stream().filter(host -> host.venueCount() == 0).toList();
    assigned.addAll(assignEvenly(others, Host.Role.VENUE, venueCount - assigned.size()));
    return assigned;
  }

  private static List<Host> assignEvenly(List<Host> hosts, Host.Role role, int processCount) {
    List<Host> eligible = hosts.stream().filter(host -> host.roles().contains(role)).toList();
    if (eligible.isEmpty() && processCount > 0) {
      throw new IllegalArgumentException(
          "the host list has no host for %d processes of the role %s"
              .formatted(processCount, role.name().toLowerCase(Locale.ROOT)));
    }
    return IntStream.range(0, processCount)
        .mapToObj(index -> eligible.get(index % eligible.size()))
        .toList();
  }
}
