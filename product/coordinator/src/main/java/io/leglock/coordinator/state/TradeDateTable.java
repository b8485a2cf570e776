package io.leglock.coordinator.state;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encodable;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.TradeDates;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.Int2ObjectHashMap;

/** The replicated state and outcome count of each trade date of a shard. */
final class TradeDateTable implements Encodable {
  private static final class Entry {
    State state = State.OPEN;
    long outcomeCount;
  }

  private final Int2ObjectHashMap<Entry> entriesByEpochDay = new Int2ObjectHashMap<>();
  private long datedOutcomeCount;

  /** Counts the outcome at {@code position}, and returns how many of its trade date precede it. */
  long addOutcome(int epochDay, long position) {
    if (epochDay == TradeDates.NONE) {
      return position - datedOutcomeCount;
    }
    datedOutcomeCount++;
    return getEntry(epochDay).outcomeCount++;
  }

  /** Returns whether {@code change} is allowed, and so was applied. */
  boolean tryApplyChange(TradeDateChange change, boolean hasOpenGroup) {
    if (change.epochDay() == TradeDates.NONE) {
      return false;
    }
    Entry entry = getEntry(change.epochDay());
    boolean isAllowed =
        change.state() == State.DROPPED
            ? entry.state == State.CLOSED
                && !hasOpenGroup
                && entry.outcomeCount == change.expectedOutcomeCount()
            : entry.state != State.DROPPED;
    if (isAllowed) {
      entry.state = change.state();
    }
    if (entry.state == State.OPEN && entry.outcomeCount == 0) {
      entriesByEpochDay.remove(change.epochDay());
    }
    return isAllowed;
  }

  State getState(int epochDay) {
    Entry entry = entriesByEpochDay.get(epochDay);
    return entry == null ? State.OPEN : entry.state;
  }

  /** Returns the dates of this table and of {@code openGroups}, in ascending order. */
  List<TradeDateStatus> listStatuses(List<OpenGroup> openGroups) {
    SortedMap<Integer, Long> openCounts = new TreeMap<>();
    entriesByEpochDay.keySet().forEach(epochDay -> openCounts.put(epochDay, 0L));
    openGroups.forEach(open -> openCounts.merge(open.getId().epochDay(), 1L, Long::sum));
    openCounts.remove(TradeDates.NONE);
    List<TradeDateStatus> statuses = new ArrayList<>();
    openCounts.forEach(
        (epochDay, openCount) -> {
          Entry entry = entriesByEpochDay.getOrDefault(epochDay, new Entry());
          statuses.add(new TradeDateStatus(epochDay, entry.state, entry.outcomeCount, openCount));
        });
    return statuses;
  }

  /** Returns the size of each stored partition, given the shard's total {@code outcomeCount}. */
  SortedMap<Integer, Long> computePartitionSizes(long outcomeCount) {
    SortedMap<Integer, Long> sizes = new TreeMap<>();
    sizes.put(TradeDates.NONE, outcomeCount - datedOutcomeCount);
    entriesByEpochDay.forEach(
        (epochDay, entry) -> {
          if (entry.state != State.DROPPED) {
            sizes.put(epochDay, entry.outcomeCount);
          }
        });
    return sizes;
  }

  @Override
  public void encode(Encoder out) {
    out.writeList(listStatuses(List.of()));
  }

  static TradeDateTable decode(Decoder in) {
    TradeDateTable table = new TradeDateTable();
    for (TradeDateStatus status : in.readList(TradeDateStatus::decode)) {
      Entry entry = table.getEntry(status.epochDay());
      entry.state = status.state();
      entry.outcomeCount = status.outcomeCount();
      table.datedOutcomeCount += status.outcomeCount();
    }
    return table;
  }

  private Entry getEntry(int epochDay) {
    return entriesByEpochDay.computeIfAbsent(epochDay, unused -> new Entry());
  }
}
