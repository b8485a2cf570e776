package io.leglock.gateway.stream;

import io.leglock.client.FeedCursor;
import io.leglock.client.LeglockClient;
import io.leglock.protocol.access.PolicySource;
import io.leglock.protocol.actor.Actor;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.FeedMark;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Serves the streams of one gateway thread from the {@link FeedHub}. It passes each new outcome
 * once, and looks up the streams of its account. Like an actor, it gets the time as an argument.
 */
public final class FeedFanOut {
  /**
   * An outcome without a {@link FeedMark} on this thread waits this long. Its reply may be on its
   * way, and would otherwise need a write of its own. It also bounds the thread's wake-ups.
   */
  private static final long LINGER_NS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long TICK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long HEARTBEAT_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

  /** Streams that are behind get a few hundred microseconds of each poll. */
  private static final long MAX_SCANNED_COUNT_PER_POLL = 100_000;

  /** What a step costs beside its scan, as a count of scanned outcomes. */
  private static final long STEP_COST = 2_000;

  /** This thread's progress in one shard. */
  private static final class ShardProgress {
    long generation = -1;

    /** The live streams have every outcome before this. */
    long position;

    /** The outcomes before this are durable, and have lingered or have had a mark. */
    long releasedPosition;

    long lingeringPosition;
    @Nullable FeedMark mark;
  }

  final FeedHub hub;

  private final Runnable waker;
  private final FeedCursor cursorFormat;
  private final ShardProgress[] shards;
  private final Set<FeedStream> streams = new LinkedHashSet<>();
  private final StreamIndex index = new StreamIndex();
  private final List<FeedStream> dirtyStreams = new ArrayList<>();
  private final Queue<FeedStream> queuedSteps = new ArrayDeque<>();

  /** Each stream has a bounded number of reads that can add it. */
  private final Queue<FeedStream> requestedSteps = new ConcurrentLinkedQueue<>();

  private long lingerDeadlineNs = Actor.NO_DEADLINE;
  private long nextTickNs;
  private boolean hasNewMark;

  /** Set while only a change of a buffer would give this thread work. */
  private volatile boolean isAwaitingChange;

  /** {@code waker} makes the thread call {@link #poll}. Any thread may run it. */
  public FeedFanOut(FeedHub hub, Runnable waker) {
    this.hub = hub;
    this.waker = waker;
    cursorFormat = new FeedCursor(hub.clusterId);
    shards = new ShardProgress[hub.tails.size()];
    Arrays.setAll(shards, shard -> new ShardProgress());
    hub.addChangeListener(
        () -> {
          if (isAwaitingChange) {
            isAwaitingChange = false;
            waker.run();
          }
        });
  }

  /**
   * Opens a stream, which calls {@code sink} only from {@link #poll}.
   *
   * @throws io.leglock.client.RequestFailedException if {@code cursor} is not of this cluster
   */
  public FeedStream openStream(String tokenName, String cursor, FeedFilter filter, FeedSink sink) {
    long[] positions = new long[shards.length];
    if (cursor.equals(LeglockClient.LATEST_CURSOR)) {
      Arrays.fill(positions, FeedStream.LATEST);
    } else {
      positions = FeedCursor.parsePositions(cursor, hub.clusterId, shards.length);
    }
    if (streams.isEmpty()) {
      Arrays.setAll(shards, shard -> new ShardProgress());
    }
    FeedStream stream = new FeedStream(this, tokenName, positions, filter, sink);
    streams.add(stream);
    hub.streamCount.incrementAndGet();
    index.addStream(stream);
    requestStep(stream);
    return stream;
  }

  void onMark(FeedMark mark) {
    if (mark.shard() < shards.length) {
      shards[mark.shard()].mark = mark;
      hasNewMark = true;
    }
  }

  /**
   * Does only the part of {@link #poll} that can join the replies. The caller must hold a lease.
   */
  void sendMarkedOutcomes(long nowNs) {
    if (hasNewMark && !streams.isEmpty()) {
      passOutcomes(nowNs);
      sendBatches(nowNs);
    }
    hasNewMark = false;
  }

  /**
   * Sends what is due, and returns the time of the next timer.
   *
   * @param hasLease false while any token may be revoked, so that no outcome may be sent
   */
  public long poll(long nowNs, boolean hasLease) {
    for (FeedStream stream = requestedSteps.poll();
        stream != null;
        stream = requestedSteps.poll()) {
      enqueueStep(stream);
    }
    if (streams.isEmpty()) {
      queuedSteps.clear();
      isAwaitingChange = false;
      return Actor.NO_DEADLINE;
    }
    if (nowNs >= nextTickNs) {
      nextTickNs = nowNs + TICK_INTERVAL_NS;
      runTick(nowNs, hasLease);
    }
    if (!hasLease) {
      return nextTickNs;
    }
    passOutcomes(nowNs);
    for (long cost = 0; cost < MAX_SCANNED_COUNT_PER_POLL && !queuedSteps.isEmpty(); ) {
      FeedStream stream = queuedSteps.remove();
      stream.isQueued = false;
      cost += STEP_COST + stream.runStep();
    }
    sendBatches(nowNs);
    return queuedSteps.isEmpty() ? Math.min(nextTickNs, lingerDeadlineNs) : nowNs;
  }

