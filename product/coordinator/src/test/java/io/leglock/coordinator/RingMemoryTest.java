package io.leglock.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.leglock.protocol.cluster.Topology;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The shards of a node share one budget for the rows of their open groups. */
class RingMemoryTest {
  private static final int SHARD_COUNT = 4_096;

  @Test
  void leadersOfTheMostShardsFitInAThirdOfTheHeap() {
    ScriptedShard script = new ScriptedShard().electLeader();
    Topology small = script.lane.topology;
    Topology topology =
        new Topology(
            1,
            small.catalog(),
            1,
            List.of(),
            List.of(),
            Collections.nCopies(SHARD_COUNT, small.shards().get(0)));
    LaneContext lane =
        new LaneContext(
            script.lane.getSelf(),
            topology,
            script.lane.policy,
            new ShardSettings(50),
            script.lane.getNetwork(),
            script.log,
            script.lane.getRandom(),
            script.lane.getMetrics(),
            () -> 1);
    ShardArchive archive = ArchiveStore.createInMemory().openArchive(0);

    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    new ShardReplica(0, lane, script, archive, notice -> {}).lifecycle.onLeadershipAcquired(1);
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan((1L << 30) / SHARD_COUNT);
  }
}
