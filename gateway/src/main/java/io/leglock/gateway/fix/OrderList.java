package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Side;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExDestination;
import quickfix.field.ListID;
import quickfix.field.NoOrders;
import quickfix.field.OrderQty;
import quickfix.field.OrigSendingTime;
import quickfix.field.PossDupFlag;
import quickfix.field.PossResend;
import quickfix.field.Price;
import quickfix.field.SendingTime;
import quickfix.field.Symbol;
import quickfix.field.TotNoOrders;
import quickfix.field.TransactTime;

/** A received NewOrderList, which has passed dictionary validation. */
final class OrderList {
  private static final int SIDE_TAG = quickfix.field.Side.FIELD;

  private final Message message;
  private final FixFields header;
  private final FixFields body;
  private final List<FixFields> orders = new ArrayList<>();
  private final List<String> clientOrderIds = new ArrayList<>();

  OrderList(Message message) {
    this.message = message;
    header = new FixFields(message.getHeader());
    body = new FixFields(message);
    message.getGroups(NoOrders.FIELD).forEach(order -> orders.add(new FixFields(order)));
    orders.forEach(order -> clientOrderIds.add(order.findValue(ClOrdID.FIELD).orElseThrow()));
  }

  ListSummary createSummary() {
    List<ListSummary.Order> summaries = new ArrayList<>(orders.size());
    for (FixFields order : orders) {
      summaries.add(
          new ListSummary.Order(
              order.findValue(Symbol.FIELD).orElse("[N/A]"),
              order.findValue(SIDE_TAG).orElseThrow().charAt(0),
              order.findValue(OrderQty.FIELD).orElse("0")));
    }
    return new ListSummary(
        body.findValue(ListID.FIELD).orElseThrow(),
        header.hasFlag(PossDupFlag.FIELD) || header.hasFlag(PossResend.FIELD),
        header.readTimestamp(SendingTime.FIELD),
        clientOrderIds,
        summaries);
  }

  /** Returns whether the list provably originated after {@code threshold}. */
  boolean isNewerThan(Instant threshold) {
    if (isBefore(header, SendingTime.FIELD, threshold)
        || isBefore(header, OrigSendingTime.FIELD, threshold)) {
      return false;
    }
    // The header of a PossResend copy is new, so only TransactTime(60) shows the age.
    return !header.hasFlag(PossResend.FIELD)
        || orders.stream()
            .allMatch(
                order ->
                    order.hasTag(TransactTime.FIELD)
                        && !isBefore(order, TransactTime.FIELD, threshold));
  }

  /** Returns the ID, which an otherwise invalid list has too. */
  GroupId readId(Supplier<String> defaultAccount) {
    if (orders.isEmpty()) {
      throw body.createError(NoOrders.FIELD, "at least " + Group.MIN_LEG_COUNT);
    }
    return new GroupId(readAccount(orders.get(0), defaultAccount), body.readText(ListID.FIELD));
  }

  /** Converts the orders, or throws {@link InvalidGroupException}. */
  List<Leg> readLegs(GroupId id, Supplier<String> defaultAccount, OrderTags tags) {
    // A fragment of a list must never trade as a smaller group.
    if (body.readDecimal(TotNoOrders.FIELD).compareTo(BigDecimal.valueOf(orders.size())) != 0) {
      throw body.createError(
          TotNoOrders.FIELD, orders.size() + ", with the whole list in one message");
    }
    tags.validateTags(message.getHeader());
    tags.validateTags(message);
    List<Leg> legs = new ArrayList<>(orders.size());
    for (FixFields order : orders) {
      try {
        tags.validateTags(message.getGroups(NoOrders.FIELD).get(legs.size()));
        if (clientOrderIds.indexOf(order.readText(ClOrdID.FIELD)) != legs.size()) {
          throw order.createError(ClOrdID.FIELD, "a value that is unique in the list");
        }
        if (readAccount(order, defaultAccount) != id.account()) {
          throw order.createError(Account.FIELD, "the account of the first leg");
        }
        legs.add(readLeg(order));
      } catch (InvalidGroupException e) {
        throw e.withLegIndex(legs.size());
      }
    }
    return List.copyOf(legs);
  }

  private static int readAccount(FixFields order, Supplier<String> defaultAccount) {
    return NameFormat.ACCOUNT.parse(
        order.findValue(Account.FIELD).orElseGet(defaultAccount).toUpperCase(Locale.ROOT));
  }

  private static Leg readLeg(FixFields order) {
    Side side =
        switch (order.readText(SIDE_TAG)) {
          case "1" -> Side.BUY;
          case "2" -> Side.SELL;
          default -> throw order.createError(SIDE_TAG, "1 or 2");
        };
    return Leg.of(
        order.readText(ExDestination.FIELD).toUpperCase(Locale.ROOT),
        order.readText(Symbol.FIELD).toUpperCase(Locale.ROOT),
        side,
        readQuantity(order),
        order.readDecimal(Price.FIELD));
  }

  private static long readQuantity(FixFields order) {
    try {
      return order.readDecimal(OrderQty.FIELD).longValueExact();
    } catch (ArithmeticException e) {
      throw order.createError(OrderQty.FIELD, "a whole number from 1 to " + Leg.MAX_QUANTITY);
    }
  }

  private static boolean isBefore(FixFields fields, int tag, Instant threshold) {
    return fields.hasTag(tag) && fields.readTimestamp(tag).isBefore(threshold);
  }
}
