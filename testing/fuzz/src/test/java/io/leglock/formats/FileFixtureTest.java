package io.leglock.formats;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.format.ByteWriter;
import io.leglock.checker.format.HistoryWriter;
import io.leglock.checker.format.RecordCodec;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.VenueEvent;
import io.leglock.consensus.log.Entry;
import io.leglock.consensus.log.LogPosition;
import io.leglock.consensus.log.LogSummary;
import io.leglock.consensus.log.Membership;
import io.leglock.consensus.log.ShardLog;
import io.leglock.consensus.log.SnapshotImage;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CommandBatch;
import io.leglock.coordinator.state.ShardState;
import io.leglock.participant.ledger.EntryType;
import io.leglock.participant.ledger.LedgerGap;
import io.leglock.participant.ledger.LedgerLineage;
import io.leglock.participant.ledger.LedgerReader;
import io.leglock.participant.ledger.LedgerWriter;
import io.leglock.participant.ledger.LockTerms;
import io.leglock.protocol.cluster.ShardStop;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.group.Verdict;
import io.leglock.protocol.message.session.HistoryMark;
import io.leglock.protocol.message.session.ShardProgress;
import io.leglock.protocol.message.session.WatermarkExceptions;
import io.leglock.protocol.metrics.Metrics;
import io.leglock.protocol.paxos.Acceptor;
import io.leglock.protocol.paxos.Ballot;
import io.leglock.storage.archive.ArchiveStore;
import io.leglock.storage.archive.ShardArchive;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.FileLabel;
import io.leglock.storage.log.LogReader;
import io.leglock.storage.log.MemoryLog;
import io.leglock.storage.memory.MemoryDisk;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Fixes the bytes of the disk formats whose writers are public. */
class FileFixtureTest {
  private static final LocalDate TRADE_DATE = LocalDate.of(2027, 1, 8);
  private static final long TIME_MS = 1_800_000_000_000L;
  private static final String UUID_TEXT = "123e4567-e89b-42d3-a456-426614174000";
  private static final List<Leg> LEGS =
      List.of(new Leg(3, 11, Side.BUY, 10, 10_025), new Leg(3, 12, Side.SELL_SHORT, 20, 9_975));
  private static final List<Fill> FILLS =
      List.of(new Fill(0, 10, 10_001), new Fill(1, 5, 9_999), new Fill(1, 15, 9_998));
  private static final Ballot BALLOT = new Ballot(2, 3, 77);

  @TempDir Path directory;
  private final MemoryLog log = new MemoryLog();

  @Test
  void writesALogSegment() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    MemoryLog diskLog = new MemoryLog(disk, "log", new DiskFaults());
    diskLog.startSegment();
    for (String text : List.of("first frame", "second frame")) {
      diskLog.append(out -> out.writeString(text));
      diskLog.flush();
      diskLog.completeSync();
    }
    diskLog.startSegment();
    diskLog.completeSync();

