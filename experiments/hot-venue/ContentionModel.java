import io.leglock.client.ClientActor;
import io.leglock.client.ClientSettings;
import io.leglock.client.GroupResult;
import io.leglock.client.GroupStatus;
import io.leglock.coordinator.CoordinatorLane;
import io.leglock.coordinator.ShardSettings;
import io.leglock.harness.load.ModelArrivals;
import io.leglock.harness.scenario.Scenario;
import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.harness.scenario.Workload;
import io.leglock.participant.ParticipantSettings;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.access.Grant;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.venue.settings.VenueSettings;
import io.leglock.sdk.VenueEngine;
import io.leglock.sdk.VenueSetup;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.venue.SimulatedVenue;
import io.leglock.venue.book.Market;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/**
 * Runs a scenario's workload on the production actors in simulated time, with no checker.
 * Arguments: a scenario file, then overrides such as {@code seed=2}.
 */
public final class ContentionModel {
  private static final long SECOND_NS = 1_000_000_000;
  private static final long ELECTION_NS = 4 * SECOND_NS;
  private static final long WARM_UP_NS = 2 * SECOND_NS;
  private static final long MEASURED_NS = Long.getLong("seconds", 2) * SECOND_NS;
  private static final long TIMELINE_STEP_NS = SECOND_NS / 10;
  private static final long SLOWDOWN_NS = Long.getLong("hotSlowdownMs", 500) * 1_000_000;
  private static final int SLOW_VENUE_INDEX = 7;

  // The defaults of these four reproduce a 32-core run; see README.md.
  private static final long LOG_SYNC_NS = Long.getLong("logSyncMicros", 1_100) * 1_000;
  private static final long LEDGER_SYNC_NS = Long.getLong("ledgerSyncMicros", 1_200) * 1_000;
  private static final long HOT_HOP_NS = Long.getLong("hotHopMicros", 900) * 1_000;
  private static final long COLD_HOP_NS = Long.getLong("coldHopMicros", 1_900) * 1_000;

  private static final int COORDINATOR_COUNT = 3;
  private static final int LANE_COUNT = 6;
  private static final int SHARD_COUNT = Integer.getInteger("shards", 3);
  private static final String TOKEN = "model";

  private final TimedCluster cluster = new TimedCluster();
  private final Metrics metrics = new Metrics();
  private final Histogram latenciesNs = new Histogram(3);
  private final Map<String, Integer> offeredByClass = new TreeMap<>();
  private final Map<String, Integer> committedByClass = new TreeMap<>();
  private final Map<String, Integer> failuresByCause = new TreeMap<>();
  private final int[] commitTimeline = new int[(int) (MEASURED_NS / TIMELINE_STEP_NS)];
  private int hotVenueIndex;
  private TwoThreadVenue hotVenue;
  private int pendingCount;
  private long offeredLots;
  private long committedLots;

  public static void main(String[] arguments) {
    Map<String, String> overrides = new TreeMap<>();
    for (int index = 1; index < arguments.length; index++) {
      String[] pathAndValue = arguments[index].split("=", 2);
      overrides.put(pathAndValue[0], pathAndValue[1]);
    }
    Scenario scenario = ScenarioReader.readFile(Path.of(arguments[0]), overrides);
    ContentionModel model = new ContentionModel();
    model.runLoad(scenario, model.startCluster(scenario));
    model.printResults();
  }

