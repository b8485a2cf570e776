package io.leglock.runtime.control;

import static io.leglock.runtime.TestConfigs.parseConfig;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ProcessConfig;
import io.leglock.storage.log.MemoryLog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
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

  record Disk(ConfigRecord storedRecord, MemoryLog log) {
    static Disk ofFile(ClusterConfig config) {
      return new Disk(ConfigRecord.ofFile(config), new MemoryLog());
    }
  }

  private record Delivery(Address sender, Address receiver, Message message) {}

  /** A coordinator node, or the venue. */
  final class Node implements ConfigStore.Listener {
    final ConfigStore store;
    final ConfigActor actor;
    private final MemoryLog log;
    private long leaseExpiryNs;

    private Node(Address self, Disk disk) {
      log = disk.log().copy();
      store = new ConfigStore(disk.storedRecord(), unused -> {}, MarketStore.createInMemory());
      store.setListener(this);
      Network network = (receiver, message) -> inFlight.add(new Delivery(self, receiver, message));
      actor =
          self.role() == Address.Role.VENUE
              ? new ConfigActor(
                  store, new ConfigFollower(self, "", store, network, random, nowNs), new Metrics())
              : ConfigActor.createForNode(
                  self,
                  store,
                  () -> listShardStatuses(self.index()),
                  log,
                  network,
                  random,
                  new Metrics(),
                  () -> Instant.EPOCH.plusNanos(nowNs),
                  nowNs);
    }

    /** The first desired node of a shard leads it, and has moved it unless it is stalled. */
    private List<ShardStatus> listShardStatuses(int node) {
      List<ShardStatus> statuses = new ArrayList<>();
      for (int shard = 0; shard < SEED_CONFIG.shards().size(); shard++) {
        List<Integer> voters =
            stalledVotersByShard.getOrDefault(
                shard, store.getTopology().shards().get(shard).nodes());
        voters = staleVotersByNode.getOrDefault(node, voters);
        int leader = areShardsLeaderless ? -1 : voters.get(0);
        if (voters.contains(node)) {
          statuses.add(
              new ShardStatus(shard, node, leader, 1, 1, voters, null, List.of(), null, List.of())
                  .withLatestMembers(pendingMembersByShard.getOrDefault(shard, voters)));
        }
      }
      return statuses;
    }

    Disk copyDisk() {
      return new Disk(store.getRecord(), log.copy());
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

  final Map<Integer, List<Integer>> stalledVotersByShard = new HashMap<>();
  final Map<Integer, List<Integer>> pendingMembersByShard = new HashMap<>();

  /** What a node whose lane is paused reports for every shard. */
  final Map<Integer, List<Integer>> staleVotersByNode = new HashMap<>();

  boolean areShardsLeaderless;

  Node venue;
  boolean isVenueReachable = true;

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
          : sides[receiver] == sides[delivery.sender().index()]) {
        nodes[receiver].actor.onMessage(delivery.sender(), delivery.message(), nowNs);
      }
    }
    for (Node node : nodes) {
      node.log.completeSync();
      node.actor.poll(nowNs);
    }
    venue.actor.poll(nowNs);
  }

  List<List<String>> listFormerPlacements() {
    CompletableFuture<List<List<String>>> placements =
        Arrays.stream(nodes)
            .map(
                node -> {
                  try {
                    return node.actor.getLog().listFormerPlacements();
                  } catch (RequestFailedException e) {
                    return null;
                  }
                })
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow();
    advanceTime(500);
    assertThat(placements).isCompleted();
    return placements.join();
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
        ConfigLog log = node.actor.getLog();
        ClusterConfig next = change.apply(node.store.getConfig());
        ChangeValidator validator = log.createValidator(token);
        return validator
            .findEarlierChange(next)
            .map(CompletableFuture::completedFuture)
            .orElseGet(() -> log.appendChange(validator, validator.createEntry(token, next)));
      } catch (RequestFailedException e) {
        if (e.getCode() != ErrorCode.NO_QUORUM) {
          throw e;
        }
      }
    }
    return null;
  }
}
