package io.leglock.gateway.stream;

import io.leglock.client.RequestFailedException;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills a {@link TailBuffer} by long polls of the shard's leader, while the process has readers. It
 * is thread-safe.
 */
final class ShardTail {
  /** Keeps the buffer for a reader that reconnects or polls. */
  private static final long IDLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

  private static final long RETRY_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A leader answers a poll within 250 ms, and a failover takes under a second. */
  private static final long SILENCE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

  /** A position up to which the buffer's {@code generation} is filled and durable. */
  record End(long generation, long position) {}

  /** The leader has named its end, and the polls after {@code pollCount} are younger than that. */
  private record EndWaiter(FeedTailPage endPage, long pollCount, CompletableFuture<End> result) {}

  final TailBuffer buffer;

  private final int shard;
  private final ShardClient client;
  private final LongSupplier clockNs;
  private final Runnable changeListener;
  private final List<EndWaiter> endWaiters = new ArrayList<>();
  private @Nullable CompletableFuture<End> nextEnd;
  private boolean isReadingEnd;
  private boolean isPolling;
  private long startedPollCount;
  private long answeredPollCount;
  private long expiryNs;
  private long nextPollNs;
  private long lastAnswerNs;
  private @Nullable RequestFailedException lastFailure;

  ShardTail(
      int shard,
      ShardClient client,
      long maxHeapBytes,
      LongSupplier clockNs,
      Runnable changeListener) {
    this.shard = shard;
    this.client = client;
    this.clockNs = clockNs;
    this.changeListener = changeListener;
    buffer = new TailBuffer(maxHeapBytes);
  }

  /** Starts or continues the polls, for the next few seconds. */
  synchronized void retainTail() {
    long nowNs = clockNs.getAsLong();
    if (nowNs >= expiryNs) {
      lastAnswerNs = nowNs;
      if (!isPolling) {
        buffer.closeBuffer();
      }
    }
    expiryNs = nowNs + IDLE_TIMEOUT_NS;
    if (!isPolling && nowNs >= nextPollNs) {
      startPoll();
    }
  }

  /**
   * Completes once the buffer has every outcome that was reported before this call. The callers
   * that arrive during one linearizable read share the next.
   */
  synchronized CompletableFuture<End> readEnd() {
    if (nextEnd == null) {
      nextEnd = new CompletableFuture<>();
    }
    CompletableFuture<End> result = nextEnd;
    retainTail();
    startEndRead();
    return result;
  }

  /** Returns why a retained buffer is not advancing, or null if it is. */
  synchronized @Nullable String findInterruption() {
    if (clockNs.getAsLong() - lastAnswerNs < SILENCE_TIMEOUT_NS) {
      return null;
    }
    return lastFailure != null ? lastFailure.getDetail() : "shard " + shard + " is unavailable";
  }

  private void startEndRead() {
    CompletableFuture<End> result = nextEnd;
    if (result != null && !isReadingEnd) {
      nextEnd = null;
      isReadingEnd = true;
      sendQuery(/* isForEnd= */ true, (page, failure) -> onEnd(result, page, failure));
    }
  }

  private synchronized void onEnd(
      CompletableFuture<End> result, @Nullable FeedTailPage page, @Nullable Throwable failure) {
    isReadingEnd = false;
    if (page == null) {
      result.completeExceptionally(failure);
    } else {
      buffer.addDroppedDates(page);
      endWaiters.add(new EndWaiter(page, startedPollCount, result));
      completeEndWaiters();
      // A failed poll is otherwise repeated only by the next reader.
      nextPollNs = 0;
      retainTail();
    }
    startEndRead();
  }

  private void startPoll() {
    isPolling = true;
    startedPollCount++;
    sendQuery(/* isForEnd= */ !buffer.getState().isOpen(), this::onPollAnswer);
  }

  private synchronized void onPollAnswer(@Nullable FeedTailPage page, Throwable failure) {
    isPolling = false;
    long nowNs = clockNs.getAsLong();
    if (page == null) {
      onPollFailure(FeedFailures.unwrapFailure(failure), nowNs);
    } else {
      if (buffer.getState().isOpen()) {
        buffer.addPage(page);
      } else {
        buffer.openBuffer(page);
      }
      answeredPollCount = startedPollCount;
      lastAnswerNs = nowNs;
      lastFailure = null;
      completeEndWaiters();
    }
    // A reader that was just completed may have started the next poll.
    if (!isPolling && nowNs >= expiryNs && endWaiters.isEmpty()) {
      buffer.closeBuffer();
    } else if (!isPolling && page != null) {
      startPoll();
    }
    changeListener.run();
  }

  private void onPollFailure(RequestFailedException failure, long nowNs) {
    lastFailure = failure;
    nextPollNs = nowNs + RETRY_DELAY_NS;
    if (FeedFailures.isFinal(failure)) {
      buffer.closeBuffer();
    }
    // An invalid position is the buffer's, so a reader with a newer cursor must try again.
    RequestFailedException waiterFailure =
        failure.getCode() == ErrorCode.INVALID
            ? new RequestFailedException(
                ErrorCode.NO_QUORUM, "shard " + shard + " has just been recovered")
            : failure;
    List<EndWaiter> failedWaiters = List.copyOf(endWaiters);
    endWaiters.clear();
    failedWaiters.forEach(waiter -> waiter.result().completeExceptionally(waiterFailure));
  }

  /** Only the same source, or a younger poll, shows that no recovery has outdated the buffer. */
  private void completeEndWaiters() {
    TailBuffer.State state = buffer.getState();
    while (!endWaiters.isEmpty()) {
      EndWaiter waiter = endWaiters.get(0);
      long position = waiter.endPage().nextPosition();
      boolean isCurrent =
          state.sourceId() == waiter.endPage().sourceId() || answeredPollCount > waiter.pollCount();
      if (!state.isOpen() || !isCurrent || state.durablePosition() < position) {
        return;
      }
      endWaiters.remove(0);
      waiter.result().complete(new End(state.generation(), position));
    }
  }

  private void sendQuery(boolean isForEnd, BiConsumer<@Nullable FeedTailPage, Throwable> callback) {
    TailBuffer.State state = buffer.getState();
    var unused =
        client
            .sendQuery(
                shard,
                requestId ->
                    new FeedTailQuery(
                        requestId,
                        shard,
                        state.sourceId(),
                        isForEnd ? FeedTailQuery.END : state.durablePosition(),
                        state.endPosition(),
                        state.isOpen() ? state.droppedEpochDays().size() : 0))
            .whenComplete((reply, failure) -> callback.accept((FeedTailPage) reply, failure));
  }
}
