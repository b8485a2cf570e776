package io.leglock.participant.lock;

import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.cluster.OverdueLock;
import io.leglock.protocol.group.GroupId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Tells a monitoring thread when the oldest overdue locks became overdue, and how they ended. */
public final class OverdueLockQueue {
  private static final int MAX_TRACKED_LOCKS = 100;

  private final Map<Lock, OverdueLock> trackedLocks = new LinkedHashMap<>();

  /** Half of it is kept for the final states of the tracked locks. */
  private final BlockingQueue<OverdueLock> changes =
      new ArrayBlockingQueue<>(2 * MAX_TRACKED_LOCKS);

  OverdueLockQueue() {}

  /** Removes and returns the changes since the last call. Any thread may call it. */
  public List<OverdueLock> drainChanges() {
    List<OverdueLock> drained = new ArrayList<>();
    changes.drainTo(drained);
    return drained;
  }

  void trackLock(Lock lock, LockTable table) {
    if (trackedLocks.size() >= MAX_TRACKED_LOCKS
        || trackedLocks.containsKey(lock)
        || changes.size() >= MAX_TRACKED_LOCKS) {
      return;
    }
    LockTerms terms = table.decodeTerms(lock);
    GroupId id = terms.order().id();
    OverdueLock overdue =
        new OverdueLock(
            lock.shard.index,
            lock.sequence,
            id.account(),
            id.text(),
            Objects.toString(id.tradeDate(), null),
            terms.venues(),
            lock.precedesRestart(),
            OverdueLock.State.IN_DOUBT);
    trackedLocks.put(lock, overdue);
    changes.add(overdue);
  }

  void reportFinishedLock(Lock lock) {
    OverdueLock overdue = trackedLocks.isEmpty() ? null : trackedLocks.remove(lock);
    if (overdue != null) {
      changes.add(
          overdue.withState(
              switch (lock.state) {
                case EXECUTED -> OverdueLock.State.EXECUTED;
                case DISCARDED -> OverdueLock.State.UNKNOWN;
                default -> OverdueLock.State.EXPIRED;
              }));
    }
  }
}
