package io.leglock.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.client.FeedCursor;
import io.leglock.operations.ClusterException;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.FeedPage;
import io.leglock.protocol.message.client.FeedQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class FeedPagesTest {
  private static final String CLUSTER_ID = "cluster";
  private static final int SHARD_COUNT = 40;

  private final List<FeedQuery> queries = new ArrayList<>();

  @Test
  void readsEachShardToItsEndWithBoundedConcurrency() {
    FeedPages pages = openPages("", shard -> shard != 5);
    assertThat(queries).hasSize(16);

    int pageCount = 0;
    for (; pages.hasNextPage(); pageCount++) {
      assertThat(queries.size() - pageCount).isBetween(1, 16);
      pages.takePage();
    }

    long[] positions = parseCursor(pages);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      assertThat(positions[shard]).isEqualTo(shard == 5 ? 0 : shard + 1);
    }
    assertThat(queries).hasSize(pageCount).doesNotHaveDuplicates();
  }

  @Test
  void theCursorExcludesPagesThatHaveArrivedButWereNotTaken() {
    FeedPages pages = openPages("", shard -> true);
    pages.takePage();
    pages.takePage();

    assertThat(parseCursor(pages)).startsWith(1, 1, 0, 0);
    queries.clear();
    openPages(pages.formatCursor(), shard -> true);
    assertThat(queries).extracting(FeedQuery::position).startsWith(1L, 1L, 0L, 0L);
  }

  @Test
  void rejectsAnInvalidCursor() {
    assertThatThrownBy(() -> openPages("abc", shard -> true))
        .isInstanceOf(ClusterException.class)
        .hasMessageContaining("cursor \"abc\"");
  }

  private static long[] parseCursor(FeedPages pages) {
    return FeedCursor.parsePositions(pages.formatCursor(), CLUSTER_ID, SHARD_COUNT);
  }

  /** Shard {@code n} has {@code n + 1} pages of one position. */
  private FeedPages openPages(String cursor, IntPredicate shardFilter) {
    FeedPages.Sender sender =
        (shard, queryFactory) -> {
          FeedQuery query = (FeedQuery) queryFactory.apply(1);
          queries.add(query);
          return CompletableFuture.<ClientReply>completedFuture(
              new FeedPage(1, query.position() + 1, query.position() >= shard, FeedEntries.EMPTY));
        };
    return new FeedPages(sender, SHARD_COUNT, CLUSTER_ID, cursor, FeedFilter.ALL, shardFilter);
  }
}
