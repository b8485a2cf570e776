package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetainedEntriesTest {
  /** The 300 entries of one shard fit in the lane's 32 KiB, and those of four shards do not. */
  @ParameterizedTest
  @CsvSource({"1, 0", "4, 4"})
  void replicasOfALaneShareOneLimit(int shardCount, int expectedSnapshotCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, 3, shardCount);
    cluster.startAll();
    cluster.awaitConvergence();
    cluster.isolateNodes(List.of(2));
    int entryCount = cluster.getHistory(0).getSize() + 300;
    cluster.runUntil("300 entries", () -> cluster.getHistory(0).getSize() >= entryCount);

    cluster.healPartition();
    cluster.awaitConvergence();

    assertThat(cluster.getEventCount("raft_snapshot_installed")).isEqualTo(expectedSnapshotCount);
  }
}
