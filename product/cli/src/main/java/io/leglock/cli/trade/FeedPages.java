package io.leglock.cli.trade;

import io.leglock.client.FeedCursor;
import io.leglock.client.LeglockClient;
import io.leglock.client.RequestFailedException;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.ClientRequest;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.IntStream;

/**
 * Reads the feed up to now, from several shards at once. The shards take turns, so the order of the
 * pages does not depend on when they arrive.
 */
final class FeedPages {
  private static final int MAX_OPEN_READ_COUNT = 16;

  /** The signature of {@link LeglockClient#sendFeedQuery}. */
  interface Sender {
    CompletableFuture<ClientReply> sendQuery(int shard, LongFunction<ClientRequest> queryFactory);
  }

  private record OpenRead(int shard, CompletableFuture<ClientReply> reply) {}

  private final Queue<Integer> waitingShards = new ArrayDeque<>();
  private final Queue<OpenRead> openReads = new ArrayDeque<>();
  private final Sender sender;
  private final FeedFilter filter;
  private final FeedCursor cursorFormat;
  private final long[] positions;

  /** Starts reading the shards that {@code shardFilter} accepts, after {@code cursor}. */
  FeedPages(
      LeglockClient client,
      String clusterId,
      String cursor,
      FeedFilter filter,
      IntPredicate shardFilter) {
    this(
        client::sendFeedQuery,
        ClientOptions.awaitReply(client.getTopology()).shards().size(),
        clusterId,
        cursor,
        filter,
        shardFilter);
  }

  FeedPages(
      Sender sender,
      int shardCount,
      String clusterId,
      String cursor,
      FeedFilter filter,
      IntPredicate shardFilter) {
    this.sender = sender;
    this.filter = filter;
    cursorFormat = new FeedCursor(clusterId);
    try {
      positions = FeedCursor.parsePositions(cursor, clusterId, shardCount);
    } catch (RequestFailedException e) {
      throw new ClusterException(String.valueOf(e.getMessage()), e);
    }
    IntStream.range(0, shardCount).filter(shardFilter).forEach(waitingShards::add);
    startReads();
  }

  boolean hasNextPage() {
    return !openReads.isEmpty();
  }

  /** Waits for the next page, and requests the one after it. */
  FeedEntries takePage() {
    OpenRead read = openReads.remove();
    FeedPage page = (FeedPage) ClientOptions.awaitReply(read.reply());
    positions[read.shard()] = page.nextPosition();
    if (!page.atEnd()) {
      waitingShards.add(read.shard());
    }
    startReads();
    return page.entries();
  }

  /** Returns the cursor that follows the pages that were taken. */
  String formatCursor() {
    return cursorFormat.formatPositions(positions);
  }

  private void startReads() {
    while (openReads.size() < MAX_OPEN_READ_COUNT && !waitingShards.isEmpty()) {
      int shard = waitingShards.remove();
      long position = positions[shard];
      openReads.add(
          new OpenRead(
              shard,
              sender.sendQuery(
                  shard, requestId -> new FeedQuery(requestId, shard, position, filter))));
    }
  }
}
