package io.leglock.operations.recovery;

import static io.leglock.operations.ParallelTasks.CORE_COUNT;
import static io.leglock.operations.ParallelTasks.MAX_THREAD_COUNT;

import io.leglock.operations.ParallelTasks;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.Execution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.agrona.CloseHelper;

/**
 * Compares shards with the venues' ledgers. The first pass reads all shards and ledger segments in
 * parallel, into a {@link RangeTable} for each shard. The second reads only what has the ranges
 * that differ, and copies those to a {@link RestoreInputSpool}. See journal/parallel-reconcile.md.
 */
public final class Reconciler implements AutoCloseable {
  private final LedgerSet ledgers;
  private final ScratchFile rangeFile = new ScratchFile();
  private final RestoreInputSpool spool = new RestoreInputSpool();
  private final List<ShardScan> scanByShard;

  /** Has the segments that were complete before the first pass. */
  private final Map<LedgerSet.Segment, SequenceBounds> boundsBySegment = new ConcurrentHashMap<>();

  /** One venue's part of a committed group, with the fills in lots and ticks. */
  record VenueExecution(VenueOrder order, List<Fill> fills) {
    static VenueExecution of(VenueOrder order, List<Fill> groupFills) {
      return new VenueExecution(
          order,
          order.legs().stream()
              .flatMap(leg -> groupFills.stream().filter(fill -> fill.legIndex() == leg.index()))
              .map(fill -> fill.withUnits(Units.NUMBERED))
              .toList());
    }
  }

  /** The lowest and the highest sequence number of each shard in one segment. */
  private static final class SequenceBounds {
    final long[] minSequenceByShard;
    final long[] maxSequenceByShard;

    SequenceBounds(int shardCount) {
      minSequenceByShard = new long[shardCount];
      maxSequenceByShard = new long[shardCount];
      Arrays.fill(minSequenceByShard, Long.MAX_VALUE);
    }

    void addSequence(int shard, long sequence) {
      minSequenceByShard[shard] = Math.min(minSequenceByShard[shard], sequence);
      maxSequenceByShard[shard] = Math.max(maxSequenceByShard[shard], sequence);
    }

    boolean hasDifferingRange(ShardScan scan) {
      return scan.hasDifferingRange(
          minSequenceByShard[scan.getShard()], maxSequenceByShard[scan.getShard()]);
    }
  }

  /** {@code shards} has every shard, in order. */
  public Reconciler(List<ShardClient> shards, LedgerSet ledgers) {
    this.ledgers = ledgers;
    scanByShard = shards.stream().map(shard -> new ShardScan(shard, rangeFile)).toList();
  }

  /** Skips {@code epochDays} as if {@code shard} had dropped them. */
  void skipTradeDates(ShardClient shard, Set<Integer> epochDays) {
    scanByShard.get(shard.index()).skipTradeDates(epochDays);
  }

  /** Adds a {@link GroupRestoreInputs#backupGroup}. Call it before the first pass. */
  void addBackupGroup(ShardClient shard, FinalGroup group) {
    scanByShard.get(shard.index()).addIncompleteGroup(group.sequence());
    spool.addBackupGroup(shard.index(), group);
  }

  /**
   * Runs the first pass, and returns the outcome count. Groups that begin later are not compared.
   */
  public long scanRanges() {
    ParallelTasks.forEachInput(scanByShard, MAX_THREAD_COUNT, ShardScan::startScan);
    ParallelTasks.runTasks(
        this::scanLedgers,
        () -> ParallelTasks.forEachInput(scanByShard, MAX_THREAD_COUNT, ShardScan::scanOutcomes));
    return scanByShard.stream().mapToLong(ShardScan::getOutcomeCount).sum();
  }

