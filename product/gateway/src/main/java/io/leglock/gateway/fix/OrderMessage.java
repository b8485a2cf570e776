package io.leglock.gateway.fix;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.TradeDates;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;

/**
 * A received message with one group, which has passed dictionary validation. Each method that reads
 * throws {@link InvalidGroupException}.
 */
abstract sealed class OrderMessage permits OrderList, MultilegOrder {
  static final int SIDE_TAG = quickfix.field.Side.FIELD;

  final Markets markets;
  final FixFields body;
  final List<FixFields> legs = new ArrayList<>();
  private final FixFields header;
  private final Message message;
  private final int legCountTag;
  private final Supplier<String> defaultAccount;

  OrderMessage(
      Message message,
      FixFields header,
      int legCountTag,
      Supplier<String> defaultAccount,
      Markets markets) {
    this.markets = markets;
    this.message = message;
    this.header = header;
    this.legCountTag = legCountTag;
    this.defaultAccount = defaultAccount;
    body = new FixFields(message);
    message.getGroups(legCountTag).forEach(leg -> legs.add(new FixFields(leg)));
  }

  abstract OrderSummary createSummary();

  final OrderSummary createSummary(List<String> clientOrderIds, GroupReports reports) {
    return new OrderSummary(
        header.hasFlag(PossDupFlag.FIELD) || header.hasFlag(PossResend.FIELD),
        header.readTimestamp(SendingTime.FIELD),
        clientOrderIds,
        reports);
  }

  /** Returns the ID, which an otherwise invalid message has too. */
  abstract GroupId readId();

  /** Returns the first TradeDate(75), which is part of the ID. */
  final @Nullable LocalDate readTradeDate() {
    for (FixFields order : listOrders()) {
      if (order.hasTag(TradeDate.FIELD)) {
        return TradeDates.parseDate(order.readText(TradeDate.FIELD));
      }
    }
    return null;
  }

  abstract void validateBody();

  abstract Leg readLeg(GroupId id, int legIndex);

  /** Returns the parts of the message that each may have a TransactTime(60). */
  abstract List<FixFields> listOrders();

  abstract int getInstrumentTag(InstrumentField field);

  final Group readGroup(GroupId id, OrderTags tags) {
    validateBody();
    for (FixFields order : listOrders()) {
      if (order.hasTag(TradeDate.FIELD)
          && !TradeDates.parseDate(order.readText(TradeDate.FIELD)).equals(id.tradeDate())) {
        throw order.createError(TradeDate.FIELD, "the same date on every order");
      }
    }
    tags.validateTags(message.getHeader());
    tags.validateTags(message);
    List<Leg> result = new ArrayList<>(legs.size());
    for (quickfix.Group fields : message.getGroups(legCountTag)) {
      try {
        Leg leg = readLeg(id, result.size());
        tags.validateLegTags(fields, this::getInstrumentTag, leg, markets);
        result.add(leg);
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(result.size());
      }
    }
    return new Group(id, List.copyOf(result), readMaxNetCost(result));
  }

  /**
   * An engine can send a user-defined tag after the repeating group, where it joins the last leg.
   */
  @Nullable BigDecimal readMaxNetCost(List<Leg> parsedLegs) {
    int tag = OrderTags.MAX_NET_COST_FIELD;
    BigDecimal maxNetCost = body.hasTag(tag) ? body.readDecimal(tag) : null;
    for (FixFields leg : legs) {
      if (leg.hasTag(tag)) {
        if (maxNetCost != null && maxNetCost.compareTo(leg.readDecimal(tag)) != 0) {
          throw leg.createError(tag, maxNetCost + ", since a group has one net limit");
        }
        maxNetCost = leg.readDecimal(tag);
      }
    }
    return maxNetCost;
  }

  /** Returns whether the message provably originated after {@code threshold}. */
  final boolean isNewerThan(Instant threshold) {
    if (isBefore(header, SendingTime.FIELD, threshold)
        || isBefore(header, OrigSendingTime.FIELD, threshold)) {
      return false;
    }
    // The header of a PossResend copy is new, so only TransactTime(60) shows the age.
    return !header.hasFlag(PossResend.FIELD)
        || listOrders().stream()
            .allMatch(
                order ->
                    order.hasTag(TransactTime.FIELD)
                        && !isBefore(order, TransactTime.FIELD, threshold));
  }

  final int readAccount(FixFields order) {
    return markets.parseAccount(order.findValue(Account.FIELD).orElseGet(defaultAccount));
  }

  final Leg createLeg(
      FixFields leg, String venue, BigDecimal quantity, int symbolTag, int sideTag, int priceTag) {
    Side side =
        switch (leg.readText(sideTag)) {
          case "1" -> Side.BUY;
          case "2" -> Side.SELL;
          case "5" -> Side.SELL_SHORT;
          case "6" -> Side.SELL_SHORT_EXEMPT;
          default -> throw leg.createError(sideTag, "1 or 2, or 5 or 6 for a short sale");
        };
    return markets.createLeg(
        venue, leg.readText(symbolTag), side, quantity, leg.readDecimal(priceTag));
  }

  static BigDecimal readQuantity(FixFields fields, int tag) {
    BigDecimal quantity = fields.readDecimal(tag);
    if (quantity.signum() <= 0) {
      throw fields.createError(tag, "a positive quantity");
    }
    return Decimals.normalize("quantity", quantity);
  }

  private static boolean isBefore(FixFields fields, int tag, Instant threshold) {
    return fields.hasTag(tag) && fields.readTimestamp(tag).isBefore(threshold);
  }
}
