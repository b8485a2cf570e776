package io.leglock.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.client.GroupStatus;
import io.leglock.consensus.ConsensusSettings;
import io.leglock.coordinator.session.VenueLink;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.ClusterShape;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.fault.Faults;
import io.leglock.simulation.fault.LivenessChecks;
import io.leglock.simulation.invariant.History;
import io.leglock.simulation.runtime.NetworkFaults;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.SimulatedProcess;
import io.leglock.simulation.runtime.Trace;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A shard is led from the replica with the best paths, and only a fault of a path moves it. */
class LeaderPathTest {
  private static final int SUBMIT_INTERVAL_MS = 25;

  /** A handover takes up to 40 ms of this, and a slow path at least 100 ms. */
  private static final int MAX_NORMAL_LATENCY_MS = 60;

  /** The processes that a fault separates from the leader. */
  enum Peers {
    ONE_VENUE,
    ALL_VENUES,
    ONE_GATEWAY,
    ALL_GATEWAYS,
    REPLICAS,
    ALL
  }

  enum Direction {
    INBOUND,
    OUTBOUND,
    BOTH
  }

  private final Scheduler scheduler = new Scheduler();
  private final Metrics metrics = new Metrics();
  private final RunContext context =
      new RunContext(scheduler, new SeededRandom(1), new Trace(scheduler, null), metrics);
  private final Cluster cluster =
      new Cluster(
          context,
          new ClusterShape(3, 3, 1, 1, 3, 50, ConsensusSettings.DEFAULT, 4_000, -1),
          new History(
              violation -> {
                throw violation;
              }));
  private final Workload workload = new Workload(cluster);
  private final NetworkFaults faults = cluster.getNetwork().getFaults();
  private final List<CoordinatorProcess> replicas = cluster.listReplicas(0);
  private final CoordinatorProcess preferred = replicas.get(0);
  private int initialTerm;

  @BeforeEach
  void startCluster() {
    new LivenessChecks(cluster, workload, new Faults(cluster)).awaitReadyCluster();
    runLoad(5_000);
    assertThat(getLeaderStatus().node()).isEqualTo(preferred.getIndex());
    initialTerm = getLeaderStatus().term();
  }

