package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.StoredShard;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DurabilityTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void entryCommitsOnlyOnceAMajorityHasSyncedIt(int replicaCount) {
    int stalledCount = (replicaCount + 1) / 2;
    for (int firstStalled : List.of(0, replicaCount - stalledCount)) {
      SimulatedCluster cluster = SimulatedCluster.startShard(replicaCount, replicaCount);
      cluster
          .listNodesLeaderFirst()
          .subList(firstStalled, firstStalled + stalledCount)
          .forEach(node -> cluster.getNode(node).stallDisk(1000));
      cluster.runFor(20);
      int committedCount = cluster.getHistory(0).getSize();
      cluster.runFor(900);

      assertThat(cluster.getHistory(0).getSize()).isEqualTo(committedCount);
      cluster.awaitConvergence();
    }
  }

  @Test
  void checkpointsDeleteSegmentsAndKeepAnIdleShard() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, 3, 2);
    cluster.startAll();
    cluster.awaitConvergence();
    cluster.setLoadedShardCount(1);
    cluster.runFor(30_000);

    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.getDisk().log().listSegments())
          .hasSizeLessThanOrEqualTo(2)
          .allMatch(segment -> segment > 1);
      node.losePower();
    }
    cluster.startAll();
    assertThat(cluster.getNode(0).listStoredShards()).containsExactly(0, 1);
    cluster.setLoadedShardCount(2);
    cluster.awaitConvergence();
  }

  @Test
  void entriesAfterAMissingSegmentAreDiscarded() {
    MemoryLog log = new MemoryLog();
    ShardLog shardLog = new ShardLog(log, 0);
    shardLog.writeTerm(3, 1);
    shardLog.writeEntry(new Entry(3, 50, null, null), 50);
    log.flush();
    log.completeSync();

    StoredShard stored = StoredShard.readShards(log.crash(), new Metrics()).get(0);

    assertThat(stored.getTerm()).isEqualTo(3);
    assertThat(stored.getEntries()).isEmpty();
    assertThat(stored.getCommitIndex()).isEqualTo(LogPosition.ORIGIN.index());
  }
}
