package io.leglock.server.warmup;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.consensus.ConsensusSettings;
import io.leglock.consensus.Replica;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.warmup.ClassPreloader;
import io.leglock.runtime.warmup.MemoryCluster;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.log.DurableLog;
import io.leglock.transport.ActorHost;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs a throwaway shard through commits, aborts, a crash, a catch-up and a handover. It shares no
 * state, file or socket with the real shards.
 */
public final class CoordinatorWarmUp {
  static final int STARTUP_GROUP_COUNT = 300;
  private static final int GROUPS_PER_RETRY = 10;
  private static final int LOAD_STEP_COUNT = 300;
  private static final int FAILOVER_STEP = 100;
  private static final int REJOIN_STEP = 150;
  private static final int HANDOVER_STEP = 200;

  static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

  /** The log limits are low enough to cause checkpoints and a snapshot transfer. */
  private static final ShardSettings SETTINGS =
      new ShardSettings(50, 256, new ConsensusSettings(16 << 10, 16, 1 << 20));

  static final String TOKEN = "warm-up";
  static final AccessPolicy POLICY =
      new AccessPolicy(
          Map.of(
              AccessPolicy.hashToken(TOKEN),
              new Grant(TOKEN, List.of(AccountRange.ALL), /* admin= */ true)),
          List.of());
  private static final BigDecimal MAX_NET_COST = new BigDecimal("1000000.5");
  private static final Catalog CATALOG = new Catalog(6, 1_000, 1_000);
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final List<Address> ADDRESSES =
      NODES.stream().map(node -> Address.ofCoordinator(node, 0)).toList();
  static final Topology TOPOLOGY =
      new Topology(
          1,
          CATALOG,
          1,
          Collections.nCopies(NODES.size(), new Endpoint("", 0)),
          Collections.nCopies(CATALOG.venueCount(), new Endpoint("", 0)),
          List.of(new ShardPlacement(NODES, NODES)));

  final MemoryCluster cluster = new MemoryCluster();
  private final Random random = new Random(0);
  private final Metrics metrics;
  private final List<CoordinatorLane> lanes = new ArrayList<>();
  private final List<Group> groups = new ArrayList<>();
  private final ClientActor client;
  private int commitCount;

  CoordinatorWarmUp(Metrics metrics) {
    this.metrics = metrics;
    ADDRESSES.forEach(address -> lanes.add(startLane(address)));
    IntStream.range(0, CATALOG.venueCount())
        .forEach(
            venue ->
                cluster.addActor(
                    Address.ofVenue(venue),
                    network -> new WarmUpVenue(venue, ADDRESSES, network, random)));
    client =
        cluster.addActor(
            Address.ofClient(0),
            network ->
                ClientActor.createForShards(
                    ADDRESSES, ClientSettings.of(TOKEN), network, topology -> {}, random, metrics));
  }

  public static void preloadClasses() {
    ClassPreloader.preloadModules(Message.class, ActorHost.class, ClientActor.class);
    ClassPreloader.preloadModules(DurableLog.class, Replica.class, CoordinatorLane.class);
  }

  /**
   * Links the protocol's call sites, which would otherwise delay the first real groups past their
   * TTL, and the first real election. Returns whether most groups committed.
   */
  public static boolean warmUpCoordinator() {
    return new CoordinatorWarmUp(new Metrics()).runGroups(STARTUP_GROUP_COUNT);
  }

  /** Returns whether most of {@code groupCount} groups committed. Call it once. */
  boolean runGroups(int groupCount) {
    if (!cluster.runUntil(() -> findLeader(0) >= 0)) {
      return false;
    }
    int firstLeader = findLeader(0);
    int observer = (firstLeader + 1) % NODES.size();
    for (int step = 0; step < LOAD_STEP_COUNT; step++) {
      if (step == FAILOVER_STEP) {
        cluster.isolateActor(ADDRESSES.get(firstLeader));
      } else if (step == REJOIN_STEP) {
        cluster.endIsolation();
        lanes.set(firstLeader, startLane(ADDRESSES.get(firstLeader)));
        lanes.get(firstLeader).setWarmingUp(true);
      } else if (step == HANDOVER_STEP && findLeader(observer) >= 0) {
        lanes.get(findLeader(observer)).beginShutdown();
      }
      for (int count = 0; count < groupCount / LOAD_STEP_COUNT; count++) {
        submitGroup(drawGroup());
      }
      cluster.runStep();
    }
    return cluster.runUntil(() -> client.getOpenRequestCount() == 0)
        && commitCount > groupCount / 2;
  }

  private void submitGroup(Group group) {
    client.submit(group, START_TIMEOUT_NS, this::onResult, cluster.getNowNs());
    groups.add(group);
    if (random.nextInt(GROUPS_PER_RETRY) == 0) {
      Group earlier = groups.get(random.nextInt(groups.size()));
      client.submit(earlier, START_TIMEOUT_NS, (result, nowNs) -> {}, cluster.getNowNs());
      client.queryStatus(
          group.id(), random.nextInt(NODES.size()), (result, nowNs) -> {}, cluster.getNowNs());
    }
  }

  private void onResult(GroupResult result, long nowNs) {
    commitCount += result.status() == GroupStatus.COMMITTED ? 1 : 0;
  }

  /** Returns the leader that {@code node} knows, or -1. */
  int findLeader(int node) {
    List<ShardStatus> statuses = lanes.get(node).getShardStatuses();
    return statuses.isEmpty() ? -1 : statuses.get(0).leaderNode();
  }

  private CoordinatorLane startLane(Address address) {
    return cluster.addActor(
        address,
        network ->
            new CoordinatorLane(
                address,
                TOPOLOGY,
                POLICY,
                SETTINGS,
                network,
                cluster.createLog(),
                ArchiveStore.createInMemory()::openArchive,
                random,
                metrics,
                System::currentTimeMillis,
                cluster.getNowNs()));
  }

  /** Draws half of the legs on venue 0, so that some groups have several legs at one venue. */
  Group drawGroup() {
    List<Leg> legs = new ArrayList<>();
    for (int count = random.nextInt(Group.MIN_LEG_COUNT, Group.MAX_LEG_COUNT + 1);
        count > 0;
        count--) {
      legs.add(
          new Leg(
              random.nextBoolean() ? 0 : random.nextInt(CATALOG.venueCount()),
              random.nextInt(CATALOG.symbolCount()),
              random.nextBoolean() ? Side.BUY : Side.SELL,
              random.nextInt(1, 150),
              random.nextInt(1, 20_000)));
    }
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    // A UUID and other text have different encodings.
    return new Group(
        new GroupId(
            random.nextInt(CATALOG.accountCount()), random.nextInt(4) == 0 ? id.substring(1) : id),
        legs,
        random.nextInt(4) == 0 ? MAX_NET_COST : null);
  }
}
