package io.leglock.runtime.control;

import io.leglock.protocol.cluster.ShardStatus;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the Raft groups whose leader has reported the desired nodes of the current revision as
 * its committed and only members. Bit {@code s} is shard {@code s}, and the next bit is the config
 * log. Polls and replies spread the bits, and a process that has all of them finishes its {@link
 * Moves}.
 */
final class MoveProgress {
  private final ConfigStore store;
  private final BitSet placedGroups = new BitSet();
  private @Nullable ConfigVersion version;

  MoveProgress(ConfigStore store) {
    this.store = store;
  }

  /** The caller must not change the result. */
  BitSet getPlacedGroups() {
    if (!store.getVersion().equals(version)) {
      version = store.getVersion();
      placedGroups.clear();
    }
    if (store.getMoves().isFinished()) {
      placedGroups.set(0, getGroupCount());
    }
    return placedGroups;
  }

  /** Returns whether a peer with these values has finished the moves of the current revision. */
  boolean isFinished(ConfigVersion peerVersion, BitSet peerGroups) {
    return peerVersion.equals(store.getVersion()) && peerGroups.nextClearBit(0) >= getGroupCount();
  }

  void addPeerReport(ConfigVersion peerVersion, BitSet peerGroups) {
    if (peerVersion.equals(store.getVersion())) {
      getPlacedGroups().or(peerGroups);
      finishIfComplete();
    }
  }

  /** Adds what this node's replicas report, and updates the nodes that the store refuses. */
  void addLocalReports(List<ShardStatus> shards, @Nullable ShardStatus log) {
    for (ShardStatus shard : shards) {
      addReport(shard.shard(), shard.shard(), shard);
    }
    if (log != null) {
      addReport(getGroupCount() - 1, ConfigLog.HOST_SHARD, log);
    }
    finishIfComplete();
    // A replica can restart before it has stored that a removal is committed, and a leader with
    // an older config can add a node again.
    Set<Integer> awaitedNodes =
        Stream.concat(shards.stream(), Stream.ofNullable(log))
            .filter(replica -> replica.leaderNode() < 0 || replica.leaderNode() == replica.node())
            .flatMap(
                replica ->
                    Stream.concat(replica.votingNodes().stream(), replica.latestMembers().stream()))
            .collect(Collectors.toSet());
    store.setAwaitedNodes(awaitedNodes);
  }

  private void addReport(int group, int shard, ShardStatus replica) {
    Set<Integer> desiredNodes = Set.copyOf(store.getTopology().shards().get(shard).nodes());
    if (replica.leaderNode() == replica.node()
        && Set.copyOf(replica.votingNodes()).equals(desiredNodes)
        && Set.copyOf(replica.latestMembers()).equals(desiredNodes)) {
      getPlacedGroups().set(group);
    }
  }

  private void finishIfComplete() {
    if (isFinished(store.getVersion(), getPlacedGroups())) {
      store.finishMoves();
    }
  }

  private int getGroupCount() {
    return store.getTopology().shards().size() + 1;
  }
}
