package io.leglock.gateway.fix;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.ExDestination;
import quickfix.field.ListID;
import quickfix.field.NoOrders;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Symbol;
import quickfix.field.TotNoOrders;

/** A NewOrderList, whose ListID is the group's ID and whose orders are the legs. */
final class OrderList extends OrderMessage {
  private final List<String> clientOrderIds = new ArrayList<>();

  OrderList(Message message, FixFields header, Supplier<String> defaultAccount, Markets markets) {
    super(message, header, NoOrders.FIELD, defaultAccount, markets);
    legs.forEach(order -> clientOrderIds.add(order.findValue(ClOrdID.FIELD).orElseThrow()));
  }

  @Override
  OrderSummary createSummary() {
    List<OrderEcho> orders = new ArrayList<>(legs.size());
    legs.forEach(order -> orders.add(OrderEcho.ofOrder(order, "0")));
    return createSummary(
        clientOrderIds, new ListReports(body.findValue(ListID.FIELD).orElseThrow(), orders));
  }

  @Override
  GroupId readId() {
    if (legs.isEmpty()) {
      throw body.createError(NoOrders.FIELD, "at least " + Group.MIN_LEG_COUNT);
    }
    return new GroupId(readAccount(legs.get(0)), body.readText(ListID.FIELD));
  }

  @Override
  void validateBody() {
    // A fragment of a list must never trade as a smaller group.
    if (body.readDecimal(TotNoOrders.FIELD).compareTo(BigDecimal.valueOf(legs.size())) != 0) {
      throw body.createError(
          TotNoOrders.FIELD, legs.size() + ", with the whole list in one message");
    }
  }

  @Override
  Leg readLeg(GroupId id, int legIndex) {
    FixFields order = legs.get(legIndex);
    if (clientOrderIds.indexOf(order.readText(ClOrdID.FIELD)) != legIndex) {
      throw order.createError(ClOrdID.FIELD, "a value that is unique in the list");
    }
    if (readAccount(order) != id.account()) {
      throw order.createError(Account.FIELD, "the account of the first leg");
    }
    String venue = order.readText(ExDestination.FIELD);
    BigDecimal quantity = readQuantity(order, OrderQty.FIELD);
    Leg leg =
        markets.createLeg(
            venue,
            order.readText(Symbol.FIELD),
            readSide(order, SIDE_TAG),
            quantity,
            order.readDecimal(Price.FIELD));
    readInstrumentTags(order, InstrumentField::getFixTag, List.of(leg));
    return leg;
  }

  @Override
  List<FixFields> listOrders() {
    return legs;
  }
}
