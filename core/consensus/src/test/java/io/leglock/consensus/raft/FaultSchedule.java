package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** One seeded run: random faults, then healing, after which every shard must converge. */
final class FaultSchedule {
  private static final int FAULT_COUNT = 60;
  private static final int[] REPLICA_COUNTS = {1, 3, 3, 3, 5, 5};

  private record Backup(SimulatedNode.Disk disk, List<ShardPlacement> placements) {}

  private final SimulatedCluster cluster;
  private final List<ShardPlacement> initialPlacements;
  private final Random random;
  private final int replicaCount;
  private final int nodeCount;
  private final boolean isResizing;
  private final int maxOldDiskCount;
  private final Map<Integer, Backup> backups = new TreeMap<>();
  private final Set<Integer> oldDiskNodes = new TreeSet<>();

  FaultSchedule(long seed) {
    random = new Random(new SplittableRandom(seed).nextLong());
    replicaCount = REPLICA_COUNTS[random.nextInt(REPLICA_COUNTS.length)];
    boolean isMoving = random.nextBoolean();
    isResizing = isMoving && random.nextInt(3) == 0;
    nodeCount = replicaCount + (isMoving ? 3 : 0);
    // Old disks must be a minority of every membership.
    maxOldDiskCount = isResizing ? 0 : replicaCount / 2;
    cluster =
        new SimulatedCluster(random.nextLong(), nodeCount, replicaCount, 1 + random.nextInt(2));
    initialPlacements = cluster.copyPlacements();
  }

  SimulatedCluster run() {
    cluster.startAll();
    if (nodeCount > replicaCount && maxOldDiskCount > 0 && random.nextBoolean()) {
      createBackupsOfAnEarlierMembership();
      restartMajorityWhileTheOthersLag();
    }
    for (int count = 0; count < FAULT_COUNT; count++) {
      cluster.runFor(random.nextInt(random.nextBoolean() ? 30 : 600));
      injectFault(random.nextInt(nodeCount), random.nextInt(cluster.getShardCount()));
      oldDiskNodes.removeIf(this::confirmRecovery);
    }
    cluster.healPartition();
    cluster.setFaultProbability(0);
    cluster.setLoadedShardCount(cluster.getShardCount());
    cluster.startAll();
    cluster.awaitConvergence();
    assertThat(cluster.getEventCount("raft_log_gap")).as("recoveries with a gap").isZero();
    // The stop that a conflict causes ends with a restart, so convergence does not show it.
    assertThat(cluster.getEventCount("raft_leader_conflict")).as("leader conflicts").isZero();
    return cluster;
  }

