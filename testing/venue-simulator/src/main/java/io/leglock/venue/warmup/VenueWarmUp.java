package io.leglock.venue.warmup;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.warmup.ClassPreloader;
import io.leglock.runtime.warmup.IdleWarmUp;
import io.leglock.runtime.warmup.MemoryCluster;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.settings.VenueSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs groups and coordinator outages on throwaway venues before a venue listens. A real outage
 * puts every open lock into recovery at once. Otherwise that code would be interpreted, and its
 * branches would deoptimize the normal path too. The actors share no state, file or socket with the
 * real one.
 */
public final class VenueWarmUp {
  static final int VENUE_COUNT = 3;

  private static final int OUTAGE_COUNT = 4;
  private static final int STEPS_PER_TERM = 20;
  private static final int GROUPS_PER_STEP = 8;
  private static final int LOAD_GROUPS_PER_STEP = 3;
  private static final Address LEADER = Address.ofCoordinator(0, 0);
  private static final List<Integer> NODES = List.of(0);
  private static final Topology TOPOLOGY =
      new Topology(
          1,
          new Catalog(VENUE_COUNT, 2, 1),
          1,
          List.of(),
          List.of(),
          List.of(new ShardPlacement(NODES, NODES)));

  private final MemoryCluster cluster = new MemoryCluster();
  private final WarmUpShard shard = cluster.addActor(LEADER, WarmUpShard::new);
  private final List<SimulatedVenue> venues = new ArrayList<>();
  private final List<Metrics> venueMetrics = new ArrayList<>();
  private final Random random = new Random(0);
  private int nextSequence;

  /** Returns whether every lock ended, some by CONFIRM and some by a ballot. */
  public static boolean warmUpVenue() {
    ClassPreloader.preloadModules(SimulatedVenue.class);
    return new VenueWarmUp().runTerms();
  }

  /** Runs one round of an {@link IdleWarmUp}: groups like those of the reference workload. */
  public void runLoadRound() {
    if (venues.isEmpty()) {
      startVenues();
    }
    for (int step = 0; step < IdleWarmUp.ITERATIONS_PER_ROUND / VENUE_COUNT; step++) {
      for (int count = 0; count < LOAD_GROUPS_PER_STEP; count++) {
        Group group = createLoadGroup();
        shard.sendReserves(group, nextSequence);
        if (count == 0) {
          shard.sendReserves(group, nextSequence);
        }
        nextSequence++;
      }
      cluster.runStep();
    }
  }

  int getExecutionCount() {
    return shard.getExecutionCount();
  }

  /** Returns whether every venue takes locks. */
  private boolean startVenues() {
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      venueMetrics.add(new Metrics());
      venues.add(addVenue(venue, venueMetrics.get(venue)));
    }
    return cluster.runUntil(
        () -> venues.stream().allMatch(venue -> venue.getEngine().findWaitReason().isEmpty()));
  }

  private boolean runTerms() {
    return startVenues()
        && IntStream.range(0, OUTAGE_COUNT).allMatch(unused -> runTerm())
        && shard.getExecutionCount() > 0
        && shard.getRefusalCount() > 0
        && venueMetrics.stream()
            .anyMatch(
                metrics -> metrics.getCounter("events", "event", "ballot_chose_abort").get() > 0);
  }

  private SimulatedVenue addVenue(int venue, Metrics metrics) {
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
                metrics,
                () -> TimeUnit.NANOSECONDS.toMicros(cluster.getNowNs()),
                cluster.getNowNs()));
  }

  /** Offers groups, stops the leader while many are open, and returns whether all locks ended. */
  private boolean runTerm() {
    shard.startNextTerm();
    for (int step = 0; step < STEPS_PER_TERM; step++) {
      for (int count = 0; count < GROUPS_PER_STEP; count++) {
        shard.sendReserves(createGroup(), nextSequence++);
      }
      // A wait for locked lots can outlast the term, so only a low limit ensures a no vote.
      shard.sendReserves(
          createContendedGroup(step % 4 == 0 ? 1 : Prices.MAX_TICKS), nextSequence++);
      long stepStartNs = cluster.getNowNs();
      cluster.runUntil(() -> cluster.getNowNs() > stepStartNs);
    }
    shard.stopLeader();
    venues.forEach(venue -> venue.onDisconnect(LEADER, cluster.getNowNs()));
    return cluster.runUntil(
        () -> venueMetrics.stream().allMatch(metrics -> metrics.getGauge("locks_open").get() == 0));
  }

  private Group createGroup() {
    return new Group(
        new GroupId(
            0,
            nextSequence % 8 == 0 ? "group-" + nextSequence : new UUID(0, nextSequence).toString()),
        List.of(
            new Leg(random.nextInt(VENUE_COUNT), 0, Side.BUY, 1, Prices.MAX_TICKS),
            new Leg(random.nextInt(VENUE_COUNT), 0, Side.SELL, 1, 1),
            new Leg(random.nextInt(VENUE_COUNT), 0, Side.SELL, 1, 1)));
  }

  /** A few large legs make some groups wait for locked lots. */
  private Group createLoadGroup() {
    List<Leg> legs = new ArrayList<>();
    for (int count = random.nextInt(Group.MIN_LEG_COUNT, 5); count > 0; count--) {
      boolean isBuy = random.nextBoolean();
      legs.add(
          new Leg(
              random.nextInt(VENUE_COUNT),
              random.nextInt(2),
              isBuy ? Side.BUY : Side.SELL,
              random.nextInt(10, random.nextInt(20) == 0 ? 2_500 : 100),
              isBuy ? Prices.MAX_TICKS : 1));
    }
    return new Group(new GroupId(0, new UUID(1, nextSequence).toString()), legs);
  }

  /** On one venue and its own symbol, because the shard confirms each yes vote by itself. */
  private Group createContendedGroup(long limitTicks) {
    Leg leg = new Leg(0, 1, Side.BUY, 500, limitTicks);
    return new Group(new GroupId(0, "group-" + nextSequence), List.of(leg, leg));
  }
}
