package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard {@code s} has only node {@code s}, and the seed has no replica. */
class MarketCacheTest {
  private static final int SEED_NODE = 99;

  private final ClientFixture fixture =
      new ClientFixture(ClientSettings.of("token"), List.of(Address.ofCoordinator(SEED_NODE, 0)));
  private final PageRequest request =
      MarketCache.createTableRequest(
          "hash", 1, fixture.nowNs + 10_000 * ClientFixture.MILLISECOND_NS);

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void asksTheOnlyRunningNodeForATable(int shardCount) {
    IntStream.range(0, shardCount - 1).forEach(fixture.silentNodes::add);
    startRequest(shardCount);

    assertThat(fixture.waitForAttempt().node()).isEqualTo(shardCount - 1);
  }

  @Test
  void asksAnotherShardIfANodeHasNoLease() {
    startRequest(2);
    ClientFixture.Attempt first = fixture.waitForAttempt();

    fixture.rejectAttempt(first, ErrorCode.NO_QUORUM);

    assertThat(fixture.waitForAttempt().node()).isNotEqualTo(first.node());
  }

  @Test
  void failsAtItsDeadlineIfNoNodeRuns() {
    fixture.silentNodes.addAll(List.of(0, 1));
    startRequest(2);
    fixture.advanceTime(10_100);
    assertThat(request.reply).isCompletedExceptionally();

    fixture.silentNodes.clear();
    fixture.advanceTime(10_000);
    assertThat(fixture.attempts).isEmpty();
  }

  private void startRequest(int shardCount) {
    fixture.topology =
        new Topology(
            1,
            ClientFixture.CATALOG,
            1,
            Collections.nCopies(SEED_NODE + 1, new Endpoint("unused", 1)),
            List.of(),
            IntStream.range(0, shardCount)
                .mapToObj(node -> new ShardPlacement(List.of(node), List.of(node)))
                .toList());
    fixture.client.startRequest(request, fixture.nowNs);
  }
}
