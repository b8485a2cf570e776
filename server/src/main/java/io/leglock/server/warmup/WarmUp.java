package io.leglock.server.warmup;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.VenueSettings;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Commits a few groups on throwaway actors before a process listens. Otherwise its first real
 * groups load and link the protocol's classes while their locks' TTL runs, and abort. The actors
 * share no state, file or socket with the real ones.
 */
public final class WarmUp {
  static final int LOCK_TTL_MS = 1_000;

  private static final int GROUP_COUNT = 20;
  private static final List<Integer> NODES = List.of(0, 1);
  static final Catalog CATALOG = new Catalog(2, 1, 1);
  private static final List<Endpoint> UNUSED_ENDPOINTS =
      Collections.nCopies(2, new Endpoint("", 0));
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          CATALOG,
          1,
          UNUSED_ENDPOINTS,
          UNUSED_ENDPOINTS,
          List.of(new ShardPlacement(NODES, NODES)));

  private WarmUp() {}

  /** Returns whether every group executed. */
  public static boolean warmUpVenue() {
    MemoryCluster cluster = new MemoryCluster();
    WarmUpShard shard = cluster.addActor(Address.ofCoordinator(0, 0), WarmUpShard::new);
    BooleanSupplier areVenuesReady = addVenues(cluster);

    if (!cluster.runUntil(areVenuesReady)) {
      return false;
    }
    IntStream.range(0, GROUP_COUNT).forEach(index -> shard.sendReserves(createGroup(index), index));
    return cluster.runUntil(() -> shard.getExecutionCount() >= GROUP_COUNT * CATALOG.venueCount());
  }

  /** Returns a test of whether all venues are ready. */
  private static BooleanSupplier addVenues(MemoryCluster cluster) {
    List<SimulatedVenue> venues =
        IntStream.range(0, CATALOG.venueCount())
            .mapToObj(venue -> addVenue(cluster, venue))
            .toList();
    return () -> venues.stream().allMatch(venue -> venue.findWaitReason().isEmpty());
  }

  private static SimulatedVenue addVenue(MemoryCluster cluster, int venue) {
    return cluster.addActor(
        Address.ofVenue(venue),
        network ->
            new SimulatedVenue(
                venue,
                TOPOLOGY,
                VenueSettings.DEFAULT,
                network,
                cluster.createLog(),
                new Random(venue),
                new Metrics(),
                () -> TimeUnit.NANOSECONDS.toMicros(cluster.getNowNs()),
                cluster.getNowNs()));
  }

  private static Group createGroup(int index) {
    String id = index % 2 == 0 ? "group-" + index : new UUID(0, index).toString();
    return new Group(
        new GroupId(0, id),
        List.of(new Leg(0, 0, Side.BUY, 1, Prices.MAX_TICKS), new Leg(1, 0, Side.SELL, 1, 1)));
  }
}
