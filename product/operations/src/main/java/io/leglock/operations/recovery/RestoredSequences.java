package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.GroupId;
import java.util.OptionalLong;
import org.agrona.collections.Long2LongHashMap;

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

  void readLedgers(LedgerSet ledgers, int shard) {
    if (!sequencesByIdHash.isEmpty()) {
      ledgers.readEvents(
          event -> {
            if (event.shard() == shard) {
              addEvent(event);
            }
          });
    }
  }

  /** Only a restored execution lists no venues. Any other event is of another attempt. */
  private void addEvent(LedgerEvent event) {
    long idHash = event.order().id().computeSeededHash();
    if (!event.venues().isEmpty()) {
      sequencesByIdHash.remove(idHash);
    } else if (sequencesByIdHash.containsKey(idHash)) {
      sequencesByIdHash.put(idHash, event.sequence());
    }
  }

  OptionalLong findSequence(GroupId id) {
    long sequence = sequencesByIdHash.get(id.computeSeededHash());
    return sequence < 0 ? OptionalLong.empty() : OptionalLong.of(sequence);
  }
}
