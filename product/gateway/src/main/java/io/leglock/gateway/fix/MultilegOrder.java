package io.leglock.gateway.fix;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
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
  MultilegOrder(
      Message message, FixFields header, Supplier<String> defaultAccount, Markets markets) {
    super(message, header, NoLegs.FIELD, defaultAccount, markets);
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

  @Override
  int getInstrumentTag(InstrumentField field) {
    return field.getFixLegTag();
  }

  /** Price(44) is the net price of one unit of the order. */
  @Override
  @Nullable BigDecimal readMaxNetCost(List<Leg> parsedLegs) {
    BigDecimal maxNetCost = super.readMaxNetCost(parsedLegs);
    if (!body.hasTag(Price.FIELD)) {
      return maxNetCost;
    }
    BigDecimal multiplier = findCommonMultiplier(parsedLegs, markets);
    if (multiplier == null || maxNetCost != null) {
      throw body.createError(
          Price.FIELD, "legs with one multiplier and currency, or MaxNetCost(20010) instead");
    }
    BigDecimal unitCount =
        body.hasTag(OrderQty.FIELD) ? readQuantity(body, OrderQty.FIELD) : BigDecimal.ONE;
    return Decimals.normalize("Price(44)", body.readDecimal(Price.FIELD))
        .multiply(unitCount)
        .multiply(multiplier);
  }

  /** Returns null if the legs differ in multiplier or currency, and so have no net price. */
  static @Nullable BigDecimal findCommonMultiplier(List<Leg> legs, Markets markets) {
    Contract first = markets.getInstrument(legs.get(0)).contract();
    for (Leg leg : legs) {
      Contract contract = markets.getInstrument(leg).contract();
      if (contract.units().multiplier().compareTo(first.units().multiplier()) != 0
          || !contract.currency().equals(first.currency())) {
        return null;
      }
    }
    return first.units().multiplier();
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

  private BigDecimal readLegQuantity(FixFields leg) {
    if (!leg.hasTag(LegRatioQty.FIELD)) {
      return readQuantity(leg, LegQty.FIELD);
    }
    BigDecimal quantity =
        readQuantity(leg, LegRatioQty.FIELD).multiply(readQuantity(body, OrderQty.FIELD));
    if (leg.hasTag(LegQty.FIELD) && readQuantity(leg, LegQty.FIELD).compareTo(quantity) != 0) {
      throw leg.createError(LegQty.FIELD, quantity + ", LegRatioQty(623) times OrderQty(38)");
    }
    return quantity;
  }
}