  /**
   * The segments that still grow come first. So the ledgers end close to the scanned outcomes, and
   * few ranges differ only because of the trading meanwhile.
   */
  private void scanLedgers() {
    List<LedgerSet.Segment> lastSegments = new ArrayList<>();
    List<LedgerSet.Segment> endedSegments = new ArrayList<>();
    for (List<LedgerSet.Segment> segments : ledgers.listSegmentsByVenue()) {
      lastSegments.add(segments.get(segments.size() - 1));
      endedSegments.addAll(segments.subList(0, segments.size() - 1));
    }
    ParallelTasks.forEachInput(lastSegments, CORE_COUNT, this::scanSegment);
    ParallelTasks.forEachInput(
        endedSegments, CORE_COUNT, segment -> boundsBySegment.put(segment, scanSegment(segment)));
  }

  private SequenceBounds scanSegment(LedgerSet.Segment segment) {
    SequenceBounds bounds = new SequenceBounds(scanByShard.size());
    ledgers.readSegment(
        segment,
        event -> {
          if (isCompared(event)) {
            bounds.addSequence(event.shard(), event.sequence());
            scanByShard.get(event.shard()).addEvent(event);
          }
        });
    return bounds;
  }

  /** Returns false if the first pass has shown that all its groups agree. */
  public boolean hasDifferingRange() {
    return scanByShard.stream().anyMatch(scan -> scan.hasDifferingRange(0, Long.MAX_VALUE));
  }

  /** Runs the second pass, and returns how many groups it passed to {@code reporter}. */
  public long reportDifferences(Markets markets, BiConsumer<GroupId, String> reporter) {
    loadInputs();
    AtomicLong differenceCount = new AtomicLong();
    for (int shard = 0; shard < scanByShard.size(); shard++) {
      readInputs(
          shard,
          page -> {
            for (GroupRestoreInputs inputs : page) {
              if (!inputs.listMissingVenues().stream().allMatch(ledgers::hasLedger)) {
                // The config got that venue, and the group began, after this command started.
                continue;
              }
              String difference = inputs.findDifference(markets);
              if (difference != null) {
                reporter.accept(inputs.getId(), difference);
                differenceCount.incrementAndGet();
              }
            }
          });
    }
    return differenceCount.get();
  }

  /** Runs the second pass. */
  void loadInputs() {
    if (!hasDifferingRange()) {
      return;
    }
    ParallelTasks.forEachInput(
        ledgers.listSegmentsByVenue(),
        CORE_COUNT,
        segments -> segments.stream().filter(this::mayHaveInputs).forEach(this::spoolEvents));
    ParallelTasks.forEachInput(
        scanByShard,
        MAX_THREAD_COUNT,
        scan -> scan.readDifferingOutcomes(group -> spool.addStoredGroup(scan.getShard(), group)));
  }

  private boolean mayHaveInputs(LedgerSet.Segment segment) {
    SequenceBounds bounds = boundsBySegment.get(segment);
    return bounds == null || scanByShard.stream().anyMatch(bounds::hasDifferingRange);
  }

  private void spoolEvents(LedgerSet.Segment segment) {
    ledgers.readSegment(
        segment,
        event -> {
          if (isCompared(event)
              && scanByShard.get(event.shard()).isInDifferingRange(event.sequence())) {
            spool.addEvent(event);
          }
        });
  }

  private boolean isCompared(LedgerEvent event) {
    return event.shard() < scanByShard.size()
        && !scanByShard.get(event.shard()).isDropped(event.order().id());
  }

  /** Passes on every group of the ranges that differ, in sequence order. */
  void readInputs(int shard, Consumer<List<GroupRestoreInputs>> pageConsumer) {
    ShardScan scan = scanByShard.get(shard);
    spool.readPages(
        shard,
        page ->
            pageConsumer.accept(
                page.stream().filter(inputs -> !scan.isDropped(inputs.getId())).toList()));
  }

  @Override
  public void close() {
    CloseHelper.closeAll(spool, rangeFile);
  }

  /** Returns what the ledgers must have for {@code stored}, in venue order. */
  static List<VenueExecution> listExecutions(FinalGroup stored) {
    return stored.outcome().isCommitted()
        ? stored.group().listVenues().stream()
            .sorted()
            .map(venue -> Execution.of(/* shard= */ 0, stored, venue))
            .map(execution -> VenueExecution.of(execution.order(), execution.fills()))
            .toList()
        : List.of();
  }
}
