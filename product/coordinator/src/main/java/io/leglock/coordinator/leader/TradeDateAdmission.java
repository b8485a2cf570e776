package io.leglock.coordinator.leader;

import io.leglock.coordinator.Requester;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.protocol.cluster.TradeDateChange;
import io.leglock.protocol.cluster.TradeDateStatus;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupKey;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.protocol.message.client.TradeDateReply;
import io.leglock.protocol.message.client.TradeDateRequest;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Logs the changes of trade dates, and ensures that no BEGIN follows its date's close in the log.
 */
final class TradeDateAdmission {
  /** Bounds the files of a shard, since clients choose the dates. */
  private static final int MAX_STORED_DATES = 1_000;

  /** The part of that limit that only dates near the leader's clock can use. */
  private static final int RESERVED_DATE_COUNT = 500;

  private static final int MAX_NEAR_DISTANCE_DAYS = 7;

  private final ShardContext context;
  private final CommandLog log;
  private final ControlReplicator replicator;

  /** The dates with a proposed group, until they are dropped. */
  private final IntHashSet storedEpochDays = new IntHashSet();

  /** The changes that are proposed and not yet applied. */
  private final Int2ObjectHashMap<TradeDateStatus.State> proposedStateByEpochDay =
      new Int2ObjectHashMap<>();

  TradeDateAdmission(ShardContext context, CommandLog log, ControlReplicator replicator) {
    this.context = context;
    this.log = log;
    this.replicator = replicator;
    context
        .state()
        .getControls()
        .listTradeDates()
        .forEach(status -> storedEpochDays.add(status.epochDay()));
    storedEpochDays.removeAll(context.archive().listDroppedEpochDays());
  }

  static String describeDrop(GroupId id) {
    return "tradeDate %s is dropped, so this request started nothing; its export shows whether id \"%s\" traded"
        .formatted(id.tradeDate(), id.text());
  }

  /** Returns null if a BEGIN for {@code id} may be logged. */
  @Nullable Refusal findRefusal(GroupKey id) {
    return id.epochDay() == TradeDates.NONE ? null : checkDatedId(id);
  }

  void onBeginProposed(GroupKey id) {
    if (id.epochDay() != TradeDates.NONE) {
      storedEpochDays.add(id.epochDay());
    }
  }

  int getStoredDateCount() {
    return storedEpochDays.size();
  }

  /**
   * Logs the request's change unless it is outdated. It replies once the log is applied, and a
   * close or drop is known to the venues.
   */
  void applyChange(Requester requester, TradeDateRequest request) {
    if (!log.hasCallbackCapacity()) {
      requester.sendError(ErrorCode.OVERLOADED, "the shard's log is full");
      return;
    }
    TradeDateChange change = request.change();
    if (change == null) {
      log.runAfterApply(() -> sendDates(requester, /* isConfirmed= */ true));
      return;
    }
    Consumer<Boolean> replySender;
    if (proposedStateByEpochDay.containsKey(change.epochDay())
        || request.readSequence()
            < context.state().getControls().getTradeDateChangeSequence(change.epochDay())) {
      replySender = isConfirmed -> answerOutdatedChange(requester, change, isConfirmed);
    } else {
      // This outdates each request that has read the sequence number before this change.
      replicator.skipSequence();
      log.append(new Command.ChangeTradeDate(change));
      proposedStateByEpochDay.put(change.epochDay(), change.state());
      log.runAfterApply(() -> proposedStateByEpochDay.remove(change.epochDay()));
      replySender = isConfirmed -> sendDates(requester, isConfirmed);
    }
    if (change.state() == TradeDateStatus.State.OPEN) {
      log.runAfterApply(() -> replySender.accept(true));
    } else {
      replicator.replicateChange(replySender);
    }
  }

  /** A repeated change succeeds while its date has the state that it asks for, or is dropped. */
  private void answerOutdatedChange(
      Requester requester, TradeDateChange change, boolean isConfirmed) {
    TradeDateStatus.State state =
        context.state().getControls().getTradeDateState(change.epochDay());
    if (state == change.state() || state == TradeDateStatus.State.DROPPED) {
      sendDates(requester, isConfirmed);
    } else {
      requester.sendError(
          ErrorCode.CONFLICT,
          "tradeDate %s stays %s, because it may have changed after this request was made"
              .formatted(TradeDates.formatEpochDay(change.epochDay()), state));
    }
  }

  private void sendDates(Requester requester, boolean isConfirmed) {
    storedEpochDays.removeAll(context.archive().listDroppedEpochDays());
    requester.sendReply(
        new TradeDateReply(
            requester.requestId(),
            context.state().getControls().listTradeDates(),
            context.state().getNextSequence(),
            isConfirmed));
  }

  private @Nullable Refusal checkDatedId(GroupKey id) {
    int epochDay = id.epochDay();
    if (context.archive().isDropped(epochDay)) {
      return new Refusal(ErrorCode.TRADE_DATE_DROPPED, describeDrop(id.toId()));
    }
    if (context.state().getControls().getTradeDateState(epochDay) == TradeDateStatus.State.CLOSED) {
      return new Refusal(
          ErrorCode.TRADE_DATE_CLOSED,
          "tradeDate %s is closed, so id \"%s\" cannot start"
              .formatted(TradeDates.formatEpochDay(epochDay), id.toId().text()));
    }
    if (proposedStateByEpochDay.get(epochDay) == TradeDateStatus.State.CLOSED) {
      // A deposed leader never applies its close, so this refusal is one that clients repeat.
      return new Refusal(
          ErrorCode.OVERLOADED,
          "tradeDate " + TradeDates.formatEpochDay(epochDay) + " is being closed",
          "TRADE_DATE_CLOSING");
    }
    return storedEpochDays.contains(epochDay) ? null : checkNewDate(id.toId());
  }

  /** Only one date a day becomes near, so no client can exhaust the reserve that others need. */
  private @Nullable Refusal checkNewDate(GroupId id) {
    long currentEpochDay = TimeUnit.MILLISECONDS.toDays(context.lane().getUnixTimeMs());
    boolean isNear = Math.abs(id.epochDay() - currentEpochDay) <= MAX_NEAR_DISTANCE_DAYS;
    if (storedEpochDays.size() < MAX_STORED_DATES - (isNear ? 0 : RESERVED_DATE_COUNT)) {
      return null;
    }
    String distance = isNear ? "" : " and over " + MAX_NEAR_DISTANCE_DAYS + " days from today";
    return new Refusal(
        ErrorCode.DISK_FULL,
        "tradeDate %s is new%s, and the shard stores %d dates: an operator must drop some"
            .formatted(id.tradeDate(), distance, storedEpochDays.size()),
        "TRADE_DATE_LIMIT");
  }
}
