package io.leglock.sdk.session;

import io.leglock.protocol.message.session.LogonReply;
import java.util.ArrayDeque;
import org.agrona.collections.LongArrayQueue;

/**
 * Counts each session's messages exactly over the last {@link LogonReply#WINDOW_NS}. All sessions
 * share one queue, because a queue for each costs several cache misses per message.
 */
final class SlidingWindow {
  /** The session of each message in the window, oldest first. */
  private final ArrayDeque<Session> arrivals = new ArrayDeque<>();

  /** Pairs of (time, message count), oldest first. The messages of one batch share a time. */
  private final LongArrayQueue earlierBatches = new LongArrayQueue();

  private long latestBatchNs;
  private int latestBatchSize;

  /** Counts one message if {@code session} has fewer than {@code windowLimit} in the window. */
  boolean tryAcquire(Session session, int windowLimit, long nowNs) {
    if (getUsage(session, nowNs) >= windowLimit) {
      return false;
    }
    arrivals.addLast(session);
    session.windowUsage++;
    latestBatchSize++;
    return true;
  }

  /** Returns the message count of {@code session} in the window that ends at {@code nowNs}. */
  int getUsage(Session session, long nowNs) {
    if (nowNs != latestBatchNs) {
      startBatch(nowNs);
    }
    return session.windowUsage;
  }

  /** Returns when the oldest message of any session expires, after {@link #tryAcquire} failed. */
  long getNextExpiryNs() {
    long oldestNs = earlierBatches.isEmpty() ? latestBatchNs : earlierBatches.peekLong();
    return oldestNs + LogonReply.WINDOW_NS;
  }

  private void startBatch(long nowNs) {
    if (latestBatchSize > 0) {
      earlierBatches.addLong(latestBatchNs);
      earlierBatches.addLong(latestBatchSize);
    }
    latestBatchNs = nowNs;
    latestBatchSize = 0;
    while (getNextExpiryNs() <= nowNs) {
      earlierBatches.pollLong();
      for (long remainingCount = earlierBatches.pollLong(); remainingCount > 0; remainingCount--) {
        arrivals.removeFirst().windowUsage--;
      }
    }
  }
}
