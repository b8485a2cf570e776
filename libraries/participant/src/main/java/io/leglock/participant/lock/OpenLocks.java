package io.leglock.participant.lock;

import io.leglock.participant.Liquidity;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.table.RowRing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * One shard's open locks, as rows. A lock has a persistent {@link Lock} object only from {@link
 * #retainLock} on, which recovery needs and the usual lock never reaches.
 */
public final class OpenLocks {
  private static final int RING_SIZE = 2_048;
  private static final int EXPIRY_NS = 0;
  private static final int TERMS = 0;

  /** Makes a row 128 bytes long. */
  private static final int INLINE_TERMS_BYTES = 108;

  private final RowRing<Liquidity.Hold> rows =
      new RowRing<>(RING_SIZE, Long.BYTES, INLINE_TERMS_BYTES);
  private final Long2ObjectHashMap<Lock> retainedLocks = new Long2ObjectHashMap<>();

  /**
   * Sequence numbers. A cluster has one TTL, so arrival order is expiry order. Finished locks leave
   * from the head. Every open lock is here or retained.
   */
  private final LongArrayQueue ttlQueue = new LongArrayQueue();

  private final Shard shard;

  OpenLocks(Shard shard) {
    this.shard = shard;
  }

  public @Nullable Lock findLock(long sequence) {
    int row = rows.findRow(sequence);
    if (row == RowRing.NO_ROW) {
      return null;
    }
    Lock retained = retainedLocks.isEmpty() ? null : retainedLocks.get(sequence);
    return retained == null ? createLock(row) : retained;
  }

  /** Adds a row. The caller must then call {@link #startTtl} or {@link #retainLock}. */
  Lock addLock(long sequence, Encoder terms, Liquidity.Hold hold, long expiryNs) {
    int row = rows.addRow(sequence);
    rows.setLong(row, EXPIRY_NS, expiryNs);
    rows.setString(row, TERMS, terms.getBuffer(), 0, terms.getLength());
    rows.setAttachment(row, hold);
    return createLock(row);
  }

  void startTtl(Lock lock) {
    ttlQueue.addLong(lock.sequence);
  }

  /** Makes {@link #findLock} return {@code lock}, so that changes to its fields persist. */
  void retainLock(Lock lock) {
    retainedLocks.put(lock.sequence, lock);
  }

  void removeLock(Lock lock) {
    rows.removeRow(getRow(lock));
    retainedLocks.remove(lock.sequence);
  }

  /** Returns the earliest end of a running TTL, or {@link Long#MAX_VALUE} if none runs. */
  long findNextExpiryNs() {
    for (; !ttlQueue.isEmpty(); ttlQueue.pollLong()) {
      int row = rows.findRow(ttlQueue.peekLong());
      if (row != RowRing.NO_ROW) {
        return rows.getLong(row, EXPIRY_NS);
      }
    }
    return Long.MAX_VALUE;
  }

  /** Returns each lock whose TTL has ended by {@code nowNs} once, and then null. */
  @Nullable Lock pollExpiredLock(long nowNs) {
    return findNextExpiryNs() <= nowNs ? findLock(ttlQueue.pollLong()) : null;
  }

  List<Lock> listLocks() {
    return listLocksBelow(Long.MAX_VALUE);
  }

  /** Avoids a scan of the ring, which would cost a quiet venue a cache miss for each row. */
  List<Lock> listLocksBelow(long endSequence) {
    List<Lock> locks = new ArrayList<>(retainedLocks.values());
    locks.removeIf(lock -> lock.sequence >= endSequence);
    ttlQueue.forEachLong(
        sequence -> {
          int row = sequence < endSequence ? rows.findRow(sequence) : RowRing.NO_ROW;
          if (row != RowRing.NO_ROW && !retainedLocks.containsKey(sequence)) {
            locks.add(createLock(row));
          }
        });
    return locks;
  }

  Decoder readTerms(Lock lock) {
    int row = getRow(lock);
    return new Decoder(
        rows.getStringBuffer(row, TERMS),
        rows.getStringOffset(row, TERMS),
        rows.getStringLength(row, TERMS));
  }

  void appendTerms(Lock lock, EntryType type, LedgerWriter ledger) {
    int row = getRow(lock);
    ledger.appendEncodedTerms(
        type,
        shard.index,
        lock.sequence,
        rows.getStringBuffer(row, TERMS),
        rows.getStringOffset(row, TERMS),
        rows.getStringLength(row, TERMS));
  }

  private int getRow(Lock lock) {
    int row = rows.findRow(lock.sequence);
    if (row == RowRing.NO_ROW) {
      throw new IllegalStateException(
          "lock of shard " + shard.index + ", sequence " + lock.sequence + " is already final");
    }
    return row;
  }

  private Lock createLock(int row) {
    Liquidity.Hold hold = Objects.requireNonNull(rows.getAttachment(row));
    return new Lock(shard, rows.getSequence(row), hold, rows.getLong(row, EXPIRY_NS));
  }
}
