package io.leglock.configlog;

import io.leglock.protocol.cluster.ConfigRead;
import io.leglock.protocol.cluster.ShardStatus;
import io.leglock.runtime.config.replication.ConfigContext;
import io.leglock.runtime.config.replication.ConfigFollower;
import io.leglock.runtime.config.replication.ConfigPoll;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import io.leglock.runtime.config.replication.ConfigVersion;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the <em>placed</em> shards, in which a linearizable read has found the current revision,
 * and its desired nodes as the committed and only members. The config log's leader asks the other
 * nodes for theirs, and so learns when the {@link PlacementTransition} is finished.
 */
final class MoveTracker {
  private final ConfigContext context;
  private final ConfigStore store;
  private final BitSet placedShards = new BitSet();
  private @Nullable ConfigVersion version;
  private long nextPollNs;

  MoveTracker(ConfigContext context) {
    this.context = context;
    store = context.store();
  }

  /** The caller must not change the result. */
  BitSet getPlacedShards() {
    if (!store.getVersion().equals(version)) {
      version = store.getVersion();
      placedShards.clear();
    }
    return placedShards;
  }

  boolean isPlaced(int shard) {
    return store.getTransition().isFinished() || getPlacedShards().get(shard);
  }

  void onRead(ConfigRead read) {
    if (ConfigVersion.of(read.config()).equals(store.getVersion())
        && hasDesiredMembers(read.shard(), read.voters(), read.latestMembers())) {
      getPlacedShards().set(read.shard());
    }
  }

  void onReply(ConfigPoll.Reply reply) {
    if (reply.version().equals(store.getVersion())) {
      getPlacedShards().or(reply.placedShards());
    }
  }

  /** Finishes the moves once every shard and {@code log}, which this node leads, are placed. */
  void finishMovesIfPlaced(ShardStatus log, long nowNs) {
    int shard = getPlacedShards().nextClearBit(0);
    if (shard < store.getTopology().shards().size()) {
      if (nowNs >= nextPollNs) {
        nextPollNs = nowNs + ConfigFollower.POLL_INTERVAL_NS;
        IntStream.range(shard, store.getTopology().shards().size())
            .filter(index -> !isPlaced(index))
            .boxed()
            .flatMap(index -> context.listShardNodes(index).stream())
            .distinct()
            .forEach(node -> context.pollNode(node, nowNs));
      }
    } else if (hasDesiredMembers(ConfigRecord.LOG_SHARD, log.votingNodes(), log.latestMembers())) {
      store.finishMoves();
    }
  }

  /**
   * Has the store admit the removed nodes that one of {@code replicas} needs. A replica can restart
   * before it has stored that a removal is committed, and a leader with an older config can add a
   * node again.
   */
  void updateAwaitedNodes(Stream<ShardStatus> replicas) {
    store.setAwaitedNodes(
        replicas
            .filter(replica -> replica.leaderNode() < 0 || replica.leaderNode() == replica.node())
            .flatMap(
                replica ->
                    Stream.concat(replica.votingNodes().stream(), replica.latestMembers().stream()))
            .collect(Collectors.toSet()));
  }

  private boolean hasDesiredMembers(int shard, List<Integer> voters, List<Integer> latestMembers) {
    Set<Integer> desiredNodes = Set.copyOf(context.listShardNodes(shard));
    return Set.copyOf(voters).equals(desiredNodes)
        && Set.copyOf(latestMembers).equals(desiredNodes);
  }
}
