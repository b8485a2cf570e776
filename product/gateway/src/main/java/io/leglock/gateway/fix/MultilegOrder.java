package io.leglock.gateway.fix;

import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.ExDestination;
import quickfix.field.LegPrice;
import quickfix.field.LegQty;
import quickfix.field.LegRatioQty;
import quickfix.field.LegRefID;
import quickfix.field.LegSecurityExchange;
import quickfix.field.LegSide;
import quickfix.field.LegSymbol;
import quickfix.field.NoLegs;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.Symbol;

/** A NewOrderMultileg, whose ClOrdID is the group's ID. */
final class MultilegOrder extends OrderMessage {
  MultilegOrder(Message message, FixFields header, Supplier<String> defaultAccount) {
    super(message, header, NoLegs.FIELD, defaultAccount);
  }

  @Override
  OrderSummary createSummary() {
    OrderEcho order = OrderEcho.ofOrder(body, "1");
    List<String> legRefIds =
        legs.stream().map(leg -> leg.findValue(LegRefID.FIELD).orElse("")).toList();
    return createSummary(
        Collections.nCopies(legs.size(), order.clientOrderId()),
        new MultilegReports(order, legRefIds));
  }

  @Override
  GroupId readId() {
    return new GroupId(readAccount(body), body.readText(ClOrdID.FIELD));
  }

  @Override
  void validateBody() {
    // Selling a multileg instrument reverses its legs at some venues, but not at others.
    if (!List.of("B", "1").contains(body.readText(SIDE_TAG))) {
      throw body.createError(SIDE_TAG, "B or 1, with each leg's own side in LegSide(624)");
    }
    if (body.hasTag(Price.FIELD)) {
      throw body.createError(Price.FIELD, "no net price, and a limit in each LegPrice(566)");
    }
    body.readText(Symbol.FIELD);
    if (body.hasTag(OrderQty.FIELD)) {
      readQuantity(body, OrderQty.FIELD);
    }
  }

  @Override
  Leg readLeg(GroupId id, int legIndex) {
    FixFields leg = legs.get(legIndex);
    if (leg.hasTag(LegRefID.FIELD)) {
      leg.readText(LegRefID.FIELD);
    }
    return createLeg(
        leg, readVenue(leg), readLegQuantity(leg), LegSymbol.FIELD, LegSide.FIELD, LegPrice.FIELD);
  }

  @Override
  List<FixFields> listOrders() {
    return List.of(body);
  }

  private String readVenue(FixFields leg) {
    if (!body.hasTag(ExDestination.FIELD)) {
      return leg.readText(LegSecurityExchange.FIELD);
    }
    String venue = body.readText(ExDestination.FIELD);
    if (!leg.findValue(LegSecurityExchange.FIELD).orElse(venue).equalsIgnoreCase(venue)) {
      throw leg.createError(LegSecurityExchange.FIELD, venue + ", as in ExDestination(100)");
    }
    return venue;
  }

  private long readLegQuantity(FixFields leg) {
    if (!leg.hasTag(LegRatioQty.FIELD)) {
      return readQuantity(leg, LegQty.FIELD);
    }
    long quantity = readQuantity(leg, LegRatioQty.FIELD) * readQuantity(body, OrderQty.FIELD);
    if (leg.hasTag(LegQty.FIELD) && readQuantity(leg, LegQty.FIELD) != quantity) {
      throw leg.createError(LegQty.FIELD, quantity + ", LegRatioQty(623) times OrderQty(38)");
    }
    return quantity;
  }
}
