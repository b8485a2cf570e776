package io.leglock.storage.archive;

import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.agrona.collections.LongArrayList;

/**
 * Maps one shard's ID hashes, and every 256th position, to file offsets. The newest entries are in
 * memory, and the others in a {@link RunSet}. The actor's thread calls the methods.
 *
 * <p>An ID's key is even and a position's is odd. Multiplying by the archive's random odd number
 * keeps keys distinct, and spreads them evenly whichever IDs a client chooses.
 */
final class ShardIndex {
  static final int CHECKPOINT_INTERVAL = 256;

  private static final int BACKLOG_BATCH_COUNT = 3;
  private static final int MAX_BATCH_COUNT = 32;

  private final RunSet runs;
  private final long keyMultiplier;
  private final Queue<IndexBatch> fullBatches = new ConcurrentLinkedQueue<>();

  /** The checkpoints that are in no run yet, by position. Unlike a batch, it is thread-safe. */
  private final NavigableMap<Long, Long> recentCheckpointOffsets = new ConcurrentSkipListMap<>();

  private final LongArrayList offsets = new LongArrayList();
  private IndexBatch batch = new IndexBatch(0);
  private long finishedBatchCount;

  ShardIndex(RunSet runs, long keyMultiplier) {
    this.runs = runs;
    this.keyMultiplier = keyMultiplier;
  }

  void addGroup(long idHash, long position, long offset) {
    addGroup(batch, idHash, position, offset);
    if (position % CHECKPOINT_INTERVAL == 0) {
      recentCheckpointOffsets.put(position, offset);
    }
  }

  /** Adds a group's keys to {@code target}. Any thread may call this with a batch of its own. */
  void addGroup(IndexBatch target, long idHash, long position, long offset) {
    target.addOffset(toIdKey(idHash), offset);
    if (position % CHECKPOINT_INTERVAL == 0) {
      target.addOffset(toCheckpointKey(position), offset);
    }
  }

  /**
   * Returns the candidates for {@code key} that are in memory, in a list that the next call reuses.
   */
  LongArrayList findRecentOffsets(long key) {
    offsets.clear();
    batch.collectOffsets(key, offsets);
    if (!fullBatches.isEmpty()) {
      for (IndexBatch fullBatch : fullBatches) {
        fullBatch.collectOffsets(key, offsets);
      }
    }
    return offsets;
  }

  /** Until this changes, {@link #findRecentOffsets} covers every group that is added. */
  long getFinishedBatchCount() {
    return finishedBatchCount;
  }

  /** Returns the offset of the last checkpoint at or before {@code position}, on any thread. */
  long findCheckpointOffset(long position) {
    Long recentOffset = recentCheckpointOffsets.get(position - position % CHECKPOINT_INTERVAL);
    if (recentOffset != null) {
      return recentOffset;
    }
    LongArrayList storedOffsets = new LongArrayList();
    runs.collectOffsets(toCheckpointKey(position), storedOffsets);
    return storedOffsets.getLong(0);
  }

  int getBatchKeyCount() {
    return batch.getKeyCount();
  }

  /** Starts a new batch, and returns the task that stores the one that completes {@code prefix}. */
  ArchiveWorker.Task finishBatch(ArchivePrefix prefix, int nextBatchCapacity) {
    IndexBatch fullBatch = batch;
    fullBatches.add(fullBatch);
    finishedBatchCount++;
    batch = new IndexBatch(nextBatchCapacity);
    return () -> {
      runs.addRun(fullBatch, prefix);
      fullBatches.remove();
      recentCheckpointOffsets.headMap(prefix.groupCount()).clear();
    };
  }

  /** Frees the capacity of the current batch, which must be empty. */
  void releaseEmptyBatch() {
    batch = new IndexBatch(0);
  }

  boolean isFull() {
    return fullBatches.size() >= MAX_BATCH_COUNT;
  }

  boolean isBacklogged() {
    return fullBatches.size() >= BACKLOG_BATCH_COUNT;
  }

  long toIdKey(long idHash) {
    return 2 * idHash * keyMultiplier;
  }

  private long toCheckpointKey(long position) {
    return (2 * (position / CHECKPOINT_INTERVAL) + 1) * keyMultiplier;
  }
}