  /** Moves all shards twice with backups in between, and erases the nodes that they have left. */
  private void createBackupsOfAnEarlierMembership() {
    List<Integer> nodes = drawNodes(nodeCount);
    moveAllShards(nodes.subList(nodeCount - replicaCount, nodeCount));
    IntStream.range(0, nodeCount).forEach(this::takeBackup);
    // Only a minority stays, at the end of the placement.
    int shift = replicaCount / 2 + 1;
    moveAllShards(nodes.subList(nodeCount - replicaCount - shift, nodeCount - shift));
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getMembers().isEmpty() && random.nextInt(4) > 0) {
        node.kill();
        node.eraseDisk();
        node.start();
        cluster.awaitConvergence();
      }
    }
  }

  /** Leaves the newest entries only on nodes that restart, as many as tolerated on old disks. */
  private void restartMajorityWhileTheOthersLag() {
    List<Integer> nodes = cluster.getPlacement(0).nodes();
    int laggingCount = replicaCount / 2;
    cluster.isolateNodes(nodes.subList(0, laggingCount));
    cluster.runFor(random.nextInt(600));
    restartNode(cluster.getNode(nodes.get(laggingCount)));
    nodes.subList(laggingCount + 1, replicaCount).forEach(this::restartOnOldDisk);
    cluster.healPartition();
  }

  private void moveAllShards(List<Integer> nodes) {
    IntStream.range(0, cluster.getShardCount())
        .forEach(shard -> cluster.setDesiredNodes(shard, nodes));
    cluster.awaitConvergence();
  }

  private void takeBackup(int index) {
    backups.put(
        index, new Backup(cluster.getNode(index).getDisk().copy(), cluster.copyPlacements()));
  }

  private void injectFault(int index, int shard) {
    SimulatedNode node = cluster.getNode(index);
    switch (random.nextInt(18)) {
      case 0, 1 -> restartNode(node);
      case 2, 3 -> restartOnOldDisk(index);
      case 4 -> takeBackup(index);
      case 5 -> node.pause(random.nextInt(600));
      case 6 -> node.stallDisk(random.nextInt(600));
      case 7 -> cluster.isolateNodes(drawNodes(1 + random.nextInt(nodeCount)));
      case 8 -> {
        long candidateLinks = random.nextLong();
        long blockedLinks = candidateLinks & random.nextLong();
        cluster.setFilter(
            (sender, receiver, message) -> ((blockedLinks >> (sender * 8 + receiver)) & 1) != 0);
      }
      case 9 -> cluster.setFaultProbability(random.nextBoolean() ? 0 : random.nextDouble(0.2));
      case 10 ->
          cluster.setDesiredNodes(
              shard,
              drawNodes(isResizing ? 1 + random.nextInt(Math.min(nodeCount, 6)) : replicaCount));
      case 11 ->
          cluster
              .getNodes()
              .forEach(
                  leader ->
                      leader.deliverEvent(
                          host ->
                              leader
                                  .getMembers()
                                  .forEach(member -> member.replica().transferLeadership(index))));
      case 12 ->
          drawNodes(1 + random.nextInt(nodeCount))
              .forEach(other -> restartNode(cluster.getNode(other)));
      case 13 -> cluster.setLoadedShardCount(random.nextInt(4));
      case 14 -> cluster.broadcastDisconnect(index);
      default -> cluster.healPartition();
    }
  }

  private List<Integer> drawNodes(int count) {
    return random.ints(0, nodeCount).distinct().limit(count).boxed().toList();
  }

  private void restartNode(SimulatedNode node) {
    if (random.nextInt(3) == 0) {
      node.stopCleanly(random.nextInt(random.nextBoolean() ? 4 : 200));
    } else if (random.nextBoolean()) {
      node.kill();
    } else {
      node.losePower();
    }
    cluster.scheduleAt(
        cluster.getNowNs() + cluster.drawDelayNs(random.nextBoolean() ? 5 : 800), node::start);
  }

  private void restartOnOldDisk(int index) {
    if (oldDiskNodes.contains(index) || oldDiskNodes.size() < maxOldDiskCount) {
      oldDiskNodes.add(index);
      SimulatedNode node = cluster.getNode(index);
      restartNode(node);
      Backup backup = random.nextInt(4) > 0 ? backups.get(index) : null;
      if (backup != null) {
        node.replaceDisk(backup.disk());
      } else {
        node.eraseDisk();
      }
      if (random.nextBoolean()) {
        node.useStalePlacements(
            backup != null ? backup.placements() : initialPlacements, random.nextInt(3000));
      }
    }
  }

  /**
   * Returns whether the replicas on node {@code index} report no wait and have synced that state.
   */
  private boolean confirmRecovery(int index) {
    SimulatedNode node = cluster.getNode(index);
    if (!node.isRunning()
        || node.hasStalePlacements()
        || !IntStream.range(0, cluster.getShardCount())
            .allMatch(shard -> hasReachedMinLogPosition(index, shard))) {
      return false;
    }
    MemoryLog log = node.getDisk().log();
    long position = log.getAppendedPosition();
    cluster.runFor(5);
    return log.getDurablePosition() >= position;
  }

  private boolean hasReachedMinLogPosition(int index, int shard) {
    SimulatedNode.Member member = cluster.getNode(index).getMember(shard);
    if (member != null) {
      return member.replica().getStatus().waitReason() == null;
    }
    return cluster.getNodes().stream()
        .allMatch(
            other ->
                other.isRunning()
                    && (other.getMember(shard) == null
                        || !other
                            .getMember(shard)
                            .replica()
                            .getStatus()
                            .votingNodes()
                            .contains(index)));
  }
}
