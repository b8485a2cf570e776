package io.leglock.gateway.fix;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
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
import quickfix.field.SecurityType;
import quickfix.field.Symbol;

/** A NewOrderMultileg, whose ClOrdID is the group's ID. */
final class MultilegOrder extends OrderMessage {
  private static final String MULTILEG_SECURITY_TYPE = "MLEG";

  MultilegOrder(
      Message message, FixFields header, Supplier<String> defaultAccount, Markets markets) {
    super(message, header, NoLegs.FIELD, defaultAccount, markets);
  }

  @Override
  int computeUnpricedLegMask() {
    return IntStream.range(0, legs.size())
        .filter(index -> !legs.get(index).hasTag(LegPrice.FIELD))
        .map(index -> 1 << index)
        .sum();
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
    if (!List.of("B", "1", "2").contains(body.readText(SIDE_TAG))) {
      throw body.createError(SIDE_TAG, "B or 1 for the legs as listed, or 2 to reverse them");
    }
    body.readText(Symbol.FIELD);
    if (body.hasTag(OrderQty.FIELD)) {
      validateOrderQuantity(readQuantity(body, OrderQty.FIELD));
    }
  }

  @Override
  Leg readLeg(GroupId id, int legIndex) {
    FixFields leg = legs.get(legIndex);
    if (leg.hasTag(LegRefID.FIELD)) {
      leg.readText(LegRefID.FIELD);
    }
    String venue = readVenue(leg);
    String symbol = leg.readText(LegSymbol.FIELD);
    Side side = readLegSide(leg);
    BigDecimal quantity = readLegQuantity(leg);
    Leg result =
        leg.hasTag(LegPrice.FIELD)
            ? markets.createLeg(venue, symbol, side, quantity, leg.readDecimal(LegPrice.FIELD))
            : markets.createNetPricedLeg(venue, symbol, side, quantity);
    readInstrumentTags(leg, InstrumentField::getFixLegTag, List.of(result));
    return result;
  }

  @Override
  List<FixFields> listOrders() {
    return List.of(body);
  }

  @Override
  Group applyOrderTerms(Group group) {
    markets.getCatalog().validateGroup(group);
    if (body.findValue(SecurityType.FIELD).orElse("").equals(MULTILEG_SECURITY_TYPE)) {
      body.readText(SecurityType.FIELD);
    }
    readInstrumentTags(body, InstrumentField::getFixTag, group.legs());
    if (body.hasTag(Price.FIELD)) {
      return group.withMaxNetCost(convertNetPrice(group));
    }
    for (int index = 0; index < legs.size(); index++) {
      if (group.maxNetCost() == null && !legs.get(index).hasTag(LegPrice.FIELD)) {
        throw legs.get(index)
            .createError(LegPrice.FIELD, "a limit, or a net Price(44) or MaxNetCost(20010)")
            .withLegIndex(index);
      }
    }
    return group;
  }

  /** The net limit from Price(44) depends on the multiplier. */
  @Override
  OrderTerms createTerms(Group group, Supplier<Markets> currentMarkets) {
    if (!body.hasTag(Price.FIELD)) {
      return super.createTerms(group, currentMarkets);
    }
    BigDecimal amount =
        Objects.requireNonNull(group.maxNetCost())
            .divide(findCommonMultiplier(group.legs(), markets));
    return stored -> {
      BigDecimal multiplier = findCommonMultiplier(stored.legs(), currentMarkets.get());
      BigDecimal storedLimit = stored.maxNetCost();
      return multiplier != null
              && storedLimit != null
              && storedLimit.compareTo(amount.multiply(multiplier)) == 0
          ? group.withMaxNetCost(storedLimit)
          : group;
    };
  }

  /** Price(44) is the net price of one unit of the legs as listed: a seller's is a minimum. */
  private BigDecimal convertNetPrice(Group group) {
    BigDecimal multiplier = findCommonMultiplier(group.legs(), markets);
    if (group.maxNetCost() != null) {
      throw body.createError(Price.FIELD, "either it or MaxNetCost(20010), and not both");
    }
    if (multiplier == null) {
      throw body.createError(
          Price.FIELD, "legs with one multiplier and currency, or MaxNetCost(20010) instead");
    }
    if (!body.hasTag(OrderQty.FIELD)) {
      throw body.createError(OrderQty.FIELD, "the number of units that each cost Price(44)");
    }
    BigDecimal unitCount = readQuantity(body, OrderQty.FIELD);
    if (unitCount.compareTo(BigDecimal.ONE) > 0) {
      requireWholeRatios(unitCount);
    }
    BigDecimal amount =
        Decimals.normalize("Price(44)", body.readDecimal(Price.FIELD))
            .multiply(unitCount)
            .multiply(multiplier);
    return isSale() ? amount.negate() : amount;
  }

  /** With ratios in LegQty(687), one unit could cost {@code unitCount} times Price(44). */
  private void requireWholeRatios(BigDecimal unitCount) {
    for (int index = 0; index < legs.size(); index++) {
      FixFields leg = legs.get(index);
      if (!leg.hasTag(LegRatioQty.FIELD)
          && readQuantity(leg, LegQty.FIELD).remainder(unitCount).signum() != 0) {
        throw leg.createError(
                LegQty.FIELD, "a multiple of OrderQty(38): a ratio goes in LegRatioQty(623)")
            .withLegIndex(index);
      }
    }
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

  private boolean isSale() {
    return body.readText(SIDE_TAG).equals("2");
  }

  /** Some engines put a leg's ratio in LegQty(687), which would trade a fraction of the order. */
  private void validateOrderQuantity(BigDecimal orderQuantity) {
    if (orderQuantity.compareTo(BigDecimal.ONE) > 0
        && !legs.isEmpty()
        && legs.stream()
            .allMatch(
                leg ->
                    !leg.hasTag(LegRatioQty.FIELD)
                        && leg.hasTag(LegQty.FIELD)
                        && leg.readDecimal(LegQty.FIELD).compareTo(orderQuantity) < 0)) {
      throw body.createError(
          OrderQty.FIELD,
          "at most the largest LegQty(687), which is a total: a ratio goes in LegRatioQty(623)");
    }
  }

  private Side readLegSide(FixFields leg) {
    Side side = readSide(leg, LegSide.FIELD);
    if (!isSale()) {
      return side;
    }
    return switch (side) {
      case BUY -> Side.SELL;
      case SELL -> Side.BUY;
      case SELL_SHORT, SELL_SHORT_EXEMPT ->
          throw leg.createError(
              LegSide.FIELD, "1 or 2, since Side(54)=2 reverses it: a short sale needs Side B");
    };
  }

  private String readVenue(FixFields leg) {
    if (!body.hasTag(ExDestination.FIELD)) {
      return leg.readText(LegSecurityExchange.FIELD);
    }
    String venue = body.readText(ExDestination.FIELD);
    if (leg.hasTag(LegSecurityExchange.FIELD)
        && !leg.readText(LegSecurityExchange.FIELD).equalsIgnoreCase(venue)) {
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
      throw leg.createError(
          LegQty.FIELD, Decimals.format(quantity) + ", LegRatioQty(623) times OrderQty(38)");
    }
    return quantity;
  }
}
