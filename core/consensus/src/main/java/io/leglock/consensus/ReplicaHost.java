package io.leglock.consensus;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.cluster.ShardPlacement;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The replicas on one lane, which share one write-ahead log and so one fsync. The lane's actor
 * passes it every {@code ConsensusMessage} and disconnection, calls {@link #onInputEnd}, and polls
 * it.
 */
public interface ReplicaHost extends Actor {
  /**
   * Returns the shards of which the disk held an unremoved replica at start, in ascending order.
   */
  List<Integer> listStoredShards();

  /** Returns whether {@code shard} is not open because its group has removed this node. */
  boolean isRemovedFrom(int shard);

  /** Returns the snapshot that the replica of {@code shard} will install when it opens, if any. */
  byte @Nullable [] findStoredSnapshot(int shard);

  /**
   * Answers probes from the stored log of {@code shard} until {@link #openReplica}. Its state
   * machine may be waiting for data that other replicas can apply only after their probes.
   */
  void deferOpening(int shard, ShardPlacement placement);

  /** Returns the latest voters of {@code shard} that its open or deferred replica knows of. */
  Set<Integer> listKnownVoters(int shard);

  /**
   * Restores or creates the replica of {@code shard}. It first calls the machine on a later poll.
   */
  Replica openReplica(int shard, ShardPlacement placement, ReplicatedStateMachine machine);
}
