package io.leglock.simulation.fault;

import static io.leglock.simulation.runtime.Scheduler.SECOND_NS;

import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.protocol.message.MessageType;
import io.leglock.protocol.message.replica.ArchivePage;
import io.leglock.simulation.cluster.Cluster;
import io.leglock.simulation.cluster.CoordinatorProcess;
import io.leglock.simulation.cluster.VenueProcess;
import io.leglock.simulation.cluster.Workload;
import io.leglock.simulation.runtime.NetworkFaults.Effect;
import io.leglock.simulation.runtime.NetworkFaults.MessageFault;
import io.leglock.simulation.runtime.NetworkFaults.MessageFilter;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.SeededRandom;
import io.leglock.simulation.runtime.Violation;
import io.leglock.simulation.runtime.Violation.Invariant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;

/** Sequences that random faults seldom produce. Each starts on a ready cluster with good disks. */
public final class ScriptedFaults {
  private static final int SHARD = 0;

  private final Cluster cluster;
  private final Workload workload;
  private final Faults faults;
  private final LivenessChecks liveness;
  private final RunContext context;
  private final SeededRandom random;

  public ScriptedFaults(
      Cluster cluster, Workload workload, Faults faults, LivenessChecks liveness) {
    this.cluster = cluster;
    this.workload = workload;
    this.faults = faults;
    this.liveness = liveness;
    context = cluster.getContext();
    random = context.random();
  }

  /**
   * A minority lags, the rest die, and one of them returns on an old disk. The running replicas are
   * then a majority that lacks committed entries, so the shard must wait and say why.
   */
  public void runStaleMajority() {
    CoordinatorProcess leader =
        cluster.getCoordinators().get(cluster.findLeaderStatus(SHARD).orElseThrow().node());
    List<CoordinatorProcess> followers = new ArrayList<>(cluster.listReplicas(SHARD));
    followers.remove(leader);
    List<CoordinatorProcess> staleNodes = random.pickElements(followers, followers.size() / 2 + 1);
    CoordinatorProcess restoredNode = staleNodes.get(0);
    workload.sendRandomRequests();
    restoredNode.takeBackup();
    Runnable reconnection =
        faults.cutLinks(staleNodes.subList(1, staleNodes.size()), cluster.getCoordinators());
    workload.sendRandomRequests();
    cluster.listReplicas(SHARD).stream()
        .filter(node -> !staleNodes.contains(node))
        .forEach(faults::crashNode);
    faults.replaceDisk(restoredNode, random.nextBoolean(0.3));
    restoredNode.startProcess();
    reconnection.run();
    int outcomeCount = cluster.getHistory().getArchive(SHARD).getSize();
    workload.sendRandomRequests();
    context.scheduler().runFor(SECOND_NS);
    if (staleNodes.stream().allMatch(node -> node.getArchiveSize(SHARD) < outcomeCount)) {
      context.metrics().countEvent("script_stale_majority");
      staleNodes.forEach(ScriptedFaults::requireWaiting);
    }
  }

  /**
   * A minority is dead, and another replica stops cleanly and returns on any disk. The shard must
   * resume without the dead ones.
   */
  public void runRestartWithDeadMinority() {
    List<CoordinatorProcess> replicas = cluster.listReplicas(SHARD);
    List<CoordinatorProcess> chosen = random.pickElements(replicas, replicas.size() / 2 + 1);
    CoordinatorProcess stoppingNode = chosen.get(0);
    stoppingNode.takeBackup();
    chosen.subList(1, chosen.size()).forEach(faults::crashNode);
    workload.sendRandomRequests();
    context.scheduler().runFor(SECOND_NS);
    stoppingNode.stopReplicas();
    context.scheduler().runFor(SECOND_NS / 2);
    if (random.nextBoolean()) {
      faults.replaceDisk(stoppingNode, /* isEmpty= */ random.nextBoolean());
    } else {
      faults.crashNode(stoppingNode);
    }
    stoppingNode.startProcess();
    workload.sendRandomRequests();
    context.scheduler().runFor(2 * SECOND_NS);
    ShardStatus status = stoppingNode.findStatus(SHARD).orElseThrow();
    if (status.waitReason() != null) {
      throw new Violation(Invariant.RECOVERY, "a clean stop has stalled its shard: " + status);
    }
    context.metrics().countEvent("script_restart_with_dead_minority");
  }

  /** Every node loses power at once, under load. */
  public void runFullRestart() {
    context.metrics().countEvent("script_full_restart");
    workload.sendRandomRequests();
    cluster.listNodes().forEach(node -> cluster.getNetwork().crashProcess(node, false));
  }

  /**
   * All coordinators stop. Each shard's group file is damaged on another node, and every index may
   * be. Each shard still has intact replicas, so all must recover.
   */
  public void runScatteredDamage() {
    context.metrics().countEvent("script_scattered_damage");
    for (int count = random.nextInt(2, 10); count > 0; count--) {
      workload.sendRandomRequests();
    }
    cluster.getCoordinators().forEach(faults::crashNode);
    for (int shard : cluster.getShape().listShards()) {
      faults.damageGroupFile(cluster.getCoordinators().get(shard), shard);
      faults.damageIndexes(shard);
    }
  }

