package io.leglock.participant.ledger;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.commit.Execution;
import io.leglock.protocol.message.session.ReplayPage;
import io.leglock.protocol.message.session.ReplayRequest;
import io.leglock.storage.disk.DiskFaults;
import io.leglock.storage.disk.LockedDirectory;
import io.leglock.storage.log.CorruptLogException;
import io.leglock.storage.log.RetainedLog;
import io.leglock.storage.log.SegmentRewriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds a damaged segment that its ledger has ended, while the venue runs. The new segment has
 * the records before the damage, and then the shards' executions that the ledger lacks.
 */
public final class SegmentRepair {
  /** The shards' side of a repair. */
  public interface PageSource {
    /**
     * Blocks until the ledger's watermark of the shard is durably at least {@code minWatermark},
     * and has no {@link LedgerGap}.
     */
    ReplayPage fetchPage(ReplayRequest request, long minWatermark) throws IOException;
  }

  private record GroupKey(int shard, long sequence) {}

  private final StoredLedger ledger;
  private final RetainedLog log;
  private final long segment;

  /** For each shard, the sequence numbers of which the damaged part can have had events. */
  private final long[] startSequences;

  private final long[] endSequences;
  private final Map<GroupKey, LedgerEvent> unfinishedLocks = new LinkedHashMap<>();

  /**
   * For each shard, one bit for each group of that range that needs no more events. The words are
   * sparse, because a range can contain a skip of 2^40 sequence numbers.
   */
  private final Long2LongHashMap[] storedWords;

  public SegmentRepair(StoredLedger ledger, long segment, int shardCount) throws IOException {
    this.ledger = ledger;
    this.log = ledger.openLog();
    this.segment = segment;
    startSequences = new long[shardCount];
    endSequences = new long[shardCount];
    storedWords = new Long2LongHashMap[shardCount];
    Arrays.setAll(storedWords, unused -> new Long2LongHashMap(0));
  }

  public boolean isDamaged() {
    return isUnreadable(segment) || !readRecords(segment, record -> {});
  }

  /**
   * Returns false if the segment is intact, deleted, not yet followed by a checkpoint, or behind
   * another damaged segment.
   */
  @SuppressWarnings("try") // The lock keeps a drop out.
  public boolean tryRepairSegment(PageSource source, long hostMicros) throws IOException {
    if (!isDamaged()) {
      return false;
    }
    try (LockedDirectory lock = LockedDirectory.open(log.getDropDirectory(), new DiskFaults())) {
      List<Long> segments = ledger.listSegments();
      if (!segments.containsAll(List.of(segment, segment + 1))) {
        return false;
      }
      // A read error may not recur, whereas the reads below must agree on the stored records.
      for (long ended : segments.subList(0, segments.size() - 1)) {
        if (isUnreadable(ended)) {
          log.replaceUnreadableSegment(ended);
        }
      }
      SegmentRewriter rewriter = log.createRewriter(segment);
      LedgerLineage lineage = LineageReader.readExpectedLineage(log, segment);
      if (lineage == null || readRecords(segment, record -> {}) || !tryFindLostRange(rewriter)) {
        return false;
      }
      // A page shows that the shard's watermark has passed the lost range.
      for (int shard = 0; shard < startSequences.length; shard++) {
        fetchPage(source, shard, hostMicros, ReplayRequest.FIRST_PAGE);
      }
      markStoredGroups();
      appendLostEvents(source, rewriter, lineage, hostMicros);
      log.replaceDamagedSegment(segment, rewriter);
      return true;
    }
  }

  private boolean tryFindLostRange(SegmentRewriter rewriter) throws IOException {
    LedgerReader reader = ledger.createReader(this::trackLock);
    List<Long> segments = ledger.listSegments();
    int index = segments.indexOf(segment);
    for (long earlier : segments.subList(0, index)) {
      if (!readRecords(earlier, reader::readRecord)) {
        return false;
      }
    }
    readRecords(
        segment,
        record -> {
          byte[] bytes = record.readRemainingBytes();
          rewriter.addRecord(bytes);
          reader.readRecord(new Decoder(bytes));
        });
    Arrays.setAll(startSequences, reader::getLowestUnfinishedSequence);

    // A segment restates the highest sequence numbers no later than its first watermarks. Those are
    // in its first record, or in its last after a drop. A damaged or rebuilt segment can lack them.
    LedgerReader laterReader = ledger.createReader(event -> {});
    for (int later = index + 1; later < segments.size() && !hasWatermarks(laterReader); later++) {
      readRecords(
          segments.get(later),
          record -> {
            if (!hasWatermarks(laterReader)) {
              laterReader.readRecord(record);
            }
          });
    }
    Arrays.setAll(
        endSequences,
        shard -> Math.max(reader.getNextSequence(shard), laterReader.getNextSequence(shard)));
    return hasWatermarks(laterReader);
  }

  private boolean hasWatermarks(LedgerReader reader) {
    return IntStream.range(0, endSequences.length)
        .noneMatch(shard -> reader.listMarks(shard).isEmpty());
  }

  private void trackLock(LedgerEvent event) {
    GroupKey key = new GroupKey(event.shard(), event.sequence());
    if (isOpen(event)) {
      unfinishedLocks.put(key, event);
    } else {
      unfinishedLocks.remove(key);
    }
  }

