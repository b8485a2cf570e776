package io.leglock.simulation.cluster;

import io.leglock.client.RequestFailedException;
import io.leglock.configlog.ConfigNode;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.NameFormat;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterVersions;
import io.leglock.runtime.config.ShardConfig;
import io.leglock.runtime.config.TokenConfig;
import io.leglock.runtime.config.YamlFiles;
import io.leglock.runtime.config.replication.ConfigLease;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.simulation.runtime.Violation;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Changes the config through the config log, as the commands do, and checks that no process
 * contradicts a completed change. Only the runs of {@code Simulation.runConfigSeed} have one.
 */
public final class ConfigOperator {
  private static final long STEP_NS = 20 * Scheduler.MILLISECOND_NS;

  private final Cluster cluster;
  private final RunContext context;
  private final ClusterConfig initialConfig;
  private final Map<SimulatedProcess, ConfigHost> hostsByProcess = new LinkedHashMap<>();
  private final Map<Long, String> hashesByRevision = new HashMap<>();
  private final Set<ClusterConfig> proposedConfigs = new HashSet<>();
  private final long[] loggedRevisionsByShard;
  private ClusterConfig latestConfig;
  private long loggedRevision;
  private long completedRevision;
  private long revocationRevision = Long.MAX_VALUE;

  ConfigOperator(Cluster cluster) {
    this.cluster = cluster;
    context = cluster.getContext();
    ClusterConfig created = createConfig(cluster.getShape(), cluster.getTopology());
    initialConfig = placeShards(created, created.shards()).withRevision(created.revision());
    latestConfig = initialConfig;
    loggedRevisionsByShard = new long[cluster.getShape().shardCount()];
    context.scheduler().repeatWhile(() -> true, () -> STEP_NS, this::sampleShardRevisions);
  }

  /** Sends one attempt at a change to each node. It is lost unless one leads the config log. */
  public void proposeRandomChange() {
    SeededRandom random = context.random();
    ClusterShape shape = cluster.getShape();
    if (random.nextBoolean(0.25)) {
      List<ShardConfig> shards = new ArrayList<>(latestConfig.shards());
      int shard = random.nextInt(shards.size());
      shards.set(
          shard,
          new ShardConfig(
              shards.get(shard).initialNodes(), formatNodes(shape.drawReplicaNodes(random))));
      proposeChange(placeShards(latestConfig, shards));
    } else if (random.nextBoolean(0.3)) {
      proposeChange(latestConfig.withTokens(createTokens("replacement")));
    } else {
      proposeEmptyChange();
    }
  }

  public void proposeEmptyChange() {
    proposeChange(latestConfig.withRevision(latestConfig.revision() + 1));
  }

  public boolean hasSpare() {
    return !latestConfig.listSpares().isEmpty();
  }

  public long getLatestRevision() {
    return latestConfig.revision();
  }

  /** Describes what keeps the latest revision from being complete, and leased by every process. */
  public Optional<String> findUnfinishedChange() {
    if (completedRevision < latestConfig.revision()) {
      return Optional.of(
          "the shards have logged "
              + Arrays.toString(loggedRevisionsByShard)
              + " of revision "
              + latestConfig.revision());
    }
    return hostsByProcess.entrySet().stream()
        .filter(
            entry ->
                !entry.getValue().hasLease()
                    || !entry.getValue().store.getTransition().isFinished())
        .findFirst()
        .map(
            entry ->
                entry.getKey()
                    + " has no lease, or unfinished moves, under "
                    + entry.getValue().store.getVersion());
  }

  /** Without {@code stored}, the process reads a {@code cluster.yaml} that may be outdated. */
  ConfigHost startHost(
      SimulatedProcess process,
      @Nullable ConfigRecord stored,
      Consumer<ConfigRecord> recordWriter,
      Consumer<LongConsumer> taskSubmitter) {
    ConfigRecord initial =
        stored != null
            ? stored
            : ConfigRecord.ofFile(context.random().nextBoolean() ? initialConfig : latestConfig);
    ConfigHost host =
        new ConfigHost(
            this, process, ConfigStore.createInMemory(initial, recordWriter), taskSubmitter);
    hostsByProcess.put(process, host);
    return host;
  }

  /** The simulated network has other addresses than a config. */
  Topology toTopology(ClusterConfig config) {
    return cluster
        .getShape()
        .createTopology(
            config.revision(), config.toTopology().shards(), cluster.getTopology().gateways());
  }

  void onConfigAdopted(SimulatedProcess process, ConfigStore store) {
    ConfigVersion version = store.getVersion();
    context.trace().recordEvent(process + " adopts " + version.formatText());
    if (!version.isCommitted()) {
      return;
    }
    if (!hashesByRevision
        .computeIfAbsent(version.revision(), unused -> version.hash())
        .equals(version.hash())) {
      throw new Violation(
          Violation.Invariant.CONFIG, process + " adopted a second " + version.formatText());
    }
    if (version.revision() > latestConfig.revision()) {
      latestConfig = store.getConfig();
      cluster.setTopology(toTopology(latestConfig));
      if (!proposedConfigs.contains(latestConfig)) {
        context.metrics().countEvent("config_spare_used");
      }
      if (!latestConfig.tokens().equals(initialConfig.tokens())) {
        revocationRevision = Math.min(revocationRevision, version.revision());
      }
    }
  }