  /** A node and its disk die. An unused node replaces it, or else it returns empty. */
  public void runNodeReplacement() {
    workload.sendRandomRequests();
    CoordinatorProcess deadNode = random.pickElement(cluster.listReplicas(SHARD));
    faults.replaceDisk(deadNode, true);
    workload.sendRandomRequests();
    if (cluster.getShape().nodeCount() == cluster.getShape().replicaCount()) {
      return;
    }
    context.metrics().countEvent("script_node_replacement");
    for (int shard = 0; shard < cluster.getShape().shardCount(); shard++) {
      List<CoordinatorProcess> replicas = cluster.listReplicas(shard);
      CoordinatorProcess replacement =
          random.pickElement(
              cluster.getCoordinators().stream().filter(node -> !replicas.contains(node)).toList());
      cluster.moveShard(
          shard,
          replicas.stream()
              .map(node -> (node == deadNode ? replacement : node).getIndex())
              .toList());
    }
    workload.sendRandomRequests();
    liveness.awaitRecovery(cluster::findUnreadyShard);
  }

  /**
   * A follower returns on an empty disk, and its copy stalls. It may restart, also on an old disk.
   * Then so many others die that the shard needs its vote, and often it has the longest log. New
   * groups must commit, and no old ID may run again.
   */
  public void runFailureDuringCopy() {
    workload.sendRandomRequests();
    workload.sendRandomRequests();
    List<CoordinatorProcess> others = new ArrayList<>(cluster.listReplicas(SHARD));
    CoordinatorProcess newNode = others.remove(random.nextInt(others.size()));
    cluster
        .getNetwork()
        .getFaults()
        .addMessageFilter(
            new MessageFilter(
                "the gap's pages",
                newNode,
                message -> message instanceof ArchivePage page && newNode.isInGap(page)));
    faults.replaceDisk(newNode, /* isEmpty= */ true);
    for (int startCount = random.nextInt(1, 4); startCount > 0; startCount--) {
      newNode.startProcess();
      workload.sendRandomRequests();
      newNode.takeBackup();
      workload.sendRandomRequests();
      if (startCount > 1 && random.nextBoolean()) {
        faults.crashNode(newNode);
      } else if (startCount > 1) {
        faults.replaceDisk(newNode, /* isEmpty= */ false);
      }
    }
    context.scheduler().runFor(2 * SECOND_NS);
    if (!newNode.hasGap(SHARD)) {
      return;
    }
    context.metrics().countEvent("script_failure_during_copy");
    CoordinatorProcess leader =
        cluster.getCoordinators().get(cluster.findLeaderStatus(SHARD).orElseThrow().node());
    others.remove(leader);
    List<CoordinatorProcess> survivors = random.pickElements(others, (others.size() + 1) / 2);
    Runnable reconnection =
        random.nextBoolean() ? faults.cutLinks(survivors, cluster.getCoordinators()) : () -> {};
    workload.sendRandomRequests();
    cluster.listReplicas(SHARD).stream()
        .filter(node -> node != newNode && !survivors.contains(node))
        .forEach(faults::crashNode);
    reconnection.run();
    workload.repeatRecentGroups();
    liveness.awaitNewCommits(List.of(SHARD));
    workload.repeatRecentGroups();
    workload.sendRandomRequests();
  }

  /**
   * Halts skip sequence numbers while a group has no outcome, so that the watermarks pass it as
   * pending. It then ends, and a venue returns on the disk that has its lock. No group begins
   * meanwhile, and one account stays halted.
   */
  public void runHaltsDuringPendingGroup() {
    context.metrics().countEvent("script_halts_during_pending_group");
    Runnable reconnection = faults.cutLinks(cluster.getVenues(), cluster.getVenues());
    Runnable redelivery =
        cluster
            .getNetwork()
            .getFaults()
            .addMessageFault(
                new MessageFault(
                    Effect.LOSS,
                    1,
                    1,
                    EnumSet.of(
                        MessageType.CONFIRM,
                        MessageType.INQUIRY,
                        MessageType.PREPARE,
                        MessageType.INTENT_REPORT),
                    cluster.getVenues()));
    workload.submitToAllVenues(SHARD, result -> {});
    context.scheduler().runFor(SECOND_NS / 10);
    // Each replay also covers the 1,024 sequence numbers below the watermark.
    for (int count = random.nextInt(900, 1_300); count > 0; count--) {
      workload.haltFirstAccount(SHARD);
    }
    context.scheduler().runFor(random.nextLong(SECOND_NS, 2 * SECOND_NS));
    VenueProcess venue = faults.getUnreliableVenue();
    venue.takeBackup();
    redelivery.run();
    context.scheduler().runFor(random.nextLong(2 * SECOND_NS));
    reconnection.run();
    faults.replaceDisk(venue, /* isEmpty= */ false);
  }

  private static void requireWaiting(CoordinatorProcess node) {
    ShardStatus status = node.findStatus(SHARD).orElseThrow();
    if (status.waitReason() == null) {
      throw new Violation(
          Invariant.DURABILITY, "a majority that lacks outcomes is serving: " + status);
    }
  }
}
