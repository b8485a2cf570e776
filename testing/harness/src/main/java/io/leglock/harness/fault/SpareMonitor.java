package io.leglock.harness.fault;

import io.leglock.harness.load.RunClock;
import io.leglock.operations.LocalCluster;
import io.leglock.operations.Polling;
import io.leglock.operations.ShardHealth;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Observes how a spare replaces one destroyed node. */
final class SpareMonitor {
  private final LocalCluster cluster;
  private final RunClock clock;
  private final String deadNode;
  private final Set<String> initialVoters = new TreeSet<>();
  private final Set<String> newVoters = new TreeSet<>();
  private long lastUnchangedMicros;

  SpareMonitor(LocalCluster cluster, RunClock clock, String deadNode) {
    this.cluster = cluster;
    this.clock = clock;
    this.deadNode = deadNode;
    lastUnchangedMicros = clock.getHostMicros();
  }

  /** Waits until the dead node is no voter, and returns the nodes that have become voters. */
  List<String> awaitReplacement() throws InterruptedException {
    fetchShards().forEach(shard -> initialVoters.addAll(shard.votingNodes()));
    // Each poll takes CPU time from the nodes, so none is sent while no replacement is due.
    Duration spareTimeout =
        Duration.ofSeconds(cluster.getConfig().getSpareTimeoutSecondsOrDefault());
    clock.sleepUntil(clock.getOffsetNs() + spareTimeout.minusSeconds(2).toNanos());
    Polling.waitUntilClear(LocalCluster.READY_TIMEOUT, this::findWaitReason);
    return List.copyOf(newVoters);
  }

  /** Returns the last time at which certainly no spare was a voter. */
  long getLastUnchangedMicros() {
    return lastUnchangedMicros;
  }

  private @Nullable String findWaitReason() {
    long pollMicros = clock.getHostMicros();
    List<ShardHealth> shards = fetchShards();
    shards.forEach(shard -> newVoters.addAll(shard.votingNodes()));
    newVoters.removeAll(initialVoters);
    if (newVoters.isEmpty() && shards.stream().allMatch(shard -> shard.leader() != null)) {
      lastUnchangedMicros = pollMicros;
    }
    return shards.stream()
            .allMatch(shard -> shard.leader() != null && !shard.votingNodes().contains(deadNode))
        ? null
        : "no spare has replaced " + deadNode;
  }

  private List<ShardHealth> fetchShards() {
    return cluster.getAdminClient().fetchHealth(cluster.getConfig().coordinators()).shards();
  }
}
