package io.leglock.participant.lock;

import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.link.PageRequester;
import io.leglock.participant.link.ShardLink;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import org.jspecify.annotations.Nullable;

/**
 * Requests the pages of one shard's {@link LedgerGap}s. The newest gap comes first, because it can
 * have restored locks. See journal/backfill.md.
 */
final class Backfill {
  private final int shard;
  private final ShardLink link;
  private final FinishedGroups finishedGroups;
  private final OpenLocks openLocks;
  private final long incarnation;
  private final int pageGroupCount;
  private @Nullable PageRequester requester;
  private boolean hasWaitingLock;

  Backfill(
      int shard,
      ShardLink link,
      FinishedGroups finishedGroups,
      OpenLocks openLocks,
      long incarnation,
      int pageGroupCount) {
    this.shard = shard;
    this.link = link;
    this.finishedGroups = finishedGroups;
    this.openLocks = openLocks;
    this.incarnation = incarnation;
    this.pageGroupCount = pageGroupCount;
  }

  boolean isExpected(ReplayPage page) {
    return requester != null && requester.isExpected(page);
  }

  /** Follows an expected page from {@code sender}, which left {@code gap}. */
  void advanceTo(LedgerGap gap, Address sender) {
    if (gap.isFilled()) {
      requester = null;
    } else if (requester != null) {
      requester.advanceTo(gap.position(), sender);
    }
    hasWaitingLock =
        openLocks.listLocksBelow(gap.endSequence()).stream()
            .anyMatch(lock -> finishedGroups.isPassed(lock.sequence));
  }

  /** Returns whether the last page left a restored lock that only a later one can end. */
  boolean hasWaitingLock() {
    return hasWaitingLock;
  }

  long getDeadlineNs() {
    if (!finishedGroups.hasGap()) {
      return Actor.NO_DEADLINE;
    }
    return requester == null ? 0 : requester.getDeadlineNs();
  }

  /** Returns whether a request was due. The shard's replay must be complete. */
  boolean trySendRequest(long nowNs) {
    if (requester == null && finishedGroups.hasGap()) {
      requester = new PageRequester(link, createRequest(finishedGroups.getNewestGap()));
    }
    return requester != null && requester.trySendRequest(/* mayRelay= */ true, nowNs);
  }

  /** Each gap has its own request ID, since a page for other groups can have the same position. */
  private ReplayRequest createRequest(LedgerGap gap) {
    return new ReplayRequest(
        shard,
        incarnation ^ gap.endSequence(),
        gap.startSequence(),
        gap.position(),
        HistoryMark.NONE,
        gap.pendingSequences(),
        pageGroupCount);
  }
}
