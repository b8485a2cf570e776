package io.leglock.participant;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.actor.Address;
import io.leglock.protocol.cluster.ShardPlacement;
import io.leglock.protocol.cluster.Topology;
import io.leglock.protocol.message.commit.Release;
import io.leglock.protocol.message.session.Logon;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A venue restarts with a lock of shard 0. Shard s is on the nodes 3s (its leader) to 3s + 2. */
class ReplaySchedulerTest {
  private static final int SHARD_COUNT = 10;

  private final ScriptedVenue venue = new ScriptedVenue(0);
  private final Set<Integer> askedNodes = new TreeSet<>();

  @BeforeEach
  void restartVenue() {
    venue.requestVote(7, 0, 1);
    List<ShardPlacement> placements =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> List.of(3 * shard, 3 * shard + 1, 3 * shard + 2))
            .map(nodes -> new ShardPlacement(nodes, nodes))
            .toList();
    venue.topology =
        new Topology(1, ScriptedVenue.TOPOLOGY.catalog(), 1, List.of(), List.of(), placements);
    venue.restart(venue.log.crash());
  }

  @Test
  void dialsOnlyTheShardsWithLocksUntilThoseEnd() {
    Address leader = Address.ofCoordinator(6, 0);
    assertThat(
            venue.deliver(leader, new Logon(2, 1, 0, 0, List.of(), List.of(), List.of(6, 7, 8), 0)))
        .hasSize(1)
        .hasOnlyElementsOfType(ReplayRequest.class);
    advanceMs(2_000);
    assertThat(askedNodes).containsExactly(0, 1, 2, 6);

    venue.deliver(ScriptedVenue.LEADER, new Release(0, 7));
    advanceMs(300);
    assertThat(askedNodes).hasSize(3 * SHARD_COUNT);
  }

  @Test
  void asksEveryShardAfterFiveSecondsIfALockStaysOpen() {
    advanceMs(4_900);
    assertThat(askedNodes).containsExactly(0, 1, 2);
    advanceMs(400);
    assertThat(askedNodes).hasSize(3 * SHARD_COUNT);
  }

  @Test
  void asksNoFollowerWhileLeadersKeepAnswering() {
    venue.deliver(ScriptedVenue.LEADER, new Release(0, 7));
    for (int shard = 0; shard < SHARD_COUNT - 1; shard++) {
      long incarnation = venue.lastReplayRequest.incarnation();
      venue.deliver(
          Address.ofCoordinator(3 * shard, 0),
          new ReplayPage(
              shard, incarnation, ReplayRequest.FIRST_PAGE, 0, 0, 0, 0, List.of(), List.of()));
      advanceMs(400);
    }
    assertThat(askedNodes).filteredOn(node -> node % 3 != 0).isEmpty();

    advanceMs(750);
    assertThat(askedNodes).filteredOn(node -> node % 3 != 0).containsExactly(28, 29);
  }

  private void advanceMs(long durationMs) {
    for (ScriptedVenue.SentMessage sent : venue.advanceMs(durationMs)) {
      if (sent.message() instanceof ReplayRequest) {
        askedNodes.add(sent.receiver().index());
      }
    }
  }
}
