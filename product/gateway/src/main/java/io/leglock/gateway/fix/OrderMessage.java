package io.leglock.gateway.fix;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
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
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import quickfix.InvalidMessage;
import quickfix.Message;
import quickfix.MessageUtils;
import quickfix.field.Account;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.SendingTime;
import quickfix.field.TradeDate;
import quickfix.field.TransactTime;
import quickfix.fix44.MessageFactory;
import quickfix.fix44.NewOrderMultileg;

/**
 * A received message with one group, which has passed dictionary validation. Each method that reads
 * throws {@link InvalidGroupException}. A tag that no method consumes goes to {@link OrderTags}.
 */
abstract sealed class OrderMessage permits OrderList, MultilegOrder {
  static final int SIDE_TAG = quickfix.field.Side.FIELD;

  private static final InstrumentField[] INSTRUMENT_FIELDS = InstrumentField.values();

  final Markets markets;
  final FixFields body;
  final List<FixFields> legs;
  private final FixFields header;
  private final Message message;
  private final Supplier<String> defaultAccount;
  private String groupTag = "";

  OrderMessage(
      Message message,
      FixFields header,
      int legCountTag,
      Supplier<String> defaultAccount,
      Markets markets) {
    this.markets = markets;
    this.message = message;
    this.header = header;
    this.defaultAccount = defaultAccount;
    body = new FixFields(message);
    legs = body.removeEntries(legCountTag);
  }

  static OrderMessage ofRequest(
      Message request, FixFields header, Supplier<String> defaultAccount, Markets markets) {
    return request instanceof NewOrderMultileg
        ? new MultilegOrder(request, header, defaultAccount, markets)
        : new OrderList(request, header, defaultAccount, markets);
  }

  abstract OrderSummary createSummary();

  /** Returns the bits of the legs that have no price of their own. */
  int computeUnpricedLegMask() {
    return 0;
  }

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

  final Group readGroup(GroupId id, OrderTags tags) {
    OrderText.rejectRepeatedTags(message, tags);
    validateBody();
    for (FixFields order : listOrders()) {
      if (order.hasTag(TradeDate.FIELD)
          && !TradeDates.parseDate(order.readText(TradeDate.FIELD)).equals(id.tradeDate())) {
        throw order.createError(TradeDate.FIELD, "the same date on every order");
      }
      if (order.hasTag(TransactTime.FIELD)) {
        order.readTimestamp(TransactTime.FIELD);
      }
    }
    BigDecimal maxNetCost = readMaxNetCost();
    if (!tags.isIgnored(OrderTags.GROUP_TAG_FIELD)) {
      readGroupTag();
    }
    List<Leg> result = new ArrayList<>(legs.size());
    for (FixFields fields : legs) {
      try {
        Leg leg = readLeg(id, result.size());
        tags.rejectUnconsumedTags(fields);
        result.add(leg);
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(result.size());
      }
    }
    Group group = applyOrderTerms(new Group(id, List.copyOf(result), maxNetCost));
    tags.rejectUnconsumedTags(header);
    tags.rejectUnconsumedTags(body);
    return group;
  }

  /** Returns what {@link #readGroup} has read beside the group. */
  final OrderDetails createDetails(List<String> clientOrderIds) {
    return new OrderDetails(clientOrderIds, computeUnpricedLegMask(), groupTag);
  }

  /** Returns the terms of this message, which was read as {@code group}. */
  OrderTerms createTerms(Group group, Supplier<Markets> currentMarkets) {
    return stored -> group;
  }

  /** Returns the terms of this message if it is invalid. They retain only its text. */
  final OrderTerms createUnreadTerms(OrderTags tags, Supplier<Markets> currentMarkets) {
    String text = message.toRawString();
    return stored -> {
      Markets storedMarkets = currentMarkets.get().forResubmission(stored.legs());
      try {
        Message copy = MessageUtils.parse(new MessageFactory(), FixEngines.getDictionary(), text);
        OrderMessage order =
            ofRequest(
                copy,
                new FixFields(copy.getHeader()),
                () -> storedMarkets.formatAccount(stored.id().account()),
                storedMarkets);
        Group group = order.readGroup(order.readId().withTradeDate(order.readTradeDate()), tags);
        storedMarkets.validateGroup(group);
        return group;
      } catch (InvalidMessage | InvalidGroupException e) {
        return null;
      }
    };
  }

