import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.participant.ledger.StoredLedger;
import io.leglock.protocol.feed.FeedFilter;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.runtime.config.ClusterConfig;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.FeedScan;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.FileLog;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives the venues of a preloaded cluster the ledgers that trading would have left: a RESERVED and an
 * EXECUTED entry for each committed group. A replay writes only one entry, which halves an export.
 * Argument: the cluster directory.
 */
public final class WriteLedgers {
  private static final long SEGMENT_BYTES = 16 << 20;
  private static final int OPEN_LOCK_COUNT = 256;

  private final List<FileLog> logs = new ArrayList<>();
  private final List<LedgerWriter> writers = new ArrayList<>();
  private final long[] watermarkByShard;
  private long nowMicros = System.currentTimeMillis() * 1_000 - 3_600_000_000L;

  private WriteLedgers(int shardCount) {
    watermarkByShard = new long[shardCount];
  }

  public static void main(String[] arguments) throws Exception {
    Path data = Path.of(arguments[0], "data");
    ClusterConfig config = new ClusterDirectory(Path.of(arguments[0])).readConfig();
    WriteLedgers ledgers = new WriteLedgers(config.shards().size());
    for (int venue = 0; venue < config.venues().size(); venue++) {
      Path directory = data.resolve(config.venues().get(venue).name()).resolve("ledger");
      ledgers.openLedger(new StoredLedger(directory, config.clusterId(), venue));
    }
    try (ArchiveStore store = ArchiveStore.open(data.resolve("C0/archive"), FileLabel.ofCluster(config.clusterId()), new DiskFaults())) {
      ledgers.copyOutcomes(IntStream.range(0, config.shards().size()).mapToObj(store::openArchive).toList());
    }
    for (int venue = 0; venue < config.venues().size(); venue++) {
      LedgerWriter writer = ledgers.writers.get(venue);
      ledgers.appendWatermarks(writer);
      writer.flush();
      ledgers.logs.get(venue).close();
    }
  }

  private void openLedger(StoredLedger ledger) throws Exception {
    FileLog log = FileLog.open(ledger.directory(), ledger.getLabel(), () -> {}, new DiskFaults());
    LedgerWriter writer = new LedgerWriter(ledger.venue(), log, () -> nowMicros, () -> nowMicros);
    writer.appendCheckpoint(() -> appendWatermarks(writer));
    logs.add(log);
    writers.add(writer);
  }

  private void copyOutcomes(List<ShardArchive> archives) throws InterruptedException {
    FeedScan.Start[] starts = archives.stream().map(archive -> new FeedScan.Start(0)).toArray(FeedScan.Start[]::new);
    for (boolean hasMore = true; hasMore; ) {
      hasMore = false;
      for (int shard = 0; shard < starts.length; shard++) {
        ShardArchive archive = archives.get(shard);
        FeedScan.Page page = new FeedScan(archive, FeedFilter.ALL, starts[shard], archive.getSize()).readPage(0);
        starts[shard] = page.next();
        hasMore |= page.next().position() < archive.getSize();
        List<FinalGroup> groups = page.entries().decodeGroups();
        for (int start = 0; start < groups.size(); start += OPEN_LOCK_COUNT) {
          appendGroups(shard, groups.subList(start, Math.min(groups.size(), start + OPEN_LOCK_COUNT)));
        }
      }
      flushLedgers();
    }
  }

  private void appendGroups(int shard, List<FinalGroup> groups) {
    for (EntryType type : List.of(EntryType.RESERVED, EntryType.EXECUTED)) {
      for (FinalGroup group : groups) {
        nowMicros += 3;
        watermarkByShard[shard] = Math.max(watermarkByShard[shard], group.sequence() + 1);
        List<Integer> venues = group.outcome().isCommitted() ? group.group().listVenues() : List.of();
        for (int venue : venues) {
          LedgerWriter writer = writers.get(venue);
          writer.recordTime(nowMicros * 1_000);
          if (type == EntryType.RESERVED) {
            Execution execution = Execution.of(shard, group, venue);
            writer.appendTerms(type, shard, group.sequence(), new LockTerms(execution.order(), execution.fills(), venues));
          } else {
            writer.appendKey(type, shard, group.sequence());
          }
        }
      }
    }
  }

  private void flushLedgers() throws InterruptedException {
    for (LedgerWriter writer : writers) {
      if (writer.isSegmentFull(SEGMENT_BYTES)) {
        writer.startSegment(() -> appendWatermarks(writer));
      }
      writer.flush();
      while (!writer.hasSpaceForNewLocks()) {
        Thread.sleep(1);
        writer.flush();
      }
    }
  }

  private void appendWatermarks(LedgerWriter writer) {
    for (int shard = 0; shard < watermarkByShard.length; shard++) {
      writer.appendWatermark(shard, new HistoryMark(HistoryMark.NO_HISTORY_ID, watermarkByShard[shard]), WatermarkExceptions.NONE);
    }
  }
}
