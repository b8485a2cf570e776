package io.leglock.participant.link;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Pulls from one shard the committed groups that the ledger may have lost. An old disk looks valid
 * from inside, so this runs after every start.
 *
 * <p>The first page also gives the restart boundary. An earlier process of this venue may have
 * voted on, promised for or executed any group below it, whatever the ledger says.
 */
public final class Replay {
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

  private final ShardLink link;
  private ReplayRequest request;
  private long endPosition;
  private long boundarySequence;
  private boolean complete;
  private boolean isRetry;
  private long nextRequestNs;

  public Replay(
      int shard,
      long incarnation,
      long watermark,
      HistoryMark ledgerMark,
      List<Long> pendingSequences,
      ShardLink link) {
    this.link = link;
    this.request =
        new ReplayRequest(
            shard, incarnation, watermark, ReplayRequest.FIRST_PAGE, ledgerMark, pendingSequences);
  }

  public boolean isComplete() {
    return complete;
  }

  /** Returns whether the shard has answered this process yet. */
  public boolean hasFirstPage() {
    return complete || request.position() != ReplayRequest.FIRST_PAGE;
  }

  /** Returns whether the restart rule applies. Until the replay is complete, it applies to all. */
  public boolean precedesRestart(long sequence) {
    return !complete || sequence < boundarySequence;
  }

  /** Returns whether {@code page} answers the pending request of this process. */
  public boolean isExpected(ReplayPage page) {
    return !complete
        && page.incarnation() == request.incarnation()
        && page.position() == request.position();
  }

  /** Moves past an expected {@code page}, whose executions the caller has applied. */
  public void advancePast(Address sender, ReplayPage page, long nowNs) {
    if (page.position() == ReplayRequest.FIRST_PAGE) {
      endPosition = page.endPosition();
      boundarySequence = page.nextSequence();
    }
    link.observeEpoch(page.epoch());
    complete = page.nextPosition() >= endPosition;
    if (!complete) {
      request =
          new ReplayRequest(
              request.shard(),
              request.incarnation(),
              request.watermark(),
              page.nextPosition(),
              request.ledgerMark(),
              request.pendingSequences());
      link.sendVia(sender, request);
      nextRequestNs = nowNs + RETRY_INTERVAL_NS;
    }
  }

  /** Makes the next poll send the pending request to the leader. */
  public void resetRetryTimer() {
    isRetry = false;
    nextRequestNs = 0;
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
    if (nowNs >= nextRequestNs) {
      link.send(request, isRetry && mayRelay);
      isRetry = true;
      nextRequestNs = nowNs + RETRY_INTERVAL_NS;
    }
    return nextRequestNs;
  }
}
