package io.leglock.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.EntryBuffer;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.consensus.log.StoredShard;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.storage.log.MemoryLog;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first remaining segment starts with the entries that directly follow a snapshot's index. */
class SnapshotReplayTest {
  private static final List<Integer> NODES = List.of(0, 1, 2);
  private static final SnapshotImage IMAGE =
      new SnapshotImage(
          new LogPosition(2, 10),
          Membership.createInitial(NODES),
          new Encoder().writeInt(0).toByteArray());

  private final MemoryLog log = new MemoryLog();
  private final ShardLog shardLog = new ShardLog(log, 0);
  private final EntryBuffer entries = new EntryBuffer(LogPosition.ORIGIN);
  private long segment;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replayDropsTheEntriesThatAnInstalledSnapshotDiscarded(int entryTerm) {
    writeEntriesAcrossSegments(entryTerm);
    SimulatedCluster cluster = new SimulatedCluster(1, 3, 3, 1);
    CheckedMachine machine = new CheckedMachine(cluster, 0, new int[1]);
    Applier applier = new Applier(machine, entries, shardLog, new StoredShard(), NODES);
    cluster.runUntil("the install", () -> applier.tryInstallSnapshot(IMAGE, 1));

    assertThat(replayLastSegment()).isEmpty();
  }

  @Test
  void replayDropsEntriesOfATermBeforeTheSnapshots() {
    writeEntriesAcrossSegments(1);
    shardLog.writeSnapshot(IMAGE);

    assertThat(replayLastSegment()).isEmpty();
  }

  @Test
  void replayKeepsTheEntriesThatFollowACheckpoint() {
    writeEntriesAcrossSegments(2);
    shardLog.writeSnapshot(IMAGE);

    assertThat(replayLastSegment()).extracting(Entry::index).containsExactly(11L, 12L);
  }

  private void writeEntriesAcrossSegments(int term) {
    for (long index = 2; index <= IMAGE.position().index() + 2; index++) {
      Entry entry = new Entry(term, index, null, null);
      entries.append(entry);
      shardLog.writeEntry(entry, LogPosition.ORIGIN.index());
      if (index == IMAGE.position().index()) {
        segment = log.startSegment();
      }
    }
  }

  private List<Entry> replayLastSegment() {
    log.deleteSegmentsBefore(segment);
    log.completeSync();
    StoredShard stored = StoredShard.readShards(log.crash(), new Metrics()).get(0);
    assertThat(stored.getBase()).isEqualTo(IMAGE.position());
    assertThat(stored.isLogLost(/* hasJoined= */ true)).isFalse();
    return stored.getEntries();
  }
}
