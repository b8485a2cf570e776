package io.leglock.coordinator.leader;

import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.client.ErrorCode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks a group against the markets, the limits of its account and its own net limit. */
final class PreTradeLimits {
  private PreTradeLimits() {}

  /** Checks a new group at its limit prices, and a net-priced leg at its reference price. */
  static @Nullable Refusal checkGroup(Group group, OrderDetails details, AccessPolicy policy) {
    Markets markets = policy.markets();
    int account = group.id().account();
    TradingStatus accountStatus = markets.getAccountStatus(account);
    if (accountStatus != TradingStatus.ACTIVE) {
      return createStatusRefusal("account", markets.formatAccount(account), accountStatus);
    }
    String currencyError = markets.findCurrencyError(group);
    if (currencyError != null) {
      return new Refusal(ErrorCode.INVALID, currencyError);
    }
    AccountLimits limits = policy.getLimits(account);
    for (int index = 0; index < group.legs().size(); index++) {
      Refusal refusal =
          checkLeg(group.legs().get(index), details.isUnpriced(index), markets, limits);
      if (refusal != null) {
        return new Refusal(refusal.code(), "legs[" + index + "]." + refusal.detail());
      }
    }
    if (limits.maxNotionalByCurrency().isEmpty()) {
      return null;
    }
    List<Fill> limitFills = new ArrayList<>(group.legs().size());
    for (Leg leg : group.legs()) {
      long ticks =
          details.isUnpriced(limitFills.size())
              ? markets.getInstrument(leg).referenceTicks()
              : leg.limitTicks();
      limitFills.add(new Fill(limitFills.size(), leg.quantity(), ticks, markets.getUnits(leg)));
    }
    return checkNotional(group, limitFills, markets, limits);
  }

  /**
   * Checks what would really execute. The limit of a sell or of a net-priced leg does not bound
   * that.
   */
  static @Nullable AbortCode checkFills(Group group, List<Fill> fills, AccessPolicy policy) {
    AccountLimits limits = policy.getLimits(group.id().account());
    if (!limits.maxNotionalByCurrency().isEmpty()
        && checkNotional(group, fills, policy.markets(), limits) != null) {
      return AbortCode.LIMIT_EXCEEDED;
    }
    if (group.maxNetCost() == null) {
      return null;
    }
    for (Fill fill : fills) {
      Leg leg = group.legs().get(fill.legIndex());
      if (group.isNetPriced(leg)
          && isOutsideCollar(fill.priceTicks(), policy.markets().getInstrument(leg), limits)) {
        return AbortCode.LIMIT_EXCEEDED;
      }
    }
    return group.computeNetCost(fills).compareTo(group.maxNetCost()) > 0
        ? AbortCode.NET_LIMIT_EXCEEDED
        : null;
  }

  private static @Nullable Refusal checkLeg(
      Leg leg, boolean isUnpriced, Markets markets, AccountLimits limits) {
    TradingStatus venueStatus = markets.getVenueStatus(leg.venue());
    if (venueStatus != TradingStatus.ACTIVE) {
      return createStatusRefusal("venue", markets.formatVenue(leg.venue()), venueStatus);
    }
    Instrument instrument = markets.getInstrument(leg);
    if (instrument.status() != TradingStatus.ACTIVE) {
      return createInstrumentRefusal(leg, markets);
    }
    if (limits.maxLegQuantity() != null
        && markets.getQuantity(leg).compareTo(limits.maxLegQuantity()) > 0) {
      return new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "quantity %s exceeds the account's limit of %s"
              .formatted(
                  markets.getQuantity(leg).toPlainString(),
                  limits.maxLegQuantity().toPlainString()));
    }
    if (!isUnpriced && isOutsideCollar(leg.limitTicks(), instrument, limits)) {
      long collarTicks = computeCollarTicks(instrument, limits);
      Units units = instrument.contract().units();
      return new Refusal(
          ErrorCode.LIMIT_EXCEEDED,
          "limitPrice %s is outside the price collar of %s to %s"
              .formatted(
                  units.toPrice(leg.limitTicks()).toPlainString(),
                  units.toPrice(instrument.referenceTicks() - collarTicks).toPlainString(),
                  units.toPrice(instrument.referenceTicks() + collarTicks).toPlainString()));
    }
    return null;
  }

  private static boolean isOutsideCollar(long ticks, Instrument instrument, AccountLimits limits) {
    return Math.abs(ticks - instrument.referenceTicks()) > computeCollarTicks(instrument, limits);
  }

  /**
   * An instrument's own collar takes precedence, since a percentage is useless near a price of 0.
   */
  private static long computeCollarTicks(Instrument instrument, AccountLimits limits) {
    if (instrument.collarTicks() != Instrument.NO_COLLAR) {
      return instrument.collarTicks();
    }
    return limits.priceCollarPercent() == null
        ? Long.MAX_VALUE
        : limits
            .priceCollarPercent()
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

  /** A negative price adds exposure too, so each fill counts with its absolute value. */
  private static @Nullable Refusal checkNotional(
      Group group, List<Fill> fills, Markets markets, AccountLimits limits) {
    Map<String, BigDecimal> notionalByCurrency = new TreeMap<>();
    for (Fill fill : fills) {
      Contract contract = markets.getInstrument(group.legs().get(fill.legIndex())).contract();
      notionalByCurrency.merge(contract.currency(), fill.computeValue().abs(), BigDecimal::add);
    }
    for (Map.Entry<String, BigDecimal> notional : notionalByCurrency.entrySet()) {
      BigDecimal limit =
          limits.maxNotionalByCurrency().getOrDefault(notional.getKey(), BigDecimal.ZERO);
      if (notional.getValue().compareTo(limit) > 0) {
        return new Refusal(
            ErrorCode.LIMIT_EXCEEDED,
            "notional %s exceeds the account's limit of %s %s"
                .formatted(
                    notional.getValue().toPlainString(), limit.toPlainString(), notional.getKey()));
      }
    }
    return null;
  }
}
