package io.leglock.configlog;

import static io.leglock.runtime.config.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.message.ConfigMessage;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.MarketStore;
import io.leglock.storage.log.MemoryLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The config actors of five nodes with three shards and of one venue, on a seeded network and
 * clock.
 */
final class SimulatedConfigCluster {
  static final int COORDINATOR_COUNT = 5;
  static final String ADMIN_TOKEN = "secret";
  static final ClusterConfig SEED_CONFIG =
      parseConfig(
          """
          {formatVersion: 1, clusterId: test, revision: 5, laneCount: 1, lockTtlMs: 50,
           symbolCount: 10, accountCount: 10,
           coordinators: [%s],
           venues: [{name: V00, host: venue, port: 1, httpPort: 2}],
           shards: [{initialNodes: [C0, C1, C2], nodes: [C0, C1, C2]},
                    {initialNodes: [C1, C2, C3], nodes: [C1, C2, C3]},
                    {initialNodes: [C2, C3, C4], nodes: [C2, C3, C4]}],
           tokens: [{name: operator, sha256: %s, accounts: [all], admin: true}]}
          """
              .formatted(
                  IntStream.range(0, COORDINATOR_COUNT)
                      .mapToObj("{name: C%1$d, host: host%1$d, port: 1, httpPort: 2}"::formatted)
                      .collect(Collectors.joining(", ")),
                  AccessPolicy.hashToken(ADMIN_TOKEN)));

  private static final int STEP_MS = 10;

  record Disk(ConfigRecord storedRecord, MemoryLog log, MemoryLog shardLog) {
    static Disk ofFile(ClusterConfig config) {
      return ofRecord(ConfigRecord.ofFile(config));
    }

    static Disk ofRecord(ConfigRecord stored) {
      return new Disk(stored, new MemoryLog(), new MemoryLog());
    }

    Disk withRecord(ConfigRecord stored) {
      return new Disk(stored, log, shardLog);
    }
  }

  private record Delivery(Address sender, Address receiver, Message message) {}

  /** A coordinator node, or the venue. */
  final class Node implements ConfigStore.Listener {
    final ConfigStore store;
    final ConfigActor actor;
    final ConfigNode server;
    final SimulatedShards shards;
    private final MemoryLog log;
    private final MemoryLog shardLog;
    private long leaseExpiryNs;

    private Node(Address self, Disk disk) {
      log = disk.log().copy();
      shardLog = disk.shardLog().copy();
      store = new ConfigStore(disk.storedRecord(), unused -> {}, MarketStore.createInMemory());
      store.setListener(this);
      Network network =
          (receiver, message) -> inFlight.add(new Delivery(self, receiver, message.toRecord()));
      shards =
          self.role() == Address.Role.VENUE
              ? null
              : new SimulatedShards(SimulatedConfigCluster.this, self, store, shardLog, network);
      actor = new ConfigActor(self, "", store, network, random, new Metrics());
      server =
          shards == null
              ? null
              : ConfigNode.addToActor(
                  actor, shards, log, new Metrics(), () -> Instant.EPOCH.plusNanos(nowNs), nowNs);
    }

    private void receiveMessage(Address sender, Message message) {
      if (message instanceof ConfigMessage) {
        actor.onMessage(sender, message, nowNs);
      } else if (!store.isRefused(sender.index()) && !shards.isPaused()) {
        shards.host.onMessage(sender, message, nowNs);
      }
    }

    Disk copyDisk() {
      return new Disk(store.getRecord(), log.copy(), shardLog.copy());
    }

    boolean hasLease() {
      return nowNs < leaseExpiryNs;
    }

    long getRevision() {
      return store.getVersion().isCommitted() ? store.getVersion().revision() : 0;
    }

    @Override
    public void applyConfig(ClusterConfig config) {}

    @Override
    public void extendLease(long expiryNs) {
      leaseExpiryNs = expiryNs;
    }
  }

  Node[] nodes = new Node[COORDINATOR_COUNT];

  /** Only nodes with equal values reach each other. */
  int[] sides = new int[COORDINATOR_COUNT];

  /** The pairs of nodes that do not reach each other, even on one side. */
  final Set<Set<Integer>> cutLinks = new HashSet<>();

  /** The shards whose replicas ignore a new placement. */
  final Set<Integer> stalledShards = new HashSet<>();

  /** The nodes whose replicas do nothing, while their config actors run. */
  final Set<Integer> pausedShardNodes = new HashSet<>();

  final Map<Integer, Long> committedRevisionsByShard = new HashMap<>();

  Node venue;
  boolean isVenueReachable = true;
  boolean dropsConfigMessages;