  /** May be called from any thread. */
  void requestStep(FeedStream stream) {
    requestedSteps.add(stream);
    waker.run();
  }

  void enqueueStep(FeedStream stream) {
    if (!stream.isQueued) {
      stream.isQueued = true;
      queuedSteps.add(stream);
    }
  }

  void addDirtyStream(FeedStream stream) {
    dirtyStreams.add(stream);
  }

  void removeStream(FeedStream stream) {
    streams.remove(stream);
    hub.streamCount.decrementAndGet();
    index.removeStream(stream);
  }

  long getPosition(int shard) {
    return shards[shard].position;
  }

  long getGeneration(int shard) {
    return shards[shard].generation;
  }

  String formatCursor(long[] positions) {
    return cursorFormat.formatPositions(positions);
  }

  private void sendBatches(long nowNs) {
    for (int streamIndex = 0; streamIndex < dirtyStreams.size(); streamIndex++) {
      dirtyStreams.get(streamIndex).sendBatch(nowNs);
    }
    dirtyStreams.clear();
  }

  private void runTick(long nowNs, boolean hasLease) {
    String interruption = hasLease ? null : PolicySource.NO_LEASE_REASON;
    for (ShardTail tail : hub.tails) {
      tail.retainTail();
      interruption = interruption == null ? tail.findInterruption() : interruption;
    }
    for (FeedStream stream : List.copyOf(streams)) {
      stream.onTick();
      if (isDropped(stream.filter.epochDay())) {
        stream.failStream(FeedHub.createDropFailure(stream.filter.epochDay()));
        continue;
      }
      if (hasLease && stream.hasStarted() && nowNs - stream.lastBatchNs >= HEARTBEAT_INTERVAL_NS) {
        stream.markDirty();
      }
      if (stream.lastInterruptionNs == 0) {
        stream.lastInterruptionNs = nowNs;
      } else if ((interruption != null || !stream.hasStarted())
          && nowNs - stream.lastInterruptionNs >= HEARTBEAT_INTERVAL_NS) {
        stream.lastInterruptionNs = nowNs;
        stream.sink.onInterruption(
            Objects.requireNonNullElse(interruption, "the shards have not answered yet"));
      }
    }
  }

  private boolean isDropped(int epochDay) {
    return epochDay != TradeDates.NONE
        && hub.tails.stream()
            .anyMatch(tail -> tail.buffer.getState().droppedEpochDays().contains(epochDay));
  }

  private void passOutcomes(long nowNs) {
    boolean hasLingered = nowNs >= lingerDeadlineNs;
    boolean mayStartLinger = hasLingered || lingerDeadlineNs == Actor.NO_DEADLINE;
    if (mayStartLinger) {
      lingerDeadlineNs = Actor.NO_DEADLINE;
      // Set before the buffers are read, so that no change goes unnoticed.
      isAwaitingChange = true;
    }
    for (int shard = 0; shard < shards.length; shard++) {
      ShardProgress progress = shards[shard];
      TailBuffer buffer = hub.tails.get(shard).buffer;
      TailBuffer.State state = buffer.getState();
      if (state.generation() != progress.generation) {
        restartShard(shard, state);
      }
      if (hasLingered) {
        releaseOutcomes(progress, progress.lingeringPosition);
      }
      if (progress.mark != null && progress.mark.sourceId() == state.sourceId()) {
        releaseOutcomes(progress, Math.min(progress.mark.durablePosition(), state.endPosition()));
      }
      if (progress.position < progress.releasedPosition) {
        passRange(shard, buffer, state.droppedEpochDays());
      }
      if (mayStartLinger && state.durablePosition() > progress.position) {
        progress.lingeringPosition = state.durablePosition();
        lingerDeadlineNs = nowNs + LINGER_NS;
        isAwaitingChange = false;
      }
    }
  }

  private static void releaseOutcomes(ShardProgress progress, long position) {
    progress.releasedPosition = Math.max(progress.releasedPosition, position);
  }

  private void passRange(int shard, TailBuffer buffer, Set<Integer> droppedEpochDays) {
    ShardProgress progress = shards[shard];
    long nextPosition =
        buffer.readRange(
            progress.generation,
            progress.position,
            progress.releasedPosition,
            (chunk, startIndex, endIndex) -> {
              for (int entryIndex = startIndex; entryIndex < endIndex; entryIndex++) {
                for (FeedStream stream : index.findStreams(chunk.getAccount(entryIndex))) {
                  stream.offerEntry(
                      shard, progress.generation, chunk, entryIndex, droppedEpochDays);
                }
              }
              return endIndex;
            });
    if (nextPosition == TailBuffer.MISSING) {
      restartShard(shard, buffer.getState());
    } else {
      progress.position = nextPosition;
    }
  }

  /** Continues at the end of a buffer that lacks this thread's position. The streams catch up. */
  private void restartShard(int shard, TailBuffer.State state) {
    ShardTail.End end = new ShardTail.End(shards[shard].generation, shards[shard].position);
    streams.forEach(stream -> stream.fallBehind(shard, end));
    shards[shard] = new ShardProgress();
    shards[shard].generation = state.generation();
    shards[shard].position = state.durablePosition();
  }
}
