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
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Compares shards with the venues' ledgers. The first pass keeps only a checksum and a bit set for
 * each range of sequence numbers. The second loads the ranges that differ.
 */
public final class Reconciler {
  private static final int RANGE_SIZE = 1_024;

  private final List<ShardClient> shards;
  private final LedgerSet ledgers;
  private final Map<Integer, ShardScan> scanByShard = new HashMap<>();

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

  /** Inputs from before and after a rollback can give one sequence number to two groups. */
  private record AttemptKey(long sequence, GroupId id) {}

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
    final Map<AttemptKey, GroupEvidence> evidenceByAttempt = new HashMap<>();
    long maxSequence = -1;

    Range getRange(long sequence) {
      maxSequence = Math.max(maxSequence, sequence);
      return ranges.computeIfAbsent(sequence / RANGE_SIZE, unused -> new Range());
    }

    void addEvidence(long sequence, GroupId id, Consumer<GroupEvidence> update) {
      if (sequence <= maxSequence && getRange(sequence).hasDifference()) {
        update.accept(
            evidenceByAttempt.computeIfAbsent(
                new AttemptKey(sequence, id), unused -> new GroupEvidence()));
      }
    }
  }

  public Reconciler(List<ShardClient> shards, LedgerSet ledgers) {
    this.shards = shards;
    this.ledgers = ledgers;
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
    long differenceCount = 0;
    for (ShardClient shard : shards) {
      for (GroupEvidence evidence : listEvidence(shard)) {
        String difference = evidence.findDifference(markets);
        if (difference != null) {
          reporter.accept(evidence.getId(), difference);
          differenceCount++;
        }
      }
    }
    return differenceCount;
  }

  /** Runs the second pass. */
  void loadEvidence() {
    readLedgers(
        (scan, event) ->
            scan.addEvidence(
                event.sequence(),
                event.order().id(),
                evidence ->
                    evidence
                        .eventsByVenue
                        .computeIfAbsent(event.venue(), unused -> new ArrayList<>())
                        .add(event)));
    for (ShardClient shard : shards) {
      ShardScan scan = getScan(shard);
      shard.readOutcomes(
          groups ->
              groups.forEach(
                  group ->
                      scan.addEvidence(
                          group.sequence(),
                          group.group().id(),
                          evidence -> evidence.stored = group)));
    }
  }

  /** Returns every group of the ranges that differ, in sequence order. */
  List<GroupEvidence> listEvidence(ShardClient shard) {
    return getScan(shard).evidenceByAttempt.entrySet().stream()
        .sorted(Comparator.comparingLong(entry -> entry.getKey().sequence()))
        .map(Map.Entry::getValue)
        .toList();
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
