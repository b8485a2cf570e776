package io.leglock.participant.lock;

import io.leglock.protocol.actor.Actor;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Polls the replays of all shards after a start. While the venue is still connecting to the
 * leaders, an unanswered request shows no fault. Relaying each would then open a connection to
 * every follower, and those handshakes would delay the shards that have restored locks. While such
 * locks are open, the venue does not even dial the other leaders, which dial it anyway. See
 * journal/one-core-restart.md.
 */
public final class ReplayScheduler {
  /** Covers the first TLS handshake of a new JVM. */
  private static final long FIRST_ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(750);

  private static final long NEXT_ANSWER_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

  /** After this, a restored lock that cannot end no longer delays the other shards. */
  private static final long MAX_PRIORITY_NS = TimeUnit.SECONDS.toNanos(5);

  private final List<VenueShardState> shards;
  private final long priorityEndNs;
  private long connectingUntilNs;
  private int answeredShardCount;
  private boolean isComplete;

  public ReplayScheduler(List<VenueShardState> shards, long nowNs) {
    this.shards = shards;
    this.priorityEndNs = nowNs + MAX_PRIORITY_NS;
    this.connectingUntilNs = nowNs + FIRST_ANSWER_TIMEOUT_NS;
  }

  /** Sends the requests that are due, and returns the next deadline. */
  public long poll(long nowNs) {
    if (isComplete) {
      return Actor.NO_DEADLINE;
    }
    int answeredCount = (int) shards.stream().filter(shard -> shard.replay.hasFirstPage()).count();
    if (answeredCount > answeredShardCount) {
      answeredShardCount = answeredCount;
      connectingUntilNs = Math.max(connectingUntilNs, nowNs + NEXT_ANSWER_TIMEOUT_NS);
    }
    boolean prefersLocks =
        nowNs < priorityEndNs
            && shards.stream().anyMatch(shard -> shard.openLocks.hasLockInDoubt());
    long deadlineNs = Actor.NO_DEADLINE;
    for (VenueShardState shard : shards) {
      boolean isUrgent = shard.replay.hasFirstPage() || shard.openLocks.hasLockInDoubt();
      if (prefersLocks && !isUrgent && shard.link.getTerm() == 0) {
        deadlineNs = Math.min(deadlineNs, priorityEndNs);
      } else {
        boolean mayRelay = isUrgent || (!prefersLocks && nowNs >= connectingUntilNs);
        deadlineNs = Math.min(deadlineNs, shard.replay.poll(mayRelay, nowNs));
      }
    }
    isComplete = deadlineNs == Actor.NO_DEADLINE;
    return deadlineNs;
  }
}
