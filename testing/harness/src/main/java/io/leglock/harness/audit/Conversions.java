package io.leglock.harness.audit;

import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.Names;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.VenueEvent;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Copies the product's values into the checker's own types, field by field. */
public final class Conversions {
  private Conversions() {}

  public static GroupKey toGroupKey(GroupId id, Markets markets) {
    GroupKey key =
        Catalog.isNamed(id.account())
            ? GroupKey.of(markets.formatAccount(id.account()), id.text())
            : new GroupKey(id.account(), id.text());
    return key.withTradeDate(id.tradeDate());
  }

  /** {@code submitted} is the group of a client's leg, or null for a ledger's. */
  static OrderLeg toOrderLeg(
      int index, int venue, Leg leg, @Nullable Group submitted, Markets markets) {
    String symbol =
        Catalog.isNamed(leg.symbol())
            ? Names.normalizeSymbol(markets.formatSymbol(leg))
            : Names.formatSymbol(leg.symbol());
    OrderLeg.Side side =
        switch (leg.side()) {
          case BUY -> OrderLeg.Side.BUY;
          case SELL -> OrderLeg.Side.SELL;
          case SELL_SHORT -> OrderLeg.Side.SELL_SHORT;
          case SELL_SHORT_EXEMPT -> OrderLeg.Side.SELL_SHORT_EXEMPT;
        };
    BigDecimal quantity = markets.getQuantity(leg);
    return submitted == null
        ? new OrderLeg(
            index,
            venue,
            symbol,
            side,
            quantity,
            BigDecimal.ZERO,
            null,
            markets.getUnits(leg).multiplier())
        : new OrderLeg(
            index,
            venue,
            symbol,
            side,
            quantity,
            markets.getLimitPrice(leg),
            submitted.maxNetCost(),
            BigDecimal.ONE);
  }

  /** The venue of each leg is the one whose ledger holds {@code event}, whatever the order says. */
  public static VenueEvent toVenueEvent(
      LedgerEvent event, int replacedDisk, long clockOffsetMicros, Markets markets) {
    List<OrderLeg> legs = new ArrayList<>(event.order().legs().size());
    List<Fill> fills = new ArrayList<>(event.fills());
    for (IndexedLeg indexed : event.order().legs()) {
      legs.add(toOrderLeg(indexed.index(), event.venue(), indexed.leg(), null, markets));
      Units units = markets.getUnits(indexed.leg());
      fills.replaceAll(fill -> fill.legIndex() == indexed.index() ? fill.withUnits(units) : fill);
    }
    VenueEvent.Type type =
        switch (event.event()) {
          case RESERVED -> VenueEvent.Type.RESERVED;
          case REJECTED -> VenueEvent.Type.REJECTED;
          case IN_DOUBT -> VenueEvent.Type.IN_DOUBT;
          case EXECUTED -> VenueEvent.Type.EXECUTED;
          case RELEASED -> VenueEvent.Type.RELEASED;
          case EXPIRED, DISCARDED -> VenueEvent.Type.EXPIRED;
        };
    return new VenueEvent(
        toGroupKey(event.order().id(), markets),
        type,
        event.venue(),
        event.shard(),
        event.sequence(),
        legs,
        toLegFills(fills),
        event.hostMicros() + clockOffsetMicros,
        replacedDisk,
        event.grantedTtlMs());
  }

  public static List<LegFill> toLegFills(List<Fill> fills) {
    List<LegFill> legFills = new ArrayList<>(fills.size());
    for (Fill fill : fills) {
      legFills.add(toLegFill(fill));
    }
    return legFills;
  }

  static LegFill toLegFill(Fill fill) {
    return new LegFill(fill.legIndex(), fill.getQuantity(), fill.getPrice());
  }
}
