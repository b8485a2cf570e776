package io.leglock.harness.load;

import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.harness.run.ScenarioRunner;
import io.leglock.harness.scenario.Scenario;
import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.actor.Network;
import io.leglock.protocol.actor.WireDelivery;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.Message;
import io.leglock.protocol.message.replica.ConsensusMessage;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.sdk.VenueEngine;
import io.leglock.sdk.VenueSetup;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.venue.book.Market;
import io.leglock.venue.link.LatencyInjector;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A scenario's cluster and one client, as the production actors on {@link TimedLoop}s. */
final class TimedCluster {
  /**
   * The CPU time of one message that a thread reads or writes. A group is about 14 messages at its
   * leader, and 3.5 at the hot venue.
   */
  record CpuCosts(long laneNs, long engineNs) {}

  private static final long NETWORK_DELAY_NS = 300_000;
  private static final int VENUE_TICK_NS = 500_000;
  private static final String TOKEN = "model";
  private static final Address CLIENT = Address.ofClient(0);

  final Timeline timeline = new Timeline();
  final Metrics metrics = new Metrics();
  final Map<String, TimedHost> hostsByName = new LinkedHashMap<>();

  private final Map<Address, TimedLoop> loops = new LinkedHashMap<>();
  private final WireDelivery wireDelivery = new WireDelivery();
  private final Random random;
  private final Topology topology;
  private final CpuCosts costs;
  private final ClientActor client;

  TimedCluster(Scenario scenario, CpuCosts costs) {
    this.costs = costs;
    random = new Random(scenario.seed());
    topology = createTopology(scenario);
    Grant grant = new Grant(TOKEN, List.of(AccountRange.ALL), /* admin= */ true);
    AccessPolicy policy = new AccessPolicy(Map.of(AccessPolicy.hashToken(TOKEN), grant), List.of());
    List<Address> lanes = new ArrayList<>();
    for (int node = 0; node < scenario.cluster().nodeCount(); node++) {
      for (int lane = 0; lane < getLaneCount(scenario); lane++) {
        lanes.add(Address.ofCoordinator(node, lane));
      }
    }
    lanes.forEach(lane -> startLane(lane, policy, scenario.cluster().lockTtlMs()));
    List<VenueSettings> settings =
        scenario.venues().createSettings(scenario.cluster(), scenario.workload(), scenario.seed());
    for (int venue = 0; venue < settings.size(); venue++) {
      startVenue(venue, settings.get(venue));
    }
    ClientSettings clientSettings = ClientSettings.of(TOKEN).withMaxInFlight(1_000_000);
    client =
        startActor(
            CLIENT,
            "client",
            loop ->
                ClientActor.createForShards(
                    lanes, clientSettings, createNetwork(CLIENT), unused -> {}, random, metrics));
  }

  /** What the load does on the client's thread. */
  interface ClientTask {
    void run(ClientActor client, long nowNs);
  }

  void submitClientTask(ClientTask task) {
    loops.get(CLIENT).submitTask(/* isClientRequest= */ false, nowNs -> task.run(client, nowNs));
  }

  /** Stops a coordinator for good, and closes its connections. */
  void killHost(TimedHost host) {
    loops.forEach(
        (address, killed) -> {
          if (killed.host.equals(host)) {
            killed.isStopped = true;
            for (TimedLoop peer : loops.values()) {
              peer.submitTask(
                  /* isClientRequest= */ false, nowNs -> peer.actor.onDisconnect(address, nowNs));
            }
          }
        });
  }

  private static Topology createTopology(Scenario scenario) {
    int nodeCount = scenario.cluster().nodeCount();
    List<ShardPlacement> shards = new ArrayList<>();
    int shardCount = ScenarioRunner.createSpec(scenario).useHostLayout().getShardCount();
    for (int shard = 0; shard < shardCount; shard++) {
      List<Integer> nodes =
          IntStream.range(shard, shard + scenario.cluster().replicaCount())
              .mapToObj(index -> index % nodeCount)
              .toList();
      shards.add(new ShardPlacement(nodes, nodes));
    }
    Endpoint unused = new Endpoint("", 0);
    return new Topology(
        1,
        scenario.createMarkets().getCatalog(),
        getLaneCount(scenario),
        Collections.nCopies(nodeCount, unused),
        Collections.nCopies(scenario.cluster().venueCount(), unused),
        shards);
  }

  /** Each actor has a core of its own, as on many hosts. */
  private static int getLaneCount(Scenario scenario) {
    return ScenarioRunner.createSpec(scenario).useHostLayout().getLaneCount();
  }

