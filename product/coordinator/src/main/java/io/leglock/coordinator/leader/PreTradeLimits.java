package io.leglock.coordinator.leader;

import io.leglock.coordinator.LaneContext;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.codec.Decoder;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.FillLayout;
import io.leglock.protocol.group.GroupView;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks a group against the markets, the limits of its account and its own net limit. */
final class PreTradeLimits {
  private static final int PERCENT = 100;
  private static final BigDecimal[] UNIT_BY_SCALE =
      IntStream.rangeClosed(0, Decoder.MAX_DECIMAL_DIGITS)
          .mapToObj(scale -> BigDecimal.valueOf(1, scale))
          .toArray(BigDecimal[]::new);

  private final LaneContext lane;
  private final DecimalSum sum = new DecimalSum();
  private final Encoder limitFills = new Encoder();

  PreTradeLimits(LaneContext lane) {
    this.lane = lane;
  }

  /** Checks a new group at its limit prices, and a net-priced leg at its reference price. */
  @Nullable Refusal checkGroup(GroupView group, OrderDetails details) {
    Markets markets = lane.getPolicy().markets();
    int account = group.getAccount();
    TradingStatus accountStatus = markets.getAccountStatus(account);
    if (accountStatus != TradingStatus.ACTIVE) {
      return createStatusRefusal("account", markets.formatAccount(account), accountStatus);
    }
    String currencyError = markets.findCurrencyError(group);
    if (currencyError != null) {
      return new Refusal(ErrorCode.INVALID, currencyError);
    }
    Refusal closure = findClosedVenueRefusal(group, markets);
    if (closure != null) {
      return closure;
    }
    AccountLimits limits = lane.getLimits(account);
    for (int index = 0; index < group.getLegCount(); index++) {
      Refusal refusal = checkLeg(group, index, details.isUnpriced(index), markets, limits);
      if (refusal != null) {
        return new Refusal(refusal.code(), "legs[" + index + "]." + refusal.detail());
      }
    }
    if (limits.maxNotionalByCurrency().isEmpty()) {
      return null;
    }
    limitFills.clear();
    for (int index = 0; index < group.getLegCount(); index++) {
      long ticks =
          details.isUnpriced(index)
              ? markets.getInstrument(group, index).referenceTicks()
              : group.getLimitTicks(index);
      FillLayout.writeFill(limitFills, index, group.getQuantity(index), ticks);
    }
    return checkNotional(group, limitFills, markets, limits);
  }

  /** A retired venue counts as closed, but {@link #checkLeg} rejects its legs as invalid. */
  private @Nullable Refusal findClosedVenueRefusal(GroupView group, Markets markets) {
    BitSet closedVenues = lane.getVenueHours().getClosedVenues();
    for (int index = 0; !closedVenues.isEmpty() && index < group.getLegCount(); index++) {
      int venue = group.getVenue(index);
      if (closedVenues.get(venue) && markets.getVenueStatus(venue) != TradingStatus.RETIRED) {
        return new Refusal(
            ErrorCode.VENUE_CLOSED,
            "legs[" + index + "]." + lane.getVenueHours().describeClosure(venue));
      }
    }
    return null;
  }

  /** Returns false if {@link #checkFills} accepts any fills of {@code group}. */
  boolean limitsFills(GroupView group) {
    return group.hasMaxNetCost()
        || !lane.getLimits(group.getAccount()).maxNotionalByCurrency().isEmpty();
  }

