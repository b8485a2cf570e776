package io.leglock.coordinator.throttle;

import io.leglock.coordinator.state.ShardState;
import java.util.Arrays;

/**
 * Counts sent messages that have no answer yet. Two bits per sequence number keep the groups in
 * flight within a few cache lines. A third message about one group stays counted until all are
 * removed.
 */
final class UnansweredMessages {
  private static final int WORD_COUNT = ShardState.MAX_OPEN_GROUPS / Long.SIZE;

  private final long[] words = new long[WORD_COUNT];

  /** Marks a second unanswered message, such as an early RELEASE or a repeated CONFIRM. */
  private final long[] repeatWords = new long[WORD_COUNT];

  private int count;

  void addMessage(long sequence) {
    int index = getWordIndex(sequence);
    repeatWords[index] |= words[index] & (1L << sequence);
    words[index] |= 1L << sequence;
    count++;
  }

  boolean containsMessage(long sequence) {
    return (words[getWordIndex(sequence)] & (1L << sequence)) != 0;
  }

  /** Returns false if no message about {@code sequence} awaited an answer. */
  boolean removeMessage(long sequence) {
    if (!containsMessage(sequence)) {
      return false;
    }
    int index = getWordIndex(sequence);
    long[] marked = (repeatWords[index] & (1L << sequence)) == 0 ? words : repeatWords;
    marked[index] &= ~(1L << sequence);
    count--;
    return true;
  }

  /** Returns how many messages were removed. */
  int removeAllMessages() {
    int removedCount = count;
    if (count > 0) {
      Arrays.fill(words, 0);
      Arrays.fill(repeatWords, 0);
      count = 0;
    }
    return removedCount;
  }

  private static int getWordIndex(long sequence) {
    return (int) (sequence >>> 6) & (WORD_COUNT - 1);
  }
}
