package io.leglock.client;

import static io.leglock.client.ClientFixture.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.Endpoint;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeClusterTest {
  private static final int COORDINATOR_COUNT = 300;

  private final ClientFixture fixture =
      new ClientFixture(
          ClientSettings.of("token"),
          IntStream.range(0, COORDINATOR_COUNT)
              .mapToObj(node -> Address.ofCoordinator(node, 0))
              .toList());

  LargeClusterTest() {
    fixture.topology =
        new Topology(
            1,
            ClientFixture.CATALOG,
            1,
            Collections.nCopies(COORDINATOR_COUNT, new Endpoint("unused", 1)),
            List.of(),
            IntStream.range(0, COORDINATOR_COUNT / 3)
                .mapToObj(shard -> List.of(3 * shard, 3 * shard + 1, 3 * shard + 2))
                .map(nodes -> new ShardPlacement(nodes, nodes))
                .toList());
  }

  @Test
  void idleClientContactsFiveSeedsAndOneShard() {
    fixture.advanceTime(10_000);

    assertThat(fixture.client.isReady()).isTrue();
    assertThat(fixture.contactedNodes).hasSizeBetween(5, 8);
  }

  @Test
  void firstRequestConnectsEveryReplicaOfItsShard() {
    fixture.advanceTime(1_000);
    long startNs = fixture.nowNs;
    fixture.submitGroup(ClientFixture.createGroup("first"));
    int leader = fixture.waitForAttempt().node();

    assertThat(fixture.nowNs - startNs).isLessThanOrEqualTo(2 * MILLISECOND_NS);
    fixture.contactedNodes.clear();
    fixture.advanceTime(10_000);
    assertThat(fixture.contactedNodes).contains(leader, leader + 1, leader + 2).hasSize(6);
  }

  @Test
  void triesMoreSeedsUntilOneAnswers() {
    IntStream.range(1, COORDINATOR_COUNT).forEach(fixture.silentNodes::add);
    fixture.advanceTime(30_000);

    assertThat(fixture.client.getTopology()).isEqualTo(fixture.topology);
  }
}