  @ParameterizedTest
  @CsvSource({
    "ONE_VENUE,INBOUND", "ONE_VENUE,OUTBOUND", "ONE_VENUE,BOTH",
    "ALL_VENUES,INBOUND", "ALL_VENUES,OUTBOUND", "ALL_VENUES,BOTH",
    "ONE_GATEWAY,INBOUND", "ONE_GATEWAY,OUTBOUND", "ONE_GATEWAY,BOTH",
    "ALL_GATEWAYS,INBOUND", "ALL_GATEWAYS,OUTBOUND", "ALL_GATEWAYS,BOTH"
  })
  void servesWithinOneSecondOfACut(Peers peers, Direction direction) {
    Runnable healer = cutLinks(List.of(preferred), peers, direction);

    assertServiceWithinOneSecond();
    assertThat(countElections()).isLessThanOrEqualTo(1);
    if (peers != Peers.ONE_GATEWAY) {
      assertThat(getLeaderStatus().node()).isEqualTo(replicas.get(1).getIndex());
    }
    boolean isVenueCut = peers == Peers.ONE_VENUE || peers == Peers.ALL_VENUES;
    assertThat(getUnreachableShardCount()).isEqualTo(isVenueCut ? 1 : 0);
    healer.run();
    assertReturn();
    assertThat(getUnreachableShardCount()).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"ONE_VENUE", "REPLICAS", "ALL"})
  void servesWithinOneSecondOfASlowNetwork(Peers peers) {
    Runnable healer = delayLinks(List.of(preferred), peers);

    assertServiceWithinOneSecond();
    assertThat(countElections()).isOne();
    healer.run();
    assertReturn();
  }

  @Test
  void skipsAFollowerWithTheSameFault() {
    cutLinks(replicas.subList(0, 2), Peers.ONE_VENUE, Direction.BOTH);

    assertServiceWithinOneSecond();
    assertThat(countElections()).isOne();
  }

  @Test
  void gatewaysUseTheOnlyReplicaThatTheyReachIfThatCannotLead() {
    cutLinks(replicas.subList(1, 3), Peers.ALL_VENUES, Direction.BOTH);
    cutLinks(replicas.subList(0, 2), Peers.ALL_GATEWAYS, Direction.BOTH);
    runLoad(1_000);

    assertServiceWithinOneSecond();
    assertThat(countElections()).isZero();
  }

  @Test
  void staysIfEveryReplicaHasTheFault() {
    Runnable healer = cutLinks(replicas, Peers.ONE_VENUE, Direction.BOTH);
    runLoad(6_000);
    healer.run();
    delayLinks(replicas, Peers.ALL_VENUES);
    runLoad(6_000);

    assertThat(countElections()).isZero();
  }

  @Test
  void staysWhileAVenuePausesAndRestarts() {
    VenueProcess venue = cluster.getVenues().get(1);
    for (int durationMs = 100; durationMs <= 800; durationMs += 50) {
      venue.pauseFor(durationMs * Scheduler.MILLISECOND_NS);
      runLoad(2_500 + durationMs);
    }
    cluster.getNetwork().crashProcess(venue, /* isHostUp= */ true);
    runLoad(1_000);
    // The followers reconnect first.
    Runnable healer = cutLinks(List.of(preferred), Peers.ONE_VENUE, Direction.BOTH);
    venue.startProcess();
    runLoad(1_500);
    healer.run();
    runLoad(3_000);

    assertThat(countElections()).isZero();
  }

  @Test
  void delayThatComesWithTheLeadershipMovesItOnlyOnce() {
    for (int step = 0; step < 90; step++) {
      CoordinatorProcess leader = cluster.getCoordinators().get(getLeaderStatus().node());
      Runnable healer = delayLinks(List.of(leader), Peers.ALL_VENUES);
      runLoad(100);
      healer.run();
    }

    assertThat(countElections()).isOne();
  }

  @Test
  void delayOfAStarvedLeaderMovesNothingForItsPaths() {
    starveReplicas(1_000);
    delayLinks(List.of(preferred), Peers.ALL_VENUES);
    starveReplicas(4_000);

    assertThat(getEventCount("path_survey")).isPositive();
    assertThat(getEventCount("leadership_handover_for_paths")).isZero();
  }

  @Test
  void backlogOnTheGatewayConnectionsMovesNothing() {
    faults.addSlowLinks(
        new NetworkFaults.SlowLinks(
            List.of(preferred), cluster.getGateways(), 40 * Scheduler.MILLISECOND_NS));
    runLoad(12_000);

    assertThat(countElections()).isZero();
  }

  @Test
  void linkThatFailsAfterEachReturnGetsTheShardEverMoreRarely() {
    for (int second = 0; second < 65; second++) {
      Runnable healer =
          getLeaderStatus().node() == preferred.getIndex()
              ? cutLinks(List.of(preferred), Peers.ONE_VENUE, Direction.BOTH)
              : () -> {};
      runLoad(SUBMIT_INTERVAL_MS);
      scheduler.runFor(Scheduler.SECOND_NS);
      healer.run();
    }

    // It returns after 10 s and after 20 s more, and the third hold lasts 40 s.
    assertThat(countElections()).isEqualTo(5);
  }

  @Test
  void idleShardSendsNoProbes() {
    scheduler.runFor(11 * Scheduler.SECOND_NS);
    long surveyCount = getEventCount("path_survey");
    scheduler.runFor(30 * Scheduler.SECOND_NS);

    assertThat(getEventCount("path_survey")).isEqualTo(surveyCount);
  }

  private void starveReplicas(int durationMs) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 20) {
      replicas.forEach(node -> node.pauseFor(19 * Scheduler.MILLISECOND_NS));
      workload.submitToAllVenues(0, result -> {});
      scheduler.runFor(20 * Scheduler.MILLISECOND_NS);
    }
  }

  /** The service lasts beyond the first hold, after which the preferred node is examined again. */
  private void assertServiceWithinOneSecond() {
    runLoad(1_000);
    assertThat(listUnservedGroups(13_000)).isEmpty();
  }

  private void assertReturn() {
    runLoad(4_000);
    assertThat(getLeaderStatus().node()).isEqualTo(preferred.getIndex());
    assertThat(listUnservedGroups(500)).isEmpty();
  }

  /** Describes the groups of the next {@code durationMs} that do not commit at normal speed. */
  private List<String> listUnservedGroups(int durationMs) {
    Map<Integer, String> unserved = runLoad(durationMs);
    scheduler.runFor(MAX_NORMAL_LATENCY_MS * Scheduler.MILLISECOND_NS);
    return unserved.entrySet().stream().map(Object::toString).toList();
  }

  /** Returns, by the offset of its submission in ms, each group that has not committed in time. */
  private Map<Integer, String> runLoad(int durationMs) {
    Map<Integer, String> unserved = new TreeMap<>();
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += SUBMIT_INTERVAL_MS) {
      int offsetMs = elapsedMs;
      long submitNs = scheduler.getNowNs();
      unserved.put(offsetMs, "open");
      workload.submitToAllVenues(
          0,
          result -> {
            long latencyMs = (scheduler.getNowNs() - submitNs) / Scheduler.MILLISECOND_NS;
            unserved.put(offsetMs, result.status() + " after " + latencyMs + " ms");
            if (result.status() == GroupStatus.COMMITTED && latencyMs < MAX_NORMAL_LATENCY_MS) {
              unserved.remove(offsetMs);
            }
          });
      scheduler.runFor(SUBMIT_INTERVAL_MS * Scheduler.MILLISECOND_NS);
    }
    return unserved;
  }

  private Runnable cutLinks(List<CoordinatorProcess> nodes, Peers peers, Direction direction) {
    return faults.addPartition(
        direction == Direction.INBOUND
            ? new NetworkFaults.Partition(listPeers(peers), nodes, /* isOneWay= */ true)
            : new NetworkFaults.Partition(
                nodes, listPeers(peers), direction == Direction.OUTBOUND));
  }

  private Runnable delayLinks(List<CoordinatorProcess> nodes, Peers peers) {
    return faults.addSlowLinks(
        new NetworkFaults.SlowLinks(nodes, listPeers(peers), 25 * Scheduler.MILLISECOND_NS));
  }

  private List<? extends SimulatedProcess> listPeers(Peers peers) {
    return switch (peers) {
      case ONE_VENUE -> cluster.getVenues().subList(1, 2);
      case ALL_VENUES -> cluster.getVenues();
      case ONE_GATEWAY -> cluster.getGateways().subList(1, 2);
      case ALL_GATEWAYS -> cluster.getGateways();
      case REPLICAS -> replicas;
      case ALL -> cluster.listProcesses();
    };
  }

  private ShardStatus getLeaderStatus() {
    return cluster.findLeaderStatus(0).orElseThrow();
  }

  private int countElections() {
    return getLeaderStatus().term() - initialTerm;
  }

  private long getUnreachableShardCount() {
    return VenueLink.getUnreachableGauge(metrics, 1).get();
  }

  private long getEventCount(String event) {
    return metrics.getCounter("events", "event", event).get();
  }
}
