package io.leglock.operations.recovery;

import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FinalGroup;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import java.util.List;

/**
 * The checksum of a committed group is the sum of those of its venues' executions, if they have the
 * same ID, legs and fills. It is valid only within this process.
 */
final class ExecutionChecksums {
  private ExecutionChecksums() {}

  static long computeChecksum(FinalGroup group) {
    long idHash = group.group().id().computeSeededHash();
    List<Leg> legs = group.group().legs();
    long checksum = 0;
    for (int index = 0; index < legs.size(); index++) {
      long seed = mixValue(idHash, group.getSubmitter().toSubmittedLegIndex(index));
      checksum += hashLeg(seed, legs.get(index), group.outcome().fills(), index);
    }
    return checksum;
  }

  static long computeChecksum(LedgerEvent execution) {
    long idHash = execution.order().id().computeSeededHash();
    long checksum = 0;
    for (IndexedLeg leg : execution.order().legs()) {
      checksum += hashLeg(mixValue(idHash, leg.index()), leg.leg(), execution.fills(), leg.index());
    }
    return checksum;
  }

  @SuppressWarnings("EnumOrdinal")
  private static long hashLeg(long seed, Leg leg, List<Fill> fills, int legIndex) {
    long hash = mixValue(mixValue(mixValue(seed, leg.venue()), leg.symbol()), leg.side().ordinal());
    hash = mixValue(mixValue(hash, leg.quantity()), leg.limitTicks());
    for (int index = 0; index < fills.size(); index++) {
      Fill fill = fills.get(index);
      if (fill.legIndex() == legIndex) {
        hash = mixValue(mixValue(hash, fill.quantity()), fill.priceTicks());
      }
    }
    return hash;
  }

  /** The finalizer of SplitMix64, which is a bijection of each argument. */
  private static long mixValue(long hash, long value) {
    long bits = hash + value;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
