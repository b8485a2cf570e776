package io.leglock.coordinator.session;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.agrona.collections.LongArrayQueue;

/**
 * Samples a link's time from RESERVE to vote, with no state for each group. It keeps the send time
 * of the first RESERVE of each batch, and the first vote for that batch or a later one is a sample.
 * Delays of single messages therefore hardly show, but a queue that holds up all of them does.
 */
final class VoteTimer {
  private static final long BATCH_NS = TimeUnit.MICROSECONDS.toNanos(500);
  private static final int MIN_STALLED_BATCH_COUNT = 6;
  private static final int MAX_BATCH_COUNT = 1_024;

  private final LongArrayQueue firstSequences = new LongArrayQueue();
  private final LongArrayQueue sendTimesNs = new LongArrayQueue();
  private final LongConsumer roundTripConsumer;
  private long highestSequence = -1;
  private long batchEndNs;

  VoteTimer(LongConsumer roundTripConsumer) {
    this.roundTripConsumer = roundTripConsumer;
  }

  /** Returns how long the oldest batch has waited, or 0 if too few wait to show a queue. */
  long getStallNs(long nowNs) {
    return sendTimesNs.size() < MIN_STALLED_BATCH_COUNT ? 0 : nowNs - sendTimesNs.peekLong();
  }

  void onReserveSent(long sequence, long nowNs) {
    if (sequence <= highestSequence) {
      return;
    }
    highestSequence = sequence;
    if (nowNs >= batchEndNs && firstSequences.size() < MAX_BATCH_COUNT) {
      batchEndNs = nowNs + BATCH_NS;
      firstSequences.addLong(sequence);
      sendTimesNs.addLong(nowNs);
    }
  }

  /**
   * Passes the round trip of each batch that the vote for {@code sequence} ends to the consumer.
   */
  void onVote(long sequence, long nowNs) {
    while (!firstSequences.isEmpty() && firstSequences.peekLong() <= sequence) {
      firstSequences.pollLong();
      roundTripConsumer.accept(nowNs - sendTimesNs.pollLong());
    }
  }
}
