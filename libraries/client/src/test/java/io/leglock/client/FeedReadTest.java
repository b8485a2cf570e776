package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.message.client.FeedPage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FeedReadTest {
  private static final int PAGE_SIZE = 100;
  private static final int PAGES_PER_SHARD = 3;

  @Test
  void boundsEachBatchAndReturnsEveryOutcomeOnce() {
    Outcome outcome = Outcome.ofCommit(Collections.nCopies(500, new Fill(0, 1, 100)));
    List<Long> sequences = new ArrayList<>();
    FeedBatch batch = new FeedBatch(List.of(), LeglockClient.FIRST_CURSOR, false);
    while (!batch.atEnd()) {
      batch = readBatch(batch.cursor(), 64, outcome);
      assertThat(batch.groups().size()).isBetween(1, 5 * PAGE_SIZE);
      batch.groups().forEach(entry -> sequences.add(entry.sequence()));
    }

    Collections.sort(sequences);
    assertThat(sequences)
        .isEqualTo(LongStream.range(0, 64 * PAGES_PER_SHARD * PAGE_SIZE).boxed().toList());
  }

  @Test
  void readsEveryShardWhilePagesAreSmall() {
    assertThat(readBatch(LeglockClient.FIRST_CURSOR, 64, ClientFixture.COMMIT).groups().size())
        .isEqualTo(64 * PAGE_SIZE);
  }

  @Test
  void refusesTheCursorOfAnotherCluster() {
    String cursor = FeedCursor.formatPositions("other", new long[] {PAGE_SIZE});

    assertThatThrownBy(() -> readBatch(cursor, 1, ClientFixture.COMMIT))
        .hasMessageContainingAll("INVALID", "another cluster");
  }

  private static FeedBatch readBatch(String cursor, int shardCount, Outcome outcome) {
    Group group = ClientFixture.createGroup("a");
    return new FeedRead(
            cursor,
            "cluster",
            shardCount,
            (shard, position) -> {
              long nextPosition = position + PAGE_SIZE;
              List<FinalGroup> groups =
                  LongStream.range(position, Math.min(nextPosition, PAGES_PER_SHARD * PAGE_SIZE))
                      .mapToObj(index -> new FinalGroup(index * shardCount + shard, group, outcome))
                      .toList();
              return CompletableFuture.completedFuture(
                  new FeedPage(
                      0,
                      position + groups.size(),
                      nextPosition >= PAGES_PER_SHARD * PAGE_SIZE,
                      groups));
            })
        .readBatch()
        .join();
  }
}
