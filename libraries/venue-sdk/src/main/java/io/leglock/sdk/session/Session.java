package io.leglock.sdk.session;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.GroupMessage;
import io.leglock.protocol.message.session.LogonReply;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.LongArrayQueue;

/** The throttle state of one session: an exact sliding window, and the messages waiting for it. */
final class Session {
  /** A message that waits for room in the window. {@code term} is 0 for a peer's message. */
  record QueuedMessage(Address sender, int term, GroupMessage body) {}

  /** Pairs of (time, message count), oldest first. The messages of one tick share a time. */
  private final LongArrayQueue earlierArrivals = new LongArrayQueue();

  private final Queue<QueuedMessage> backlog = new ArrayDeque<>(0);
  private long closedUntilNs;
  private long latestArrivalNs;
  private int latestArrivalCount;

  /** Includes expired messages until {@link #getWindowUsage} removes them. */
  private int arrivalCount;

  /** Counts one message if the window that ends at {@code nowNs} has room for it. */
  boolean tryAcquire(int windowLimit, long nowNs) {
    if (arrivalCount >= windowLimit && getWindowUsage(nowNs) >= windowLimit) {
      return false;
    }
    if (nowNs != latestArrivalNs) {
      enqueueLatestArrivals();
      latestArrivalNs = nowNs;
    }
    latestArrivalCount++;
    arrivalCount++;
    return true;
  }

  int getWindowUsage(long nowNs) {
    enqueueLatestArrivals();
    while (arrivalCount > 0 && getNextExpiryNs() <= nowNs) {
      earlierArrivals.pollLong();
      arrivalCount -= (int) earlierArrivals.pollLong();
    }
    return arrivalCount;
  }

  private void enqueueLatestArrivals() {
    if (latestArrivalCount > 0) {
      earlierArrivals.addLong(latestArrivalNs);
      earlierArrivals.addLong(latestArrivalCount);
      latestArrivalCount = 0;
    }
  }

  /** Returns when the oldest message leaves the window, after {@link #tryAcquire} failed. */
  long getNextExpiryNs() {
    return earlierArrivals.peekLong() + LogonReply.WINDOW_NS;
  }

  Queue<QueuedMessage> getBacklog() {
    return backlog;
  }

  boolean isClosed(long nowNs) {
    return nowNs < closedUntilNs;
  }

  void closeUntil(long reopenNs) {
    closedUntilNs = reopenNs;
    backlog.clear();
  }

  /** Gives the session to the leader of {@code term}, which inherits the window. */
  void transferToTerm(int term) {
    closedUntilNs = 0;
    backlog.removeIf(message -> message.term() < term);
  }
}
