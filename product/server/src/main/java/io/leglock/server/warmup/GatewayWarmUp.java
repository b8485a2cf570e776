package io.leglock.server.warmup;

import static io.leglock.server.warmup.CoordinatorWarmUp.POLICY;
import static io.leglock.server.warmup.CoordinatorWarmUp.START_TIMEOUT_NS;
import static io.leglock.server.warmup.CoordinatorWarmUp.TOKEN;
import static io.leglock.server.warmup.CoordinatorWarmUp.TOPOLOGY;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.FeedBatch;
import io.leglock.client.FeedListener;
import io.leglock.client.FeedStreams;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.gateway.binary.GatewayActor;
import io.leglock.gateway.stream.BinaryFeedService;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.runtime.warmup.MemoryCluster;
import java.util.List;
import java.util.Random;

/**
 * Runs a trader's groups and outcome stream through a throwaway gateway, in front of the shard of a
 * {@link CoordinatorWarmUp}. Clients return to a restarted gateway at their full rate, and all
 * those of one thread would wait while it loads classes and links call sites.
 */
public final class GatewayWarmUp implements FeedListener {
  private static final int STEP_COUNT = 200;
  private static final int GROUPS_PER_STEP = 5;
  private static final int FEED_BUFFER_BYTES = 64 << 10;

  /** A trader dials its gateway as it would a node, so this index follows those of the nodes. */
  private static final Address GATEWAY = Address.ofCoordinator(TOPOLOGY.coordinators().size(), 0);

  /** To a lane, the gateway is a client. */
  private static final Address GATEWAY_AT_LANES = Address.ofClient(1);

  private static final Address FEED_CLIENT = Address.ofClient(2);
  private static final Address TRADER = Address.ofClient(3);

  private final Metrics metrics = new Metrics();
  private final Random random = new Random(0);
  private final CoordinatorWarmUp shard = new CoordinatorWarmUp(metrics);
  private final MemoryCluster cluster = shard.cluster;
  private int replyCount;
  private int pushCount;

  private GatewayWarmUp() {}

  /** Returns whether most groups got an outcome, both as a reply and in the stream. */
  public static boolean warmUpGateway() {
    return new GatewayWarmUp().runGroups();
  }

  /** Only a cluster with a busy venue has more load than uncompiled code can serve. */
  public static void enableForHighLoad(IdleWarmUp warmUp, ClusterConfig config) {
    if (config.venues().stream().anyMatch(venue -> venue.getVenueConfig().highLoad())) {
      warmUp.enable(GatewayWarmUp::warmUpGateway);
    }
  }

  private boolean runGroups() {
    cluster.addActor(
        GATEWAY,
        traderLinks ->
            cluster.addActor(GATEWAY_AT_LANES, laneLinks -> createGateway(traderLinks, laneLinks)));
    ClientActor trader = cluster.addActor(TRADER, this::createTrader);
    if (!cluster.runUntil(() -> shard.findLeader(0) >= 0 && trader.isReady())) {
      return false;
    }
    for (int step = 0; step < STEP_COUNT; step++) {
      for (int count = 0; count < GROUPS_PER_STEP; count++) {
        Group group = shard.drawGroup();
        trader.submit(
            group,
            START_TIMEOUT_NS,
            (result, nowNs) -> replyCount += result.outcome() == null ? 0 : 1,
            cluster.getNowNs());
        if (count == 0) {
          trader.queryStatus(
              group.id(), ClientActor.ANY_NODE, (result, nowNs) -> {}, cluster.getNowNs());
        }
      }
      cluster.runStep();
    }
    return cluster.runUntil(() -> trader.getOpenRequestCount() == 0 && pushCount >= replyCount)
        && replyCount > STEP_COUNT * GROUPS_PER_STEP / 2;
  }

  private GatewayActor createGateway(Network traderLinks, Network laneLinks) {
    Network network =
        (receiver, message) ->
            (receiver.equals(TRADER) ? traderLinks : laneLinks).send(receiver, message);
    ClientActor feedClient =
        cluster.addActor(
            FEED_CLIENT,
            feedNetwork ->
                ClientActor.createForShards(
                    List.of(),
                    ClientSettings.of(TOKEN),
                    feedNetwork,
                    topology -> {},
                    random,
                    metrics));
    feedClient.applyTopology(TOPOLOGY, cluster.getNowNs());
    FeedHub hub =
        new FeedHub(
            "warm-up",
            TOPOLOGY.shards().size(),
            (index, queryFactory) ->
                feedClient.sendFeedQuery(index, queryFactory, cluster.getNowNs()),
            FEED_BUFFER_BYTES,
            cluster::getNowNs,
            metrics);
    GatewayActor gateway =
        new GatewayActor(TOKEN, TOPOLOGY, POLICY, network, topology -> {}, random, metrics);
    // Each step polls every actor, so nothing needs a wake-up.
    gateway.addService(new BinaryFeedService(hub, network, () -> {}));
    return gateway;
  }

  private ClientActor createTrader(Network network) {
    Network gatewayLink =
        new Network() {
          @Override
          public void send(Address receiver, Message message) {
            network.send(receiver, message);
          }

          @Override
          public Address getAddress(Endpoint endpoint) {
            return GATEWAY;
          }
        };
    ClientActor trader =
        new ClientActor(
            List.of(GATEWAY),
            ClientSettings.of(TOKEN),
            gatewayLink,
            topology -> {},
            random,
            metrics);
    FeedStreams streams = new FeedStreams(gatewayLink, () -> {});
    trader.setGatewayListener(streams);
    streams.subscribe(LeglockClient.FIRST_CURSOR, FeedFilter.ALL, this);
    return trader;
  }

  @Override
  public void onBatch(FeedBatch batch) {
    pushCount += batch.groups().size();
  }

  /** The missing outcomes make {@link #warmUpGateway} return false. */
  @Override
  public void onFailure(RequestFailedException failure) {}
}
