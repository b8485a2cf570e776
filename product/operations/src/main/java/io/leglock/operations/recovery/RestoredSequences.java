package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.GroupId;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongHashSet;

/**
 * The sequence numbers that an earlier recovery gave to a backup's groups of one shard. Under any
 * other number, their venues would record those trades again.
 */
final class RestoredSequences {
  private static final long NOT_A_CANDIDATE = -1;
  private static final long NOT_FOUND = -2;

  private final Long2LongHashMap sequencesByIdHash = new Long2LongHashMap(NOT_A_CANDIDATE);

  void addCandidate(GroupId id) {
    sequencesByIdHash.put(id.computeSeededHash(), NOT_FOUND);
  }

  /**
   * Only a restored execution lists no venues. It is of another instance of the ID if any other
   * event has its sequence number.
   */
  void readLedgers(LedgerSet ledgers, int shard) {
    if (sequencesByIdHash.isEmpty()) {
      return;
    }
    LongHashSet otherInstanceKeys = new LongHashSet();
    readCandidateEvents(
        ledgers,
        shard,
        event -> {
          if (!event.venues().isEmpty()) {
            otherInstanceKeys.add(computeInstanceKey(event));
          }
        });
    readCandidateEvents(
        ledgers,
        shard,
        event -> {
          if (!otherInstanceKeys.contains(computeInstanceKey(event))) {
            sequencesByIdHash.put(event.order().id().computeSeededHash(), event.sequence());
          }
        });
  }

  private void readCandidateEvents(
      LedgerSet ledgers, int shard, Consumer<LedgerEvent> eventConsumer) {
    for (LedgerSet.Segment segment : ledgers.listSegments()) {
      ledgers.readSegment(
          segment,
          event -> {
            if (event.shard() == shard
                && sequencesByIdHash.containsKey(event.order().id().computeSeededHash())) {
              eventConsumer.accept(event);
            }
          });
    }
  }

  private static long computeInstanceKey(LedgerEvent event) {
    return event.order().id().computeSeededHash() + event.sequence();
  }

  OptionalLong findSequence(GroupId id) {
    long sequence = sequencesByIdHash.get(id.computeSeededHash());
    return sequence < 0 ? OptionalLong.empty() : OptionalLong.of(sequence);
  }
}