  /** Returns {@code group} with the terms of the body that depend on its legs. */
  Group applyOrderTerms(Group group) {
    return group;
  }

  /** The parser adds a user-defined tag to the entry of whichever repeating group precedes it. */
  private List<FixFields> listEntriesWithTag(int tag) {
    List<FixFields> entries = new ArrayList<>();
    body.visitTree(entries::add);
    legs.forEach(leg -> leg.visitTree(entries::add));
    entries.removeIf(entry -> !entry.hasTag(tag));
    return entries;
  }

  private @Nullable BigDecimal readMaxNetCost() {
    int tag = OrderTags.MAX_NET_COST_FIELD;
    BigDecimal maxNetCost = null;
    for (FixFields entry : listEntriesWithTag(tag)) {
      if (maxNetCost != null && maxNetCost.compareTo(entry.readDecimal(tag)) != 0) {
        throw entry.createError(tag, maxNetCost + ", since a group has one net limit");
      }
      maxNetCost = entry.readDecimal(tag);
    }
    return maxNetCost;
  }

  private void readGroupTag() {
    int tag = OrderTags.GROUP_TAG_FIELD;
    for (FixFields entry : listEntriesWithTag(tag)) {
      String text = entry.readText(tag, OrderDetails.MAX_TAG_LENGTH);
      entry.requireMatch(tag, "\\p{Print}+", "printable ASCII");
      if (!groupTag.isEmpty() && !groupTag.equals(text)) {
        throw entry.createError(tag, groupTag + ", since a group has one GroupTag");
      }
      groupTag = text;
    }
  }

  /** Consumes the instrument tags in {@code fields}, which must agree with each of the legs. */
  final void readInstrumentTags(
      FixFields fields, ToIntFunction<InstrumentField> tagGetter, List<Leg> parsedLegs) {
    for (InstrumentField field : INSTRUMENT_FIELDS) {
      int tag = tagGetter.applyAsInt(field);
      if (fields.hasUnconsumedTag(tag)) {
        String value = fields.readText(tag);
        for (Leg leg : parsedLegs) {
          String cause = markets.findMismatch(leg, field, value);
          if (cause != null) {
            throw new InvalidGroupException(FixFields.describeField(tag, value, cause));
          }
        }
      }
    }
  }

  /** Returns the times from which the order's age counts, with the epoch for a missing one. */
  final List<Instant> listOriginTimes() {
    List<Instant> times = new ArrayList<>();
    times.add(header.readTimestamp(SendingTime.FIELD));
    if (header.hasTag(OrigSendingTime.FIELD)) {
      times.add(header.readTimestamp(OrigSendingTime.FIELD));
    }
    // The header of a PossResend copy is new, so only TransactTime(60) shows the age.
    if (header.hasFlag(PossResend.FIELD)) {
      for (FixFields order : listOrders()) {
        times.add(
            order.hasTag(TransactTime.FIELD)
                ? order.readTimestamp(TransactTime.FIELD)
                : Instant.EPOCH);
      }
    }
    return times;
  }

  final int readAccount(FixFields order) {
    return markets.parseAccount(
        order.hasTag(Account.FIELD) ? order.readText(Account.FIELD) : defaultAccount.get());
  }

  static Side readSide(FixFields leg, int tag) {
    return switch (leg.readText(tag)) {
      case "1" -> Side.BUY;
      case "2" -> Side.SELL;
      case "5" -> Side.SELL_SHORT;
      case "6" -> Side.SELL_SHORT_EXEMPT;
      default -> throw leg.createError(tag, "1 or 2, or 5 or 6 for a short sale");
    };
  }

  static BigDecimal readQuantity(FixFields fields, int tag) {
    BigDecimal quantity = fields.readDecimal(tag);
    if (quantity.signum() <= 0) {
      throw fields.createError(tag, "a positive quantity");
    }
    return Decimals.normalize("quantity", quantity);
  }
}
