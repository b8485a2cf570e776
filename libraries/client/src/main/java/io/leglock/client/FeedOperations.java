package io.leglock.client;

import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The paged feed methods of {@link LeglockClient}, which documents them. */
final class FeedOperations {
  private final ClusterCalls calls;
  private final ClientThread thread;

  FeedOperations(ClusterCalls calls, ClientThread thread) {
    this.calls = calls;
    this.thread = thread;
  }

  CompletableFuture<FeedBatch> readFeed(
      String cursor, @Nullable Instant since, @Nullable LocalDate tradeDate) {
    FeedFilter filter = FeedFilter.of(since, tradeDate);
    return readFeedBatch(
        cursor,
        (shard, position) -> readFeedPage(shard, position, filter.sinceMs(), filter.epochDay()));
  }

  CompletableFuture<FeedBatch> readRetainedFeed(
      String cursor, LocalDate tradeDate, TradeDateList dates) {
    int epochDay = TradeDates.toEpochDay(tradeDate);
    return readFeedBatch(
        cursor,
        (shard, position) ->
            dates.getShardStatus(shard, epochDay).state() == TradeDateStatus.State.DROPPED
                ? CompletableFuture.completedFuture(new FeedPage(0, position, true, List.of()))
                : readFeedPage(shard, position, 0, epochDay));
  }

  CompletableFuture<ClientReply> sendFeedQuery(
      int shard, LongFunction<ClientRequest> queryFactory) {
    return calls.startClusterRequest(
        new PageRequest(shard, queryFactory, calls.computeDeadlineNs()));
  }

  CompletableFuture<FeedPage> readFeedPage(int shard, long position, long sinceMs, int epochDay) {
    return sendFeedQuery(
            shard, attemptId -> new FeedQuery(attemptId, shard, position, sinceMs, epochDay))
        .thenApply(FeedPage.class::cast);
  }

  private CompletableFuture<FeedBatch> readFeedBatch(
      String cursor, BiFunction<Integer, Long, CompletableFuture<FeedPage>> pageReader) {
    return calls
        .getTopology()
        .thenCompose(
            topology ->
                new FeedRead(cursor, thread.getClusterId(), topology.shards().size(), pageReader)
                    .readBatch());
  }
}
