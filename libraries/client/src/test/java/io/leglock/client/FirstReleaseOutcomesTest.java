package io.leglock.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.FeedPage;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The token sees none of the shard's first page, and every status read fails. */
class FirstReleaseOutcomesTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 5_000})
  void needsALookupOnlyIfTheShardHasOutcomesOfTheFirstRelease(int firstReleaseCount) {
    FirstReleaseOutcomes outcomes =
        new FirstReleaseOutcomes(
            (shard, sinceMs) ->
                completedFuture(
                    new FeedPage(
                        1, 1_024 + (sinceMs > 0 ? firstReleaseCount : 0), false, List.of())),
            id -> completedFuture(GroupResult.ofError(id, null, ErrorCode.UNKNOWN, "no venue")));
    Group group =
        Group.of("A0007", "a", List.of(new Leg(0, 1, Side.BUY, 1, 10_000)))
            .withTradeDate(LocalDate.of(2027, 1, 8));

    assertThat(outcomes.findConflict(group, 1, Duration.ofSeconds(30)).join().isPresent())
        .isEqualTo(firstReleaseCount > 0);
  }
}
