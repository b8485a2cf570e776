package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.commit.Execution;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Compares shards with the venues' ledgers. The first pass keeps only a checksum and a bit set for
 * each range of sequence numbers. The second copies the ranges that differ to an {@link
 * EvidenceSpool}.
 */
public final class Reconciler implements AutoCloseable {
  private static final int RANGE_SIZE = 1_024;

  private final List<ShardClient> shards;
  private final LedgerSet ledgers;
  private final Map<Integer, ShardScan> scanByShard = new HashMap<>();
  private final EvidenceSpool spool = new EvidenceSpool();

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

    long computeChecksum() {
      CRC32C checksum = new CRC32C();
      checksum.update(new Encoder().write(order).writeList(fills).toByteArray());
      return checksum.getValue() + 1;
    }
  }

  private static final class Range {
    final BitSet storedSequences = new BitSet(RANGE_SIZE);
    long checksumDifference;
    int openLockCount;
    boolean hasIncompleteGroup;

    boolean hasDifference() {
      return checksumDifference != 0 || openLockCount != 0 || hasIncompleteGroup;
    }
  }

  private static final class ShardScan {
    final Map<Long, Range> ranges = new HashMap<>();
    final Set<Integer> droppedEpochDays = new HashSet<>();

    long maxSequence = -1;

    Range getRange(long sequence) {
      maxSequence = Math.max(maxSequence, sequence);
      return ranges.computeIfAbsent(sequence / RANGE_SIZE, unused -> new Range());
    }

    boolean isInDifferingRange(long sequence) {
      return sequence <= maxSequence && getRange(sequence).hasDifference();
    }

    boolean isDropped(GroupId id) {
      return droppedEpochDays.contains(id.epochDay());
    }
  }

  public Reconciler(List<ShardClient> shards, LedgerSet ledgers) {
    this.shards = shards;
    this.ledgers = ledgers;
  }

  /** Skips {@code epochDays} as if {@code shard} had dropped them. */
  void skipTradeDates(ShardClient shard, Set<Integer> epochDays) {
    getScan(shard).droppedEpochDays.addAll(epochDays);
  }

  /** Adds a {@link GroupEvidence#backupGroup}. Call it before the first pass. */
  void addBackupGroup(ShardClient shard, FinalGroup group) {
    getScan(shard).getRange(group.sequence()).hasIncompleteGroup = true;
    spool.addBackupGroup(shard.index(), group);
  }

  /**
   * Runs the first pass, and returns the outcome count. Groups that begin later are not compared.
   */
  public long scanRanges() {
    for (ShardClient shard : shards) {
      ShardScan scan = getScan(shard);
      scan.droppedEpochDays.addAll(shard.readDroppedEpochDays());
      shard.readOutcomes(
          groups -> groups.forEach(group -> addOutcome(scan.getRange(group.sequence()), group)));
    }
    readLedgers((scan, event) -> addEvent(scan.getRange(event.sequence()), event));
    return scanByShard.values().stream()
        .flatMap(scan -> scan.ranges.values().stream())
        .mapToLong(range -> range.storedSequences.cardinality())
        .sum();
  }

  /** Runs the second pass, and returns how many groups it passed to {@code reporter}. */
  public long reportDifferences(Markets markets, BiConsumer<GroupId, String> reporter) {
    loadEvidence();
    AtomicLong differenceCount = new AtomicLong();
    for (ShardClient shard : shards) {
      readEvidence(
          shard,
          page -> {
            for (GroupEvidence evidence : page) {
              if (!evidence.listMissingVenues().stream().allMatch(ledgers::hasLedger)) {
                // The config got that venue, and the group began, after this command started.
                continue;
              }
              String difference = evidence.findDifference(markets);
              if (difference != null) {
                reporter.accept(evidence.getId(), difference);
                differenceCount.incrementAndGet();
              }
            }
          });
    }
    return differenceCount.get();
  }

  /** Runs the second pass. */
  void loadEvidence() {
    readLedgers(
        (scan, event) -> {
          if (scan.isInDifferingRange(event.sequence())) {
            spool.addEvent(event);
          }
        });
    for (ShardClient shard : shards) {
      ShardScan scan = getScan(shard);
      shard.readOutcomes(
          groups ->
              groups.stream()
                  .filter(group -> scan.isInDifferingRange(group.sequence()))
                  .forEach(group -> spool.addStoredGroup(shard.index(), group)));
      // A date may have been dropped during the passes.
      scan.droppedEpochDays.addAll(shard.readDroppedEpochDays());
    }
  }

  /** Passes on every group of the ranges that differ, in sequence order. */
  void readEvidence(ShardClient shard, Consumer<List<GroupEvidence>> pageConsumer) {
    ShardScan scan = getScan(shard);
    spool.readPages(
        shard.index(),
        page ->
            pageConsumer.accept(
                page.stream().filter(evidence -> !scan.isDropped(evidence.getId())).toList()));
  }

  @Override
  public void close() {
    spool.close();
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

  private static void addOutcome(Range range, FinalGroup group) {
    range.storedSequences.set((int) (group.sequence() % RANGE_SIZE));
    range.hasIncompleteGroup |= group.mayLackLegs();
    listExecutions(group)
        .forEach(execution -> range.checksumDifference += execution.computeChecksum());
  }

  private static void addEvent(Range range, LedgerEvent event) {
    range.hasIncompleteGroup |= !range.storedSequences.get((int) (event.sequence() % RANGE_SIZE));
    range.openLockCount +=
        switch (event.event()) {
          case RESERVED -> 1;
          case REJECTED, IN_DOUBT -> 0;
          case EXECUTED, RELEASED, EXPIRED, DISCARDED -> event.venues().isEmpty() ? 0 : -1;
        };
    if (event.event() == LockEvent.EXECUTED) {
      range.checksumDifference -= VenueExecution.of(event.order(), event.fills()).computeChecksum();
    }
  }

  private void readLedgers(BiConsumer<ShardScan, LedgerEvent> eventConsumer) {
    ledgers.readEvents(
        event -> {
          ShardScan scan = scanByShard.get(event.shard());
          if (scan != null && !scan.droppedEpochDays.contains(event.order().id().epochDay())) {
            eventConsumer.accept(scan, event);
          }
        });
  }

  private ShardScan getScan(ShardClient shard) {
    return scanByShard.computeIfAbsent(shard.index(), unused -> new ShardScan());
  }
}
