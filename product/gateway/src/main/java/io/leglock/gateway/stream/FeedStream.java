package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.feed.FeedFilter;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One reader's position in every shard. On each shard it is either live, and gets its outcomes from
 * the {@link FeedFanOut}, or behind, and reads them from the tail buffer or the archive. Only the
 * fan-out's thread may use it.
 *
 * <pre>
 * behind -> live    it has reached the fan-out's position
 * live   -> behind  its sink is not writable, or the buffer has lost the fan-out's position
 * </pre>
 */
public final class FeedStream {
  /** The position of a stream that starts at the end of the feed, until that is known. */
  static final long LATEST = -1;

  /** Each adds up to a page to a sink that is no longer writable. */
  private static final int MAX_HISTORY_READS = 3;

  final FeedFilter filter;
  final FeedSink sink;

  /** Whether the stream is in the fan-out's queue of steps. */
  boolean isQueued;

  long lastBatchNs;

  /** The time of the last interruption, or of the stream's first tick. */
  long lastInterruptionNs;

  private final FeedFanOut fanOut;
  private final String tokenName;
  private final EntryCopier copier;

  /** On a live shard, the fan-out's position counts if it is higher. */
  private final long[] positions;

  /** Null for each live shard. */
  private final @Nullable CatchUp[] catchUps;

  private int behindShardCount;
  private int initialShardCount;
  private int latestShardCount;
  private int historyReadCount;
  private int firstShard;
  private boolean isCursorAccepted;
  private boolean isDirty;
  private boolean isClosed;

  FeedStream(
      FeedFanOut fanOut, String tokenName, long[] positions, FeedFilter filter, FeedSink sink) {
    this.fanOut = fanOut;
    this.tokenName = tokenName;
    this.positions = positions;
    this.filter = filter;
    this.sink = sink;
    copier = new EntryCopier(filter);
    catchUps = new CatchUp[positions.length];
    for (int shard = 0; shard < positions.length; shard++) {
      CatchUp catchUp = new CatchUp();
      catchUp.isInitial = true;
      catchUps[shard] = catchUp;
      latestShardCount += positions[shard] == LATEST ? 1 : 0;
    }
    behindShardCount = positions.length;
    initialShardCount = positions.length;
  }

  /** Continues a stream whose sink has become writable. */
  public void onWritable() {
    if (behindShardCount > 0) {
      fanOut.requestStep(this);
    }
  }

  public void close() {
    if (!isClosed) {
      isClosed = true;
      fanOut.removeStream(this);
      for (CatchUp catchUp : catchUps) {
        if (catchUp != null && catchUp.historyRead != null) {
          catchUp.historyRead.cancel(false);
        }
      }
    }
  }

  void failStream(RequestFailedException failure) {
    if (!isClosed) {
      close();
      sink.onFailure(failure);
    }
  }

  /** Returns whether some shard has accepted the cursor, so that a batch may confirm it. */
  boolean hasStarted() {
    return latestShardCount == 0 && isCursorAccepted;
  }

  /** Takes the outcome at {@code index}, which the fan-out is passing and is of this stream. */
  void offerEntry(
      int shard, long generation, OutcomeChunk chunk, int index, Set<Integer> droppedEpochDays) {
    long position = chunk.getPosition(index);
    if (catchUps[shard] != null || position < positions[shard]) {
      return;
    }
    if (copier.isFull() || !sink.isWritable()) {
      fallBehind(shard, new ShardTail.End(generation, position));
    } else {
      copier.copyEntry(chunk, index, droppedEpochDays);
      markDirty();
    }
  }

  /** Stops following the fan-out, which has passed this stream's outcomes before {@code end}. */
  void fallBehind(int shard, ShardTail.End end) {
    if (catchUps[shard] == null) {
      positions[shard] = Math.max(positions[shard], end.position());
      CatchUp catchUp = new CatchUp();
      catchUp.end = end;
      catchUps[shard] = catchUp;
      behindShardCount++;
      fanOut.enqueueStep(this);
    }
  }

  /** Repeats the failed reads. */
  void onTick() {
    if (behindShardCount > 0) {
      for (CatchUp catchUp : catchUps) {
        if (catchUp != null) {
          catchUp.isDeferred = false;
        }
      }
      fanOut.enqueueStep(this);
    }
  }

