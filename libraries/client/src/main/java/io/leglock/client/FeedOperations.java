package io.leglock.client;

import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.Halt;
import io.leglock.protocol.message.client.HaltChange;
import io.leglock.protocol.message.client.HaltRequest;
import io.leglock.protocol.message.client.RecoveryReply;
import io.leglock.protocol.message.client.RecoveryRequest;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.WaiverReply;
import io.leglock.protocol.message.client.WaiverRequest;
import io.leglock.protocol.message.client.Welcome;
import io.leglock.transport.ActorHost;
import io.leglock.transport.HostSettings;
import io.leglock.transport.LinkRole;
import io.leglock.transport.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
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

  CompletableFuture<FeedPage> readFeedPage(
      int shard, long position, long sinceMs, int epochDay) {
    return sendFeedQuery(
            shard, attemptId -> new FeedQuery(attemptId, shard, position, sinceMs, epochDay))
        .thenApply(FeedPage.class::cast);
  }

  private CompletableFuture<FeedBatch> readFeedBatch(
      String cursor, BiFunction<Integer, Long, CompletableFuture<FeedPage>> pageReader) {
    return calls.getTopology()
        .thenCompose(
            topology ->
                new FeedRead(cursor, thread.getClusterId(), topology.shards().size(), pageReader)
                    .readBatch());
  }

}
