package io.leglock.coordinator.state;

import io.leglock.protocol.cluster.LoggedConfig;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.archive.ShardArchive;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What every replica of a shard derives from the log: its {@link GroupTable}, its {@link
 * ControlTable}, and what protects it from a rollback.
 */
public final class ShardState {
  public static final int ALL_ACCOUNTS = -1;

  /** The leader begins no group beyond this. */
  public static final int MAX_OPEN_GROUPS = 32_768;

  private final ShardArchive archive;
  private final GroupTable groups;
  private final ControlTable controls;
  private final EntryView entry = new EntryView();

  final DecisionClock clock = new DecisionClock();
  @Nullable ShardStop stop;
  VenueVerifications verifications = new VenueVerifications();
  VenueMembership venueMembership = new VenueMembership();
  ShardHistory history = new ShardHistory();
  CreditTable credit = new CreditTable();
  long feedOffset;
  boolean hasAddedWitness;
  LoggedConfig loggedConfig = LoggedConfig.NONE;
  Consumer<Command> recoveryListener = applied -> {};

  public ShardState(ShardArchive archive, int ringSize, Metrics metrics) {
    this.archive = archive;
    this.groups = new GroupTable(this, archive, ringSize, metrics);
    this.controls = new ControlTable(this, archive);
  }

  /** Applies an encoded {@link CommandBatch}. */
  public void applyEntry(byte[] bytes) {
    entry.wrap(bytes);
    clock.startEntry(entry.getUnixTimeMs());

    for (int index = 0; index < entry.getCommandCount(); index++) {
      if (index % GroupTable.PREFETCH_COUNT == 0) {
        groups.prefetchRows(entry, index);
      }
      EntryView.Kind kind = entry.getKind(index);
      if (stop != null
          && (kind != EntryView.Kind.CHANGE || !entry.getChange(index).appliesWhileStopped())) {
        continue;
      }
      switch (kind) {
        case BEGIN -> groups.beginGroup(entry, index);
        case CHARGE_CREDIT -> groups.chargeCredit(entry, index);
        case DECIDE_COMMIT -> groups.decideCommit(entry, index);
        case RECORD_OUTCOME ->
            groups.recordOutcome(entry.getSequence(index), entry.getAbortReason(index));
        case SETTLE -> groups.settleGroup(entry.getSequence(index));
        case CHANGE -> entry.getChange(index).applyTo(this, entry.getTerm());
      }
    }
    entry.clear();
    history.finishEntry();
  }

  public GroupTable getGroups() {
    return groups;
  }

  public ControlTable getControls() {
    return controls;
  }

  public CreditTable getCredit() {
    return credit;
  }

  public void setRecoveryListener(Consumer<Command> recoveryListener) {
    this.recoveryListener = recoveryListener;
  }

  void beginRecovery(long newFeedOffset) {
    stop = Objects.requireNonNullElse(stop, ShardStop.RECOVERY);
    feedOffset = newFeedOffset;
    credit.beginRecovery(clock.entryTimeMs);
  }

  /** Returns what the feed adds to each position: 0, or a random number since a recovery. */
  public long getFeedOffset() {
    return feedOffset;
  }

  /** Returns how many outcomes are applied, which is the position of the next one. */
  public long getOutcomeCount() {
    return groups.outcomeCount;
  }

  public long getNextSequence() {
    return groups.nextSequence;
  }

  public CompletedGroups getCompletedGroups() {
    return groups.completedGroups;
  }

  /** Returns the time for a new log entry, which a slow clock does not put before an outcome. */
  public long computeEntryTimeMs(long unixTimeMs) {
    return clock.computeEntryTimeMs(unixTimeMs);
  }

  /** On a leader, which has applied every committed entry, this proves a rollback of the log. */
  public boolean isArchiveAhead() {
    return archive.getSize()
        > controls.computePartitionSizes().values().stream().mapToLong(Long::longValue).sum();
  }

  public ShardHistory getHistory() {
    return history;
  }

  public boolean hasAddedWitness() {
    return hasAddedWitness;
  }

  /**
   * A command whose effect differs between releases must follow this {@code clusterVersion}, and
   * never that of the binary or of the node's config, so that all replicas archive the same bytes.
   */
  public LoggedConfig getLoggedConfig() {
    return loggedConfig;
  }

  public VenueVerifications getVerifications() {
    return verifications;
  }

  public VenueMembership getVenueMembership() {
    return venueMembership;
  }

  public @Nullable ShardStop getStop() {
    return stop;
  }

  public byte[] encodeSnapshot() {
    return SnapshotCodec.encodeState(this, archive);
  }

  public void restoreSnapshot(byte[] snapshot) {
    SnapshotCodec.restoreState(this, archive, snapshot);
  }
}
