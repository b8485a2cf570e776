package io.leglock.consensus.raft;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ResumeResult;
import io.leglock.consensus.Resumption;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.storage.log.MemoryLog;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** One lane with its disk. It opens and drops replicas as a coordinator does. */
public final class SimulatedNode {
  /** An open replica. */
  public record Member(Replica replica, CheckedMachine machine) {}

  /** The durable state of a node. */
  @SuppressWarnings("ArrayRecordComponent")
  record Disk(MemoryLog log, int[] durableCounts) {
    Disk copy() {
      return new Disk(log.copy(), durableCounts.clone());
    }
  }

  private final SimulatedCluster cluster;
  private final int node;
  private final Map<Integer, Member> members = new TreeMap<>();
  private Disk disk;
  private RaftReplicaHost host;
  private List<ShardPlacement> stalePlacements;
  private long staleUntilNs;
  private long pausedUntilNs;
  private long diskStalledUntilNs;
  private long pollNs;
  private boolean isSyncing;
  private long extraSyncNs;

  SimulatedNode(SimulatedCluster cluster, int node) {
    this.cluster = cluster;
    this.node = node;
    eraseDisk();
  }

  boolean isRunning() {
    return host != null;
  }

  public Member getMember(int shard) {
    return members.get(shard);
  }

  Collection<Member> getMembers() {
    return members.values();
  }

  List<Integer> listStoredShards() {
    return host.listStoredShards();
  }

  Disk getDisk() {
    return disk;
  }

  void replaceDisk(Disk replacement) {
    disk = replacement.copy();
  }

  void eraseDisk() {
    disk = new Disk(new MemoryLog(), new int[cluster.getShardCount()]);
  }

  /** Makes this node use {@code placements}, as from an old config, for {@code durationMs}. */
  void useStalePlacements(List<ShardPlacement> placements, long durationMs) {
    stalePlacements = placements;
    staleUntilNs = cluster.getNowNs() + durationMs * SimulatedCluster.NS_PER_MS;
    cluster.scheduleAt(staleUntilNs, () -> deliverEvent(unused -> updateReplicas()));
  }

  boolean hasStalePlacements() {
    return cluster.getNowNs() < staleUntilNs;
  }

  void start() {
    if (host == null) {
      host = cluster.createHost(node, disk.log());
      pollNs = Actor.NO_DEADLINE;
      pausedUntilNs = 0;
      isSyncing = false;
      host.listStoredShards().forEach(this::openReplica);
      updateReplicas();
      schedulePoll(cluster.getNowNs());
    }
  }

  /** Drops or tears the unsynced writes, without closing connections. */
  void losePower() {
    if (host != null) {
      host = null;
      members.clear();
      disk = new Disk(disk.log().crash(cluster.getRandom()), disk.durableCounts());
    }
  }

  /** Begins a clean stop, and exits after {@code timeoutMs}. */
  void stopCleanly(long timeoutMs) {
    deliverEvent(RaftReplicaHost::beginStop);
    cluster.runFor(timeoutMs);
    kill();
  }

  ResumeResult resumeWithout(Set<Integer> deadNodes, boolean acceptsLostLog) {
    return resumeWithout(new Resumption(deadNodes, acceptsLostLog, /* confirmsExit= */ false));
  }

  ResumeResult resumeWithout(Resumption resumption) {
    return host.resumeWithout(resumption).get(0);
  }

  void kill() {
    losePower();
    cluster.broadcastDisconnect(node);
  }

  public void pause(long durationMs) {
    pausedUntilNs = cluster.getNowNs() + durationMs * SimulatedCluster.NS_PER_MS;
  }

  void setExtraSyncMs(long durationMs) {
    extraSyncNs = durationMs * SimulatedCluster.NS_PER_MS;
  }

  Set<Integer> listKnownVoters() {
    return host.listKnownVoters(0);
  }

  public void stallDisk(long durationMs) {
    diskStalledUntilNs = cluster.getNowNs() + durationMs * SimulatedCluster.NS_PER_MS;
  }

  /** Runs {@code event} on this process once it is not paused, and then polls it. */
  void deliverEvent(Consumer<RaftReplicaHost> event) {
    runInProcess(
        host,
        () -> {
          event.accept(host);
          schedulePoll(cluster.getNowNs());
        });
  }

  /**
   * Proposes, and sometimes reads, on each of the first {@code shardCount} shards that it leads.
   */
  void generateLoad(int shardCount) {
    members.forEach(
        (shard, member) -> {
          if (shard < shardCount
              && member.machine().isLeader()
              && cluster.getNowNs() >= pausedUntilNs) {
            member.machine().proposeEntry(member.replica(), 0);
            if (cluster.getRandom().nextInt(20) == 0) {
              member.machine().startRead(member.replica());
            }
            schedulePoll(cluster.getNowNs());
          }
        });
  }

  void updateReplicas() {
    for (int shard = 0; shard < cluster.getShardCount(); shard++) {
      ShardPlacement placement = getPlacement(shard);
      Member member = members.get(shard);
      if (member != null) {
        member.replica().setDesiredNodes(placement.nodes());
      } else if (placement.nodes().contains(node)
          || (placement.initialNodes().contains(node) && !host.isRemovedFrom(shard))) {
        openReplica(shard);
      }
    }
  }

  private ShardPlacement getPlacement(int shard) {
    return hasStalePlacements() ? stalePlacements.get(shard) : cluster.getPlacement(shard);
  }

  private void openReplica(int shard) {
    CheckedMachine machine = new CheckedMachine(cluster, shard, disk.durableCounts());
    members.put(shard, new Member(host.openReplica(shard, getPlacement(shard), machine), machine));
  }

  private void runInProcess(RaftReplicaHost process, Runnable action) {
    if (process == null || process != host) {
      return;
    }
    if (cluster.getNowNs() < pausedUntilNs) {
      scheduleInProcess(pausedUntilNs, action);
    } else {
      action.run();
    }
  }

  private void scheduleInProcess(long timeNs, Runnable action) {
    RaftReplicaHost process = host;
    cluster.scheduleAt(timeNs, () -> runInProcess(process, action));
  }

  private void schedulePoll(long timeNs) {
    if (timeNs < pollNs) {
      pollNs = timeNs;
      scheduleInProcess(
          timeNs,
          () -> {
            if (pollNs == timeNs) {
              poll();
            }
          });
    }
  }

  private void poll() {
    pollNs = Actor.NO_DEADLINE;

    host.onInputEnd(cluster.getNowNs());
    schedulePoll(host.poll(cluster.getNowNs()));
    if (members.values().removeIf(member -> member.replica().isRemoved())) {
      updateReplicas();
    }
    int writeCount = disk.log().getPendingWriteCount();
    if (!isSyncing && writeCount > 0) {
      isSyncing = true;
      long syncEndNs =
          Math.max(
              diskStalledUntilNs, cluster.getNowNs() + extraSyncNs + cluster.drawSyncDelayNs());

      scheduleInProcess(
          syncEndNs,
          () -> {
            disk.log().completeWrites(writeCount);
            isSyncing = false;
            schedulePoll(cluster.getNowNs());
          });
    }
  }
}
