package io.leglock.harness.audit;

import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.LegFill;
import io.leglock.checker.model.OrderLeg;
import io.leglock.checker.model.VenueEvent;
import io.leglock.participant.ledger.LedgerEvent;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import java.util.ArrayList;
import java.util.List;

/** Copies the product's values into the checker's own types, field by field. */
public final class Conversions {
  private Conversions() {}

  public static GroupKey toGroupKey(GroupId id) {
    return new GroupKey(id.account(), id.text());
  }

  public static OrderLeg toOrderLeg(int index, Leg leg) {
    return new OrderLeg(
        index, leg.venue(), leg.symbol(), leg.side() == Side.BUY, leg.quantity(), leg.limitTicks());
  }

  /** The venue of each leg is the one whose ledger holds {@code event}, whatever the order says. */
  public static VenueEvent toVenueEvent(
      LedgerEvent event, int replacedDisk, long clockOffsetMicros) {
    List<OrderLeg> legs = new ArrayList<>(event.order().legs().size());
    for (IndexedLeg indexed : event.order().legs()) {
      Leg leg = indexed.leg();
      legs.add(
          new OrderLeg(
              indexed.index(),
              event.venue(),
              leg.symbol(),
              leg.side() == Side.BUY,
              leg.quantity(),
              0));
    }
    VenueEvent.Type type =
        switch (event.event()) {
          case RESERVED -> VenueEvent.Type.RESERVED;
          case REJECTED -> VenueEvent.Type.REJECTED;
          case IN_DOUBT -> VenueEvent.Type.IN_DOUBT;
          case EXECUTED -> VenueEvent.Type.EXECUTED;
          case RELEASED -> VenueEvent.Type.RELEASED;
          case EXPIRED -> VenueEvent.Type.EXPIRED;
        };
    return new VenueEvent(
        toGroupKey(event.order().id()),
        type,
        event.venue(),
        event.shard(),
        event.sequence(),
        legs,
        toLegFills(event.fills()),
        event.hostMicros() + clockOffsetMicros,
        replacedDisk);
  }

  public static List<LegFill> toLegFills(List<Fill> fills) {
    List<LegFill> legFills = new ArrayList<>(fills.size());
    for (Fill fill : fills) {
      legFills.add(new LegFill(fill.legIndex(), fill.quantity(), fill.priceTicks()));
    }
    return legFills;
  }
}
