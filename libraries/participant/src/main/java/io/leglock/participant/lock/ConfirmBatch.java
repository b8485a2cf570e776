package io.leglock.participant.lock;

import io.leglock.participant.link.Outbox;
import io.leglock.protocol.actor.Address;

/**
 * Collects CONFIRMs and answers them together, in order. Their locks have left the cache since the
 * vote, and loading them in one pass overlaps the misses; see journal/venue-rows.md. A RESERVE may
 * overtake a collected CONFIRM, as it may in the network.
 */
public final class ConfirmBatch {
  public static final int CAPACITY = 64;

  private final VenueShardState[] shards = new VenueShardState[CAPACITY];
  private final Address[] senders = new Address[CAPACITY];
  private final long[] sequences = new long[CAPACITY];
  private final VenueAcceptor acceptor;
  private final Outbox outbox;
  private int confirmCount;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchChecksum;

  public ConfirmBatch(VenueAcceptor acceptor, Outbox outbox) {
    this.acceptor = acceptor;
    this.outbox = outbox;
  }

  public void addConfirm(VenueShardState shard, Address sender, long sequence, long nowNs) {
    shards[confirmCount] = shard;
    senders[confirmCount] = sender;
    sequences[confirmCount] = sequence;
    if (++confirmCount == CAPACITY) {
      answerConfirms(nowNs);
    }
  }

  public void answerConfirms(long nowNs) {
    prefetchLocks();
    for (int index = 0; index < confirmCount; index++) {
      outbox.send(senders[index], acceptor.answerConfirm(shards[index], sequences[index], nowNs));
    }
    confirmCount = 0;
  }

  private void prefetchLocks() {
    long checksum = 0;
    for (int index = 0; index < confirmCount; index++) {
      Lock lock = shards[index].openLocks.findLock(sequences[index]);
      if (lock != null) {
        // Reading the class loads the hold, whose fields only the venue knows.
        checksum += lock.expiryNs + (lock.hold.getClass().isArray() ? 1 : 0);
      }
    }
    prefetchChecksum = checksum;
  }
}
