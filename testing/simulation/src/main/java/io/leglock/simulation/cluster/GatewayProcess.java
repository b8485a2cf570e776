package io.leglock.simulation.cluster;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.gateway.binary.GatewayActor;
import io.leglock.gateway.stream.BinaryFeedService;
import io.leglock.gateway.stream.FeedHub;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPush;
import io.leglock.protocol.message.client.IntakeNotice;
import io.leglock.runtime.config.replication.ConfigActor;
import io.leglock.simulation.runtime.EventLoop;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.simulation.runtime.Violation;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A production {@link GatewayActor}. Without its config lease, it misses every config change. */
public final class GatewayProcess extends SimulatedProcess implements ConfigHost.Consumers {
  /** Above the index of any node. */
  private static final int FIRST_ADDRESS_INDEX = 1_000;

  /** As in production, the feed has a client on a thread of its own. */
  private static final int FEED_LOOP = 1;

  private static final int CONFIG_LOOP = 2;

  private final Cluster cluster;
  private final Address address;
  private @Nullable GatewayActor actor;
  private boolean hasLease;

  /** Follows {@link #hasLease} once the actor has run the task that changes it. */
  private boolean isActorLeased;

  GatewayProcess(Cluster cluster, int index) {
    super(cluster.getContext(), "G" + index);
    this.cluster = cluster;
    address = toAddress(toEndpoint(index));
  }

  static Endpoint toEndpoint(int index) {
    return new Endpoint("simulated", index);
  }

  static Address toAddress(Endpoint endpoint) {
    return Address.ofCoordinator(FIRST_ADDRESS_INDEX + endpoint.port(), 0);
  }

  public Address getAddress() {
    return address;
  }

  Address getFeedAddress() {
    return Address.ofCoordinator(address.index(), FEED_LOOP);
  }

  /** Ends the lease, or renews it with the current config, unless a config actor does that. */
  public void setLeased(boolean isLeased) {
    if (cluster.getConfigOperator() != null) {
      return;
    }
    hasLease = isLeased;
    reloadConfig();
    runOnActor(
        running -> {
          running.setPolicyExpiry(isLeased ? Actor.NO_DEADLINE : 0);
          isActorLeased = isLeased;
        });
  }

  /** Delivers the notices of overloaded leaders, since no simulated thread is ever saturated. */
  public void limitIntake(long accountIntervalNs) {
    for (int shard = 0; shard < cluster.getShape().shardCount(); shard++) {
      IntakeNotice notice = new IntakeNotice(shard, accountIntervalNs);
      Address sender = cluster.getTopology().getReplicaAddress(shard, 0);
      runOnActor(running -> running.onMessage(sender, notice, getClock().getNowNs()));
    }
  }

  void reloadConfig() {
    if (hasLease) {
      runOnActor(
          running -> running.updateConfiguration(cluster.getTopology(), cluster.getPolicy()));
    }
  }

  @Override
  protected List<EventLoop> createLoops() {
    hasLease = true;
    isActorLeased = true;
    Network link = cluster.getNetwork().createLink(address, GatewayProcess::toAddress);
    ConfigOperator operator = cluster.getConfigOperator();
    ConfigHost config =
        operator == null
            ? null
            : operator.startHost(this, null, stored -> {}, task -> submitTask(CONFIG_LOOP, task));
    actor =
        new GatewayActor(
            ClusterShape.GATEWAY_TOKEN,
            config == null ? cluster.getTopology() : config.getTopology(),
            config == null ? cluster.getPolicy() : config.store.getPolicy(),
            link,
            topology -> {},
            new Random(context.random().nextLong()),
            context.metrics());
    ClientActor feedClient = createFeedClient();
    FeedHub hub =
        new FeedHub(
            "simulation",
            cluster.getShape().shardCount(),
            (shard, queryFactory) -> sendFeedQuery(feedClient, shard, queryFactory),
            context.random().nextLogUniform(500, 100_000),
            getClock()::getNowNs,
            context.metrics());
    Network feedLink =
        (client, message) -> {
          checkFeedMessage(message);
          link.send(client, message);
        };
    actor.addService(new BinaryFeedService(hub, feedLink, () -> submitTask(0, nowNs -> {})));
    EventLoop feedLoop = new EventLoop(this, getFeedAddress(), feedClient, () -> null);
    if (config == null) {
      return List.of(new EventLoop(this, address, actor, () -> null), feedLoop);
    }
    actor.setPolicyExpiry(0);
    ConfigActor configActor =
        new ConfigActor(
            Address.ofClient(0),
            ClusterShape.GATEWAY_TOKEN,
            config.store,
            link,
            new Random(context.random().nextLong()),
            context.metrics());
    return List.of(
        new EventLoop(this, address, config.divertMessages(actor), () -> null),
        feedLoop,
        config.createLoop(address, configActor, () -> null, this));
  }

  @Override
  public void applyConfig(Topology topology, AccessPolicy policy) {
    runOnActor(running -> running.updateConfiguration(topology, policy));
  }

  @Override
  public void extendLease(long expiryNs) {
    runOnActor(running -> running.setPolicyExpiry(expiryNs));
  }

  private void checkFeedMessage(Message message) {
    if (!isActorLeased && message instanceof FeedPush push && push.entries().getByteCount() > 0) {
      throw new Violation(
          Violation.Invariant.REVOCATION, this + " pushed outcomes without a config lease");
    }
  }

  private ClientActor createFeedClient() {
    ClientActor client =
        ClientActor.createForShards(
            List.of(),
            ClientSettings.of(ClusterShape.GATEWAY_TOKEN),
            cluster.getNetwork().createLink(getFeedAddress(), GatewayProcess::toAddress),
            topology -> {},
            new Random(context.random().nextLong()),
            context.metrics());
    client.applyTopology(cluster.getTopology(), getClock().getNowNs());
    return client;
  }

  private CompletableFuture<ClientReply> sendFeedQuery(
      ClientActor client, int shard, LongFunction<ClientRequest> queryFactory) {
    CompletableFuture<Long> startNs = new CompletableFuture<>();
    submitTask(FEED_LOOP, startNs::complete);
    return startNs.thenCompose(nowNs -> client.sendFeedQuery(shard, queryFactory, nowNs));
  }

  @Override
  protected void crashDisk(boolean isPowerLoss) {
    actor = null;
  }

  private void runOnActor(Consumer<GatewayActor> action) {
    GatewayActor running = actor;
    if (running != null) {
      submitTask(0, nowNs -> action.accept(running));
    }
  }
}
