package io.leglock.participant.lock;

import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.ReplayPage;
import java.util.Arrays;

/**
 * The last executions of one shard in the ledger that this process started on. The replay overlaps
 * them, to detect a ledger from a history that a rollback of the whole cluster abandoned. The
 * history ID does not cover executions above the watermark, or a rollback that preceded release
 * 0.4.0.
 *
 * <p>A watermark passes a committed group only after its execution is in the ledger. So the only
 * evidence is a replayed execution that the ledger lacks and can no longer restore. An execution
 * that the replay omits proves nothing. See journal/beyond-tolerance-disks.md.
 */
final class RecentExecutions {
  /** Adds at most about one page to a replay. */
  private static final int SEQUENCE_COUNT = 1_024;

  private final long[] sequences = new long[SEQUENCE_COUNT];
  private final long[] idHashes = new long[SEQUENCE_COUNT];

  /** Every execution of the ledger from this sequence number on has been added. */
  private long firstSequence;

  RecentExecutions() {
    Arrays.fill(sequences, -1);
  }

  void addExecution(long sequence, GroupId id) {
    int slot = getSlot(sequence);
    if (sequence >= sequences[slot]) {
      sequences[slot] = sequence;
      idHashes[slot] = id.computeHash();
    }
  }

  /** Records that executions below {@code sequence} may be in a segment that was not read. */
  void excludeSequencesBelow(long sequence) {
    firstSequence = Math.max(firstSequence, sequence);
  }

  long getReplayStart(long watermark) {
    return Math.min(watermark, Math.max(firstSequence, watermark - SEQUENCE_COUNT));
  }

  /**
   * Throws if {@code page} has an execution that a ledger with {@code finishedGroups} cannot lack.
   */
  void requireSameHistory(ReplayPage page, FinishedGroups finishedGroups) {
    for (Execution execution : page.executions()) {
      GroupId id = execution.order().id();
      // A recovery can store groups that no ledger has. It reports them, and ends with a gap.
      boolean mayPrecedeRecovery =
          page.nextSequence() - execution.sequence() >= ReplayPage.MIN_SEQUENCE_GAP;
      if (!mayPrecedeRecovery
          && !page.droppedEpochDays().contains(id.epochDay())
          && isMissing(execution.sequence(), id, finishedGroups)) {
        throw createAbandonedException(
            "shard %d committed \"%s\" as sequence %d, which the ledger has passed without it"
                .formatted(page.shard(), id.text(), execution.sequence()));
      }
    }
  }

  static IllegalStateException createAbandonedException(String evidence) {
    return new IllegalStateException(
        "the ledger is from an abandoned history: "
            + evidence
            + ". Move this data directory aside and keep it, then start the venue on its current or an empty one");
  }

  private boolean isMissing(long sequence, GroupId id, FinishedGroups finishedGroups) {
    int slot = getSlot(sequence);
    return sequences[slot] == sequence
        ? idHashes[slot] != id.computeHash()
        : sequences[slot] < sequence
            && sequence >= firstSequence
            && finishedGroups.isPassed(sequence);
  }

  private static int getSlot(long sequence) {
    return Math.floorMod(sequence, SEQUENCE_COUNT);
  }
}
