package io.leglock.protocol.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its shard, for operators.
 *
 * @param leaderNode the leader's node index, or -1 if this replica knows none
 * @param votingNodes the committed voting membership
 * @param waitReason why this replica cannot serve and what the operator should do, or null
 * @param stop why the shard serves nothing, or null
 */
public record ShardStatus(
    int shard,
    int node,
    int leaderNode,
    int term,
    long appliedIndex,
    List<Integer> votingNodes,
    @Nullable String waitReason,
    @Nullable ShardStop stop) {

  /** Returns this status for a stopped shard. {@code newStop} also becomes the wait reason. */
  public ShardStatus withStop(ShardStop newStop) {
    return new ShardStatus(
        shard,
        node,
        leaderNode,
        term,
        appliedIndex,
        votingNodes,
        newStop.describeShard(shard),
        newStop);
  }
}
