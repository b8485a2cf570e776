package io.leglock.participant.voting;

import io.leglock.participant.Liquidity;
import io.leglock.participant.link.Outbox;
import io.leglock.participant.lock.VenueContext;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.protocol.message.commit.VoteView;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Lets a RESERVE wait briefly for liquidity that other groups hold, in the {@link BookQueue} of the
 * book that lacks it.
 *
 * <p>A waiting RESERVE holds nothing at this venue and gets its vote by a deadline, so groups that
 * wait for each other at two venues cannot deadlock. See journal/hot-venue.md for the measurements.
 */
public final class ReserveQueue {
  /** Bounds the work of one retry pass. A RESERVE that finds the queue full does not wait. */
  public static final int CAPACITY = 1_024;

  private static final int NO_POSITION = -1;
  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Holds only the books with a recent wait. */
  private final Int2ObjectHashMap<BookQueue> queuesByBook = new Int2ObjectHashMap<>();

  /** The queues that the next retry serves. Hundreds of others may have had a recent wait. */
  private List<BookQueue> activeQueues = new ArrayList<>();

  private final ReserveHandler reserveHandler;
  private final Liquidity liquidity;
  private final Outbox outbox;
  private final AtomicLong waitCounter;
  private int waitingCount;
  private long nextRetryNs;
  private long nextPurgeNs;

  public ReserveQueue(VenueContext context, ReserveHandler reserveHandler, Liquidity liquidity) {
    this.reserveHandler = reserveHandler;
    this.liquidity = liquidity;
    this.outbox = context.outbox();
    this.waitCounter = context.metrics().getCounter("reserve_waits");
  }

  public void onReserve(PendingReserve pending, long nowNs) {
    retryReserves(nowNs);
    if (tryAnswerWithoutLocking(pending, nowNs)) {
      return;
    }
    if (waitingCount >= CAPACITY || isWaitOver(pending.getWaitDeadlineNs())) {
      voteWithoutWait(pending, nowNs);
    } else if ((waitingCount > 0 && tryWaitBehindOthers(pending, nowNs))
        || waitOrVote(pending, NO_POSITION, nowNs)) {
      waitCounter.incrementAndGet();
    }
  }

  /** Retries the waiting RESERVEs if that is due, and returns the next deadline. */
  public long poll(long nowNs) {
    retryReserves(nowNs);
    return waitingCount == 0 ? Actor.NO_DEADLINE : nextRetryNs;
  }

  private void retryReserves(long nowNs) {
    if (nowNs < nextRetryNs) {
      return;
    }
    nextRetryNs = nowNs + RETRY_INTERVAL_NS;
    if (nowNs >= nextPurgeNs) {
      nextPurgeNs = nowNs + BookQueue.SMALLEST_FIRST_NS;
      queuesByBook.values().removeIf(queue -> queue.isIdle(nowNs));
    }
    if (waitingCount > 0) {
      // A queue is listed again by the first entry that it gets after its turn.
      List<BookQueue> dueQueues = activeQueues;
      activeQueues = new ArrayList<>();
      for (BookQueue queue : dueQueues) {
        retryBook(queue, nowNs);
      }
    }
  }

  /** Serves {@code queue} up to the first entry that does not fit, and ends the overdue waits. */
  private void retryBook(BookQueue queue, long nowNs) {
    for (BookQueue.Entry entry : queue.takeEntries(nowNs)) {
      boolean isLastTry = isWaitOver(entry.deadlineNs());
      if (!queue.isEmpty() && !isLastTry) {
        queue.addEntry(entry, nowNs);
        continue;
      }
      waitingCount--;
      if (tryAnswerWithoutLocking(entry.pending(), nowNs)) {
        continue;
      }
      if (!isLastTry) {
        waitOrVote(entry.pending(), entry.lockedPosition(), nowNs);
      } else if (!voteWithoutWait(entry.pending(), nowNs).isYes()) {
        queue.recordTimeout(entry, nowNs);
      }
    }
  }