    byte[] bytes = Files.readAllBytes(disk.getRoot().resolve("log").resolve("000000000001.log"));
    // The preallocated zeros that follow are not part of the format.
    Fixtures.assertBytes("log-segment", Arrays.copyOf(bytes, 128));
  }

  @Test
  void appendsToALogSegmentOfVersionTwo() throws IOException {
    MemoryDisk disk = new MemoryDisk();
    Path logDirectory = Files.createDirectory(disk.getRoot().resolve("log"));
    // The prefix ends before the end frame.
    byte[] openSegment = Arrays.copyOf(Fixtures.readBytes("log-segment-v2"), 79);
    Files.write(logDirectory.resolve("000000000001.log"), openSegment);
    MemoryLog diskLog = new MemoryLog(disk, "log", new DiskFaults());
    diskLog.append(out -> out.writeString("third frame"));
    diskLog.flush();
    diskLog.completeSync();

    List<String> records = new ArrayList<>();
    new LogReader(logDirectory, FileLabel.NO_CLUSTER)
        .readRecords(record -> records.add(record.readString()));
    assertThat(records).containsExactly("first frame", "second frame", "third frame");
  }

  @Test
  void writesEveryRaftRecord() throws IOException {
    Membership membership = new Membership(4, List.of(0, 1, 2), List.of(3));
    LogPosition position = new LogPosition(5, 300);
    ShardLog shardLog = new ShardLog(log, 9);
    shardLog.writeTerm(5, 2);
    shardLog.writeEntry(new Entry(5, 300, new byte[] {1, 2}, null), 299);
    shardLog.writeCommit(300);
    shardLog.writeSnapshot(new SnapshotImage(position, membership, new byte[] {3, 4}));
    shardLog.writeTombstone(new LogSummary(6, position, membership, membership));
    shardLog.writeReset();
    shardLog.writeLogLost(true);

    Fixtures.assertBytes("raft-records", syncRecords());
  }

  @Test
  void writesEveryLedgerEntry() throws IOException {
    VenueOrder order =
        new VenueOrder(
            new GroupId(7, "basket-1"),
            List.of(new IndexedLeg(0, LEGS.get(0)), new IndexedLeg(1, LEGS.get(1))));
    LockTerms terms = new LockTerms(order, FILLS, List.of(3, 40));
    LedgerWriter writer = new LedgerWriter(3, log, () -> TIME_MS * 1000, () -> TIME_MS * 1000 - 5);
    writer.setLineage(LedgerLineage.LEGACY.addWriter(0x1234_5678_9abcL, 2, 300));
    for (EntryType type : EntryType.values()) {
      Runnable appender =
          switch (type) {
            case CHECKPOINT -> () -> writer.appendCheckpoint(() -> {});
            case CLOCK -> () -> writer.recordTime(0);
            case RESERVED, RESTORED_EXECUTION, OPEN_LOCK, OPEN_LOCK_IN_DOUBT ->
                () -> writer.appendTerms(type, 9, 300, terms);
            case REJECTED ->
                () -> writer.appendTerms(type, 9, 301, new LockTerms(order, List.of(), List.of(3)));
            case IN_DOUBT, EXECUTED, RELEASED, EXPIRED, TOMBSTONE, ABORT_INTENT ->
                () -> writer.appendKey(type, 9, 300);
            case ACCEPTOR ->
                () ->
                    writer.appendAcceptor(
                        9, 300, Acceptor.INITIAL.joinBallot(BALLOT, Verdict.ABORT));
            case WATERMARK ->
                () ->
                    writer.appendWatermark(
                        9,
                        new HistoryMark(77, 256),
                        new WatermarkExceptions(List.of(250L), List.of(240L, 243L)),
                        List.of(
                            new LedgerGap(
                                5, 200, List.of(3L), 11, 20, 190, List.of(7), List.of(8))));
            case VERDICT_WORD -> () -> writer.appendVerdictWord(9, 256, 0b1001);
          };
      appender.run();
    }
    writer.flush();

    Fixtures.assertBytes("ledger", syncRecords());
  }

  @Test
  void writesTheSubstituteWitnessOfALock() {
    VenueOrder order = new VenueOrder(new GroupId(7, "a"), List.of(new IndexedLeg(0, LEGS.get(0))));
    LockTerms terms = new LockTerms(order, List.of(), List.of(3), /* witness= */ 1);
    LedgerWriter writer = new LedgerWriter(3, log, () -> 0, () -> 0);

    byte[] bytes = writer.encodeTerms(terms);

    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo("0700016181060301000b0aa94e");
    assertThat(writer.decodeTerms(bytes)).isEqualTo(terms);
  }

  @Test
  void readsACheckpointOfLedgerVersionThree() {
    LedgerReader reader = new LedgerReader(event -> {});
    reader.readRecord(new Decoder(HexFormat.of().parseHex("00030301079b01820401fa0102f001034d")));
    assertThat(reader.getDroppedEpochDays()).containsExactly(7);
    assertThat(reader.listMarks(9)).containsExactly(new HistoryMark(77, 256));
  }

  @Test
  void readsAWatermarkOfLedgerVersionTwo() {
    LedgerReader reader = new LedgerReader(event -> {});
    reader.readRecord(new Decoder(HexFormat.of().parseHex("0002039b01820401fa01")));
    assertThat(reader.listMarks(9))
        .containsExactly(new HistoryMark(HistoryMark.NO_HISTORY_ID, 256));
  }

  @Test
  void writesAndRestoresAShardSnapshot() throws IOException {
    ShardArchive archive = ArchiveStore.createInMemory().openArchive(0);
    ShardState state = new ShardState(archive, 4, new Metrics());
    Encoded<Outcome> outcome = Encoded.of(Outcome.ofCommit(FILLS));
    int epochDay = TradeDates.toEpochDay(TRADE_DATE);
    List<Command> commands =
        List.of(
            new Command.StartTerm(List.of(new ShardProgress(8, 6))),
            createBegin("committed"),
            createBegin("decided"),
            createBegin("begun"),
            new Command.DecideCommit(0, outcome),
            new Command.RecordOutcome(0, null),
            new Command.DecideCommit(1, outcome),
            new Command.JoinBallot(1, BALLOT, null),
            new Command.SetHalted(7, true, 1),
            new Command.RecordHaltChange(7, true, "risk"),
            new Command.ChangeTradeDate(
                new TradeDateChange(epochDay, TradeDateStatus.State.CLOSED, 0)),
            new Command.SetStop(new ShardStop(ShardStop.Cause.DATA_LOST, "detail")));
    state.applyEntry(new Encoder().write(new CommandBatch(5, TIME_MS, commands)).toByteArray());
    ShardState restored = new ShardState(archive, 4, new Metrics());
    restored.restoreSnapshot(state.encodeSnapshot());

    Fixtures.assertBytes("shard-snapshot", state.encodeSnapshot());
    Fixtures.assertBytes("shard-snapshot", restored.encodeSnapshot());
    for (String fileName :
        List.of(
            "shard-snapshot-3.txt",
            "shard-snapshot-4.txt",
            "shard-snapshot-5.txt",
            "shard-snapshot-6.txt")) {
      restored.restoreSnapshot(HexFormat.of().parseHex(Fixtures.readText(fileName).strip()));
      Fixtures.assertBytes("shard-snapshot", restored.encodeSnapshot());
    }
  }

  /** The hash selects an ID's shard and its index key. */
  @Test
  void hashesGroupIds() throws IOException {
    Encoder out = new Encoder();
    for (GroupId id : List.of(new GroupId(7, "basket-1"), new GroupId(7, UUID_TEXT))) {
      out.writeFixedLong(id.computeHash())
          .writeFixedLong(id.withTradeDate(TRADE_DATE).computeHash());
    }

    Fixtures.assertBytes("group-id-hashes", out.toByteArray());
  }

  @Test
  void writesTheCheckersRecords() throws IOException {
    GroupKey key = GroupKey.of("desk/basis", "basket-1").withTradeDate(TRADE_DATE);
    List<OrderLeg> legs =
        List.of(
            new OrderLeg(
                0,
                3,
                "S0011",
                OrderLeg.Side.BUY,
                BigDecimal.TEN,
                new BigDecimal("100.25"),
                null,
                BigDecimal.ONE),
            new OrderLeg(
                1,
                3,
                "ESH7",
                OrderLeg.Side.SELL_SHORT,
                new BigDecimal("0.5"),
                new BigDecimal("-1.125"),
                null,
                BigDecimal.TEN));
    List<LegFill> fills =
        List.of(
            new LegFill(0, 10, 10_001),
            new LegFill(1, new BigDecimal("0.5"), new BigDecimal("-1.125")));
    Path file = directory.resolve("client.history");
    try (HistoryWriter writer = new HistoryWriter(file)) {
      writer.writeRequest(
          new Request(
              key,
              Request.Kind.SUBMIT,
              1,
              2,
              9,
              legs,
              100,
              110,
              130,
              Request.Result.COMMITTED,
              "",
              fills));
    }
    ByteWriter events = new ByteWriter();
    RecordCodec.writeEvents(
        List.of(
            new VenueEvent(
                new GroupKey(7, UUID_TEXT),
                VenueEvent.Type.EXECUTED,
                3,
                9,
                300,
                legs,
                fills,
                120,
                1,
                VenueEvent.CLUSTER_TTL)),
        events);

    Fixtures.assertBytes("checker-history", Files.readAllBytes(file));
    Fixtures.assertBytes("checker-events", Arrays.copyOf(events.getBytes(), events.getLength()));
  }

  private static Command createBegin(String idText) {
    Group group = new Group(new GroupId(7, idText).withTradeDate(TRADE_DATE), LEGS, null);
    return new Command.Begin(Encoded.of(group), Encoded.of(new Submitter("desk", 4)));
  }

  /** Returns the records of {@link #log}, each with a length prefix. */
  private byte[] syncRecords() {
    Encoder out = new Encoder();
    log.setDurableRecordListener(record -> out.writeBytes(record.readRemainingBytes()));
    log.flush();
    log.completeSync();
    return out.toByteArray();
  }
}
