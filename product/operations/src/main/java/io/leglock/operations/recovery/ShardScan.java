package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.participant.ledger.LockEvent;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.message.client.RecoveryReply;
import java.util.BitSet;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** One shard's part of a {@link Reconciler}. */
final class ShardScan {
  /** The second pass reads multiples of this many outcomes. */
  private static final int POSITION_STEP = 1_024;

  private final ShardClient shard;
  private final RangeTable ranges;
  private final IntHashSet droppedEpochDays = new IntHashSet();
  private final LongAccumulator maxSequence = new LongAccumulator(Math::max, -1);

  /** The state at the start of the first pass, which reads only its outcomes. */
  private @Nullable RecoveryReply scannedState;

  private long outcomeCount;

  ShardScan(ShardClient shard, ScratchFile file) {
    this.shard = shard;
    ranges = new RangeTable(file);
  }

  int getShard() {
    return shard.index();
  }

  void skipTradeDates(Collection<Integer> epochDays) {
    droppedEpochDays.addAll(epochDays);
  }

  boolean isDropped(GroupId id) {
    return droppedEpochDays.contains(id.epochDay());
  }

  void addIncompleteGroup(long sequence) {
    maxSequence.accumulate(sequence);
    ranges.addIncompleteGroup(sequence);
  }

  /** Precedes {@link #addEvent} and {@link #scanOutcomes}. */
  void startScan() {
    scannedState = shard.readState();
    skipTradeDates(scannedState.controls().listDroppedEpochDays());
  }

  /** May be called from any thread. */
  void addEvent(LedgerEvent event) {
    int openLockChange =
        switch (event.event()) {
          case RESERVED -> 1;
          case REJECTED, IN_DOUBT -> 0;
          case EXECUTED, RELEASED, EXPIRED, DISCARDED -> event.venues().isEmpty() ? 0 : -1;
        };
    maxSequence.accumulate(event.sequence());
    ranges.addEvent(
        event.sequence(),
        openLockChange,
        event.event() == LockEvent.EXECUTED ? ExecutionChecksums.computeChecksum(event) : 0);
  }

  void scanOutcomes() {
    RecoveryReply state = Objects.requireNonNull(scannedState);
    shard.readPages(
        state.feedOffset(),
        0,
        state.nextPosition(),
        page ->
            page.forEachEntry(
                entry ->
                    addOutcome(entry.getPosition() - state.feedOffset(), entry.decodeGroup())));
  }

  private void addOutcome(long position, FinalGroup group) {
    outcomeCount++;
    maxSequence.accumulate(group.sequence());
    ranges.addOutcome(
        group.sequence(),
        position,
        group.outcome().isCommitted() ? ExecutionChecksums.computeChecksum(group) : 0);
    if (group.mayLackLegs()) {
      ranges.addIncompleteGroup(group.sequence());
    }
  }

  long getOutcomeCount() {
    return outcomeCount;
  }

  /** Returns false for a group that began after the first pass. */
  boolean isInDifferingRange(long sequence) {
    return sequence <= maxSequence.get() && ranges.isInDifferingRange(sequence);
  }

  boolean hasDifferingRange(long minSequence, long lastSequence) {
    return minSequence <= lastSequence
        && ranges.streamDifferingRanges(minSequence, lastSequence).findAny().isPresent();
  }

  /** Passes on the current outcomes of the differing ranges, in feed order. */
  void readDifferingOutcomes(Consumer<FinalGroup> groupConsumer) {
    RecoveryReply state = shard.readState();
    BitSet steps = findDifferingSteps(state);
    for (int step = steps.nextSetBit(0); step >= 0; ) {
      int endStep = steps.nextClearBit(step);
      shard.readPages(
          state.feedOffset(),
          (long) step * POSITION_STEP,
          Math.min((long) endStep * POSITION_STEP, state.nextPosition()),
          page ->
              page.decodeGroups().stream()
                  .filter(group -> isInDifferingRange(group.sequence()))
                  .forEach(groupConsumer));
      step = steps.nextSetBit(endStep);
    }
    // A date may have been dropped during the passes.
    skipTradeDates(shard.readDroppedEpochDays());
  }

  /** Any outcome since the first pass can be of such a range, and a recovery can move each. */
  private BitSet findDifferingSteps(RecoveryReply state) {
    RecoveryReply earlierState = Objects.requireNonNull(scannedState);
    BitSet steps = new BitSet();
    ranges
        .streamDifferingRanges(0, Long.MAX_VALUE)
        .mapToObj(ranges::getPositions)
        .forEach(positions -> addSteps(steps, positions.start(), positions.end()));
    boolean isRecovered = state.feedOffset() != earlierState.feedOffset();
    addSteps(steps, isRecovered ? 0 : earlierState.nextPosition(), state.nextPosition());
    return steps;
  }

  private static void addSteps(BitSet steps, long startPosition, long endPosition) {
    if (startPosition < endPosition) {
      steps.set(
          Math.toIntExact(startPosition / POSITION_STEP),
          Math.toIntExact((endPosition - 1) / POSITION_STEP + 1));
    }
  }
}
