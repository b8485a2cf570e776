package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Select other seeds with {@code -Dconsensus.firstSeed=N -Dconsensus.seedCount=N}. */
class FaultSimulationTest {
  private static final List<String> RARE_EVENTS =
      List.of(
          "raft_checkpoint",
          "raft_leader_disconnected",
          "raft_leader_timeout",
          "raft_membership_step",
          "raft_quorum_lost",
          "raft_replica_removed",
          "raft_snapshot_installed",
          "raft_stop_record_held",
          "raft_transfer_abandoned",
          "raft_transfer_started",
          "raft_vote_fenced",
          "raft_votes_discarded");

  @Test
  void keepsInvariantsUnderFaultsAndConvergesAfterHealing() {
    long firstSeed = Long.getLong("consensus.firstSeed", 0);
    Set<String> seenEvents =
        LongStream.range(firstSeed, firstSeed + Long.getLong("consensus.seedCount", 200))
            .parallel()
            .mapToObj(FaultSimulationTest::runSeed)
            .flatMap(
                cluster -> RARE_EVENTS.stream().filter(event -> cluster.getEventCount(event) > 0))
            .collect(Collectors.toSet());

    assertThat(seenEvents).containsAll(RARE_EVENTS);
  }

  @Test
  void replaysTheSameMessagesFromTheSameSeed() {
    for (long seed = 0; seed < 5; seed++) {
      assertThat(runSeed(seed).getMessageHash())
          .isEqualTo(new FaultSchedule(seed).run().getMessageHash());
    }
  }

  private static SimulatedCluster runSeed(long seed) {
    try {
      return new FaultSchedule(seed).run();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + " failed", e);
    }
  }
}