  /**
   * Checks what would really execute. The limit of a sell or of a net-priced leg does not bound
   * that. {@code fills} holds a {@link FillLayout} for each.
   */
  @Nullable AbortReason checkFills(GroupView group, Encoder fills) {
    Markets markets = lane.getPolicy().markets();
    AccountLimits limits = lane.getLimits(group.getAccount());
    if (!limits.maxNotionalByCurrency().isEmpty()
        && checkNotional(group, fills, markets, limits) != null) {
      return AbortReason.of(AbortCode.LIMIT_EXCEEDED);
    }
    if (!group.hasMaxNetCost()) {
      return null;
    }
    for (int offset = 0; offset < fills.getLength(); offset += FillLayout.BYTES) {
      int legIndex = FillLayout.getLegIndex(fills.getBuffer(), offset);
      long ticks = FillLayout.getPriceTicks(fills.getBuffer(), offset);
      if (group.isNetPriced(legIndex)
          && isOutsideCollar(ticks, markets.getInstrument(group, legIndex), limits)) {
        return AbortReason.of(AbortCode.LIMIT_EXCEEDED);
      }
    }
    return checkNetCost(group, fills, markets);
  }

  private @Nullable AbortReason checkNetCost(GroupView group, Encoder fills, Markets markets) {
    sum.clear();
    do {
      sum.addProduct(-group.getUnscaledNetCost(), UNIT_BY_SCALE[group.getNetCostScale()]);
      addNetCost(group, fills, markets);
    } while (sum.needsExactPass());
    if (!sum.isPositive()) {
      return null;
    }
    sum.startExactPass();
    addNetCost(group, fills, markets);
    return AbortReason.ofExceededNetLimit(sum.getExactSum());
  }

  private void addNetCost(GroupView group, Encoder fills, Markets markets) {
    for (int offset = 0; offset < fills.getLength(); offset += FillLayout.BYTES) {
      int legIndex = FillLayout.getLegIndex(fills.getBuffer(), offset);
      long lots = FillLayout.getQuantity(fills.getBuffer(), offset);
      sum.addValue(
          group.getSide(legIndex) == Side.BUY ? lots : -lots,
          FillLayout.getPriceTicks(fills.getBuffer(), offset),
          markets.getInstrument(group, legIndex).contract().units());
    }
  }

