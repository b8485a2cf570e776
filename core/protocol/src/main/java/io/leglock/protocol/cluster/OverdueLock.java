package io.leglock.protocol.cluster;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A lock that has had no outcome for over 2 s after its TTL.
 *
 * @param venues all venues of the group
 * @param precedesRestart whether the venue has restarted since, so that only a quorum with the
 *     shard can decide
 */
public record OverdueLock(
    int shard,
    long sequence,
    int account,
    String groupId,
    @Nullable String tradeDate,
    List<Integer> venues,
    boolean precedesRestart,
    State state) {
  /** What became of the lock. */
  public enum State {
    IN_DOUBT,
    EXECUTED,
    EXPIRED,
    /** The venue restarted, so only its ledger has the result, or it discarded the lock. */
    UNKNOWN
  }

  public OverdueLock {
    Objects.requireNonNull(groupId, "groupId");
    Objects.requireNonNull(state, "state");
    venues = List.copyOf(venues);
  }

  public OverdueLock withState(State newState) {
    return new OverdueLock(
        shard, sequence, account, groupId, tradeDate, venues, precedesRestart, newState);
  }
}
