package io.leglock.runtime.control;

import io.leglock.protocol.cluster.ShardStatus;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the Raft groups whose leader, and a majority of whose replicas, have reported the
 * desired nodes of the current revision as the committed and only members. Bit {@code s} is shard
 * {@code s}, and the next bit is the config log. The later bits are the single reports. Polls and
 * replies spread the bits, and a process that has every group's bit finishes its {@link Moves}.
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
      placedGroups.clear();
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
      addReport(shard.shard(), shard);
    }
    if (log != null) {
      addReport(getGroupCount() - 1, log);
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

  private void addReport(int group, ShardStatus replica) {
    List<Integer> nodes = getDesiredNodes(group);
    Set<Integer> desiredNodes = Set.copyOf(nodes);
    if (desiredNodes.contains(replica.node())
        && Set.copyOf(replica.votingNodes()).equals(desiredNodes)
        && Set.copyOf(replica.latestMembers()).equals(desiredNodes)) {
      getPlacedGroups().set(getReplicaBit(group, nodes.indexOf(replica.node())));
      if (replica.leaderNode() == replica.node()) {
        getPlacedGroups().set(getLeaderBit(group));
      }
    }
  }

  /** A deposed leader can report the voters to which its shard has yet to move back. */
  private boolean isPlaced(int group) {
    int nodeCount = getDesiredNodes(group).size();
    long reportCount =
        IntStream.range(0, nodeCount)
            .filter(index -> placedGroups.get(getReplicaBit(group, index)))
            .count();
    return placedGroups.get(getLeaderBit(group)) && 2 * reportCount > nodeCount;
  }

  private int getLeaderBit(int group) {
    return getGroupCount() + group;
  }

  private int getReplicaBit(int group, int placementIndex) {
    return (2 + placementIndex) * getGroupCount() + group;
  }

  private List<Integer> getDesiredNodes(int group) {
    int shard = group == getGroupCount() - 1 ? ConfigLog.HOST_SHARD : group;
    return store.getTopology().shards().get(shard).nodes();
  }

  private void finishIfComplete() {
    BitSet groups = getPlacedGroups();
    IntStream.range(0, getGroupCount())
        .filter(group -> !groups.get(group) && isPlaced(group))
        .forEach(groups::set);
    if (isFinished(store.getVersion(), groups)) {
      store.finishMoves();
    }
  }

  private int getGroupCount() {
    return store.getTopology().shards().size() + 1;
  }
}
