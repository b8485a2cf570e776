package io.leglock.consensus.raft;

import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.harness.load.GroupSampler;
import io.leglock.harness.scenario.ScenarioReader;
import io.leglock.harness.scenario.Workload;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/**
 * Writes the archive of C0 and the logs of every node after many groups of the reference workload.
 * A log is labelled with its node, so only the archive can be copied to the others.
 *
 * <p>Arguments: the cluster directory, the counts of outcomes, nodes, lanes, shards and venues, and
 * any number of trade dates, which get equal consecutive shares of the outcomes.
 */
public final class Preload {
  private static final int TERM = 1;
  private static final int THREAD_COUNT = 3;
  private static final int BATCH_GROUP_COUNT = 250;
  private static final double ABORT_RATIO = Double.parseDouble(System.getProperty("abortRatio"));
  private static final long MID_TICKS = 10_000;

  /** A leg above this quantity trades at two prices. */
  private static final long LEVEL_QUANTITY = 100;

  /** The decision times are those of this rate, and end at the start of the preload. */
  private static final int GROUPS_PER_MS = 150;

  /** Each shard has this many groups of the last account, at equal distances. */
  private static final int RARE_GROUP_COUNT = 17;

  private static final int FIRST_VENUE = Integer.getInteger("firstVenue", 0);

  private final Workload workload = ScenarioReader.readFile(Path.of("scenarios/peak.yaml"), Map.of()).workload();
  private final long endMs = System.currentTimeMillis();
  private final int shardCount;
  private final int venueCount;
  private final long shardGroupCount;
  private final List<LocalDate> tradeDates;

  private Preload(long outcomeCount, int shardCount, int venueCount, List<LocalDate> tradeDates) {
    this.shardCount = shardCount;
    this.venueCount = venueCount;
    this.tradeDates = tradeDates;
    shardGroupCount = outcomeCount / shardCount;
  }

  public static void main(String[] arguments) throws Exception {
    Path root = Path.of(arguments[0]);
    int nodeCount = Integer.parseInt(arguments[2]);
    int laneCount = Integer.parseInt(arguments[3]);
    int shardCount = Integer.parseInt(arguments[4]);
    Preload preload =
        new Preload(
            Long.parseLong(arguments[1]),
            shardCount,
            Integer.parseInt(arguments[5]),
            List.of(arguments).stream().skip(6).map(LocalDate::parse).toList());
    FileLabel clusterLabel = FileLabel.ofCluster(new ClusterDirectory(root).readConfig().clusterId());
    List<Future<byte[]>> snapshots = new ArrayList<>();
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (ArchiveStore store = ArchiveStore.open(root.resolve("data/C0/archive"), clusterLabel, new DiskFaults())) {
      for (int shard : IntStream.range(0, shardCount).toArray()) {
        ShardArchive archive = store.openArchive(shard);
        snapshots.add(threads.submit(() -> preload.fillArchive(archive, shard)));
      }
      for (Future<byte[]> snapshot : snapshots) {
        snapshot.get();
      }
    } finally {
      threads.shutdown();
    }
    Membership membership = Membership.createInitial(IntStream.range(0, nodeCount).boxed().toList());
    for (int node = 0; node < nodeCount; node++) {
      for (int lane = 0; lane < laneCount; lane++) {
        FileLabel label = clusterLabel.resolve("C" + node).resolve("log-" + lane);
        try (FileLog log = FileLog.open(root.resolve("data/C" + node + "/log-" + lane), label, () -> {}, new DiskFaults())) {
          for (int shard = lane; shard < shardCount; shard += laneCount) {
            ShardLog shardLog = new ShardLog(log, shard);
            shardLog.writeTerm(TERM, -1);
            shardLog.writeSnapshot(new SnapshotImage(new LogPosition(TERM, 100), membership, snapshots.get(shard).get()));
          }
          log.flush();
        }
      }
    }
  }

  /** Returns the shard's snapshot. */
  private byte[] fillArchive(ShardArchive archive, int shard) throws InterruptedException {
    ShardState state = new ShardState(archive, 1_024, new Metrics());
    SplittableRandom random = new SplittableRandom(-1L - shard);
    GroupSampler sampler = new GroupSampler(workload, FIRST_VENUE < venueCount ? venueCount - FIRST_VENUE : venueCount, random);
    for (long sequence = 0; sequence < shardGroupCount; ) {
      List<Command> commands = new ArrayList<>();
      for (long end = Math.min(shardGroupCount, sequence + BATCH_GROUP_COUNT); sequence < end; sequence++) {
        Group group = drawGroup(sampler, random, shard, sequence);
        Submitter submitter = new Submitter("admin", random.nextInt(Submitter.MAX_CALL_ID));
        commands.add(new Command.Begin(Encoded.of(group), Encoded.of(submitter)));
        if (random.nextDouble() < ABORT_RATIO) {
          commands.add(new Command.DecideAbort(sequence, AbortReason.of(AbortCode.NO_LIQUIDITY)));
        } else {
          commands.add(new Command.DecideCommit(sequence, Encoded.of(Outcome.ofCommit(drawFills(group, random)))));
          commands.add(new Command.RecordOutcome(sequence, null));
          commands.add(new Command.Settle(sequence));
        }
      }
      long timeMs = endMs - (shardGroupCount - sequence) * shardCount / GROUPS_PER_MS;
      state.applyEntry(new Encoder().write(new CommandBatch(TERM, timeMs, commands)).toByteArray());
      while (archive.isBacklogged()) {
        Thread.sleep(5);
      }
    }
    // The first flush records the sizes, and the second stores the index of the idle partitions.
    archive.flush();
    archive.flush();
    return state.encodeSnapshot();
  }

  private Group drawGroup(GroupSampler sampler, SplittableRandom random, int shard, long sequence) {
    Group group = sampler.drawGroup();
    LocalDate tradeDate = tradeDates.isEmpty() ? null : tradeDates.get((int) (sequence * tradeDates.size() / shardGroupCount));
    int rareAccount = workload.accountCount() - 1;
    long rareDistance = shardGroupCount / RARE_GROUP_COUNT + 1;
    int account = sequence % rareDistance == rareDistance / 2 ? rareAccount : Math.min(group.id().account(), rareAccount - 1);
    GroupId id;
    do {
      id = GroupId.ofUuid(account, new UUID(random.nextLong(), random.nextLong())).withTradeDate(tradeDate);
    } while (id.computeShard(shardCount) != shard);
    List<Leg> legs = new ArrayList<>();
    for (Leg leg : group.legs()) {
      legs.add(new Leg(FIRST_VENUE + leg.venue(), leg.symbol(), leg.side(), leg.quantity(), leg.limitTicks()));
    }
    return new Group(id, legs);
  }

  private static List<Fill> drawFills(Group group, SplittableRandom random) {
    List<Fill> fills = new ArrayList<>();
    for (int index = 0; index < group.legs().size(); index++) {
      Leg leg = group.legs().get(index);
      int direction = leg.side() == Side.BUY ? 1 : -1;
      long priceTicks = MID_TICKS + direction * random.nextLong(1, 4);
      fills.add(new Fill(index, Math.min(leg.quantity(), LEVEL_QUANTITY), priceTicks));
      if (leg.quantity() > LEVEL_QUANTITY) {
        fills.add(new Fill(index, leg.quantity() - LEVEL_QUANTITY, priceTicks + direction));
      }
    }
    return fills;
  }
}
