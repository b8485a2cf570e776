package io.leglock.cli;

import io.leglock.operations.ClusterSpec;
import io.leglock.operations.MarketsFileReader;
import io.leglock.runtime.config.ClusterConfig;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that size a new cluster. */
final class ClusterSizeOptions {
  @Option(names = "--venues", paramLabel = "N", description = "Venues (default: 4).")
  private @Nullable Integer venueCount;

  @Option(
      names = "--markets",
      paramLabel = "FILE",
      description = "Named venues, instruments and accounts in YAML or JSON, in place of --venues.")
  private @Nullable Path marketsFile;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Coordinator nodes (default: 3, or one per coordinator host).")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--spares",
      paramLabel = "N",
      description =
          "Further nodes, each of which replaces a silent one (default: 0, or one per spare host).")
  private @Nullable Integer spareCount;

  @Option(
      names = "--gateways",
      paramLabel = "N",
      description =
          "Gateway processes (default: 0, or one per gateway host). Each node embeds one too.")
  private @Nullable Integer gatewayCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Shards, fixed for the life of the cluster (default: the node count, times --lanes if"
              + " given; with --hosts, 6 or the node count if higher).")
  private @Nullable Integer shardCount;

  @Option(names = "--replicas", paramLabel = "N", description = "Replicas per shard (default: 3).")
  private @Nullable Integer replicaCount;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Event loops per node (default: one per shard, up to 3; with --hosts, 6).")
  private @Nullable Integer laneCount;

  @Option(names = "--lock-ttl-ms", paramLabel = "MS", description = "Lock TTL (default: 50).")
  private @Nullable Integer lockTtlMs;

  @Option(
      names = "--tls",
      negatable = true,
      description = "Use TLS on every link (default: unless all hosts are loopback).")
  private @Nullable Boolean tls;

  @Option(names = "--fix", description = "Serve FIX on each coordinator node and gateway.")
  private @Nullable Boolean fix;

  @Option(
      names = "--fault-control",
      description = "Accept injected faults from the admin token. For tests only.")
  private @Nullable Boolean faultControl;

  @Option(
      names = "--scenario",
      paramLabel = "FILE",
      description = "Takes the venue settings and the defaults of a new cluster from a scenario.")
  private @Nullable Path scenarioFile;

  @Option(
      names = "--set",
      paramLabel = "FIELD=VALUE",
      description = "Overrides a field of --scenario, such as workload.rate=50000.")
  private Map<String, String> scenarioOverrides = new LinkedHashMap<>();

  ClusterSpec createLocalSpec() {
    return applyOptions(new ClusterSpec(), /* minNodeCount= */ 1);
  }

  /** Defaults to the layout that commits most at peak; see journal/packet-rate.md. */
  ClusterSpec createSpecForHosts(
      int coordinatorHostCount, int spareHostCount, int gatewayHostCount) {
    int defaultNodeCount = Math.max(ClusterSpec.DEFAULT_NODE_COUNT, coordinatorHostCount);
    ClusterSpec spec =
        applyOptions(new ClusterSpec().setNodeCount(defaultNodeCount), coordinatorHostCount)
            .useHostLayout();
    spec.setSpareCount(Objects.requireNonNullElse(spareCount, spareHostCount));
    return gatewayCount == null
        ? spec.setGatewayCount(Math.max(spec.getGatewayCount(), gatewayHostCount))
        : spec;
  }

  private ClusterSpec applyOptions(ClusterSpec defaults, int minNodeCount) {
    ClusterSpec spec = defaults;
    if (scenarioFile != null) {
      spec = readScenarioSpec(scenarioFile, minNodeCount);
    } else if (!scenarioOverrides.isEmpty()) {
      throw new IllegalArgumentException("--set needs --scenario");
    }
    Optional.ofNullable(venueCount).ifPresent(spec::setVenueCount);
    Optional.ofNullable(nodeCount).ifPresent(spec::setNodeCount);
    Optional.ofNullable(spareCount).ifPresent(spec::setSpareCount);
    Optional.ofNullable(gatewayCount).ifPresent(spec::setGatewayCount);
    Optional.ofNullable(shardCount).ifPresent(spec::setShardCount);
    Optional.ofNullable(replicaCount).ifPresent(spec::setReplicaCount);
    Optional.ofNullable(laneCount).ifPresent(spec::setLaneCount);
    Optional.ofNullable(lockTtlMs).ifPresent(spec::setLockTtlMs);
    Optional.ofNullable(tls).ifPresent(spec::setTls);
    Optional.ofNullable(fix).ifPresent(spec::setFix);
    if (marketsFile != null) {
      if (venueCount != null || scenarioFile != null) {
        throw new IllegalArgumentException(
            "--markets lists the venues: omit --venues and --scenario");
      }
      spec.setMarkets(MarketsFileReader.readFile(marketsFile).createMarkets());
    }
    spec.setFaultControl(Objects.requireNonNullElse(faultControl, false));
    return spec;
  }

  /** The counts go into the scenario, because its venue settings depend on them. */
  private ClusterSpec readScenarioSpec(Path file, int minNodeCount) {
    Extension tools =
        Extension.findInstalled()
            .orElseThrow(
                () ->
                    new IllegalArgumentException("--scenario needs the test tools in lib/testing"));
    Map<String, String> overrides = new LinkedHashMap<>(scenarioOverrides);
    int defaultNodeCount =
        Math.max(minNodeCount, tools.readScenarioSpec(file, overrides).getNodeCount());
    overrides.put(
        "cluster.nodeCount", Objects.requireNonNullElse(nodeCount, defaultNodeCount).toString());
    Optional.ofNullable(venueCount)
        .ifPresent(count -> overrides.put("cluster.venueCount", count.toString()));
    Optional.ofNullable(shardCount)
        .ifPresent(count -> overrides.put("cluster.shardCount", count.toString()));
    Optional.ofNullable(laneCount)
        .ifPresent(count -> overrides.put("cluster.laneCount", count.toString()));
    return tools.readScenarioSpec(file, overrides);
  }

  /** Throws if an option contradicts the existing cluster, in which it could have no effect. */
  void requireMatch(ClusterConfig config, boolean isNewCluster) {
    requireEqual("--venues", venueCount, config.toCatalog().manifest().initialVenueCount());
    if (marketsFile != null && !isNewCluster) {
      System.err.println(
          "The existing cluster keeps its markets: `leglock markets apply` changes them.");
    }
    requireEqual("--nodes", nodeCount, config.coordinators().size() - config.listSpares().size());
    requireEqual("--spares", spareCount, config.listSpares().size());
    requireEqual("--gateways", gatewayCount, config.gateways().size());
    requireEqual("--shards", shardCount, config.shards().size());
    requireEqual("--replicas", replicaCount, config.shards().get(0).nodes().size());
    requireEqual("--lanes", laneCount, config.laneCount());
    requireEqual("--lock-ttl-ms", lockTtlMs, config.lockTtlMs());
    requireEqual("--tls", tls, config.usesTls());
    requireEqual("--fix", fix, config.coordinators().get(0).fixPort() != 0);
    requireEqual("--fault-control", faultControl, config.faultControl());
  }

  private static void requireEqual(String option, @Nullable Object requested, Object existing) {
    if (requested != null && !requested.equals(existing)) {
      throw new IllegalArgumentException(
          "%s is %s, but the existing cluster has %s: omit the option, or use a new --dir"
              .formatted(option, requested, existing));
    }
  }
}
