package io.leglock.gateway.stream;

import io.leglock.client.LeglockClient;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedEntry;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import io.leglock.protocol.message.client.FeedTailPage;
import io.leglock.protocol.message.client.FeedTailQuery;
import io.leglock.protocol.metrics.Metrics;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/** Answers a hub's queries from the pages of a {@code FakeCoordinator}, which has no tail. */
public final class PollingShardClient implements ShardClient {
  private static final int POLL_INTERVAL_MS = 10;

  private final LeglockClient client;

  private PollingShardClient(LeglockClient client) {
    this.client = client;
  }

  public static FeedHub createHub(LeglockClient client, int shardCount) {
    return FeedHub.createForHeap(
        "test-cluster", shardCount, new PollingShardClient(client), new Metrics());
  }

  @Override
  public CompletableFuture<ClientReply> sendQuery(
      int shard, LongFunction<ClientRequest> queryFactory) {
    ClientRequest request = queryFactory.apply(0);
    if (request instanceof FeedQuery query) {
      return readPage(shard, query.position()).thenApply(page -> page);
    }
    FeedTailQuery query = (FeedTailQuery) request;
    if (query.durablePosition() == FeedTailQuery.END) {
      return readEnd(shard, query.position());
    }
    return readPage(shard, query.position())
        .thenCompose(
            page ->
                new CompletableFuture<ClientReply>()
                    .completeOnTimeout(
                        toTailPage(page, page.entries()),
                        page.atEnd() ? POLL_INTERVAL_MS : 0,
                        TimeUnit.MILLISECONDS));
  }

  private CompletableFuture<ClientReply> readEnd(int shard, long position) {
    return readPage(shard, position)
        .thenCompose(
            page ->
                page.atEnd()
                    ? CompletableFuture.completedFuture(toTailPage(page, FeedEntries.EMPTY))
                    : readEnd(shard, page.nextPosition()));
  }

  private CompletableFuture<FeedPage> readPage(int shard, long position) {
    return client
        .sendFeedQuery(
            shard, requestId -> new FeedQuery(requestId, shard, position, FeedFilter.ALL))
        .thenApply(reply -> numberEntries((FeedPage) reply, position));
  }

  private static FeedPage numberEntries(FeedPage page, long firstPosition) {
    Encoder entries = new Encoder();
    long position = firstPosition;
    for (FinalGroup group : page.groups()) {
      FeedEntry.writeGroup(entries, position++, group);
    }
    return new FeedPage(0, page.nextPosition(), page.atEnd(), FeedEntries.copyOf(entries));
  }

  private static FeedTailPage toTailPage(FeedPage page, FeedEntries entries) {
    return new FeedTailPage(0, 1, page.nextPosition(), page.nextPosition(), List.of(), entries);
  }
}
