package io.leglock.participant.lock;

import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.voting.InputBacklog;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Spaces the requests of all shards' backfills. The thread that votes also applies their pages, so
 * a burst of pages would make votes late. A page that may end a restored lock does not wait.
 */
public final class BackfillScheduler {
  private static final long MIN_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The interval grows by this multiple of the time that messages wait inside the venue. */
  private static final int INPUT_DELAY_FACTOR = 4;

  private final List<VenueShardState> shards;
  private final LedgerWriter ledger;
  private final InputBacklog backlog;
  private final AtomicLong remainingGroups;
  private int nextShard;
  private long nextRequestNs;
  private boolean isComplete;

  public BackfillScheduler(
      List<VenueShardState> shards, LedgerWriter ledger, InputBacklog backlog, Metrics metrics) {
    this.shards = shards;
    this.ledger = ledger;
    this.backlog = backlog;
    remainingGroups = metrics.getGauge("backfill_remaining_groups");
  }

  /** Sends the requests that are due, and returns the next deadline. */
  public long poll(long nowNs) {
    if (isComplete) {
      return Actor.NO_DEADLINE;
    }
    if (nowNs >= nextRequestNs) {
      sendNextRequest(nowNs);
    }
    long deadlineNs = Actor.NO_DEADLINE;
    long remainingCount = 0;
    boolean hasReplay = false;
    for (VenueShardState shard : shards) {
      for (LedgerGap gap : shard.finishedGroups.listGaps()) {
        remainingCount += gap.getRemainingCount();
      }
      if (shard.replay.isComplete()) {
        long earliestNs = nextRequestNs;
        if (shard.backfill.hasWaitingLock()) {
          shard.backfill.trySendRequest(nowNs);
          earliestNs = 0;
        }
        deadlineNs = Math.min(deadlineNs, Math.max(shard.backfill.getDeadlineNs(), earliestNs));
      } else {
        hasReplay = true;
      }
    }
    remainingGroups.lazySet(remainingCount);
    isComplete = !hasReplay && remainingCount == 0;
    return deadlineNs;
  }

  private void sendNextRequest(long nowNs) {
    if (!ledger.hasSpaceForNewLocks()) {
      nextRequestNs = nowNs + MAX_INTERVAL_NS;
      return;
    }
    for (int count = 0; count < shards.size(); count++) {
      VenueShardState shard = shards.get(nextShard);
      nextShard = (nextShard + 1) % shards.size();
      if (shard.replay.isComplete() && shard.backfill.trySendRequest(nowNs)) {
        long intervalNs = MIN_INTERVAL_NS + INPUT_DELAY_FACTOR * backlog.getLatestDelayNs();
        nextRequestNs = nowNs + Math.min(intervalNs, MAX_INTERVAL_NS);
        return;
      }
    }
  }
}
