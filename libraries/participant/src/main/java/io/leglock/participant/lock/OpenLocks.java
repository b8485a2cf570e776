package io.leglock.participant.lock;

import io.leglock.protocol.actor.Actor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.agrona.BitUtil;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** One shard's open locks, by sequence number. */
public final class OpenLocks {
  /** Shared by all shards at first: one TTL of 50 ms at 300,000 groups per second. */
  public static final int TOTAL_RING_SIZE = 1 << 14;

  private static final int MAX_RING_SIZE = 1 << 16;

  /** The ring doubles once it has fewer slots than this for each lock that does not fit. */
  private static final int SLOTS_PER_OVERFLOW_LOCK = 32;

  /** Indexed by the low bits of the sequence number, so recent groups share cache lines. */
  private @Nullable Lock[] ring;

  /** The locks whose ring slot was occupied. */
  private final Long2ObjectHashMap<Lock> overflowLocks = new Long2ObjectHashMap<>();

  /**
   * The sequence numbers whose TTL runs, in the order of expiry. Those of finished locks are
   * removed at the head.
   */
  private final LongArrayQueue ttlQueue = new LongArrayQueue();

  private long lastQueuedExpiryNs = Long.MIN_VALUE;

  /** The locks that expire before the end of {@link #ttlQueue}, because the TTL was shortened. */
  private final NavigableSet<Lock> earlyLocks =
      new TreeSet<>(
          Comparator.<Lock>comparingLong(lock -> lock.expiryNs)
              .thenComparingLong(lock -> lock.sequence));

  /** The open locks whose TTL does not run. */
  private final Long2ObjectHashMap<Lock> expiredLocks = new Long2ObjectHashMap<>();

  /** No lock of {@link #expiredLocks} has a later expiry, so most removals skip that map. */
  private long lastExpiredNs = Long.MIN_VALUE;

  public OpenLocks(int shardCount) {
    ring = new Lock[BitUtil.findNextPositivePowerOfTwo(TOTAL_RING_SIZE / shardCount)];
  }

  public @Nullable Lock findLock(long sequence) {
    Lock lock = ring[getSlot(sequence)];
    if (lock != null && lock.sequence == sequence) {
      return lock;
    }
    return overflowLocks.isEmpty() ? null : overflowLocks.get(sequence);
  }

  /** Adds a lock that {@link #pollExpiredLock} returns at the end of its TTL. */
  void addReservedLock(Lock lock) {
    addLock(lock);
    if (lock.expiryNs >= lastQueuedExpiryNs || ttlQueue.isEmpty()) {
      lastQueuedExpiryNs = lock.expiryNs;
      ttlQueue.addLong(lock.sequence);
    } else {
      earlyLocks.add(lock);
    }
  }

  /** Adds a lock whose TTL does not run. */
  void addRestoredLock(Lock lock) {
    addLock(lock);
    addExpiredLock(lock);
  }

  private void addExpiredLock(Lock lock) {
    expiredLocks.put(lock.sequence, lock);
    lastExpiredNs = Math.max(lastExpiredNs, lock.expiryNs);
  }

  private void addLock(Lock lock) {
    if (findLock(lock.sequence) != null) {
      throw new IllegalStateException("sequence " + lock.sequence + " already has a lock");
    }
    if (overflowLocks.size() * SLOTS_PER_OVERFLOW_LOCK > ring.length
        && ring.length < MAX_RING_SIZE) {
      growRing();
    }
    insertLock(lock);
  }

  private void growRing() {
    List<Lock> locks = new ArrayList<>(overflowLocks.values());
    Arrays.stream(ring).filter(Objects::nonNull).forEach(locks::add);
    ring = new Lock[2 * ring.length];
    overflowLocks.clear();
    locks.forEach(this::insertLock);
  }

  private void insertLock(Lock lock) {
    if (ring[getSlot(lock.sequence)] == null) {
      ring[getSlot(lock.sequence)] = lock;
    } else {
      overflowLocks.put(lock.sequence, lock);
    }
  }

  private int getSlot(long sequence) {
    return (int) sequence & (ring.length - 1);
  }

  void removeLock(Lock lock) {
    if (lock.equals(ring[getSlot(lock.sequence)])) {
      ring[getSlot(lock.sequence)] = null;
    } else {
      overflowLocks.remove(lock.sequence);
    }
    if (lock.expiryNs <= lastExpiredNs) {
      expiredLocks.remove(lock.sequence);
    }
    if (!earlyLocks.isEmpty()) {
      earlyLocks.remove(lock);
    }
  }

  /** Returns the earliest end of a running TTL, or {@link Actor#NO_DEADLINE} if none runs. */
  long findNextExpiryNs() {
    long queuedExpiryNs = findQueuedExpiryNs();
    return earlyLocks.isEmpty()
        ? queuedExpiryNs
        : Math.min(queuedExpiryNs, earlyLocks.first().expiryNs);
  }

  private long findQueuedExpiryNs() {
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
    Lock lock =
        Objects.requireNonNull(
            findQueuedExpiryNs() <= nowNs ? findLock(ttlQueue.pollLong()) : earlyLocks.pollFirst());
    addExpiredLock(lock);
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
    locks.addAll(earlyLocks);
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
