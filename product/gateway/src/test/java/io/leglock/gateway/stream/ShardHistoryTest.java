package io.leglock.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.feed.AccountSet;
import io.leglock.protocol.feed.FeedEntries;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.FeedPage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardHistoryTest {
  private final Queue<CompletableFuture<ClientReply>> openQueries = new ArrayDeque<>();
  private final ShardHistory history =
      new ShardHistory(
          0,
          (shard, queryFactory) -> {
            CompletableFuture<ClientReply> reply = new CompletableFuture<>();
            openQueries.add(reply);
            return reply;
          });

  @Test
  void aFloodOfOneTokenNeitherExcludesNorDelaysAnother() {
    List<CompletableFuture<ShardHistory.Page>> flood =
        Stream.generate(() -> readPage("flood")).limit(ShardHistory.MAX_WAITER_COUNT).toList();
    CompletableFuture<ShardHistory.Page> other = readPage("other");
    for (int count = 0; count < 3; count++) {
      openQueries.remove().complete(new FeedPage(0, 2, true, FeedEntries.EMPTY));
    }

    assertThat(other).isCompleted();
    assertThat(flood.stream().filter(CompletableFuture::isCompletedExceptionally).count())
        .isEqualTo(ShardHistory.MAX_WAITER_COUNT / 2);
  }

  @Test
  void aReaderOfOneAccountDoesNotAdvanceAtThePaceOfAReaderOfAll() {
    var unused = readPage("earlier");
    FeedFilter oneAccount = FeedFilter.ALL.withAccounts(AccountSet.ofAccount(7));
    List<CompletableFuture<ShardHistory.Page>> pages =
        Stream.of(FeedFilter.ALL, oneAccount, FeedFilter.ALL, oneAccount)
            .map(filter -> history.readPage("token", 1, filter, /* isShared= */ true))
            .toList();
    for (long nextPosition : List.of(2, 100, 1_000_000)) {
      openQueries.remove().complete(new FeedPage(0, nextPosition, false, FeedEntries.EMPTY));
    }

    assertThat(pages)
        .extracting(page -> page.join().nextPosition())
        .containsExactly(100L, 1_000_000L, 100L, 1_000_000L);
  }

  private CompletableFuture<ShardHistory.Page> readPage(String tokenName) {
    return history.readPage(tokenName, 1, FeedFilter.ALL, /* isShared= */ false);
  }
}
