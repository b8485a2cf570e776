package io.leglock.participant.lock;

import io.leglock.participant.ledger.LedgerGap;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.metrics.Metrics;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adopts the outcomes that other nodes report. Two different outcomes for a group stop the node.
 */
public final class VerdictHandler {
  private final LockTable lockTable;
  private final Metrics metrics;

  public VerdictHandler(LockTable lockTable, Metrics metrics) {
    this.lockTable = lockTable;
    this.metrics = metrics;
  }

  /** Checks that a COMMIT for a group with no lock is explained by a yes vote on a lost disk. */
  static void requireLostVote(VenueShardState shard, long sequence) {
    if (!shard.replay.precedesRestart(sequence)) {
      throw new IllegalStateException(
          "COMMIT for shard "
              + shard.index
              + ", sequence "
              + sequence
              + " has no yes vote from this venue");
    }
  }

  public GroupMessage answerRelease(VenueShardState shard, long sequence, long nowNs) {
    adoptVerdict(shard, sequence, Verdict.ABORT, nowNs);
    return Objects.requireNonNull(shard.findOutcomeMessage(sequence));
  }

  public GroupMessage answerExecution(VenueShardState shard, Execution execution, long nowNs) {
    adoptExecution(shard, execution, nowNs);
    return Objects.requireNonNull(shard.findOutcomeMessage(execution.sequence()));
  }

  /**
   * Adopts {@code verdict}. COMMIT for a lock that the ledger has lost is ignored: recording it
   * would acknowledge the group, and the shard would never send the fills.
   */
  public void adoptVerdict(VenueShardState shard, long sequence, Verdict verdict, long nowNs) {
    if (tryApplyToKnownGroup(shard, sequence, verdict, nowNs)) {
      return;
    }
    if (verdict == Verdict.ABORT) {
      lockTable.addTombstone(shard, sequence);
    } else {
      requireLostVote(shard, sequence);
      metrics.countEvent("commit_without_fills");
    }
  }

  public void onReplayPage(VenueShardState shard, Address sender, ReplayPage page, long nowNs) {
    if (shard.replay.isExpected(page)) {
      shard.recentExecutions.requireSameHistory(page, shard.finishedGroups);
      if (page.isLedgerAbandoned()) {
        throw RecentExecutions.createAbandonedException(
            "shard %d does not have the history of its watermark %d"
                .formatted(shard.index, shard.finishedGroups.getWatermark()));
      }
      requireValidGaps(shard, page);
      for (Execution execution : page.executions()) {
        adoptExecution(shard, execution, nowNs);
      }
      applyAbortsAndDrops(shard, page, nowNs);
      shard.replay.advancePast(sender, page);
    } else if (shard.backfill.isExpected(page)) {
      requireValidGaps(shard, page);
      LedgerGap gap = shard.finishedGroups.getNewestGap().advancePast(page);
      lockTable.advanceGap(shard, gap, () -> applyBackfillPage(shard, gap, page, nowNs));
      shard.backfill.advanceTo(gap, sender);
    }
  }

  private static void requireValidGaps(VenueShardState shard, ReplayPage page) {
    for (LedgerGap gap : shard.finishedGroups.listGaps()) {
      if (gap.feedOffset() != page.feedOffset()) {
        throw RecentExecutions.createAbandonedException(
            "a recovery has reordered the outcomes of shard %d, whose backfill had reached position %d of %d"
                .formatted(shard.index, gap.position(), gap.endPosition()));
      }
    }
  }

  private void applyBackfillPage(
      VenueShardState shard, LedgerGap gap, ReplayPage page, long nowNs) {
    FinishedGroups groups = shard.finishedGroups;
    for (Execution execution : page.executions()) {
      long sequence = execution.sequence();
      if (!gap.containsSequence(sequence)) {
        continue;
      }
      if (!groups.isPassed(sequence) || shard.openLocks.findLock(sequence) != null) {
        adoptExecution(shard, execution, nowNs);
      } else if (!hasSameVerdict(
          shard, sequence, groups.findStoredVerdict(sequence), Verdict.COMMIT)) {
        lockTable.backfillExecution(shard, execution, nowNs);
      }
    }
    applyAbortsAndDrops(shard, page, nowNs);
  }