  /** Advances on the shards where it is behind, and returns how many outcomes it has scanned. */
  long runStep() {
    long scannedCount = 0;
    // Otherwise one shard's backlog could fill every batch.
    firstShard = (firstShard + 1) % positions.length;
    try {
      boolean isLatest = latestShardCount > 0;
      for (int offset = 0; offset < positions.length && !isClosed; offset++) {
        int shard = (firstShard + offset) % positions.length;
        CatchUp catchUp = catchUps[shard];
        if (catchUp != null && hasCurrentEnd(shard, catchUp) && !isLatest) {
          scannedCount += advanceShard(shard, catchUp);
        }
      }
      if (isLatest && latestShardCount == 0) {
        // The first batch has no outcome, so that its cursor is the start.
        markDirty();
        fanOut.requestStep(this);
      }
    } catch (RequestFailedException e) {
      failStream(e);
    }
    return scannedCount;
  }

  /** Sends the collected outcomes, with the cursor that follows them. */
  void sendBatch(long nowNs) {
    isDirty = false;
    if (!isClosed) {
      lastBatchNs = nowNs;
      for (int shard = 0; shard < positions.length; shard++) {
        if (catchUps[shard] == null) {
          positions[shard] = Math.max(positions[shard], fanOut.getPosition(shard));
        }
      }
      sink.onBatch(copier.takeEntries(), fanOut.formatCursor(positions), initialShardCount == 0);
    }
  }

  void markDirty() {
    if (!isDirty) {
      isDirty = true;
      fanOut.addDirtyStream(this);
    }
  }

  private boolean hasCurrentEnd(int shard, CatchUp catchUp) {
    if (catchUp.endRead != null && catchUp.endRead.isDone()) {
      ShardTail.End end = catchUp.takeResult(catchUp.endRead);
      catchUp.endRead = null;
      catchUp.end = end;
      if (end != null && positions[shard] == LATEST) {
        positions[shard] = end.position();
        latestShardCount--;
        isCursorAccepted = true;
        finishInitialRead(catchUp);
      }
      catchUp.isPositionSuspect = end != null && positions[shard] > end.position();
    }
    long generation = fanOut.getGeneration(shard);
    boolean isOutdated = catchUp.end == null || catchUp.end.generation() < generation;
    if (isOutdated && catchUp.endRead == null && !catchUp.isDeferred) {
      catchUp.endRead = stepAfter(fanOut.hub.tails.get(shard).readEnd());
    } else if (catchUp.end != null && catchUp.end.generation() > generation) {
      fanOut.requestStep(this);
    }
    return catchUp.end != null && catchUp.end.generation() == generation;
  }

  private long advanceShard(int shard, CatchUp catchUp) {
    ShardTail.End end = Objects.requireNonNull(catchUp.end);
    if (catchUp.historyRead != null && catchUp.historyRead.isDone()) {
      ShardHistory.Page page = catchUp.takeResult(catchUp.historyRead);
      catchUp.historyRead = null;
      historyReadCount--;
      // The shards that this step has passed can now have a read.
      fanOut.requestStep(this);
      if (page != null) {
        copier.copyPage(page.outcomes(), positions[shard]);
        advancePosition(shard, page.nextPosition());
        catchUp.isPositionSuspect = false;
        return page.outcomes().getEntryCount();
      }
    }
    if (catchUp.historyRead != null || catchUp.isDeferred || !sink.isWritable()) {
      return 0;
    }
    long position = positions[shard];
    long targetPosition = Math.max(end.position(), fanOut.getPosition(shard));
    long nextPosition =
        catchUp.isPositionSuspect
            ? TailBuffer.MISSING
            : copier.copyRange(
                fanOut.hub.tails.get(shard).buffer, end.generation(), position, targetPosition);
    if (nextPosition == TailBuffer.MISSING) {
      if (historyReadCount < MAX_HISTORY_READS) {
        historyReadCount++;
        catchUp.historyRead =
            stepAfter(fanOut.hub.histories.get(shard).readPage(tokenName, position, filter, true));
      }
      return 0;
    }
    advancePosition(shard, nextPosition);
    if (nextPosition >= end.position()) {
      finishInitialRead(catchUp);
    }
    if (nextPosition >= targetPosition) {
      catchUps[shard] = null;
      behindShardCount--;
    } else if (nextPosition > position || copier.isFull()) {
      fanOut.requestStep(this);
    }
    return nextPosition - position;
  }

  private void finishInitialRead(CatchUp catchUp) {
    if (catchUp.isInitial) {
      catchUp.isInitial = false;
      if (--initialShardCount == 0) {
        markDirty();
      }
    }
  }

  private void advancePosition(int shard, long position) {
    positions[shard] = position;
    isCursorAccepted = true;
    if (!copier.isEmpty()) {
      markDirty();
    }
  }

  private <T> CompletableFuture<T> stepAfter(CompletableFuture<T> read) {
    var unused = read.whenComplete((result, failure) -> fanOut.requestStep(this));
    return read;
  }
}
