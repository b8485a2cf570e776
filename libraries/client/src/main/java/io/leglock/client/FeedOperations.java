package io.leglock.client;

import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.time.Instant;
import java.time.LocalDate;
import java.util.concurrent.CompletableFuture;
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
    return calls
        .getTopology()
        .thenCompose(
            topology ->
                new FeedRead(
                        cursor,
                        thread.getClusterId(),
                        topology.shards().size(),
                        (shard, position) ->
                            readFeedPage(shard, position, filter.sinceMs(), filter.epochDay()))
                    .readBatch());
  }

  CompletableFuture<ClientReply> sendFeedQuery(
      int shard, LongFunction<ClientRequest> queryFactory) {
    return calls.startClusterRequest(
        new FeedRequest(shard, queryFactory, calls.computeDeadlineNs()));
  }

  CompletableFuture<FeedPage> readFeedPage(int shard, long position, long sinceMs, int epochDay) {
    return sendFeedQuery(
            shard, attemptId -> new FeedQuery(attemptId, shard, position, sinceMs, epochDay))
        .thenApply(FeedPage.class::cast);
  }
}
