package io.leglock.consensus;

import java.util.function.BooleanSupplier;

/** The state that a {@link Replica} replicates. All calls arrive on the lane's thread. */
public interface ReplicatedStateMachine {
  /**
   * The state at one log index.
   *
   * @param isDurable becomes true once the files that {@code data} refers to are synced. Until then
   *     the snapshot is not stored, and the log entries that it covers stay on disk.
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Snapshot(byte[] data, BooleanSupplier isDurable) {}

  /** Applies an entry that is durable on a majority. */
  void apply(byte[] entry);

  Snapshot takeSnapshot();

  /**
   * Starts or continues fetching what the leader's snapshot {@code data} refers to.
   *
   * @return true once all of it is durable here. The replica installs the snapshot only then.
   */
  boolean prepareSnapshot(byte[] data, int sourceNode);

  /**
   * Lets {@link #prepareSnapshot} leave what {@code data} refers to for later, until {@link
   * #isComplete}. Only a replica with an empty log gets this call: an install discards the log,
   * whose unapplied entries could be the last copy of what the snapshot refers to.
   */
  default void deferSnapshotFiles(byte[] data) {}

  /**
   * Returns false while storage outside the log lacks a part of the state. The replica then counts
   * in quorums, but is no target of a transfer, and replaces no voter that is complete and running.
   */
  default boolean isComplete() {
    return true;
  }

  /** Replaces the state, with this node's stored snapshot or with a prepared one. */
  void installSnapshot(byte[] data);

  /**
   * Returns whether storage outside the log shows that this node has applied an entry. If so, an
   * empty log is a lost one.
   */
  boolean hasJoined();

  /** Returns whether this machine has finished its checks after a cold start. Probes report it. */
  default boolean isPastColdStart() {
    return false;
  }

  /**
   * Describes how far the storage outside the log has advanced. Probes and their replies carry it.
   */
  default byte[] encodeProgress() {
    return new byte[0];
  }

  /**
   * Receives another replica's {@link #encodeProgress}, unless that is empty. Only committed
   * entries advance that storage, so it shows a loss that all logs share.
   *
   * @return false if that storage is of another history, in which equal terms and indexes name
   *     other entries. The probe or reply is then ignored, so neither replica starts on the other's
   *     word.
   */
  default boolean onPeerProgress(byte[] progress) {
    return true;
  }

  /**
   * Returns whether the desired nodes may be taken as current. A sole voter asks only them whether
   * it has been removed, so its probe does not end before this is true.
   */
  default boolean hasCurrentPlacement() {
    return true;
  }

  /** Returns whether this machine transfers its leadership itself when its node is undesired. */
  default boolean performsHandover() {
    return false;
  }

  /** While this is false the replica does not campaign. It still votes and applies. */
  boolean canLead();

  /** This replica leads in {@code term}, and has applied an entry of that term. */
  void onLeadershipAcquired(int term);

  /** Follows each acquisition, before any entry of a later term or any snapshot is applied. */
  void onLeadershipLost();
}
