package io.leglock.client;

import java.util.concurrent.TimeUnit;

/**
 * Bounds the attempts that a lane has not yet read on one link. A lane reads in order, so each
 * answer is credit for all earlier attempts. What it cannot take then waits at the gateway, where
 * other accounts overtake a flood, and new requests overtake those that may be too late to start.
 */
final class SendWindow {
  /** An account with this many open requests on one thread is heavy. */
  static final int HEAVY_REQUEST_COUNT = 64;

  /** Above the groups that one shard executes at once, since their answers are the credit. */
  static final int HEAVY_LIMIT = 8_192;

  private static final int OLD_HEAVY_LIMIT = HEAVY_LIMIT / 2;
  private static final int LIGHT_LIMIT = HEAVY_LIMIT * 4;
  private static final long MAX_NEW_AGE_NS = TimeUnit.MILLISECONDS.toNanos(100);

  private long sentCount;
  private long readCount;

  /** Requests of no account, such as the kill switch, never wait. */
  boolean hasRoom(Request request, long nowNs) {
    long unreadCount = sentCount - readCount;
    if (unreadCount < OLD_HEAVY_LIMIT || request.getAccount() == Request.NO_ACCOUNT) {
      return true;
    }
    return request.isHeavy
        ? unreadCount < HEAVY_LIMIT && nowNs - request.startedNs <= MAX_NEW_AGE_NS
        : unreadCount < LIGHT_LIMIT;
  }

  /** Returns the position of the new attempt. */
  long addAttempt() {
    return ++sentCount;
  }

  long getSentCount() {
    return sentCount;
  }

  /** Records that the attempts up to {@code position} are read or lost. */
  void advanceTo(long position) {
    readCount = Math.max(readCount, position);
  }
}
