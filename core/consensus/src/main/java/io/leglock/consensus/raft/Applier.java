package io.leglock.consensus.raft;

import io.leglock.consensus.ReplicatedStateMachine;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.log.StoredShard;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Feeds committed entries and leadership changes to the state machine, and stores its snapshots.
 */
final class Applier {
  private record PendingCheckpoint(SnapshotImage image, BooleanSupplier isDurable) {}

  private final ReplicatedStateMachine machine;
  private final EntryBuffer entries;
  private final ShardLog log;
  private LogPosition position;
  private Membership membership;
  private @Nullable SnapshotImage storedSnapshot;
  private @Nullable PendingCheckpoint checkpoint;
  private int announcedTerm;

  Applier(
      ReplicatedStateMachine machine,
      EntryBuffer entries,
      ShardLog log,
      StoredShard stored,
      List<Integer> initialNodes) {
    this.machine = machine;
    this.entries = entries;
    this.log = log;
    storedSnapshot = stored.getSnapshot();
    position = stored.getBase();
    membership =
        storedSnapshot == null
            ? Membership.createInitial(initialNodes)
            : storedSnapshot.membership();
  }

  long getAppliedIndex() {
    return position.index();
  }

  /** Returns the term of the leadership that the machine believes it has, or 0. */
  int getAnnouncedTerm() {
    return announcedTerm;
  }

  /** Returns the membership at the applied index. */
  Membership getMembership() {
    return membership;
  }

  /** Applies up to {@code commitIndex}. {@code leaderTerm} is 0 unless this replica leads. */
  void applyEntries(long commitIndex, int leaderTerm) {
    if (storedSnapshot != null) {
      machine.installSnapshot(storedSnapshot.data());
      storedSnapshot = null;
    }
    if (announcedTerm != 0 && announcedTerm != leaderTerm) {
      announcedTerm = 0;
      machine.onLeadershipLost();
    }
    while (position.index() < commitIndex) {
      Entry entry = entries.getEntry(position.index() + 1);
      position = entry.getPosition();
      if (entry.data() != null) {
        machine.apply(entry.data());
      } else if (entry.membership() != null) {
        membership = entry.membership();
        // Otherwise the next start would also wait for the previous membership's replies.
        log.writeCommit(entry.index());
      } else if (entry.term() == leaderTerm) {
        announcedTerm = leaderTerm;
        machine.onLeadershipAcquired(leaderTerm);
      }
    }
  }

  SnapshotImage takeSnapshot() {
    return new SnapshotImage(position, membership, machine.takeSnapshot().data());
  }

  /** Replaces the state and the log with {@code image}, or returns false if it is not prepared. */
  boolean tryInstallSnapshot(SnapshotImage image, int sourceNode) {
    if (entries.getLastPosition().equals(LogPosition.ORIGIN)) {
      machine.deferSnapshotFiles(image.data());
    }
    if (!machine.prepareSnapshot(image.data(), sourceNode)) {
      return false;
    }
    machine.installSnapshot(image.data());
    position = image.position();
    membership = image.membership();
    if (position.index() < entries.getLastIndex()) {
      // Replay discards the later entries only if it sees this conflicting one, whose original
      // may be in a segment that a running checkpoint deletes.
      log.writeEntry(entries.getEntry(position.index()), LogPosition.ORIGIN.index());
    }
    entries.reset(position);
    log.writeSnapshot(image);
    checkpoint = null;
    return true;
  }

  /** Repeats the unapplied entries in the log, and takes a snapshot that covers the others. */
  void beginCheckpoint() {
    for (Entry entry : entries.listEntriesAfter(position.index())) {
      log.writeEntry(entry, position.index());
    }
    if (!position.equals(LogPosition.ORIGIN)) {
      ReplicatedStateMachine.Snapshot snapshot = machine.takeSnapshot();
      checkpoint =
          new PendingCheckpoint(
              new SnapshotImage(position, membership, snapshot.data()), snapshot.isDurable());
    }
  }

  /** Stores the checkpoint's snapshot, or returns false if its files are not yet durable. */
  boolean tryFinishCheckpoint() {
    if (checkpoint != null && checkpoint.isDurable().getAsBoolean()) {
      log.writeSnapshot(checkpoint.image());
      checkpoint = null;
    }
    return checkpoint == null;
  }
}