  /** False gives the shards the logs of a release before 0.5.0. */
  boolean logsRevisions = true;

  /** What the nodes have sent to venues and clients. */
  final List<Message> externalMessages = new ArrayList<>();

  final Random random;
  long nowNs = TimeUnit.HOURS.toNanos(1);
  private final List<Delivery> inFlight = new ArrayList<>();

  SimulatedConfigCluster(long seed) {
    random = new Random(seed);
    IntStream.range(0, COORDINATOR_COUNT)
        .forEach(node -> startNode(node, Disk.ofFile(SEED_CONFIG)));
    startVenue(Disk.ofFile(SEED_CONFIG.withoutPolicy()));
  }

  /** Commits a revision with one more node, and starts that node. */
  void addNode() {
    int node = nodes.length;
    commitChange(
        config -> {
          List<ProcessConfig> coordinators = new ArrayList<>(config.coordinators());
          coordinators.add(
              new ProcessConfig("C" + node, "host" + node, 1, 2, 0, null, false, null, Map.of()));
          return config.withPlacement(coordinators, config.shards());
        });
    ClusterConfig file = nodes[node - 1].store.getConfig();
    nodes = Arrays.copyOf(nodes, node + 1);
    sides = Arrays.copyOf(sides, node + 1);
    startNode(node, Disk.ofFile(file));
    advanceTime(1_000);
  }

  void startVenue(Disk disk) {
    venue = new Node(Address.ofVenue(0), disk);
  }

  List<Disk> copyDisks() {
    return Arrays.stream(nodes).map(Node::copyDisk).toList();
  }

  /** Stops all nodes, and starts them on {@code disks}. */
  void startNodes(List<Disk> disks) {
    inFlight.clear();
    IntStream.range(0, COORDINATOR_COUNT).forEach(node -> startNode(node, disks.get(node)));
  }

  void startNode(int node, Disk disk) {
    nodes[node] = new Node(Address.ofCoordinator(node, 0), disk);
  }

  void advanceTime(int durationMs) {
    IntStream.range(0, durationMs / STEP_MS).forEach(unused -> runStep());
  }

  void runStep() {
    nowNs += TimeUnit.MILLISECONDS.toNanos(STEP_MS);
    inFlight.removeIf(
        delivery ->
            delivery.receiver().role() == Address.Role.COORDINATOR
                && delivery.receiver().index() >= nodes.length);
    inFlight.removeIf(
        delivery -> dropsConfigMessages && delivery.message() instanceof ConfigMessage);
    List<Delivery> deliveries = List.copyOf(inFlight);
    inFlight.clear();
    for (Delivery delivery : deliveries) {
      int receiver = delivery.receiver().index();
      if (delivery.receiver().role() != Address.Role.COORDINATOR) {
        externalMessages.add(delivery.message());
        if (isVenueReachable && delivery.receiver().role() == Address.Role.VENUE) {
          venue.actor.onMessage(delivery.sender(), delivery.message(), nowNs);
        }
      } else if (random.nextInt(4) == 0) {
        inFlight.add(delivery);
      } else if (delivery.sender().role() == Address.Role.VENUE
          ? isVenueReachable
          : sides[receiver] == sides[delivery.sender().index()]
              && !cutLinks.contains(new HashSet<>(List.of(receiver, delivery.sender().index())))) {
        nodes[receiver].receiveMessage(delivery.sender(), delivery.message());
      }
    }
    for (Node node : nodes) {
      node.log.completeSync();
      node.shardLog.completeSync();
      node.shards.poll(read -> node.server.onShardRead(read, nowNs));
      node.actor.poll(nowNs);
    }
    venue.actor.poll(nowNs);
  }

  /** Returns the revision that every shard has committed. */
  long getLoggedRevision() {
    return IntStream.range(0, SEED_CONFIG.shards().size())
        .mapToLong(shard -> committedRevisionsByShard.getOrDefault(shard, 0L))
        .min()
        .orElseThrow();
  }

  ConfigChange commitChange(UnaryOperator<ClusterConfig> change) {
    CompletableFuture<ConfigChange> result = proposeChange(ADMIN_TOKEN, change);
    advanceTime(3_000);
    assertThat(result).isCompleted();
    return result.join();
  }

  /** Returns the result of the first node that accepts the proposal, or null if none leads. */
  CompletableFuture<ConfigChange> proposeChange(String token, UnaryOperator<ClusterConfig> change) {
    for (Node node : nodes) {
      try {
        return node.server.proposeChange(token, change.apply(node.store.getConfig()));
      } catch (RequestFailedException e) {
        if (e.getCode() != ErrorCode.NO_QUORUM) {
          throw e;
        }
      }
    }
    return null;
  }
}
