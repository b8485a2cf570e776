package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.codec.LittleEndian;
import io.leglock.protocol.codec.MalformedDataException;
import io.leglock.protocol.credit.CreditEpoch;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.agrona.collections.Long2LongHashMap;

/**
 * A shard's replicated counters: one for each shared credit limit or limited account, and date. The
 * log has each amount, so no replica reads its own config.
 */
public final class CreditTable {
  /** Dates are pruned by their count, so a clock that is far ahead deletes no date in use. */
  static final int MAX_DATE_COUNT = 12;

  /**
   * A snapshot holds every counter, and must fit in one frame. A leader keeps the counters of the
   * usable dates within this count, so an excess prunes only earlier dates.
   */
  public static final int MAX_COUNTER_COUNT = 200_000;

  /** Far above any limit. Only a recovery, which adds without a check, can reach it. */
  private static final long MAX_USED_AMOUNT = Long.MAX_VALUE / 4;

  private static final long NO_COUNTER = -1;

  private record Counter(int epochDay, CreditTransfers transfers) {}

  private final NavigableMap<Long, Counter> countersById = new TreeMap<>();

  /** Has the keys of {@link #countersById}. A charge touches one cache line of it. */
  private final Long2LongHashMap usedAmountById = new Long2LongHashMap(NO_COUNTER);

  private final NavigableMap<Integer, Integer> counterCountByEpochDay = new TreeMap<>();
  private final Decoder charges = new Decoder(new byte[0]);
  private int minEpochDay;
  private long recoveredAtMs;

  public boolean hasCounter(long counterId) {
    return usedAmountById.containsKey(counterId);
  }

  /** Returns the notional of the groups that have a COMMIT decision and have not aborted. */
  public long getUsedAmount(long counterId) {
    return Math.max(0, usedAmountById.get(counterId));
  }

  public CreditTransfers copyTransfers(long counterId) {
    Counter counter = countersById.get(counterId);
    return counter == null ? new CreditTransfers() : counter.transfers.copyTransfers();
  }

  /** Returns the stored IDs from {@code firstId} to {@code lastId}, inclusive. */
  public Set<Long> listCounterIds(long firstId, long lastId) {
    return countersById.subMap(firstId, true, lastId, true).keySet();
  }

  public int getCounterCount() {
    return countersById.size();
  }

  public int countCountersFrom(int firstEpochDay) {
    return counterCountByEpochDay.tailMap(firstEpochDay).values().stream().reduce(0, Integer::sum);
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

  /** Loads the counter of the first {@link CreditCharge} in the slice of {@code buffer}. */
  int prefetchCounter(byte[] buffer, int offset, int length) {
    return length < Long.BYTES ? 0 : (int) usedAmountById.get(LittleEndian.getLong(buffer, offset));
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

  /** Reverses {@link #chargeGroup}, for a group that is about to be removed. */
  void refundGroup(OpenGroup open) {
    for (int index = 0; index < open.getChargeCount(); index++) {
      long counterId = open.getChargedCounterId(index);
      if (hasCounter(counterId)) {
        usedAmountById.put(counterId, getUsedAmount(counterId) - open.getChargedAmount(index));
      }
    }
  }

  void addAmount(long counterId, int epochDay, long amount) {
    long usedAmount = usedAmountById.get(counterId);
    if (usedAmount == NO_COUNTER) {
      addCounter(counterId, new Counter(epochDay, new CreditTransfers()), amount);
    } else {
      usedAmountById.put(counterId, Math.min(MAX_USED_AMOUNT, usedAmount + amount));
    }
  }

  void updateTransfers(
      long counterId, int epochDay, CreditEpoch epoch, int peer, long given, long received) {
    addAmount(counterId, epochDay, 0);
    Counter counter = countersById.get(counterId);
    if (counter != null) {
      counter.transfers.tryAdvanceEpoch(epoch);
      counter.transfers.raiseTotals(peer, given, received);
    }
  }

  /** The counter of a pruned date is not stored. */
  private void addCounter(long counterId, Counter counter, long usedAmount) {
    if (counter.epochDay < minEpochDay) {
      return;
    }
    countersById.put(counterId, counter);
    usedAmountById.put(counterId, Math.max(0, usedAmount));
    counterCountByEpochDay.merge(counter.epochDay, 1, Integer::sum);
    while (counterCountByEpochDay.size()
        > (countersById.size() > MAX_COUNTER_COUNT ? 1 : MAX_DATE_COUNT)) {
      minEpochDay = counterCountByEpochDay.pollFirstEntry().getKey() + 1;
      countersById.values().removeIf(stored -> stored.epochDay < minEpochDay);
      usedAmountById.keySet().removeIf(id -> !countersById.containsKey(id));
    }
  }

  /** Writes this table's part of a snapshot, with the charges of {@code openGroups}. */
  void encodeTable(Encoder out, List<OpenGroup> openGroups) {
    out.writeInt(minEpochDay).writeLong(recoveredAtMs).writeInt(countersById.size());
    countersById.forEach(
        (id, counter) ->
            out.writeFixedLong(id)
                .writeInt(counter.epochDay)
                .write(counter.transfers)
                .writeLong(getUsedAmount(id)));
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
    for (int count = in.readInt(); count > 0; count--) {
      table.addCounter(
          in.readFixedLong(), new Counter(in.readInt(), CreditTransfers.decode(in)), in.readLong());
    }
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
