import io.leglock.harness.audit.HistoryRecorder;
import io.leglock.operations.ClusterSpec;
import io.leglock.operations.Provisioner;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes the ledgers and histories of a synthetic run at 150,000 groups/s in which every group
 * commits, to time the checker without a cluster. The arguments are a new directory and a group
 * count. journal/checker.md has the commands.
 */
public final class GenerateRun {
  private static final int VENUE_COUNT = 40;
  private static final int SHARD_COUNT = 6;
  private static final int CLIENT_COUNT = 4;
  private static final int BATCH_SIZE = 50_000;
  private static final int SEGMENT_BYTES = 32 << 20;

  private record Trade(long index, long sentMicros, Group group, List<Fill> fills, List<Integer> venues) {}

  private static final class VenueLedger {
    private final int venue;
    private final FileLog log;
    private final LedgerWriter writer;
    private long nowMicros;

    VenueLedger(int venue, Path root, String clusterId) throws IOException {
      this.venue = venue;
      Path directory = root.resolve("data/V%02d/ledger".formatted(venue));
      FileLabel label = new StoredLedger(directory, clusterId, venue).getLabel();
      log = FileLog.open(directory, label, () -> {}, new DiskFaults());
      writer = new LedgerWriter(venue, log, () -> nowMicros, () -> nowMicros);
      writer.appendCheckpoint(() -> {});
      writer.flush();
    }

    void writeTrades(List<Trade> trades) {
      trades.stream().filter(trade -> trade.venues.contains(venue)).forEach(this::writeTrade);
      if (writer.isSegmentFull(SEGMENT_BYTES)) {
        writer.startSegment(() -> {});
      }
      writer.flush();
    }

    void awaitSync() throws InterruptedException {
      while (log.getDurablePosition() < log.getAppendedPosition()) {
        Thread.sleep(1);
      }
    }

    private void writeTrade(Trade trade) {
      int shard = trade.group.id().computeShard(SHARD_COUNT);
      List<Fill> fills = new ArrayList<>(trade.fills);
      fills.removeIf(fill -> trade.group.legs().get(fill.legIndex()).venue() != venue);
      LockTerms terms = new LockTerms(trade.group.toVenueOrder(venue), fills, trade.venues);
      // The writer skips a clock entry unless its argument has advanced by 50 microseconds.
      nowMicros = trade.sentMicros + 5_000;
      writer.recordTime(trade.index * 200_000);
      writer.appendTerms(EntryType.RESERVED, shard, trade.index, terms);
      nowMicros += 17_000;
      writer.recordTime(trade.index * 200_000 + 100_000);
      writer.appendKey(EntryType.EXECUTED, shard, trade.index);
    }
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path root = Path.of(arguments[0]);
    long groupCount = Long.parseLong(arguments[1]);
    Path historyDirectory = Files.createDirectories(root.resolve("history"));
    ClusterSpec spec = new ClusterSpec().setVenueCount(VENUE_COUNT).setShardCount(SHARD_COUNT);
    ClusterDirectory directory = new ClusterDirectory(root);
    Provisioner.provisionLocal(directory, spec);
    String clusterId = directory.readConfig().clusterId();
    List<VenueLedger> ledgers = new ArrayList<>();
    for (int venue = 0; venue < VENUE_COUNT; venue++) {
      ledgers.add(new VenueLedger(venue, root, clusterId));
    }
    List<HistoryRecorder> histories = new ArrayList<>();
    for (int client = 0; client < CLIENT_COUNT; client++) {
      Path file = historyDirectory.resolve(client + ".history");
      histories.add(new HistoryRecorder(file, client, SHARD_COUNT));
    }
    for (long first = 0; first < groupCount; first += BATCH_SIZE) {
      LongStream indexes = LongStream.range(first, Math.min(groupCount, first + BATCH_SIZE));
      List<Trade> trades = indexes.parallel().mapToObj(GenerateRun::createTrade).toList();
      for (VenueLedger ledger : ledgers) {
        ledger.awaitSync();
      }
      ledgers.parallelStream().forEach(ledger -> ledger.writeTrades(trades));
      IntStream.range(0, CLIENT_COUNT)
          .parallel()
          .forEach(client -> writeHistory(trades, client, histories.get(client)));
    }
    for (VenueLedger ledger : ledgers) {
      ledger.awaitSync();
      ledger.log.close();
    }
    for (HistoryRecorder history : histories) {
      history.close();
    }
  }

  private static void writeHistory(List<Trade> trades, int client, HistoryRecorder history) {
    for (int index = client; index < trades.size(); index += CLIENT_COUNT) {
      Trade trade = trades.get(index);
      long sentMicros = trade.sentMicros;
      long endMicros = sentMicros + 23_000 + Math.floorMod(trade.group.id().computeHash(), 40_000);
      Outcome outcome = Outcome.ofCommit(trade.fills);
      history.recordSubmit(false, trade.group, -1, sentMicros, sentMicros, endMicros, outcome, null, false);
    }
  }

  private static Trade createTrade(long index) {
    SplittableRandom random = new SplittableRandom(index).split();
    List<Leg> legs = new ArrayList<>();
    List<Fill> fills = new ArrayList<>();
    for (int legCount = random.nextInt(2, 7); legs.size() < legCount; ) {
      int venue = random.nextDouble() < 0.6 ? 0 : random.nextInt(1, VENUE_COUNT);
      long quantity = (long) Math.min(1_000, 10 / Math.pow(1 - random.nextDouble(), 1 / 1.5));
      fills.add(new Fill(legs.size(), quantity, random.nextInt(9_995, 10_006)));
      legs.add(new Leg(venue, drawSkewedIndex(random, 1_000), Side.BUY, quantity, 10_025));
    }
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    Group group = new Group(new GroupId(drawSkewedIndex(random, 3_000), id), legs);
    long sentMicros = 1_800_000_000_000_000L + index * 1_000_000 / 150_000;
    return new Trade(index, sentMicros, group, fills, group.listVenues());
  }

  private static int drawSkewedIndex(SplittableRandom random, int count) {
    return (int) Math.pow(count + 1, random.nextDouble()) - 1;
  }
}