  private boolean isWaitOver(long deadlineNs) {
    return nextRetryNs > deadlineNs;
  }

  private boolean tryAnswerWithoutLocking(PendingReserve pending, long nowNs) {
    GroupMessage answer = reserveHandler.findAnswer(pending, nowNs);
    if (answer != null) {
      outbox.send(pending.sender(), answer);
    }
    return answer != null;
  }

  private boolean tryWaitBehindOthers(PendingReserve pending, long nowNs) {
    ReserveView reserve = pending.reserve();
    for (int position = 0; position < reserve.getLegCount(); position++) {
      int bookKey = getBookKey(reserve, position);
      BookQueue queue = queuesByBook.get(bookKey);
      if (queue != null && queue.blocksNewOrders(nowNs)) {
        startWait(pending, bookKey, NO_POSITION, nowNs);
        return true;
      }
    }
    return false;
  }

  /**
   * Tries to lock, and returns whether {@code pending} waits instead of getting its vote.
   *
   * <p>Once the lots that the leg at {@code lockedPosition} awaits have traded, the book lacks them
   * until makers replace them. Any other leg that lacks lots may never fill, so it must not block
   * its book.
   */
  private boolean waitOrVote(PendingReserve pending, int lockedPosition, long nowNs) {
    Liquidity.LockResult result = liquidity.lockInPlace(pending.reserve(), nowNs);
    if (result instanceof Liquidity.Refusal refusal) {
      AbortCode code = refusal.reason().code();
      int position = findPosition(pending.reserve(), refusal.reason().legIndex());
      if (code == AbortCode.LIQUIDITY_LOCKED
          || (code == AbortCode.NO_LIQUIDITY && position == lockedPosition)) {
        startWait(pending, getBookKey(pending.reserve(), position), position, nowNs);
        return true;
      }
    }
    sendVote(pending, result, nowNs);
    return false;
  }

  private VoteView voteWithoutWait(PendingReserve pending, long nowNs) {
    return sendVote(pending, liquidity.lockInPlace(pending.reserve(), nowNs), nowNs);
  }

  private VoteView sendVote(PendingReserve pending, Liquidity.LockResult result, long nowNs) {
    VoteView vote = reserveHandler.castFirstVote(pending, result, nowNs);
    outbox.send(pending.sender(), vote);
    return vote;
  }

  private void startWait(PendingReserve pending, int bookKey, int lockedPosition, long nowNs) {
    ReserveView reserve = pending.reserve();
    long lots = 0;
    for (int position = 0; position < reserve.getLegCount(); position++) {
      if (getBookKey(reserve, position) == bookKey) {
        lots += LegLayout.getQuantity(reserve.getBuffer(), reserve.getLegOffset(position));
      }
    }
    waitingCount++;
    addEntry(
        queuesByBook.computeIfAbsent(bookKey, (int unused) -> new BookQueue()),
        new BookQueue.Entry(pending.copyForWait(), lots, lockedPosition),
        nowNs);
  }

  private void addEntry(BookQueue queue, BookQueue.Entry entry, long nowNs) {
    if (queue.isEmpty()) {
      activeQueues.add(queue);
    }
    queue.addEntry(entry, nowNs);
  }

  /** Returns the position of the leg with {@code legIndex}, or 0 if the books named none. */
  private static int findPosition(ReserveView reserve, int legIndex) {
    for (int position = 0; position < reserve.getLegCount(); position++) {
      if (reserve.getLegIndex(position) == legIndex) {
        return position;
      }
    }
    return 0;
  }

  private static int getBookKey(ReserveView reserve, int position) {
    int offset = reserve.getLegOffset(position);
    return Liquidity.toSideIndex(
        LegLayout.getSymbol(reserve.getBuffer(), offset),
        LegLayout.getSide(reserve.getBuffer(), offset));
  }
}
