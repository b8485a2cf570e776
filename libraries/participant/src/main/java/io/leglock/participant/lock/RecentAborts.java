package io.leglock.participant.lock;

import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The last aborted groups that this venue shared with each peer, whatever the watermarks are. A
 * restarted peer cannot act on FORGOTTEN until its shard has replayed, but it can on ABORT.
 *
 * <p>No group begins with a peer that is down. So its last groups stay here for its whole outage.
 */
public final class RecentAborts {
  /** Above the locks that {@link BallotBudget} admits for a peer at five times the default. */
  private static final int CAPACITY_PER_PEER = 1 << 14;

  /** Stands for the venues of a group whose RESERVE never arrived. */
  private static final int UNKNOWN_PEER = -1;

  private final Int2ObjectHashMap<KeyRing> keysByPeer = new Int2ObjectHashMap<>();
  private final int venue;

  public RecentAborts(int venue) {
    this.venue = venue;
  }

  /** {@code venues} is empty for a tombstone. */
  void addAbort(int shard, long sequence, int[] venues) {
    for (int peer : venues.length == 0 ? new int[] {UNKNOWN_PEER} : venues) {
      if (peer != venue) {
        keysByPeer.computeIfAbsent(peer, unused -> new KeyRing()).addKey(shard, sequence);
      }
    }
  }

  boolean hasAbort(int peer, int shard, long sequence) {
    return containsKey(keysByPeer.get(peer), shard, sequence)
        || containsKey(keysByPeer.get(UNKNOWN_PEER), shard, sequence);
  }

  /** A scan is cheaper overall than an index: only a peer below the watermark causes one. */
  private static boolean containsKey(@Nullable KeyRing ring, int shard, long sequence) {
    if (ring == null) {
      return false;
    }
    for (int index = 0; index < ring.getSize(); index++) {
      if (ring.sequences[index] == sequence && ring.shards[index] == shard) {
        return true;
      }
    }
    return false;
  }

  private static final class KeyRing {
    int[] shards = new int[16];
    long[] sequences = new long[16];
    long addCount;

    int getSize() {
      return (int) Math.min(addCount, CAPACITY_PER_PEER);
    }

    void addKey(int shard, long sequence) {
      int index = (int) (addCount++ % CAPACITY_PER_PEER);
      if (index == shards.length) {
        shards = Arrays.copyOf(shards, 2 * index);
        sequences = Arrays.copyOf(sequences, 2 * index);
      }
      shards[index] = shard;
      sequences[index] = sequence;
    }
  }
}
