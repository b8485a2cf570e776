package io.leglock.configlog;

import io.leglock.client.RequestFailedException;
import io.leglock.consensus.Replica;
import io.leglock.consensus.ReplicaHost;
import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.runtime.config.replication.ConfigChange;
import io.leglock.runtime.config.replication.ConfigRecord;
import io.leglock.runtime.config.replication.ConfigStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One replica of one generation of the config log. Only a leader passes entries to the store. */
final class ConfigStateMachine implements ReplicatedStateMachine {
  final int generation;
  final Replica replica;
  private final ConfigStore store;
  private final List<CompletableFuture<Boolean>> pendingReads = new ArrayList<>();
  private @Nullable ConfigRecord lastRecord;

  private boolean isLeader;
  private @Nullable CompletableFuture<ConfigChange> pendingChange;

  ConfigStateMachine(ConfigStore store, ReplicaHost host, ShardPlacement placement) {
    this.store = store;
    generation = store.getRecord().logGeneration();
    replica = host.openReplica(generation, placement, this);
  }

  /** With one entry at a time, each is validated against the state to which it is applied. */
  boolean isIdleLeader() {
    return isLeader && pendingChange == null;
  }

  @Nullable ConfigRecord findLastRecord() {
    return lastRecord;
  }

  /** Completes once a quorum has confirmed that no later leader had committed an entry. */
  CompletableFuture<Boolean> confirmLeadership() {
    CompletableFuture<Boolean> read = new CompletableFuture<>();
    pendingReads.add(read);
    replica.readLinearizably(
        () -> {
          read.complete(true);
          pendingReads.removeIf(CompletableFuture::isDone);
        });
    return read;
  }

  CompletableFuture<ConfigChange> appendEntry(byte[] entry) {
    if (!replica.propose(entry)) {
      return CompletableFuture.failedFuture(
          new RequestFailedException(ErrorCode.NO_QUORUM, "the config log's leader is changing"));
    }
    pendingChange = new CompletableFuture<>();
    return pendingChange;
  }

  @Override
  public void apply(byte[] data) {
    ConfigEntry entry = ConfigEntry.decodeBytes(data);
    if (entry.text().isEmpty()) {
      return;
    }
    ConfigRecord applied = entry.parseRecord(lastRecord == null ? List.of() : lastRecord.history());
    lastRecord = applied;

    publishIfLeader();
    if (pendingChange != null) {
      pendingChange.complete(applied.history().get(applied.history().size() - 1));
      pendingChange = null;
    }
  }

  @Override
  public Snapshot takeSnapshot() {
    String text = lastRecord == null ? "" : lastRecord.formatText();
    return new Snapshot(new ConfigEntry(List.of(), text).encodeBytes(), () -> true);
  }

  @Override
  public boolean prepareSnapshot(byte[] data, int sourceNode) {
    return true;
  }

  @Override
  public void installSnapshot(byte[] data) {
    lastRecord = null;
    apply(data);
  }

  /** An empty log is never lost: its leader refills it from a quorum's stored config. */
  @Override
  public boolean hasJoined() {
    return false;
  }

  @Override
  public boolean canLead() {
    return generation == store.getRecord().logGeneration();
  }

  @Override
  public void onLeadershipAcquired(int term) {
    isLeader = true;
    publishIfLeader();
  }

  @Override
  public void onLeadershipLost() {
    isLeader = false;
    for (CompletableFuture<Boolean> read : pendingReads) {
      read.completeExceptionally(
          new RequestFailedException(ErrorCode.NO_QUORUM, "the config log's leader changed"));
    }
    pendingReads.clear();
    if (pendingChange != null) {
      pendingChange.completeExceptionally(
          new RequestFailedException(ErrorCode.UNKNOWN, "the config log's leader changed"));
      pendingChange = null;
    }
  }

  /** A follower may be replaying revisions from before its own node was added. */
  private void publishIfLeader() {
    if (isLeader && lastRecord != null) {
      store.adoptIfNewer(lastRecord);
      store.addReportedVersion("the config log", lastRecord);
    }
  }
}
