package io.leglock.participant.link;

import io.leglock.participant.ledger.LedgerGap;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.List;

/**
 * Pulls from one shard the committed groups that the ledger may have lost. An old disk looks valid
 * from inside, so this runs after every start. It is complete after its last page, or once its
 * remaining pages have become a {@link LedgerGap}.
 *
 * <p>The first page also gives the restart boundary. An earlier process of this venue may have
 * voted on, promised for or executed any group below it, whatever the ledger says.
 */
public final class Replay {
  private final ShardLink link;
  private final PageRequester requester;
  private final int minPageCount;
  private long pageCount;
  private boolean complete;

  // From the first page.
  private long endPosition;
  private long boundarySequence;
  private long feedOffset;
  private List<Integer> droppedEpochDays = List.of();

  public Replay(ShardLink link, ReplayRequest firstRequest, int minPageCount) {
    this.link = link;
    this.requester = new PageRequester(link, firstRequest);
    this.minPageCount = minPageCount;
  }

  public boolean isComplete() {
    return complete;
  }

  /** Returns whether the shard has answered this process yet. */
  public boolean hasFirstPage() {
    return pageCount > 0;
  }

  /** Returns whether the restart rule applies. Until the replay is complete, it applies to all. */
  public boolean precedesRestart(long sequence) {
    return !complete || sequence < boundarySequence;
  }

  /** Returns whether {@code page} answers the pending request of this process. */
  public boolean isExpected(ReplayPage page) {
    return !complete && requester.isExpected(page);
  }

  /** Moves past an expected {@code page}, whose executions the caller has applied. */
  public void advancePast(Address sender, ReplayPage page) {
    if (pageCount++ == 0) {
      endPosition = page.endPosition();
      boundarySequence = page.nextSequence();
      feedOffset = page.feedOffset();
      droppedEpochDays = page.droppedEpochDays();
    }
    link.observeEpoch(page.epoch());
    complete = page.nextPosition() >= endPosition;
    requester.advanceTo(page.nextPosition(), sender);
  }

  /**
   * Returns whether the watermark of {@code logon} can replace the remaining pages. It then shows
   * that each group of an earlier process is closed, is listed as pending, or has been acknowledged
   * by this process. So those pages have nothing but closed groups that the ledger lacks.
   */
  public boolean canDeferPages(Logon logon) {
    return !complete
        && pageCount >= minPageCount
        && logon.watermark() >= boundarySequence
        && logon.epoch() >= link.getEpoch();
  }

  /** Completes this replay, and returns its remaining pages as the gap of the given groups. */
  public LedgerGap deferPages(long startSequence, long endSequence, List<Long> pendingSequences) {
    complete = true;
    return new LedgerGap(
        startSequence,
        endSequence,
        pendingSequences,
        feedOffset,
        requester.getPosition(),
        endPosition,
        droppedEpochDays,
        List.of());
  }

  /** Makes the next poll send the pending request to the leader. */
  public void resetRetryTimer() {
    requester.resetRetryTimer();
  }

  /**
   * Sends the pending request if it is due, and returns the next deadline.
   *
   * @param mayRelay whether a retry also goes through the followers
   */
  public long poll(boolean mayRelay, long nowNs) {
    if (complete) {
      return Actor.NO_DEADLINE;
    }
    requester.trySendRequest(mayRelay, nowNs);
    return requester.getDeadlineNs();
  }
}
