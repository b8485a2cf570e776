package io.leglock.consensus;

/**
 * The size limits of a lane's replicas. Simulations lower them to exercise snapshots.
 *
 * @param checkpointBytes the growth of the write-ahead log that starts a checkpoint
 * @param retainedEntryCount the applied entries that every replica keeps in memory, so that as a
 *     new leader it needs no snapshot for a follower that is slightly behind
 * @param maxRetainedBytes the limit on the entries that leaders keep for lagging followers, of
 *     which each replica of the lane gets an equal share
 */
public record ConsensusSettings(
    long checkpointBytes, int retainedEntryCount, long maxRetainedBytes) {
  public static final ConsensusSettings DEFAULT = new ConsensusSettings(64L << 20, 256, 64L << 20);

  /** Returns the defaults, with an eighth of the heap for the retained entries of all lanes. */
  public static ConsensusSettings createForHeap(long heapBytes, int laneCount) {
    return new ConsensusSettings(
        DEFAULT.checkpointBytes, DEFAULT.retainedEntryCount, heapBytes / 8 / laneCount);
  }
}
