package io.leglock.participant.link;

import io.leglock.protocol.message.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** A bounded queue that holds each message once. */
final class DistinctQueue {
  private static final int CAPACITY = 8192;

  private final TreeMap<Long, Message> messagesByRank = new TreeMap<>();
  private final Map<Message, Long> rankByMessage = new HashMap<>();
  private final boolean isLastInFirstOut;
  private long addCount;

  DistinctQueue(boolean isLastInFirstOut) {
    this.isLastInFirstOut = isLastInFirstOut;
  }

  /** Returns false if the queue is full. A duplicate keeps the better of its two positions. */
  boolean tryAdd(Message message) {
    Long oldRank = rankByMessage.get(message);
    if (oldRank == null && rankByMessage.size() >= CAPACITY) {
      return false;
    }
    long rank = isLastInFirstOut ? -addCount : addCount;
    addCount++;
    if (oldRank != null) {
      messagesByRank.remove(oldRank);
      rank = Math.min(rank, oldRank);
    }
    messagesByRank.put(rank, message);
    rankByMessage.put(message, rank);
    return true;
  }

  boolean isEmpty() {
    return messagesByRank.isEmpty();
  }

  Message removeNext() {
    Message message = messagesByRank.pollFirstEntry().getValue();
    rankByMessage.remove(message);
    return message;
  }
}