  private @Nullable Refusal checkLeg(
      GroupView group, int legIndex, boolean isUnpriced, Markets markets, AccountLimits limits) {
    TradingStatus venueStatus = markets.getVenueStatus(group.getVenue(legIndex));
    if (venueStatus != TradingStatus.ACTIVE) {
      return createStatusRefusal(
          "venue", markets.formatVenue(group.getVenue(legIndex)), venueStatus);
    }
    Instrument instrument = markets.getInstrument(group, legIndex);
    Units units = instrument.contract().units();
    if (instrument.status() != TradingStatus.ACTIVE) {
      return createInstrumentRefusal(group.toLeg(legIndex), markets);
    }
    if (limits.maxLegQuantity() != null
        && exceedsProduct(
            group.getQuantity(legIndex), units.lotSize(), 1, limits.maxLegQuantity())) {
      return new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "quantity %s exceeds the account's limit of %s"
              .formatted(
                  units.toQuantity(group.getQuantity(legIndex)).toPlainString(),
                  limits.maxLegQuantity().toPlainString()));
    }
    if (!isUnpriced && isOutsideCollar(group.getLimitTicks(legIndex), instrument, limits)) {
      long collarTicks = computeCollarTicks(instrument, limits);
      return new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "limitPrice %s is outside the price collar of %s to %s"
              .formatted(
                  units.toPrice(group.getLimitTicks(legIndex)).toPlainString(),
                  units.toPrice(instrument.referenceTicks() - collarTicks).toPlainString(),
                  units.toPrice(instrument.referenceTicks() + collarTicks).toPlainString()));
    }
    return null;
  }

  /** Returns whether {@code count} x {@code unit} exceeds {@code maxCount} x {@code maxUnit}. */
  private boolean exceedsProduct(long count, BigDecimal unit, long maxCount, BigDecimal maxUnit) {
    sum.clear();
    do {
      sum.addProduct(count, unit);
      sum.addProduct(-maxCount, maxUnit);
    } while (sum.needsExactPass());
    return sum.isPositive();
  }

  /**
   * An instrument's own collar takes precedence, since a percentage is useless near a price of 0.
   */
  private boolean isOutsideCollar(long ticks, Instrument instrument, AccountLimits limits) {
    long distance = Math.abs(ticks - instrument.referenceTicks());
    if (instrument.collarTicks() != Instrument.NO_COLLAR) {
      return distance > instrument.collarTicks();
    }
    BigDecimal percent = limits.priceCollarPercent();
    return percent != null
        && exceedsProduct(
            distance * PERCENT, BigDecimal.ONE, Math.abs(instrument.referenceTicks()), percent);
  }

  /** Returns the width of the collar that {@link #isOutsideCollar} has applied, for an error. */
  private static long computeCollarTicks(Instrument instrument, AccountLimits limits) {
    BigDecimal percent = limits.priceCollarPercent();
    return instrument.collarTicks() != Instrument.NO_COLLAR || percent == null
        ? instrument.collarTicks()
        : percent
            .multiply(BigDecimal.valueOf(Math.abs(instrument.referenceTicks()), 2))
            .longValue();
  }

  private static Refusal createInstrumentRefusal(Leg leg, Markets markets) {
    Instrument current;
    try {
      current = markets.getInstrument(markets.convertToCurrentDefinition(leg));
    } catch (InvalidGroupException e) {
      return new Refusal(ErrorCode.INVALID, String.valueOf(e.getMessage()));
    }
    return current.status() == TradingStatus.ACTIVE
        ? new Refusal(
            ErrorCode.NOT_TRADABLE,
            "symbol \"%s\" has a new definition: submit the group again under the current markets"
                .formatted(current.name()))
        : createStatusRefusal("symbol", current.name(), current.status());
  }

  private static Refusal createStatusRefusal(String field, String name, TradingStatus status) {
    return status == TradingStatus.SUSPENDED
        ? new Refusal(ErrorCode.NOT_TRADABLE, field + " \"" + name + "\" is suspended")
        : new Refusal(ErrorCode.INVALID, field + " \"" + name + "\" is retired or not yet active");
  }

  private @Nullable Refusal checkNotional(
      GroupView group, Encoder fills, Markets markets, AccountLimits limits) {
    int uncheckedLegMask = (1 << group.getLegCount()) - 1;
    while (uncheckedLegMask != 0) {
      String currency =
          getCurrency(group, Integer.numberOfTrailingZeros(uncheckedLegMask), markets);
      int legMask = 0;
      for (int mask = uncheckedLegMask; mask != 0; mask &= mask - 1) {
        if (getCurrency(group, Integer.numberOfTrailingZeros(mask), markets).equals(currency)) {
          legMask |= Integer.lowestOneBit(mask);
        }
      }
      uncheckedLegMask &= ~legMask;
      BigDecimal limit = limits.maxNotionalByCurrency().getOrDefault(currency, BigDecimal.ZERO);
      sum.clear();
      do {
        sum.addProduct(-1, limit);
        addNotional(group, legMask, fills, markets);
      } while (sum.needsExactPass());
      if (sum.isPositive()) {
        sum.startExactPass();
        addNotional(group, legMask, fills, markets);
        return new Refusal(
            ErrorCode.LIMIT_EXCEEDED,
            "notional %s exceeds the account's limit of %s %s"
                .formatted(sum.getExactSum().toPlainString(), limit.toPlainString(), currency));
      }
    }
    return null;
  }

  /** A negative price adds exposure too, so each fill counts with its absolute value. */
  private void addNotional(GroupView group, int legMask, Encoder fills, Markets markets) {
    for (int offset = 0; offset < fills.getLength(); offset += FillLayout.BYTES) {
      int legIndex = FillLayout.getLegIndex(fills.getBuffer(), offset);
      if ((legMask & (1 << legIndex)) != 0) {
        sum.addValue(
            FillLayout.getQuantity(fills.getBuffer(), offset),
            Math.abs(FillLayout.getPriceTicks(fills.getBuffer(), offset)),
            markets.getInstrument(group, legIndex).contract().units());
      }
    }
  }

  private static String getCurrency(GroupView group, int legIndex, Markets markets) {
    return markets.getInstrument(group, legIndex).contract().currency();
  }
}