  private <A extends Actor> A startActor(
      Address address, String hostName, Function<TimedLoop, A> factory) {
    TimedLoop loop =
        new TimedLoop(timeline, hostsByName.computeIfAbsent(hostName, name -> new TimedHost()));
    loops.put(address, loop);
    A actor = factory.apply(loop);
    loop.actor = actor;
    loop.submitTask(/* isClientRequest= */ false, nowNs -> {});
    return actor;
  }

  private void startLane(Address address, AccessPolicy policy, int lockTtlMs) {
    startActor(
            address,
            "C" + address.index(),
            loop ->
                new CoordinatorLane(
                    address,
                    topology,
                    policy,
                    new ShardSettings(lockTtlMs),
                    createNetwork(address),
                    loop.log,
                    ArchiveStore.createInMemory()::openArchive,
                    random,
                    metrics,
                    () -> loop.getClockNs() / Timeline.MILLISECOND_NS,
                    loop.getClockNs()))
        .setClock(loops.get(address)::getClockNs);
  }

  /** Runs the venue on two threads, as a busy one does: the sockets' and the engine's. */
  private void startVenue(int venue, VenueSettings settings) {
    Address address = Address.ofVenue(venue);
    VenueSetup setup =
        new VenueSetup(
            venue,
            topology,
            settings.toConfig(),
            random,
            metrics,
            Runnable::run,
            timeline.getNowNs());
    startActor(
        address,
        "V%02d".formatted(venue),
        socketLoop -> {
          TimedLoop engineLoop = new TimedLoop(timeline, socketLoop.host);
          LatencyInjector injector =
              new LatencyInjector(
                  setup, VENUE_TICK_NS, createNetwork(address), new EngineMailbox(engineLoop));
          Network output =
              (receiver, message) -> {
                Message copy = message.toRecord();
                engineLoop.consumeCpu(costs.engineNs());
                engineLoop.addOutput(
                    () ->
                        socketLoop.submitTask(
                            /* isClientRequest= */ false,
                            nowNs -> injector.forwardMessage(receiver, copy, nowNs)));
              };
          engineLoop.actor =
              new VenueEngine(
                  setup,
                  Market::open,
                  ParticipantSettings.DEFAULT,
                  output,
                  engineLoop.log,
                  () -> engineLoop.getClockNs() / 1_000);
          engineLoop.submitTask(/* isClientRequest= */ false, nowNs -> {});
          return injector;
        });
  }

  private Network createNetwork(Address sender) {
    TimedLoop senderLoop = loops.get(sender);
    return (receiver, message) -> {
      Message copy = message.toRecord();
      senderLoop.consumeCpu(getCpuNs(sender, copy));
      senderLoop.addOutput(
          () ->
              timeline.scheduleAt(
                  timeline.getNowNs() + NETWORK_DELAY_NS,
                  () -> deliverMessage(sender, receiver, copy)));
    };
  }

  private void deliverMessage(Address sender, Address receiver, Message message) {
    TimedLoop loop = loops.get(receiver);
    if (!loop.isStopped) {
      loop.submitTask(
          sender.equals(CLIENT),
          nowNs -> {
            wireDelivery.deliverMessage(loop.actor, sender, message, nowNs);
            loop.consumeCpu(getCpuNs(receiver, message));
          });
    }
  }

  private long getCpuNs(Address thread, Message message) {
    return thread.role() == Address.Role.COORDINATOR && !(message instanceof ConsensusMessage)
        ? costs.laneNs()
        : 0;
  }

  /** Passes messages to an engine's thread, with the time that each has waited for it. */
  private final class EngineMailbox implements Actor {
    private final TimedLoop loop;

    EngineMailbox(TimedLoop loop) {
      this.loop = loop;
    }

    @Override
    public void onMessage(Address sender, Message message, long sentNs) {
      Message copy = message.toRecord();
      loop.submitTask(
          /* isClientRequest= */ false,
          nowNs -> {
            loop.actor.onInputDelay(Math.max(0, nowNs - sentNs), nowNs);
            wireDelivery.deliverMessage(loop.actor, sender, copy, nowNs);
            loop.consumeCpu(costs.engineNs());
          });
    }

    @Override
    public void onDisconnect(Address peer, long sentNs) {
      loop.submitTask(/* isClientRequest= */ false, nowNs -> loop.actor.onDisconnect(peer, nowNs));
    }

    @Override
    public long poll(long nowNs) {
      return NO_DEADLINE;
    }
  }
}
