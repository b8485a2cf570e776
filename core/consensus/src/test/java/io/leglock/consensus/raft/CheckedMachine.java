package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;

/** A state machine that checks the contract of {@link ReplicatedStateMachine} on every call. */
final class CheckedMachine implements ReplicatedStateMachine {
  private final SimulatedCluster cluster;
  private final ShardHistory history;
  private final int[] durableCounts;
  private final int shard;
  private int appliedCount;
  private int leaderTerm;
  private int proposalCount;
  private int readCount;
  private int maxPeerCount;
  private int preparingCount = -1;
  private long preparedNs;
  private boolean isPastColdStart;
  boolean hasCurrentPlacement = true;
  boolean performsHandover;
  boolean canInstallSnapshot = true;
  boolean isComplete = true;
  boolean hasDeferredFiles;

  /** {@code durableCounts} models the files that a snapshot refers to, by shard. */
  CheckedMachine(SimulatedCluster cluster, int shard, int[] durableCounts) {
    this.cluster = cluster;
    this.history = cluster.getHistory(shard);
    this.durableCounts = durableCounts;
    this.shard = shard;
  }

  boolean isLeader() {
    return leaderTerm != 0;
  }

  int getAppliedCount() {
    return appliedCount;
  }

  int getReadCount() {
    return readCount;
  }

  int getMaxPeerCount() {
    return maxPeerCount;
  }

  void finishColdStart() {
    isPastColdStart = true;
  }

  boolean proposeEntry(Replica replica, int paddingBytes) {
    Encoder entry = new Encoder().writeLong(((long) leaderTerm << 32) + proposalCount);
    boolean isAccepted = replica.propose(entry.writeBytes(new byte[paddingBytes]).toByteArray());
    if (isAccepted) {
      assertThat(isLeader()).as("only a leader's proposal is accepted").isTrue();
      proposalCount++;
    }
    return isAccepted;
  }

  void startRead(Replica replica) {
    int minCount = history.getSize();
    int term = leaderTerm;
    replica.readLinearizably(
        () -> {
          assertThat(appliedCount).as("entries visible to a read").isGreaterThanOrEqualTo(minCount);
          assertThat(leaderTerm).as("term of a read").isEqualTo(term);
          readCount++;
        });
  }

  @Override
  public void apply(byte[] entry) {
    long value = new Decoder(entry).readLong();
    if (isLeader() && value >> 32 != leaderTerm) {
      throw new AssertionError("the leader of term %d applied %x".formatted(leaderTerm, value));
    }
    history.recordApply(appliedCount++, value);
  }

  @Override
  public Snapshot takeSnapshot() {
    int count = appliedCount;
    long durableNs = cluster.getNowNs() + cluster.drawDelayNs(200);
    return new Snapshot(
        new Encoder().writeInt(count).toByteArray(), () -> syncFiles(count, durableNs));
  }

  @Override
  public boolean prepareSnapshot(byte[] data, int sourceNode) {
    int count = new Decoder(data).readInt();
    if (count != preparingCount) {
      preparingCount = count;
      preparedNs = cluster.getNowNs() + cluster.drawDelayNs(300);
    }
    return canInstallSnapshot && syncFiles(count, preparedNs);
  }

  @Override
  public void deferSnapshotFiles(byte[] data) {
    assertThat(appliedCount).as("entries applied by a replica that defers the files").isZero();
    hasDeferredFiles = true;
  }

  @Override
  public boolean isComplete() {
    return isComplete;
  }

  @Override
  public void installSnapshot(byte[] data) {
    int count = new Decoder(data).readInt();
    assertThat(isLeader()).as("a leader installs a snapshot").isFalse();
    assertThat(count)
        .as("entries in a snapshot")
        .isGreaterThanOrEqualTo(appliedCount)
        .isLessThanOrEqualTo(durableCounts[shard]);
    appliedCount = count;
  }

  @Override
  public boolean hasJoined() {
    return durableCounts[shard] > 0;
  }

  @Override
  public boolean isPastColdStart() {
    return isPastColdStart;
  }

  @Override
  public byte[] encodeProgress() {
    return new Encoder().writeInt(durableCounts[shard]).toByteArray();
  }

  @Override
  public boolean onPeerProgress(byte[] progress) {
    maxPeerCount = Math.max(maxPeerCount, new Decoder(progress).readInt());
    return true;
  }

  @Override
  public boolean hasCurrentPlacement() {
    return hasCurrentPlacement;
  }

  @Override
  public boolean performsHandover() {
    return performsHandover;
  }

  @Override
  public boolean canLead() {
    return true;
  }

  @Override
  public void onLeadershipAcquired(int term) {
    assertThat(leaderTerm).as("term of the unfinished leadership").isZero();
    history.recordLeadership(term);
    leaderTerm = term;
    proposalCount = 0;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(leaderTerm).as("term of the lost leadership").isPositive();
    leaderTerm = 0;
  }

  private boolean syncFiles(int count, long durableNs) {
    if (cluster.getNowNs() < durableNs) {
      return false;
    }
    durableCounts[shard] = Math.max(durableCounts[shard], count);
    return true;
  }
}
