package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.credit.CreditEpoch;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The {@link CreditCounter}s of a {@link ShardState}. The log has each amount, so no replica reads
 * its own config.
 */
public final class CreditTable {
  /** Dates are pruned by their count, so a clock that is far ahead deletes no date in use. */
  static final int MAX_DATE_COUNT = 12;

  private final Long2ObjectHashMap<CreditCounter> countersById = new Long2ObjectHashMap<>();
  private final NavigableSet<Integer> epochDays = new TreeSet<>();
  private final Decoder charges = new Decoder(new byte[0]);
  private int minEpochDay;
  private long recoveredAtMs;

  public @Nullable CreditCounter findCounter(long counterId) {
    return countersById.get(counterId);
  }

  public int getCounterCount() {
    return countersById.size();
  }

  /** Earlier dates may have been pruned, so the shard neither commits nor transfers on them. */
  public int getMinEpochDay() {
    return minEpochDay;
  }

  /** Returns when the last recovery of this shard began, or 0. */
  public long getRecoveredAtMs() {
    return recoveredAtMs;
  }

  void beginRecovery(long timeMs) {
    recoveredAtMs = Math.max(recoveredAtMs + 1, timeMs);
  }

  /** Adds the {@link CreditCharge}s in the slice of {@code buffer}, on behalf of {@code open}. */
  void chargeGroup(OpenGroup open, byte[] buffer, int offset, int length) {
    for (charges.wrap(buffer, offset, length); charges.hasRemaining(); ) {
      long counterId = charges.readFixedLong();
      int epochDay = charges.readInt();
      long amount = charges.readLong();
      addAmount(counterId, epochDay, amount);
      open.addCharge(counterId, amount);
    }
  }

  /** Reverses {@link #chargeGroup}. */
  void refundGroup(OpenGroup open) {
    for (int index = 0; index < open.getChargeCount(); index++) {
      CreditCounter counter = countersById.get(open.getChargedCounterId(index));
      if (counter != null) {
        counter.addAmount(-open.getChargedAmount(index));
      }
    }
    open.clearCharges();
  }

  void addAmount(long counterId, int epochDay, long amount) {
    getOrCreateCounter(counterId, epochDay).addAmount(amount);
  }

  void updateTransfers(
      long counterId, int epochDay, CreditEpoch epoch, int peer, long given, long received) {
    CreditTransfers transfers = getOrCreateCounter(counterId, epochDay).transfers;
    transfers.tryAdvanceEpoch(epoch);
    transfers.raiseTotals(peer, given, received);
  }

  /** The counter of a pruned date is not stored. */
  private CreditCounter getOrCreateCounter(long counterId, int epochDay) {
    CreditCounter counter = countersById.get(counterId);
    if (counter == null) {
      counter = new CreditCounter(counterId, epochDay, new CreditTransfers());
      addCounter(counter);
    }
    return counter;
  }

  private void addCounter(CreditCounter counter) {
    if (counter.epochDay < minEpochDay) {
      return;
    }
    countersById.put(counter.id, counter);
    if (epochDays.add(counter.epochDay) && epochDays.size() > MAX_DATE_COUNT) {
      minEpochDay = epochDays.first() + 1;
      epochDays.pollFirst();
      countersById.values().removeIf(stored -> stored.epochDay < minEpochDay);
    }
  }

  /** Writes this table's part of a snapshot, with the charges of {@code openGroups}. */
  void encodeTable(Encoder out, List<OpenGroup> openGroups) {
    out.writeInt(minEpochDay).writeLong(recoveredAtMs);
    out.writeList(
        countersById.values().stream()
            .sorted(Comparator.comparingLong(counter -> counter.id))
            .toList());
    out.writeInt(openGroups.stream().mapToInt(OpenGroup::getChargeCount).sum());
    for (OpenGroup open : openGroups) {
      for (int index = 0; index < open.getChargeCount(); index++) {
        out.writeLong(open.getSequence()).writeFixedLong(open.getChargedCounterId(index));
        out.writeLong(open.getChargedAmount(index));
      }
    }
  }

  /** The snapshot's open groups must be in {@code groups}. */
  static CreditTable decode(Decoder in, GroupTable groups) {
    CreditTable table = new CreditTable();
    table.minEpochDay = in.readInt();
    table.recoveredAtMs = in.readLong();
    in.readList(CreditCounter::decode).forEach(table::addCounter);
    for (int count = in.readInt(); count > 0; count--) {
      long sequence = in.readLong();
      OpenGroup open = groups.findOpenGroup(sequence);
      if (open == null) {
        throw new MalformedDataException(
            "a credit charge has sequence " + sequence + ", which is not open");
      }
      open.addCharge(in.readFixedLong(), in.readLong());
    }
    return table;
  }
}
