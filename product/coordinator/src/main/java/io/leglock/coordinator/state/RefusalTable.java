package io.leglock.coordinator.state;

import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.message.client.LimitRefusal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * A shard's most recent refusals by a limit. It is bounded, because each snapshot holds it. The
 * account with the most records loses its oldest, so an account evicts only from those that have as
 * many.
 */
public final class RefusalTable implements Encodable {
  static final int MAX_RECORD_COUNT = 2_048;
  static final int MAX_RECORDS_PER_ACCOUNT = 64;

  private final SortedMap<Integer, ArrayDeque<LimitRefusal>> recordsByAccount = new TreeMap<>();

  /** The values of {@code recordsByAccount}. An element must be removed before it changes. */
  private final TreeSet<ArrayDeque<LimitRefusal>> evictionOrder =
      new TreeSet<>(
          Comparator.<ArrayDeque<LimitRefusal>>comparingInt(records -> -records.size())
              .thenComparingLong(records -> records.element().unixTimeMs())
              .thenComparingInt(records -> records.element().id().account()));

  private int recordCount;

  void addRefusal(LimitRefusal refusal) {
    ArrayDeque<LimitRefusal> records =
        recordsByAccount.computeIfAbsent(refusal.id().account(), account -> new ArrayDeque<>());
    if (!records.isEmpty()) {
      evictionOrder.remove(records);
    }
    records.add(refusal);
    evictionOrder.add(records);
    recordCount++;
    if (recordCount > MAX_RECORD_COUNT || records.size() > MAX_RECORDS_PER_ACCOUNT) {
      evictRecord();
    }
  }

  private void evictRecord() {
    ArrayDeque<LimitRefusal> largest = Objects.requireNonNull(evictionOrder.pollFirst());
    int account = largest.remove().id().account();
    recordCount--;
    if (largest.isEmpty()) {
      recordsByAccount.remove(account);
    } else {
      evictionOrder.add(largest);
    }
  }

  public List<LimitRefusal> listRefusals(IntPredicate accountFilter) {
    return recordsByAccount.entrySet().stream()
        .filter(entry -> accountFilter.test(entry.getKey()))
        .flatMap(entry -> entry.getValue().stream())
        .toList();
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(listRefusals(account -> true));
  }

  static RefusalTable decode(Decoder in) {
    RefusalTable table = new RefusalTable();
    in.readList(LimitRefusal::decode).forEach(table::addRefusal);
    return table;
  }
}
