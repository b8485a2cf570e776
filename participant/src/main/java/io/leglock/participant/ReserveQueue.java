package io.leglock.participant;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.Vote;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Lets a RESERVE wait briefly for liquidity that other groups hold, in the {@link BookQueue} of the
 * book that lacks it.
 *
 * <p>A waiting RESERVE holds nothing at this venue and gets its vote by a deadline, so groups that
 * wait for each other at two venues cannot deadlock. See journal/hot-venue.md for the measurements.
 */
final class ReserveQueue {
  /** Bounds the work of one retry pass. A RESERVE that finds the queue full does not wait. */
  static final int CAPACITY = 1_024;

  private static final long RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final Set<AbortCode> STARTS_WAIT = Set.of(AbortCode.LIQUIDITY_LOCKED);

  /** Once the awaited lots have traded, the book lacks them until makers replace them. */
  private static final Set<AbortCode> CONTINUES_WAIT =
      Set.of(AbortCode.LIQUIDITY_LOCKED, AbortCode.NO_LIQUIDITY);

  /** Holds only the books with a recent wait. */
  private final Int2ObjectHashMap<BookQueue> queuesByBook = new Int2ObjectHashMap<>();

  private final Voter voter;
  private final Liquidity liquidity;
  private final Outbox outbox;
  private final AtomicLong waitCounter;
  private int waitingCount;
  private long nextRetryNs;

  ReserveQueue(VenueContext context, Voter voter, Liquidity liquidity) {
    this.voter = voter;
    this.liquidity = liquidity;
    this.outbox = context.outbox();
    this.waitCounter = context.metrics().getCounter("reserve_waits");
  }

  void onReserve(PendingReserve pending, long nowNs) {
    retryReserves(nowNs);
    if (tryAnswerWithoutLocking(pending)) {
      return;
    }
    if (waitingCount >= CAPACITY || isWaitOver(pending)) {
      voteOrWait(pending, Set.of(), nowNs);
    } else if ((waitingCount > 0 && tryWaitBehindOthers(pending, nowNs))
        || voteOrWait(pending, STARTS_WAIT, nowNs) == null) {
      waitCounter.incrementAndGet();
    }
  }

  /** Retries the waiting RESERVEs if that is due, and returns the next deadline. */
  long poll(long nowNs) {
    retryReserves(nowNs);
    return waitingCount == 0 ? Actor.NO_DEADLINE : nextRetryNs;
  }

  private void retryReserves(long nowNs) {
    if (nowNs < nextRetryNs) {
      return;
    }
    nextRetryNs = nowNs + RETRY_INTERVAL_NS;
    if (queuesByBook.isEmpty()) {
      return;
    }
    queuesByBook.values().removeIf(queue -> queue.isIdle(nowNs));
    // A copy, because a retry can move its RESERVE to a new queue.
    for (BookQueue queue : new ArrayList<>(queuesByBook.values())) {
      if (!queue.isEmpty()) {
        retryBook(queue, nowNs);
      }
    }
  }

  /** Serves {@code queue} up to the first entry that does not fit, and ends the overdue waits. */
  private void retryBook(BookQueue queue, long nowNs) {
    for (BookQueue.Entry entry : queue.takeEntries(nowNs)) {
      boolean isLastTry = isWaitOver(entry.pending());
      if (!queue.isEmpty() && !isLastTry) {
        queue.addEntry(entry, nowNs);
        continue;
      }
      waitingCount--;
      if (!tryAnswerWithoutLocking(entry.pending())) {
        Vote vote = voteOrWait(entry.pending(), isLastTry ? Set.of() : CONTINUES_WAIT, nowNs);
        if (vote != null && vote.refusal() != null) {
          queue.recordTimeout(entry, nowNs);
        }
      }
    }
  }

  private boolean isWaitOver(PendingReserve pending) {
    return nextRetryNs > pending.getWaitDeadlineNs();
  }

  private boolean tryAnswerWithoutLocking(PendingReserve pending) {
    GroupMessage answer = voter.findAnswer(pending.shard(), pending.reserve(), pending.ageNs());
    if (answer != null) {
      outbox.send(pending.sender(), answer);
    }
    return answer != null;
  }

  private boolean tryWaitBehindOthers(PendingReserve pending, long nowNs) {
    for (IndexedLeg leg : pending.reserve().order().legs()) {
      BookQueue queue = queuesByBook.get(toBookKey(leg));
      if (queue != null && queue.blocksNewOrders(nowNs)) {
        startWait(pending, toBookKey(leg), nowNs);
        return true;
      }
    }
    return false;
  }

  /** Returns the sent vote, or null if the books' refusal had one of {@code waitCodes}. */
  private @Nullable Vote voteOrWait(PendingReserve pending, Set<AbortCode> waitCodes, long nowNs) {
    Reserve reserve = pending.reserve();
    Liquidity.LockResult result = liquidity.lock(reserve.order(), nowNs);
    if (result instanceof Liquidity.Refusal refusal
        && waitCodes.contains(refusal.reason().code())) {
      startWait(pending, toBookKey(findLeg(reserve, refusal.reason().legIndex())), nowNs);
      return null;
    }
    Vote vote = voter.castFirstVote(pending.shard(), reserve, result, nowNs);
    outbox.send(pending.sender(), vote);
    if (vote.refusal() == null && hasContendedLeg(reserve)) {
      // The earlier of the two leads to the CONFIRM, so other groups get the lots sooner.
      outbox.send(pending.sender(), vote.createCopy());
    }
    return vote;
  }

  private void startWait(PendingReserve pending, int bookKey, long nowNs) {
    long lots = 0;
    for (IndexedLeg leg : pending.reserve().order().legs()) {
      lots += toBookKey(leg) == bookKey ? leg.leg().quantity() : 0;
    }
    waitingCount++;
    queuesByBook
        .computeIfAbsent(bookKey, unused -> new BookQueue())
        .addEntry(new BookQueue.Entry(pending, lots), nowNs);
  }

  private boolean hasContendedLeg(Reserve reserve) {
    for (IndexedLeg leg : reserve.order().legs()) {
      BookQueue queue = queuesByBook.get(toBookKey(leg));
      if (queue != null && queue.isContended()) {
        return true;
      }
    }
    return false;
  }

  /** Returns the leg with {@code legIndex}, or the first leg if the books named none. */
  private static IndexedLeg findLeg(Reserve reserve, int legIndex) {
    for (IndexedLeg leg : reserve.order().legs()) {
      if (leg.index() == legIndex) {
        return leg;
      }
    }
    return reserve.order().legs().get(0);
  }

  private static int toBookKey(IndexedLeg leg) {
    return 2 * leg.leg().symbol() + (leg.leg().side() == Side.BUY ? 0 : 1);
  }
}
