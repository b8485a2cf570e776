package io.leglock.simulation.cluster;

import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.cluster.TradeDateStatus.State;
import io.leglock.protocol.group.TradeDates;
import io.leglock.simulation.runtime.RunContext;
import io.leglock.simulation.runtime.Scheduler;
import java.time.LocalDate;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Advances the trade date, and closes and drops past dates at each shard, during the faults. */
public final class TradeDateOperator {
  private static final LocalDate FIRST_DATE = LocalDate.of(2027, 1, 4);
  private static final long MAX_STEP_DELAY_NS = 300 * Scheduler.MILLISECOND_NS;

  private final Cluster cluster;
  private final RunContext context;
  private final double datedShare;
  private int pastDateCount;

  TradeDateOperator(Cluster cluster) {
    this.cluster = cluster;
    context = cluster.getContext();
    datedShare = context.random().pickElement(List.of(0.0, 0.0, 0.5, 0.9));
  }

  /** Starts the next date. The steps that retire the last one run while {@code isActive}. */
  public void advanceDate(BooleanSupplier isActive) {
    if (datedShare > 0) {
      int epochDay = TradeDates.toEpochDay(FIRST_DATE.plusDays(pastDateCount++));
      cluster
          .getShape()
          .listShards()
          .forEach(
              shard ->
                  scheduleChange(shard, new TradeDateChange(epochDay, State.CLOSED, 0), isActive));
    }
  }

  /** Returns the current date, or null for an undated ID. */
  @Nullable LocalDate drawOpenDate() {
    return context.random().nextBoolean(datedShare) ? FIRST_DATE.plusDays(pastDateCount) : null;
  }

  /** Like {@link #drawOpenDate}, but the date may be closed or dropped. */
  @Nullable LocalDate drawAnyDate() {
    return context.random().nextBoolean(datedShare)
        ? FIRST_DATE.plusDays(context.random().nextInt(pastDateCount + 1))
        : null;
  }

  private void scheduleChange(int shard, TradeDateChange change, BooleanSupplier isActive) {
    context
        .scheduler()
        .scheduleAfter(
            context.random().nextLong(MAX_STEP_DELAY_NS),
            () -> {
              if (isActive.getAsBoolean()) {
                sendChange(shard, change, isActive);
              }
            });
  }

  private void sendChange(int shard, TradeDateChange change, BooleanSupplier isActive) {
    context.trace().recordEvent(change + " at shard " + shard);
    int epochDay = change.epochDay();
    if (change.state() == State.DROPPED) {
      cluster.getHistory().getArchive(shard).permitDrop(epochDay);
    }
    cluster
        .getAdminClient()
        .changeTradeDate(
            shard,
            change,
            statuses -> {
              TradeDateStatus status =
                  statuses.stream()
                      .filter(entry -> entry.epochDay() == epochDay)
                      .findFirst()
                      .orElse(null);
              if (status == null) {
                scheduleChange(shard, change, isActive);
              } else if (status.state() == State.DROPPED) {
                context.metrics().countEvent("trade_date_dropped");
              } else {
                scheduleChange(
                    shard,
                    new TradeDateChange(epochDay, State.DROPPED, status.outcomeCount()),
                    isActive);
              }
            });
  }
}
