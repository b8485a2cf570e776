package io.leglock.participant.link;

import io.leglock.protocol.message.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A bounded queue that holds each message once. */
final class DistinctQueue {
  private static final int CAPACITY = 8192;

  private record Entry(Message message, long addTimeNs) {}

  private final TreeMap<Long, Entry> messagesByRank = new TreeMap<>();
  private final Map<Message, Long> rankByMessage = new HashMap<>();
  private final boolean isLastInFirstOut;
  private long addCount;

  DistinctQueue(boolean isLastInFirstOut) {
    this.isLastInFirstOut = isLastInFirstOut;
  }

  /** Returns false if the queue is full. A duplicate keeps the better of its two positions. */
  boolean tryAdd(Message message, long nowNs) {
    Long oldRank = rankByMessage.get(message);
    if (oldRank == null && rankByMessage.size() >= CAPACITY) {
      return false;
    }
    long rank = isLastInFirstOut ? -addCount : addCount;
    addCount++;
    Entry entry = new Entry(message, nowNs);
    if (oldRank != null) {
      entry = messagesByRank.remove(oldRank);
      rank = Math.min(rank, oldRank);
    }
    messagesByRank.put(rank, entry);
    rankByMessage.put(message, rank);
    return true;
  }

  boolean isEmpty() {
    return messagesByRank.isEmpty();
  }

  /** Returns when the next message was added, or {@link Long#MAX_VALUE} if there is none. */
  long getNextAddTimeNs() {
    return isEmpty() ? Long.MAX_VALUE : messagesByRank.firstEntry().getValue().addTimeNs();
  }

  /** Removes the messages that were added by {@code timeNs}, except the {@code retained} ones. */
  void removeAddedBy(long timeNs, Predicate<Message> retained) {
    messagesByRank
        .values()
        .removeIf(entry -> entry.addTimeNs() <= timeNs && !retained.test(entry.message()));
    rankByMessage.values().removeIf(rank -> !messagesByRank.containsKey(rank));
  }

  Message removeNext() {
    Message message = messagesByRank.pollFirstEntry().getValue().message();
    rankByMessage.remove(message);
    return message;
  }
}