  private ReplayPage fetchPage(PageSource source, int shard, long incarnation, long position)
      throws IOException {
    ReplayPage page =
        source.fetchPage(
            new ReplayRequest(shard, incarnation, startSequences[shard], position),
            endSequences[shard]);
    requireDroppedInLedger(page.droppedEpochDays());
    return page;
  }

  private void fetchExecutions(
      PageSource source, int shard, long incarnation, Consumer<Execution> executionConsumer)
      throws IOException {
    long endPosition = Long.MAX_VALUE;
    for (long position = ReplayRequest.FIRST_PAGE; position < endPosition; ) {
      ReplayPage page = fetchPage(source, shard, incarnation, position);
      page.executions().forEach(executionConsumer);
      // Only the first page proves that its sender leads, so a later one can have an earlier end.
      if (position == ReplayRequest.FIRST_PAGE) {
        endPosition = page.endPosition();
      }
      position = page.nextPosition();
    }
  }

  /** No shard replays a dropped date, so the damaged segment may have its only executions. */
  private void requireDroppedInLedger(List<Integer> epochDays) throws IOException {
    List<Integer> retainedEpochDays = new ArrayList<>(epochDays);
    retainedEpochDays.removeAll(ledger.readDroppedEpochDays());
    if (!retainedEpochDays.isEmpty()) {
      throw new IOException(
          "the shards have dropped tradeDate %s, which the ledger retains: restore the segment from a copy that is newer than the last start on an old or empty disk, or run `leglock ledger drop --accept-incomplete %s` for that date"
              .formatted(
                  TradeDates.formatEpochDay(retainedEpochDays.get(0)), ledger.getVenueName()));
    }
  }

  /**
   * The watermarks have passed the lost range, so each of its groups has had its last event. If a
   * later segment has lost that of a lock that it names, its own repair ends the lock.
   */
  private void markStoredGroups() throws IOException {
    for (long stored : ledger.listSegments()) {
      LedgerReader reader =
          ledger.createReader(
              event -> {
                if (stored > segment || !isOpen(event)) {
                  unfinishedLocks.remove(new GroupKey(event.shard(), event.sequence()));
                  tryMarkStored(event.shard(), event.sequence());
                }
              });
      readRecords(stored, reader::readRecord);
    }
  }

  /** Returns false if the group is outside the lost range, or was marked before. */
  private boolean tryMarkStored(int shard, long sequence) {
    if (sequence < startSequences[shard] || sequence >= endSequences[shard]) {
      return false;
    }
    long wordIndex = sequence / Long.SIZE;
    long bit = 1L << (sequence % Long.SIZE);
    long word = storedWords[shard].get(wordIndex);
    storedWords[shard].put(wordIndex, word | bit);
    return (word & bit) == 0;
  }

  /** Keeps no execution in memory: after a replay onto an empty disk, the range is all history. */
  private void appendLostEvents(
      PageSource source, SegmentRewriter rewriter, LedgerLineage lineage, long hostMicros)
      throws IOException {
    RecordBuffer records = new RecordBuffer(rewriter::addRecord);
    LedgerWriter writer =
        new LedgerWriter(ledger.venue(), records.log, () -> hostMicros, () -> hostMicros);
    writer.setLineage(lineage);
    writer.appendCheckpointEntry(List.copyOf(ledger.readDroppedEpochDays()));
    for (int shard = 0; shard < startSequences.length; shard++) {
      fetchExecutions(
          source,
          shard,
          hostMicros,
          execution -> {
            if (tryMarkStored(execution.shard(), execution.sequence())) {
              appendExecution(writer, execution);
              records.drainIfFull();
            }
          });
    }
    unfinishedLocks.values().forEach(lock -> finishLock(writer, lock, null));
    writer.endRecord();
    records.drainRecords();
  }

  private void appendExecution(LedgerWriter writer, Execution execution) {
    LedgerEvent lock =
        unfinishedLocks.remove(new GroupKey(execution.shard(), execution.sequence()));
    if (lock != null) {
      finishLock(writer, lock, execution);
      return;
    }
    writer.recordTime(0);
    writer.appendTerms(
        EntryType.RESTORED_EXECUTION,
        execution.shard(),
        execution.sequence(),
        new LockTerms(execution.order(), execution.fills(), List.of()));
  }

  private void finishLock(LedgerWriter writer, LedgerEvent lock, @Nullable Execution execution) {
    EntryType type = lock.event() == LockEvent.IN_DOUBT ? EntryType.EXPIRED : EntryType.RELEASED;
    if (execution != null) {
      type = EntryType.EXECUTED;
    }
    LockTerms terms =
        new LockTerms(
            lock.order(), execution == null ? List.of() : execution.fills(), lock.venues());
    writer.recordTime(0);
    writer.appendTerms(EntryType.OPEN_LOCK, lock.shard(), lock.sequence(), terms);
    writer.appendKey(type, lock.shard(), lock.sequence());
  }

  private static boolean isOpen(LedgerEvent event) {
    return event.event() == LockEvent.RESERVED || event.event() == LockEvent.IN_DOUBT;
  }

  private boolean isUnreadable(long segmentNumber) {
    try {
      readRecords(segmentNumber, record -> {});
      return false;
    } catch (UncheckedIOException e) {
      return true;
    }
  }

  /** Passes the records that precede any damage, and returns whether there is none. */
  private boolean readRecords(long segmentNumber, Consumer<Decoder> recordConsumer) {
    try {
      new LineageReader(log, segmentNumber).readRecords(recordConsumer);
      return true;
    } catch (CorruptLogException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
