package io.leglock.gateway.stream;

import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.message.client.FeedTailPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The newest outcomes of one shard, within a memory limit. One thread at a time changes it, and
 * every gateway thread reads it. It reuses its chunks, so the garbage collector copies none twice.
 */
final class TailBuffer {
  /** The result of a read of outcomes that the buffer no longer has. */
  static final long MISSING = -1;

  /** Just below the capacity to which a chunk's array grows. */
  private static final int CHUNK_BYTES = 240 << 10;

  private static final long MAX_REUSED_HEAP_BYTES = 1 << 20;

  /**
   * The buffer has every outcome from {@code startPosition} to {@code endPosition}.
   *
   * @param generation changes when the buffer is opened or closed, as at a recovery of the shard
   * @param sourceId the leadership that sent the outcomes from {@code durablePosition} on
   * @param durablePosition no client may see a later outcome without a mark of {@code sourceId}
   */
  record State(
      boolean isOpen,
      long generation,
      long sourceId,
      long startPosition,
      long durablePosition,
      long endPosition,
      Set<Integer> droppedEpochDays) {}

  private final StampedLock lock = new StampedLock();
  private final List<OutcomeChunk> chunks = new ArrayList<>();
  private final long maxHeapBytes;
  private final int chunkBytes;

  /** Of all chunks but the last. */
  private long fullHeapBytes;

  private long startPosition;
  private volatile State state = new State(false, 0, 0, 0, 0, 0, Set.of());

  TailBuffer(long maxHeapBytes) {
    this.maxHeapBytes = maxHeapBytes;
    chunkBytes = (int) Math.min(CHUNK_BYTES, maxHeapBytes / 4);
  }

  State getState() {
    return state;
  }

  /** Starts at {@code endPage}, which answers a query for the end. */
  void openBuffer(FeedTailPage endPage) {
    long position = endPage.nextPosition();
    resetBuffer(
        new State(
            true,
            state.generation() + 1,
            endPage.sourceId(),
            position,
            position,
            position,
            Set.copyOf(endPage.droppedEpochDays())));
  }

  void closeBuffer() {
    resetBuffer(new State(false, state.generation() + 1, 0, 0, 0, 0, Set.of()));
  }

  /** Adds the answer to a query that was created from the current state. */
  void addPage(FeedTailPage page) {
    long stamp = lock.writeLock();
    try {
      if (page.sourceId() != state.sourceId()) {
        // The earlier leader never synced these, and a power loss may have replaced them.
        removeEntriesFrom(state.durablePosition());
      }
      page.entries().forEachEntry(this::addEntry);
      state =
          new State(
              true,
              state.generation(),
              page.sourceId(),
              startPosition,
              Math.max(
                  state.durablePosition(), Math.min(page.durablePosition(), page.nextPosition())),
              page.nextPosition(),
              mergeDroppedDates(page));
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Notes the dropped trade dates of {@code endPage}, whose outcomes readers must skip. */
  void addDroppedDates(FeedTailPage endPage) {
    state =
        new State(
            state.isOpen(),
            state.generation(),
            state.sourceId(),
            state.startPosition(),
            state.durablePosition(),
            state.endPosition(),
            mergeDroppedDates(endPage));
  }

  /**
   * Passes the outcomes from {@code position} to {@code endPosition}, and returns the position of
   * the first that {@code reader} has not consumed, or {@link #MISSING}.
   */
  long readRange(long generation, long position, long endPosition, OutcomeChunk.Reader reader) {
    long stamp = lock.readLock();
    try {
      if (generation != state.generation() || position < state.startPosition()) {
        return MISSING;
      }
      long limit = Math.max(position, Math.min(endPosition, state.endPosition()));
      for (int chunkIndex = findChunk(position); chunkIndex < chunks.size(); chunkIndex++) {
        OutcomeChunk chunk = chunks.get(chunkIndex);
        int endIndex = chunk.findIndex(limit);
        int nextIndex = reader.readEntries(chunk, chunk.findIndex(position), endIndex);
        if (nextIndex < endIndex) {
          return chunk.getPosition(nextIndex);
        } else if (endIndex < chunk.getEntryCount()) {
          break;
        }
      }
      return limit;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Returns the last chunk that starts at or before {@code position}, or else 0. */
  private int findChunk(long position) {
    int chunkIndex = Math.max(0, chunks.size() - 1);
    while (chunkIndex > 0 && chunks.get(chunkIndex).getPosition(0) > position) {
      chunkIndex--;
    }
    return chunkIndex;
  }

  private Set<Integer> mergeDroppedDates(FeedTailPage page) {
    return page.droppedEpochDays().size() > state.droppedEpochDays().size()
        ? Set.copyOf(page.droppedEpochDays())
        : state.droppedEpochDays();
  }

  private void resetBuffer(State newState) {
    long stamp = lock.writeLock();
    try {
      chunks.clear();
      fullHeapBytes = 0;
      startPosition = newState.startPosition();
      state = newState;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private void addEntry(FeedEntry entry) {
    if (chunks.isEmpty() || getLastChunk().getByteCount() >= chunkBytes) {
      fullHeapBytes += chunks.isEmpty() ? 0 : getLastChunk().getHeapBytes();
      OutcomeChunk evictedChunk = evictChunks();
      chunks.add(evictedChunk == null ? new OutcomeChunk() : evictedChunk);
    }
    getLastChunk().addEntry(entry);
  }

  /** Returns an emptied chunk for reuse, or null. */
  private @Nullable OutcomeChunk evictChunks() {
    OutcomeChunk reusableChunk = null;
    while (fullHeapBytes > maxHeapBytes) {
      OutcomeChunk chunk = chunks.remove(0);
      fullHeapBytes -= chunk.getHeapBytes();
      startPosition = chunk.getPosition(chunk.getEntryCount() - 1) + 1;
      chunk.clear();
      reusableChunk = chunk.getHeapBytes() <= MAX_REUSED_HEAP_BYTES ? chunk : null;
    }
    return reusableChunk;
  }

  private void removeEntriesFrom(long position) {
    while (!chunks.isEmpty() && getLastChunk().getPosition(0) >= position) {
      chunks.remove(chunks.size() - 1);
      fullHeapBytes -= chunks.isEmpty() ? 0 : getLastChunk().getHeapBytes();
    }
    if (!chunks.isEmpty()) {
      getLastChunk().truncate(position);
    }
    startPosition = Math.min(startPosition, position);
  }

  private OutcomeChunk getLastChunk() {
    return chunks.get(chunks.size() - 1);
  }
}
