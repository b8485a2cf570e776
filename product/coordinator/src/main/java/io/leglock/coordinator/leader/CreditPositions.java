package io.leglock.coordinator.leader;

import static io.leglock.coordinator.state.CreditTable.MAX_COUNTER_COUNT;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.CreditTable;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.group.TradeDates;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Finds the {@link CreditPosition}s of an account under the current policy. */
final class CreditPositions {
  private static final CreditPosition[] NO_POSITIONS = new CreditPosition[0];

  private final int shard;
  private final LaneContext lane;
  private final CreditTable table;

  /** A position stays while its date is usable, since its commands may not be applied yet. */
  private final Long2ObjectHashMap<CreditPosition> positionsById = new Long2ObjectHashMap<>();

  private final Long2ObjectHashMap<CreditPosition[]> cacheByAccountAndDay =
      new Long2ObjectHashMap<>();
  private List<CreditLimit> cachedLimits = List.of();
  private int cachedMinEpochDay;
  private long clockReadNs = Long.MIN_VALUE;
  private int currentEpochDay;
  private int version;

  CreditPositions(ShardContext context) {
    this.shard = context.shard();
    this.lane = context.lane();
    this.table = context.state().getCredit();
  }

  /** Returns {@code tradeEpochDay}, or for an undated group the UTC day of the leader's clock. */
  int resolveEpochDay(int tradeEpochDay) {
    if (clockReadNs != lane.getNowNs()) {
      clockReadNs = lane.getNowNs();
      int epochDay = (int) TimeUnit.MILLISECONDS.toDays(lane.getUnixTimeMs());
      version += epochDay == currentEpochDay ? 0 : 1;
      currentEpochDay = epochDay;
    }
    return tradeEpochDay == TradeDates.NONE ? currentEpochDay : tradeEpochDay;
  }

  boolean isUsableDate(int epochDay) {
    return epochDay >= table.getMinEpochDay()
        && Math.abs(epochDay - resolveEpochDay(TradeDates.NONE))
            <= CreditLimit.MAX_DATE_DISTANCE_DAYS;
  }

  private int computeFirstUsableEpochDay() {
    return Math.max(
        table.getMinEpochDay(),
        resolveEpochDay(TradeDates.NONE) - CreditLimit.MAX_DATE_DISTANCE_DAYS);
  }

  /**
   * Returns a position for each limit of {@code account}. Returns null if it has a limit, and the
   * date is not {@linkplain #isUsableDate usable} or the shard has too many counters.
   */
  CreditPosition @Nullable [] findPositions(int account, int epochDay) {
    refreshCache();
    long key = ((long) epochDay << Integer.SIZE) | account;
    CreditPosition[] positions = cacheByAccountAndDay.get(key);
    if (positions == null) {
      positions = createPositions(account, epochDay);
      if (positions != null) {
        cacheByAccountAndDay.put(key, positions);
      }
    }
    return positions == null || positions.length == 0 || isUsableDate(epochDay) ? positions : null;
  }

  @Nullable CreditPosition findPosition(long limitId, int account, int epochDay) {
    CreditPosition[] positions = findPositions(account, epochDay);
    for (CreditPosition position : positions == null ? NO_POSITIONS : positions) {
      if (position.getLimit().computeId() == limitId) {
        return position;
      }
    }
    return null;
  }

  /** A position that is created later reads the refund from the table. */
  void refundGroup(OpenGroup open) {
    for (int index = 0; index < open.getChargeCount(); index++) {
      CreditPosition position = positionsById.get(open.getChargedCounterId(index));
      if (position != null) {
        position.addUsedAmount(-open.getChargedAmount(index));
      }
    }
  }

  /** Returns a number that changes when {@link #findPositions} may give another result. */
  int getVersion() {
    resolveEpochDay(TradeDates.NONE);
    refreshCache();
    return version;
  }

  @SuppressWarnings("ReferenceEquality")
  private void refreshCache() {
    List<CreditLimit> limits = lane.getPolicy().creditLimits();
    // A position without a charge has no counter, so the table may prune its date much later.
    int minEpochDay =
        positionsById.size() < MAX_COUNTER_COUNT / 2
            ? table.getMinEpochDay()
            : computeFirstUsableEpochDay();
    if (limits != cachedLimits
        || minEpochDay != cachedMinEpochDay
        || cacheByAccountAndDay.size() >= MAX_COUNTER_COUNT) {
      cachedLimits = limits;
      cachedMinEpochDay = minEpochDay;
      cacheByAccountAndDay.clear();
      version++;
      positionsById.values().removeIf(position -> position.epochDay < cachedMinEpochDay);
    }
  }

  private CreditPosition @Nullable [] createPositions(int account, int epochDay) {
    List<CreditPosition> positions = new ArrayList<>();
    for (CreditLimit limit : cachedLimits) {
      if (limit.accounts().contains(account)) {
        CreditPosition position =
            isUsableDate(epochDay) ? findOrCreatePosition(limit, account, epochDay) : null;
        if (position == null) {
          return null;
        }
        position.setLimit(limit);
        position.account = account;
        positions.add(position);
      }
    }
    return positions.toArray(NO_POSITIONS);
  }

  private @Nullable CreditPosition findOrCreatePosition(
      CreditLimit limit, int account, int epochDay) {
    long counterId = limit.computeCounterId(account, epochDay);
    CreditPosition position = positionsById.get(counterId);
    if (position == null
        && (Math.max(positionsById.size(), table.countCountersFrom(computeFirstUsableEpochDay()))
                < MAX_COUNTER_COUNT
            || table.hasCounter(counterId))) {
      int shardCount = lane.getTopology().shards().size();
      position = new CreditPosition(table, limit, account, epochDay, shard, shardCount);
      positionsById.put(counterId, position);
    }
    return position;
  }
}
