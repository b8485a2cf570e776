package io.leglock.gateway.stream;

import io.leglock.client.FeedBatch;
import io.leglock.client.FeedRead;
import io.leglock.client.RequestFailedException;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * A gateway process's one reader of the shards' feeds, which every stream and every paged read
 * shares. It is thread-safe, has no thread of its own, and reads nothing while it has no reader.
 */
public final class FeedHub {
  /** Over 10 s of outcomes at 150,000 groups/s. */
  private static final long MAX_BUFFER_BYTES = 256 << 20;

  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 8;

  final String clusterId;
  final List<ShardTail> tails;
  final List<ShardHistory> histories;
  final AtomicLong streamCount;

  private final List<Runnable> changeListeners = new CopyOnWriteArrayList<>();

  /** The tails of all shards together get {@code bufferBytes} of the heap. */
  public FeedHub(
      String clusterId,
      int shardCount,
      ShardClient client,
      long bufferBytes,
      LongSupplier clockNs,
      Metrics metrics) {
    streamCount = metrics.getGauge("feed_streams");
    this.clusterId = clusterId;
    Runnable changeListener = () -> changeListeners.forEach(Runnable::run);
    tails =
        IntStream.range(0, shardCount)
            .mapToObj(
                shard ->
                    new ShardTail(shard, client, bufferBytes / shardCount, clockNs, changeListener))
            .toList();
    histories =
        IntStream.range(0, shardCount).mapToObj(shard -> new ShardHistory(shard, client)).toList();
  }

  public static FeedHub createForHeap(
      String clusterId, int shardCount, ShardClient client, Metrics metrics) {
    long bufferBytes =
        Math.min(MAX_BUFFER_BYTES, Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUFFER_BYTE);
    long originNs = System.nanoTime() - 1;
    return new FeedHub(
        clusterId, shardCount, client, bufferBytes, () -> System.nanoTime() - originNs, metrics);
  }

  /** Merges pages of all shards, as {@code LeglockClient.readFeed} does. */
  public CompletableFuture<FeedBatch> readBatch(
      String tokenName, String cursor, FeedFilter filter, Executor executor) {
    return CompletableFuture.completedFuture(cursor)
        .thenComposeAsync(
            start ->
                new FeedRead(
                        start,
                        clusterId,
                        tails.size(),
                        (shard, position) -> readPage(tokenName, shard, position, filter, executor))
                    .readBatch(),
            executor);
  }

  /** Returns a page with request ID 0. {@code executor} does the work that grows with its size. */
  CompletableFuture<FeedPage> readPage(
      String tokenName, int shard, long position, FeedFilter filter, Executor executor) {
    ShardTail tail = tails.get(shard);
    TailBuffer.State state = tail.buffer.getState();
    CompletableFuture<FeedPage> page =
        state.isOpen() && position >= state.startPosition()
            ? tail.readEnd()
                .thenComposeAsync(
                    end -> readBuffer(tokenName, shard, position, filter, end, executor), executor)
            : readHistory(tokenName, shard, position, filter, executor);
    return page.exceptionallyCompose(
        failure -> CompletableFuture.failedFuture(FeedFailures.unwrapFailure(failure)));
  }

  void addChangeListener(Runnable listener) {
    changeListeners.add(listener);
  }

  static RequestFailedException createDropFailure(int epochDay) {
    return new RequestFailedException(
        ErrorCode.TRADE_DATE_DROPPED,
        "tradeDate " + TradeDates.formatEpochDay(epochDay) + " is dropped");
  }

  /** The shard itself answers for a position or a trade date that it would reject. */
  private CompletableFuture<FeedPage> readBuffer(
      String tokenName,
      int shard,
      long position,
      FeedFilter filter,
      ShardTail.End end,
      Executor executor) {
    TailBuffer buffer = tails.get(shard).buffer;
    EntryCopier copier = new EntryCopier(filter);
    long nextPosition =
        position > end.position()
                || buffer.getState().droppedEpochDays().contains(filter.epochDay())
            ? TailBuffer.MISSING
            : copier.copyRange(buffer, end.generation(), position, end.position());
    return nextPosition == TailBuffer.MISSING
        ? readHistory(tokenName, shard, position, filter, executor)
        : CompletableFuture.completedFuture(
            new FeedPage(0, nextPosition, nextPosition == end.position(), copier.takeEntries()));
  }

  /** A first page is not shared, because a client compares the ends of two to find old outcomes. */
  private CompletableFuture<FeedPage> readHistory(
      String tokenName, int shard, long position, FeedFilter filter, Executor executor) {
    return histories
        .get(shard)
        .readPage(tokenName, position, filter, /* isShared= */ position != 0)
        .thenApplyAsync(
            page -> {
              if (page.atEnd()) {
                // The reader is likely to poll.
                tails.get(shard).retainTail();
              }
              EntryCopier copier = new EntryCopier(filter);
              copier.copyPage(page.outcomes(), position);
              return new FeedPage(0, page.nextPosition(), page.atEnd(), copier.takeEntries());
            },
            executor);
  }
}
