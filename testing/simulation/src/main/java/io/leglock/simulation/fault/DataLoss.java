package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.MILLISECOND_NS;

import io.leglock.protocol.group.TradeDates;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.invariant.ArchiveHistory;
import io.leglock.simulation.runtime.DiskFiles;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Ends a run with more damage than the protocol tolerates. Every safety invariant stays in force,
 * so a shard that cannot recover all its outcomes must stop.
 */
public final class DataLoss {
  /** Faults that delay the discovery of a loss, or could make a replica forget its stop. */
  private static final List<FaultKind> LATER_FAULTS =
      List.of(FaultKind.CRASH, FaultKind.CRASH_COORDINATORS, FaultKind.ISOLATION, FaultKind.PAUSE);

  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final LivenessChecks liveness;
  private final DiskDamage damage;
  private final RunContext context;
  private final SeededRandom random;
  private final int shard;

  public DataLoss(Cluster cluster, Workload workload, Faults faults, LivenessChecks liveness) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    this.liveness = liveness;
    damage = new DiskDamage(cluster);
    context = cluster.getContext();
    random = context.random();
    shard = random.nextInt(cluster.getShape().shardCount());
  }

  /** Requires a ready cluster, and may leave shards stopped. */
  public void runPhase() {
    List<Supplier<List<Integer>>> losses =
        List.of(
            this::restoreAllCoordinators,
            this::restoreAllCoordinators,
            () -> restoreWhileVenuesAreDown(/* hasDeposedLeader= */ false),
            () -> restoreWhileVenuesAreDown(/* hasDeposedLeader= */ false),
            this::damageSameRecord,
            this::damageAllGroupFiles,
            this::damageAllLogs);
    runLoss(() -> random.pickElement(losses).get());
  }

  /** Like {@link #runPhase}, with a leader that outlasts the rollback of the other replicas. */
  public void runWithDeposedLeader() {
    runLoss(() -> restoreWhileVenuesAreDown(/* hasDeposedLeader= */ true));
  }

  private void runLoss(Supplier<List<Integer>> loss) {
    workload.sendRandomRequests();
    List<Integer> damagedShards = loss.get();
    faults.healCluster();
    for (int round = random.nextInt(2, 6); round > 0; round--) {
      if (random.nextBoolean()) {
        faults.injectFault(
            random.pickElement(LATER_FAULTS),
            random.pickElement(cluster.listNodes()),
            random.nextLogUniform(10 * MILLISECOND_NS, 1_000 * MILLISECOND_NS));
      }
      workload.repeatRecentGroups();
      workload.sendRandomRequests();
      context.scheduler().runFor(random.nextLong(500 * MILLISECOND_NS));
    }
    liveness.checkStopOrRecovery(damagedShards);
  }

  /** Each method of this kind returns the shards that may stop. */
  private List<Integer> restoreAllCoordinators() {
    boolean isEmpty = random.nextBoolean(0.2);
    cluster
        .getCoordinators()
        .forEach(isEmpty ? CoordinatorProcess::discardBackup : CoordinatorProcess::takeBackup);
    workload.sendRandomRequests();
    liveness.awaitNewCommits(cluster.getShape().listShards());
    recordLoss(isEmpty ? "loss_empty_coordinators" : "loss_old_coordinators");
    cluster.getCoordinators().forEach(faults::crashNode);
    cluster.getCoordinators().forEach(CoordinatorProcess::restoreBackup);
    cluster.getMessageInvariants().forgetLeaders();
    return cluster.getShape().listShards();
  }

  /**
   * Loses one trade, and perhaps a change of the open venues before it. Whichever venues are then
   * down, its ID must neither trade again nor read NOT_FOUND. One replica may lag and keep running.
   */
  private List<Integer> restoreWhileVenuesAreDown(boolean hasDeposedLeader) {
    List<VenueProcess> venues = cluster.getVenues();
    List<VenueProcess> oldOpenVenues = hasDeposedLeader ? venues : drawVenues(venues);
    liveness.awaitOpenVenues(oldOpenVenues);
    // Each earlier request ends, since a copy with an open group has its own known issue.
    context.scheduler().runFor(3_000 * MILLISECOND_NS);
    List<CoordinatorProcess> restoredNodes = new ArrayList<>(cluster.getCoordinators());
    restoredNodes.forEach(CoordinatorProcess::takeBackup);
    List<VenueProcess> openVenues = oldOpenVenues;
    Runnable reconnection = () -> {};
    // With fewer open venues, a lagging voter is a known issue.
    if (openVenues.size() >= 3 && hasDeposedLeader) {
      context.metrics().countEvent("loss_with_deposed_leader");
      CoordinatorProcess leader =
          cluster.getCoordinators().get(cluster.findLeaderStatus(shard).orElseThrow().node());
      restoredNodes.remove(leader);
      leader.pauseFor(1_000_000 * MILLISECOND_NS);
      List<VenueProcess> laterVenues = openVenues;
      reconnection = () -> proposeUncommittedGroups(leader, laterVenues);
    } else if (openVenues.size() >= 3 && random.nextBoolean(0.6)) {
      context.metrics().countEvent("loss_with_lagging_voter");
      CoordinatorProcess laggingNode = random.pickElement(cluster.listReplicas(shard));
      restoredNodes.remove(laggingNode);
      // Its log gets longer than the copies, so that it wins the election.
      liveness.awaitNewCommits(List.of(shard), openVenues);
      context.scheduler().runFor(1_000 * MILLISECOND_NS);
      reconnection = faults.cutLinks(List.of(laggingNode), cluster.listProcesses());
    } else if (openVenues.size() < venues.size() && random.nextBoolean(0.7)) {
      openVenues = venues.stream().filter(venue -> !oldOpenVenues.contains(venue)).toList();
      liveness.awaitOpenVenues(openVenues);
    } else if (random.nextBoolean()) {
      openVenues = drawVenues(venues);
      liveness.awaitOpenVenues(openVenues);
    }
    List<VenueProcess> tradingVenues =
        random.pickElements(openVenues, random.nextInt(1, Math.min(2, openVenues.size()) + 1));
    liveness.awaitNewCommits(List.of(shard), tradingVenues);
    recordLoss("loss_while_venues_are_down");
    restoredNodes.forEach(faults::crashNode);
    venues.stream()
        .filter(venue -> tradingVenues.contains(venue) || random.nextBoolean(0.2))
        .forEach(faults::crashNode);
    restoredNodes.forEach(CoordinatorProcess::restoreBackup);
    cluster.setOpenVenues(oldOpenVenues);
    cluster.getMessageInvariants().forgetLeaders();
    reconnection.run();
    restoredNodes.forEach(CoordinatorProcess::startProcess);
    for (int round = 0; round < 10; round++) {
      workload.reuseLastId(random.pickElement(oldOpenVenues));
      context.scheduler().runFor(random.nextLong(400 * MILLISECOND_NS));
    }
    cluster.setOpenVenues(venues);
    return cluster.getShape().listShards();
  }

  /** Wakes {@code leader} in its old term, where it reuses the lost sequence numbers and ID. */
  private void proposeUncommittedGroups(CoordinatorProcess leader, List<VenueProcess> venues) {
    leader.pauseFor(0);
    for (int round = 0; round < 20; round++) {
      workload.reuseLastId(random.pickElement(venues));
      context.scheduler().runFor(5 * MILLISECOND_NS);
    }
  }

  private List<VenueProcess> drawVenues(List<VenueProcess> venues) {
    return random.nextBoolean()
        ? venues
        : random.pickElements(venues, random.nextInt(1, venues.size() + 1));
  }

  private List<Integer> damageSameRecord() {
    recordLoss("loss_same_record");
    List<CoordinatorProcess> replicas = crashSomeReplicas();
    int commonBytes =
        replicas.stream()
            .mapToInt(
                node ->
                    DiskFiles.readFile(node.findGroupFile(shard, TradeDates.NONE).orElseThrow())
                        .length)
            .min()
            .orElseThrow();
    if (commonBytes > ArchiveHistory.HEADER_BYTES) {
      int offset = random.nextInt(ArchiveHistory.HEADER_BYTES, commonBytes);
      for (CoordinatorProcess node : replicas) {
        damage.damageFile(
            node,
            node.findGroupFile(shard, TradeDates.NONE).orElseThrow(),
            FileDamage.BIT_FLIP,
            offset);
      }
    }
    return List.of(shard);
  }

  private List<Integer> damageAllGroupFiles() {
    recordLoss("loss_all_group_files");
    crashSomeReplicas().forEach(node -> damage.damageGroupFile(node, shard));
    return List.of(shard);
  }

  private List<Integer> damageAllLogs() {
    int lane = shard % cluster.getShape().laneCount();
    List<Integer> shards = cluster.getShape().listShardsOfLane(lane);
    liveness.awaitNewCommits(shards);
    recordLoss("loss_all_logs");
    cluster.getCoordinators().forEach(faults::crashNode);
    cluster.getCoordinators().forEach(node -> damage.damageLog(node, lane));
    cluster.getMessageInvariants().forgetLeaders();
    return shards;
  }

  /** Returns all replicas of the shard, of which none, some or all have stopped. */
  private List<CoordinatorProcess> crashSomeReplicas() {
    List<CoordinatorProcess> replicas = cluster.listReplicas(shard);
    random.pickElements(replicas, random.nextInt(replicas.size() + 1)).forEach(faults::crashNode);
    return replicas;
  }

  private void recordLoss(String event) {
    context.trace().recordEvent(event);
    context.metrics().countEvent(event);
  }
}
