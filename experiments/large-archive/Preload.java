package io.leglock.consensus.raft;

import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Writes the archive of C0 and the logs of C0 to C2 after many aborted groups, with one shard per
 * lane. A log is labelled with its node, so only the archive can be copied to the others.
 * Arguments: the cluster directory, the shard count and the outcome count.
 */
public final class Preload {
  private static final int TERM = 1;
  private static final int BATCH_GROUP_COUNT = 1_000;

  /** Eight times the peak rate. The small index merges keep up, and the large ones are left due. */
  private static final int GROUPS_PER_SECOND = 1_200_000;

  private static final List<Leg> LEGS = List.of(new Leg(0, 0, Side.BUY, 1, 1), new Leg(1, 0, Side.BUY, 1, 1));

  private Preload() {}

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    Path dataDirectory = root.resolve("data");
    FileLabel clusterLabel = FileLabel.ofCluster(new ClusterDirectory(root).readConfig().clusterId());
    int shardCount = Integer.parseInt(arguments[1]);
    long outcomeCount = Long.parseLong(arguments[2]);
    ExecutorService threads = Executors.newFixedThreadPool(shardCount);
    try (ArchiveStore store = ArchiveStore.open(dataDirectory.resolve("C0/archive"), clusterLabel, new DiskFaults())) {
      List<Callable<Void>> tasks = new ArrayList<>();
      for (int index = 0; index < shardCount; index++) {
        int shard = index;
        ShardArchive archive = store.openArchive(shard);
        tasks.add(() -> {
          byte[] snapshot = fillArchive(archive, shard, shardCount, outcomeCount / shardCount);
          String logName = "log-" + shard;
          for (String node : List.of("C0", "C1", "C2")) {
            FileLabel label = clusterLabel.resolve(node).resolve(logName);
            writeLog(dataDirectory.resolve(node).resolve(logName), label, shard, snapshot);
          }
          return null;
        });
      }
      for (Future<Void> result : threads.invokeAll(tasks)) {
        result.get();
      }
    } finally {
      threads.shutdown();
    }
  }

  private static byte[] fillArchive(ShardArchive archive, int shard, int shardCount, long groupCount) throws InterruptedException {
    ShardState state = new ShardState(archive, 4, new Metrics());
    SplittableRandom random = new SplittableRandom(-1L - shard);
    long startMs = System.currentTimeMillis();
    for (long sequence = 0; sequence < groupCount; ) {
      List<Command> commands = new ArrayList<>();
      for (int index = 0; index < BATCH_GROUP_COUNT; index++) {
        commands.add(new Command.Begin(Encoded.of(new Group(drawId(random, shard, shardCount), LEGS)), Encoded.of(Submitter.UNKNOWN)));
        commands.add(new Command.DecideAbort(sequence++, AbortReason.of(AbortCode.NO_LIQUIDITY)));
      }
      CommandBatch batch = new CommandBatch(TERM, System.currentTimeMillis(), commands);
      state.applyEntry(new Encoder().write(batch).toByteArray());
      long dueMs = startMs + 1_000 * sequence * shardCount / GROUPS_PER_SECOND;
      while (archive.isBacklogged() || System.currentTimeMillis() < dueMs) {
        Thread.sleep(5);
      }
    }
    return state.encodeSnapshot();
  }

  private static GroupId drawId(SplittableRandom random, int shard, int shardCount) {
    GroupId id;
    do {
      id = new GroupId(random.nextInt(100), new UUID(random.nextLong(), random.nextLong()).toString());
    } while (id.computeShard(shardCount) != shard);
    return id;
  }

  private static void writeLog(Path path, FileLabel label, int shard, byte[] snapshot) throws IOException {
    try (FileLog log = FileLog.open(path, label, () -> {}, new DiskFaults())) {
      ShardLog shardLog = new ShardLog(log, shard);
      shardLog.writeTerm(TERM, -1);
      shardLog.writeSnapshot(new SnapshotImage(new LogPosition(TERM, 100), Membership.createInitial(List.of(0, 1, 2)), snapshot));
      log.flush();
    }
  }
}