  /** A venue's lease authenticates nobody, so no command waits for it. */
  void checkLease(SimulatedProcess process, ConfigHost host) {
    long revision = host.store.getConfig().revision();
    if (!(process instanceof VenueProcess) && host.hasLease() && revision < completedRevision) {
      throw new Violation(
          Violation.Invariant.CONFIG,
          "%s has a lease on revision %d, but %d is complete"
              .formatted(process, revision, completedRevision));
    }
  }

  private void proposeChange(ClusterConfig next) {
    proposedConfigs.add(next);
    for (CoordinatorProcess node : cluster.getCoordinators()) {
      if (node.isRunning()) {
        Objects.requireNonNull(hostsByProcess.get(node))
            .submitToActor((actor, nowNs) -> tryPropose(node.getConfigNode(), next));
      }
    }
  }

  private void tryPropose(ConfigNode node, ClusterConfig next) {
    try {
      var unused = node.proposeChange(ClusterShape.ADMIN_TOKEN, next);
    } catch (RequestFailedException e) {
      context.metrics().countEvent("config_change_refused");
    }
  }

  /**
   * All processes share the gauge that the commands read from each, so it has any replica's value.
   */
  private void sampleShardRevisions() {
    Arrays.setAll(
        loggedRevisionsByShard,
        shard ->
            Math.max(
                loggedRevisionsByShard[shard],
                context
                    .metrics()
                    .getGauge("shard_config_revision", "shard", Integer.toString(shard))
                    .get()));
    long revision = Arrays.stream(loggedRevisionsByShard).min().orElseThrow();
    if (revision > loggedRevision) {
      loggedRevision = revision;
      context
          .scheduler()
          .scheduleAfter(ConfigLease.EXPIRY_WAIT.toNanos(), () -> completeChange(revision));
    }
  }

  private void completeChange(long revision) {
    context.trace().recordEvent("revision " + revision + " is complete");
    context.metrics().countEvent("config_change_completed");
    if (completedRevision < revocationRevision && revision >= revocationRevision) {
      context.metrics().countEvent("config_revocation_completed");
      cluster.getRevocableClient().markRevoked();
    }
    completedRevision = revision;
    hostsByProcess.forEach(this::checkLease);
  }

  /** Makes each node without a replica a spare. */
  private static ClusterConfig placeShards(ClusterConfig config, List<ShardConfig> shards) {
    return config.withPlacement(
        config.coordinators().stream()
            .map(
                node ->
                    node.withSpare(
                        shards.stream().noneMatch(shard -> shard.nodes().contains(node.name()))))
            .toList(),
        shards);
  }

  private static ClusterConfig createConfig(ClusterShape shape, Topology topology) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("formatVersion", ClusterConfig.FORMAT_VERSION);
    fields.put("clusterVersion", ClusterVersions.SUPPORTED.max());
    fields.put("clusterId", "simulation");
    fields.put("revision", topology.version());
    fields.put("laneCount", shape.laneCount());
    fields.put("lockTtlMs", shape.lockTtlMs());
    fields.put("spareTimeoutSeconds", 5);
    fields.put("symbolCount", ClusterShape.SYMBOL_COUNT);
    fields.put("accountCount", ClusterShape.ACCOUNT_COUNT);
    fields.put("coordinators", createProcesses(NameFormat.COORDINATOR, shape.nodeCount()));
    fields.put("venues", createProcesses(NameFormat.VENUE, shape.venueCount()));
    fields.put(
        "shards",
        topology.shards().stream()
            .map(
                shard ->
                    new ShardConfig(formatNodes(shard.initialNodes()), formatNodes(shard.nodes())))
            .toList());
    fields.put("tokens", createTokens(ClusterShape.REVOCABLE_TOKEN));
    return YamlFiles.parseBytes(
        "the simulated config",
        YamlFiles.formatValue(fields).getBytes(StandardCharsets.UTF_8),
        ClusterConfig.class);
  }

  private static List<Map<String, Object>> createProcesses(NameFormat format, int count) {
    return IntStream.range(0, count)
        .mapToObj(format::format)
        .map(
            name ->
                Map.<String, Object>of(
                    "name", name, "host", name, "port", 1_000, "httpPort", 2_000))
        .toList();
  }

  private static List<TokenConfig> createTokens(String revocableToken) {
    return ClusterShape.createPolicy(revocableToken).grantsByTokenHash().entrySet().stream()
        .map(
            entry -> {
              Grant grant = entry.getValue();
              return TokenConfig.ofRole(
                  grant.name(),
                  entry.getKey(),
                  grant.gateway() ? List.of() : List.of("all"),
                  grant.role());
            })
        .sorted(Comparator.comparing(TokenConfig::name))
        .toList();
  }

  private static List<String> formatNodes(List<Integer> nodes) {
    return nodes.stream().map(NameFormat.COORDINATOR::format).toList();
  }
}