  private void applyAbortsAndDrops(VenueShardState shard, ReplayPage page, long nowNs) {
    for (long sequence : page.abortedSequences()) {
      Lock lock = shard.openLocks.findLock(sequence);
      if (lock != null) {
        metrics.countEvent("lock_released_by_replay");
        finishLock(lock, Verdict.ABORT, nowNs);
      }
    }
    if (!page.droppedEpochDays().isEmpty()) {
      for (Lock lock : shard.openLocks.listLocks()) {
        lock.isTradeDateDropped |=
            lock.precedesRestart()
                && page.droppedEpochDays()
                    .contains(lockTable.decodeTerms(lock).order().id().epochDay());
      }
    }
  }

  /**
   * FORGOTTEN means aborted, or executed at every venue. Before the replay is complete, and within
   * a gap, that may refer to an execution that this venue's disk has lost. The same holds for a
   * dropped trade date, which no replay covers.
   */
  public void onForgotten(VenueShardState shard, long sequence, long nowNs) {
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock == null) {
      return;
    }
    if (lock.isTradeDateDropped) {
      lockTable.discardLock(lock, nowNs);
      return;
    }
    if (shard.isReplayed(sequence)) {
      metrics.countEvent("lock_released_by_forgotten");
      finishLock(lock, Verdict.ABORT, nowNs);
    } else {
      metrics.countEvent("forgotten_during_replay");
    }
  }

  /** A watermark is FORGOTTEN for every group below it, but for its exceptions. */
  public void onWatermark(VenueShardState shard, Logon logon, long nowNs) {
    HistoryMark mark = new HistoryMark(logon.historyId(), logon.watermark());
    if (shard.replay.isComplete()) {
      lockTable.advanceWatermark(shard, mark, logon.exceptions(), nowNs);
    } else if (lockTable.allowsBackfill() && shard.canOpenGap(logon)) {
      FinishedGroups groups = shard.finishedGroups;
      LedgerGap gap =
          shard.replay.deferPages(
              groups.getWatermark(), mark.watermark(), groups.getExceptions().pendingSequences());
      lockTable.openGap(shard, gap, mark, logon.exceptions(), nowNs);
    }
  }

  private void adoptExecution(VenueShardState shard, Execution execution, long nowNs) {
    if (!tryApplyToKnownGroup(shard, execution.sequence(), Verdict.COMMIT, nowNs)) {
      requireLostVote(shard, execution.sequence());
      lockTable.restoreExecution(shard, execution, nowNs);
    }
  }

  /** Returns false if the group is neither open, finished nor forgotten here. */
  private boolean tryApplyToKnownGroup(
      VenueShardState shard, long sequence, Verdict verdict, long nowNs) {
    Lock lock = shard.openLocks.findLock(sequence);
    if (lock != null) {
      finishLock(lock, verdict, nowNs);
      return true;
    }
    return hasSameVerdict(shard, sequence, shard.finishedGroups.findVerdict(sequence), verdict)
        || shard.finishedGroups.isForgotten(sequence);
  }

  /** Returns false if {@code recorded} is null, and throws if it differs from {@code verdict}. */
  private static boolean hasSameVerdict(
      VenueShardState shard, long sequence, @Nullable Verdict recorded, Verdict verdict) {
    if (recorded != null && recorded != verdict) {
      throw new IllegalStateException(
          "received %s for shard %d, sequence %d, but the ledger has %s"
              .formatted(verdict, shard.index, sequence, recorded));
    }
    return recorded != null;
  }

  private void finishLock(Lock lock, Verdict verdict, long nowNs) {
    Proposer proposer = lock.proposer;
    lockTable.finishLock(lock, verdict, nowNs);
    if (proposer != null) {
      proposer.onOutcomeAdopted(verdict, nowNs);
    }
  }
}
