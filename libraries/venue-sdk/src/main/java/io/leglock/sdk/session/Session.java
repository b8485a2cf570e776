package io.leglock.sdk.session;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.message.commit.GroupMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The throttle state of one session, or of one shard's share of it: its window usage, and the
 * messages that wait.
 */
final class Session {
  /** A message that waits for room in the window. {@code term} is 0 for a peer's message. */
  record QueuedMessage(Address sender, int term, GroupMessage body) {}

  /** Only {@link SlidingWindow} uses it. */
  int windowUsage;

  /** How many shards divide the window limit. */
  int sharingCount = 1;

  /** Null until a message waits, which saves most sessions a cache miss per message. */
  private @Nullable Queue<QueuedMessage> backlog;

  private long closedUntilNs;

  int getBacklogSize() {
    return backlog == null ? 0 : backlog.size();
  }

  Queue<QueuedMessage> getBacklog() {
    if (backlog == null) {
      backlog = new ArrayDeque<>();
    }
    return backlog;
  }

  boolean isClosed(long nowNs) {
    return nowNs < closedUntilNs;
  }

  void closeUntil(long reopenNs) {
    closedUntilNs = reopenNs;
    backlog = null;
  }

  /** Gives the session to the leader of {@code term}, which inherits the window. */
  void transferToTerm(int term) {
    closedUntilNs = 0;
    if (backlog != null) {
      backlog.removeIf(message -> message.term() < term);
    }
  }
}