  private static Topology createTopology(Scenario scenario) {
    List<ShardPlacement> shards = new ArrayList<>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      List<Integer> nodes =
          List.of(
              shard % COORDINATOR_COUNT,
              (shard + 1) % COORDINATOR_COUNT,
              (shard + 2) % COORDINATOR_COUNT);
      shards.add(new ShardPlacement(nodes, nodes));
    }
    Endpoint unused = new Endpoint("", 0);
    return new Topology(
        1,
        scenario.createMarkets().getCatalog(),
        LANE_COUNT,
        Collections.nCopies(COORDINATOR_COUNT, unused),
        Collections.nCopies(scenario.cluster().venueCount(), unused),
        shards);
  }

  private ClientActor startCluster(Scenario scenario) {
    Topology topology = createTopology(scenario);
    Random random = new Random(scenario.seed());
    Grant grant = new Grant(TOKEN, List.of(AccountRange.ALL), /* admin= */ true);
    AccessPolicy policy = new AccessPolicy(Map.of(AccessPolicy.hashToken(TOKEN), grant), List.of());
    List<Address> lanes = new ArrayList<>();
    for (int index = 0; index < COORDINATOR_COUNT * LANE_COUNT; index++) {
      Address lane = Address.ofCoordinator(index / LANE_COUNT, index % LANE_COUNT);
      lanes.add(lane);
      cluster.addActor(
          lane,
          LOG_SYNC_NS,
          (network, log) ->
              new CoordinatorLane(
                  lane,
                  topology,
                  policy,
                  new ShardSettings(scenario.cluster().lockTtlMs()),
                  network,
                  log,
                  shard -> new ShardArchive(ArchiveStore.createInMemory(), shard, unused -> new CountingArchive()),
                  random,
                  metrics,
                  System::currentTimeMillis,
                  cluster.getNowNs()));
    }
    List<VenueSettings> settings =
        scenario.venues().createSettings(scenario.cluster(), scenario.workload(), scenario.seed());
    hotVenueIndex = scenario.workload().getHotVenueIndex();
    for (int venue = 0; venue < settings.size(); venue++) {
      startVenue(venue, topology, settings.get(venue), random);
    }
    return cluster.addActor(
        Address.ofClient(0),
        0,
        (network, log) ->
            ClientActor.createForShards(
                lanes,
                ClientSettings.of(TOKEN).withMaxInFlight(1_000_000),
                network,
                unused -> {},
                random,
                metrics));
  }

  private void startVenue(int venue, Topology topology, VenueSettings settings, Random random) {
    Address address = Address.ofVenue(venue);
    LongSupplier clock = () -> cluster.getNowNs() / 1_000;
    long nowNs = cluster.getNowNs();
    if (venue == hotVenueIndex) {
      hotVenue =
          cluster.addActor(
              address,
              LEDGER_SYNC_NS,
              (network, log) ->
                  new TwoThreadVenue(
                      new VenueSetup(
                          venue,
                          topology,
                          settings.toConfig(),
                          random,
                          new Metrics(),
                          Runnable::run,
                          nowNs),
                      network,
                      (setup, output) ->
                          new VenueEngine(
                              setup,
                              Market::open,
                              ParticipantSettings.DEFAULT,
                              output,
                              log,
                              clock)));
    } else {
      cluster.addActor(
          address,
          LEDGER_SYNC_NS,
          (network, log) ->
              new SimulatedVenue(
                  venue, topology, settings, network, log, random, metrics, clock, nowNs));
    }
    cluster.getNode(address).hopDelayNs = venue == hotVenueIndex ? HOT_HOP_NS : COLD_HOP_NS;
  }

  private void runLoad(Scenario scenario, ClientActor client) {
    Workload workload = scenario.workload();
    long originNs = cluster.getNowNs() + ELECTION_NS + WARM_UP_NS;
    ModelArrivals.generateArrivals(
        scenario,
        WARM_UP_NS,
        MEASURED_NS,
        (group, offsetNs) -> {
          long scheduledNs = originNs + offsetNs;
          while (cluster.getNowNs() < scheduledNs) {
            injectFaults(cluster.getNowNs() - originNs);
            cluster.runStep();
          }
          List<String> classes = offsetNs < 0 ? List.of() : classifyGroup(group, workload);
          classes.forEach(name -> offeredByClass.merge(name, 1, Integer::sum));
          long lots =
              classes.contains("all") ? group.legs().stream().mapToLong(Leg::quantity).sum() : 0;
          offeredLots += lots;
          pendingCount++;
          client.submit(
              group,
              SECOND_NS,
              (result, nowNs) -> recordResult(classes, lots, result, offsetNs, nowNs - scheduledNs),
              cluster.getNowNs());
        });
    while (cluster.getNowNs() < originNs + MEASURED_NS + 2 * SECOND_NS && pendingCount > 0) {
      cluster.runStep();
    }
  }

  /** Starts the faults 0.5 s into the measured period. */
  private void injectFaults(long offsetNs) {
    long nowNs = cluster.getNowNs();
    if (offsetNs == SECOND_NS / 2) {
      for (int lane = 0; lane < LANE_COUNT; lane++) {
        cluster.getNode(Address.ofCoordinator(2, lane)).pausedUntilNs =
            nowNs + getMillisPropertyNs("pauseMs");
      }
      cluster.stallDisk(getMillisPropertyNs("diskStallMs"));
      TimedCluster.Node hotNode = cluster.getNode(Address.ofVenue(hotVenueIndex));
      hotNode.pausedUntilNs = nowNs + getMillisPropertyNs("hotPauseMs");
      hotNode.extraOutputDelayNs = getMillisPropertyNs("hotDelayMs");
      hotVenue.cpuFactor = Double.parseDouble(System.getProperty("hotSlowdown", "1"));
      cluster.getNode(Address.ofVenue(SLOW_VENUE_INDEX)).hopDelayNs +=
          getMillisPropertyNs("slowVenueMs");
    } else if (offsetNs == SECOND_NS / 2 + SLOWDOWN_NS) {
      hotVenue.cpuFactor = 1;
    }
  }

  private static long getMillisPropertyNs(String name) {
    return Long.getLong(name, 0) * 1_000_000;
  }

  private static List<String> classifyGroup(Group group, Workload workload) {
    for (Workload.ExtraAccount extra : workload.extraAccounts()) {
      if (NameFormat.ACCOUNT.parse(extra.account()) == group.id().account()) {
        return List.of("extra");
      }
    }
    int hotVenue = workload.getHotVenueIndex();
    List<String> classes = new ArrayList<>(List.of("all"));
    if (group.legs().size() == 6) {
      classes.add("sixLegs");
    }
    long maxLots = 0;
    long maxColdLots = 0;
    long maxTopBookLots = 0;
    for (Leg leg : group.legs()) {
      maxLots = Math.max(maxLots, leg.quantity());
      if (leg.venue() != hotVenue) {
        maxColdLots = Math.max(maxColdLots, leg.quantity());
      } else if (leg.symbol() == 0) {
        maxTopBookLots = Math.max(maxTopBookLots, leg.quantity());
      }
    }
    for (int minLots : new int[] {100, 500}) {
      if (maxLots >= minLots) {
        classes.add("lots" + minLots);
      }
      if (maxTopBookLots >= minLots) {
        classes.add("topBook" + minLots);
      }
    }
    if (maxColdLots >= 500) {
      classes.add("cold500");
    }
    return classes;
  }

  private void recordResult(
      List<String> classes, long lots, GroupResult result, long offsetNs, long latencyNs) {
    pendingCount--;
    if (classes.isEmpty()) {
      return;
    }
    if (result.status() == GroupStatus.COMMITTED) {
      latenciesNs.recordValue(latencyNs);
      committedLots += lots;
      commitTimeline[(int) (offsetNs / TIMELINE_STEP_NS)]++;
      classes.forEach(name -> committedByClass.merge(name, 1, Integer::sum));
    } else if (classes.contains("all")) {
      boolean isAborted = result.status() == GroupStatus.ABORTED;
      String cause =
          isAborted
              ? result.outcome().abortReason().code().name()
              : "[" + result.detail().replaceFirst("^venue \\S+ ", "") + "]";
      failuresByCause.merge(cause, 1, Integer::sum);
    }
  }

  private void printResults() {
    StringBuilder line = new StringBuilder();
    line.append("goodput=" + Arrays.stream(commitTimeline).sum() * SECOND_NS / MEASURED_NS + " ");
    offeredByClass.forEach(
        (name, count) ->
            line.append(formatShare(name, committedByClass.getOrDefault(name, 0), count)));
    line.append(formatShare("volume", committedLots, offeredLots));
    for (double percentile : new double[] {50, 99, 99.9}) {
      line.append(
          "p%s=%.1f ".formatted(percentile, latenciesNs.getValueAtPercentile(percentile) / 1e6));
    }
    long slowCount = latenciesNs.getCountBetweenValues(62_000_000, latenciesNs.getMaxValue());
    line.append(formatShare("over62ms", slowCount, latenciesNs.getTotalCount()));
    failuresByCause.forEach(
        (cause, count) -> line.append(formatShare(cause, count, offeredByClass.get("all"))));
    double entryMicros = metrics.getCounter("log_entry_micros").get();
    System.out.printf(
        "%sbatchMs=%.1f hotVoteMs=%.1f coldVoteMs=%.1f hotMessages=%d coldMessages=%d rejects=%d%n",
        line,
        entryMicros / 1_000 / metrics.getCounter("log_entries").get(),
        cluster.roundTrips.getMeanMs(venue -> venue == hotVenueIndex),
        cluster.roundTrips.getMeanMs(venue -> venue != hotVenueIndex),
        hotVenue.metrics.getCounter("session_messages").get(),
        metrics.getCounter("session_messages").get(),
        countThrottleRejects(metrics) + countThrottleRejects(hotVenue.metrics));
    if (Boolean.getBoolean("timeline")) {
      System.out.println(Arrays.stream(commitTimeline).mapToObj(count -> count / 100).toList());
    }
  }

  private static long countThrottleRejects(Metrics venueMetrics) {
    return venueMetrics.getCounter("throttle_rejects", "sender", "coordinator").get();
  }

  private static String formatShare(String name, long count, long totalCount) {
    return "%s=%.2f%% ".formatted(name, 100.0 * count / totalCount);
  }
}
