package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.coordinator.ShardContext;
import io.leglock.coordinator.state.Command;
import io.leglock.coordinator.state.CreditTable;
import io.leglock.coordinator.state.OpenGroup;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's commits within its part of each {@link CreditLimit}. A group holds an estimate
 * from its admission, so that it rarely locks liquidity in vain. The limit itself depends only on
 * {@link #tryChargeFills}. See journal/credit-limit.md.
 */
final class CreditGate {
  /** The group may fit the limit, but not this shard's balance. See {@link #awaitCredit}. */
  private static final Refusal SHORTAGE =
      new Refusal(ErrorCode.OVERLOADED, "the shard lacks credit", "CREDIT_SHORTAGE");

  private static final Refusal TOO_MANY_COUNTERS =
      new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "the shard has %d credit counters, one for each limited account and date"
              .formatted(CreditTable.MAX_COUNTER_COUNT));

  final CreditExchange exchange;
  private final LaneContext lane;
  private final CommandLog log;
  private final CreditPositions positions;
  private final NotionalCalculator calculator = new NotionalCalculator();
  private final ArrayDeque<CreditHold> spareHolds = new ArrayDeque<>();

  /** The amounts of the group that was checked last. */
  private CreditHold checked = new CreditHold();

  CreditGate(ShardContext context, CommandLog log, int term) {
    this.lane = context.lane();
    this.log = log;
    this.positions = new CreditPositions(context);
    this.exchange = new CreditExchange(context, log, positions, term);
  }

  boolean hasLimits() {
    return !lane.getPolicy().creditLimits().isEmpty();
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isShortage(@Nullable Refusal refusal) {
    return refusal == SHORTAGE;
  }

  /** Checks the estimated notional of a new group. */
  @Nullable Refusal checkGroup(GroupView group, OrderDetails details) {
    if (!hasLimits()) {
      return null;
    }
    if (!tryStartCheck(group)) {
      return createDateRefusal(positions.resolveEpochDay(group.id().epochDay()));
    }
    Markets markets = lane.getPolicy().markets();
    for (int index = 0; index < group.getLegCount() && !checked.isEmpty(); index++) {
      Instrument instrument = markets.getInstrument(group, index);
      long ticks = estimateTicks(group, index, details, instrument);
      if (!tryAddNotional(group.getQuantity(index), ticks, instrument.contract())) {
        return new Refusal(
            ErrorCode.LIMIT_EXCEEDED,
            "legs[%d] is in %s, and the account has credit limits only in other currencies"
                .formatted(index, instrument.contract().currency()));
      }
    }
    return checked.findShortage() < 0 ? null : SHORTAGE;
  }

  /** The limit price of a sell is only a lower bound of its fills. */
  private static long estimateTicks(
      GroupView group, int legIndex, OrderDetails details, Instrument instrument) {
    if (details.isUnpriced(legIndex) || group.isNetPriced(legIndex)) {
      return instrument.referenceTicks();
    }
    long limitTicks = group.getLimitTicks(legIndex);
    return group.getSide(legIndex) == Side.BUY
        ? limitTicks
        : Math.max(limitTicks, instrument.referenceTicks());
  }

  /**
   * Asks the other shards for the {@linkplain #isShortage shortage} that {@link #checkGroup} has
   * just reported. {@code callback} gets null if the group is to be checked again.
   */
  void awaitCredit(long deadlineNs, Consumer<@Nullable Refusal> callback) {
    int index = checked.findShortage();
    exchange.awaitCredit(
        checked.getPosition(index), checked.getAmount(index), deadlineNs, callback);
  }

  /** Holds the amounts of the {@code group} that {@link #checkGroup} has just accepted. */
  void holdCheckedAmounts(LeaderGroupState group) {
    if (hasLimits() && !checked.isEmpty()) {
      checked.acquireAmounts();
      group.creditHold = checked;
      checked = Objects.requireNonNullElseGet(spareHolds.pollLast(), CreditHold::new);
    }
  }

  /**
   * Replaces the estimate of {@code group} by the notional of its fills, and proposes the charge
   * that must directly precede its COMMIT. Returns false if that exceeds a balance.
   */
  boolean tryChargeFills(LeaderGroupState group, FillCollector fillCollector) {
    CreditHold estimate = group.creditHold;
    releaseEstimate(group);
    if (!hasLimits()) {
      return true;
    }
    GroupView terms = group.getTerms();
    if (estimate != null && estimate.version == positions.getVersion()) {
      checked.setPositions(estimate.getPositions());
    } else if (!tryStartCheck(terms)) {
      return false;
    }
    if (checked.isEmpty()) {
      return true;
    }
    if (!tryAddFills(terms, fillCollector.decodeFills(group)) || checked.findShortage() >= 0) {
      return false;
    }
    checked.acquireAmounts();
    Encoder command = Command.ChargeCredit.writeHeader(log.startCommand(), group.getSequence());
    int chargesStart = command.startLengthPrefix();
    checked.writeCharges(command);
    command.finishLengthPrefix(chargesStart);
    return true;
  }

  /** A proposed charge is applied before the abort, so {@code open} has it. */
  void onAbort(LeaderGroupState group, OpenGroup open) {
    releaseEstimate(group);
    positions.refundGroup(open);
  }

  private void releaseEstimate(LeaderGroupState group) {
    CreditHold hold = group.creditHold;
    if (hold != null) {
      group.creditHold = null;
      hold.releaseAmounts();
      spareHolds.addLast(hold);
    }
  }

  private boolean tryStartCheck(GroupView group) {
    int epochDay = positions.resolveEpochDay(group.id().epochDay());
    CreditPosition[] found = positions.findPositions(group.getAccount(), epochDay);
    if (found != null) {
      checked.setPositions(found);
      checked.version = positions.getVersion();
    }
    return found != null;
  }

  private boolean tryAddFills(GroupView group, Encoder fills) {
    Markets markets = lane.getPolicy().markets();
    byte[] buffer = fills.getBuffer();
    for (int offset = 0; offset < fills.getLength(); offset += FillLayout.BYTES) {
      if (!tryAddNotional(
          FillLayout.getQuantity(buffer, offset),
          FillLayout.getPriceTicks(buffer, offset),
          markets.getInstrument(group, FillLayout.getLegIndex(buffer, offset)).contract())) {
        return false;
      }
    }
    return true;
  }

  private boolean tryAddNotional(long lots, long ticks, Contract contract) {
    return checked.tryAddAmount(
        contract.currency(), calculator.computeAmount(lots, ticks, contract.units()));
  }

  private Refusal createDateRefusal(int epochDay) {
    return positions.isUsableDate(epochDay)
        ? TOO_MANY_COUNTERS
        : new Refusal(
            ErrorCode.LIMIT_EXCEEDED,
            "tradeDate %s has no credit: expected a date within %d days of today whose use is still stored"
                .formatted(
                    TradeDates.formatEpochDay(epochDay), CreditLimit.MAX_DATE_DISTANCE_DAYS));
  }
}
