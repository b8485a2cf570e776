package io.leglock.client;

import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ClientReply;
import io.leglock.protocol.message.client.TradeDateReply;
import java.time.LocalDate;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The trade dates of a cluster, as each of its shards reported them. */
public final class TradeDateList {
  private final List<List<TradeDateStatus>> statusesByShard;

  TradeDateList(List<ClientReply> replies) {
    statusesByShard = replies.stream().map(reply -> ((TradeDateReply) reply).statuses()).toList();
  }

  /** Returns {@link #getStatus} of every date that has a group or is not open, in date order. */
  public List<TradeDateStatus> listStatuses() {
    return statusesByShard.stream()
        .flatMap(List::stream)
        .map(TradeDateStatus::getTradeDate)
        .distinct()
        .sorted()
        .map(this::getStatus)
        .toList();
  }

  /** Returns the sums over the shards, with the earliest state that any shard has. */
  public TradeDateStatus getStatus(LocalDate tradeDate) {
    int epochDay = TradeDates.toEpochDay(tradeDate);
    List<TradeDateStatus> statuses =
        IntStream.range(0, statusesByShard.size())
            .mapToObj(shard -> getShardStatus(shard, epochDay))
            .toList();
    return new TradeDateStatus(
        epochDay,
        Collections.min(statuses.stream().map(TradeDateStatus::state).toList()),
        statuses.stream().mapToLong(TradeDateStatus::outcomeCount).sum(),
        statuses.stream().mapToLong(TradeDateStatus::openGroupCount).sum());
  }

  /** Returns whether a drop of {@code tradeDate} has reached some shards and not others. */
  public boolean isPartlyDropped(LocalDate tradeDate) {
    long retainingCount = listRetainedStatuses(tradeDate).size();
    return retainingCount > 0 && retainingCount < statusesByShard.size();
  }

  /** Returns the outcomes of {@code tradeDate} that the shards still store. */
  public long countRetainedOutcomes(LocalDate tradeDate) {
    return listRetainedStatuses(tradeDate).stream().mapToLong(TradeDateStatus::outcomeCount).sum();
  }

  private List<TradeDateStatus> listRetainedStatuses(LocalDate tradeDate) {
    return IntStream.range(0, statusesByShard.size())
        .mapToObj(shard -> getShardStatus(shard, TradeDates.toEpochDay(tradeDate)))
        .filter(status -> status.state() != TradeDateStatus.State.DROPPED)
        .toList();
  }

  public TradeDateStatus getShardStatus(int shard, int epochDay) {
    return statusesByShard.get(shard).stream()
        .filter(status -> status.epochDay() == epochDay)
        .findFirst()
        .orElseGet(() -> new TradeDateStatus(epochDay, TradeDateStatus.State.OPEN, 0, 0));
  }
}
