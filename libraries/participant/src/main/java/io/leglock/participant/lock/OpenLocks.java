package io.leglock.participant.lock;

import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.table.RowRing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One shard's open locks, by sequence number. A row holds only the key, so that recent groups share
 * cache lines. Wider rows were slower; see journal/venue-rows.md.
 */
public final class OpenLocks {
  /** Shared by all shards: one TTL of 50 ms at 300,000 groups per second. */
  public static final int TOTAL_RING_SIZE = 1 << 14;

  private final RowRing<Lock> rows;

  /**
   * The sequence numbers whose TTL runs. A cluster has one TTL, so arrival order is expiry order.
   * Those of finished locks are removed at the head.
   */
  private final LongArrayQueue ttlQueue = new LongArrayQueue();

  /** The open locks that are not in {@link #ttlQueue}. */
  private final Long2ObjectHashMap<Lock> expiredLocks = new Long2ObjectHashMap<>();

  public OpenLocks(int shardCount) {
    rows =
        new RowRing<>(
            BitUtil.findNextPositivePowerOfTwo(TOTAL_RING_SIZE / shardCount), /* fieldBytes= */ 0);
  }

  public @Nullable Lock findLock(long sequence) {
    int row = rows.findRow(sequence);
    return row == RowRing.NO_ROW ? null : rows.getAttachment(row);
  }

  /** Adds a lock that {@link #pollExpiredLock} returns at the end of its TTL. */
  void addReservedLock(Lock lock) {
    rows.setAttachment(rows.addRow(lock.sequence), lock);
    ttlQueue.addLong(lock.sequence);
  }

  /** Adds a lock whose TTL does not run. */
  void addRestoredLock(Lock lock) {
    rows.setAttachment(rows.addRow(lock.sequence), lock);
    expiredLocks.put(lock.sequence, lock);
  }

  void removeLock(Lock lock) {
    rows.removeRow(rows.findRow(lock.sequence));
    if (!expiredLocks.isEmpty()) {
      expiredLocks.remove(lock.sequence);
    }
  }

  /** Returns the earliest end of a running TTL, or {@link Actor#NO_DEADLINE} if none runs. */
  long findNextExpiryNs() {
    for (; !ttlQueue.isEmpty(); ttlQueue.pollLong()) {
      Lock lock = findLock(ttlQueue.peekLong());
      if (lock != null) {
        return lock.expiryNs;
      }
    }
    return Actor.NO_DEADLINE;
  }

  /** Returns each lock whose TTL has ended by {@code nowNs} once, and then null. */
  @Nullable Lock pollExpiredLock(long nowNs) {
    if (findNextExpiryNs() > nowNs) {
      return null;
    }
    Lock lock = Objects.requireNonNull(findLock(ttlQueue.pollLong()));
    expiredLocks.put(lock.sequence, lock);
    return lock;
  }

  public boolean hasLockInDoubt() {
    return !expiredLocks.isEmpty();
  }

  List<Lock> listLocks() {
    return listLocksBelow(Long.MAX_VALUE);
  }

  /** Does not scan the ring, which is nearly empty at a quiet venue. */
  List<Lock> listLocksBelow(long endSequence) {
    List<Lock> locks = new ArrayList<>(expiredLocks.values());
    locks.removeIf(lock -> lock.sequence >= endSequence);
    ttlQueue.forEachLong(
        sequence -> {
          Lock lock = sequence < endSequence ? findLock(sequence) : null;
          if (lock != null) {
            locks.add(lock);
          }
        });
    return locks;
  }
}
