package io.leglock.consensus;

import io.leglock.protocol.cluster.ShardStatus;
import java.util.List;

/** This node's member of one shard's Raft group. All calls come from the lane's thread. */
public interface Replica {
  /** The applied index of a replica that has applied no entry. */
  long EMPTY_LOG_INDEX = 1;

  /**
   * Appends {@code entry} in the current leadership. Entries are applied in the order of their
   * proposal, with no gap, until {@link ReplicatedStateMachine#onLeadershipLost}. An entry is never
   * appended in a later term. The state machine is never called from inside this method.
   *
   * @return false if nothing was appended, because the log is full or leadership is ending
   */
  boolean propose(byte[] entry);

  /**
   * Runs {@code read} once a quorum has confirmed this leadership after the call, and all entries
   * committed before the call are applied (ReadIndex). It never runs if leadership ends first.
   */
  void readLinearizably(Runnable read);

  /** Returns the leader's node index, or -1 if this replica knows none. */
  int getLeaderNode();

  /**
   * Returns whether this replica has caught up, and its leader is known to have led since this
   * process started. {@link #getLeaderNode} can also name the dead sender of a delayed message.
   */
  boolean hasLiveLeader();

  /**
   * Returns whether a majority of the voters gave this leader their vote while {@link
   * ReplicatedStateMachine#isPastColdStart}. Otherwise old disks may have elected it.
   */
  default boolean hasContinuousMajority() {
    return false;
  }

  /** Returns whether this or another voter is known to be past its cold start. */
  default boolean hasContinuousVoter() {
    return false;
  }

  /** Returns whether this replica leads, and {@code node} is a responsive, caught-up voter. */
  boolean canTransferLeadership(int node);

  /** While {@code isEligible} is false, this replica reports {@link Health#INELIGIBLE}. */
  void setLeaderEligible(boolean isEligible);

  /**
   * Returns the health of this replica or of a responsive follower, and otherwise {@code
   * INELIGIBLE}.
   */
  Health getHealth(int node);

  /** Starts a transfer, which ends this leadership or is abandoned after 200 ms to 2 s. */
  void transferLeadership(int node);

  default boolean isTransferringLeadership() {
    return false;
  }

  /** Ends this replica's leadership, if it has one, so that a new term begins. */
  void resignLeadership();

  /** Sets the membership toward which this replica moves the group, one step at a time. */
  void setDesiredNodes(List<Integer> nodes);

  /**
   * Starts an empty shard on its desired nodes, without an initial node that is no longer desired.
   * The caller vouches that this node is gone, and that all desired nodes have the same placement.
   * It does nothing unless this is the lowest desired node, and every other one has reported a log
   * that is empty and not lost.
   */
  default void bootstrapOnDesiredNodes() {}

  /**
   * Returns true once this undesired replica has left the group and its log is durably discarded.
   * It never calls the machine again, and {@link ReplicaHost#openReplica} may create a new one.
   */
  boolean isRemoved();

  ShardStatus getStatus();
}
