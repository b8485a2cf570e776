package io.leglock.venue.book;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Trades named instruments in {@link OrderBooks}, whose symbols are dense and whose prices share
 * one center. It shifts each price by the instrument's reference price, and keeps the prices of an
 * instrument that cannot be negative at one tick or more.
 */
final class NamedBooks {
  /** The fills are fixed, so a later reference price does not move a lock. */
  record ShiftedHold(Liquidity.Hold bookHold, List<Fill> fills) implements Liquidity.Hold {}

  /** The security types of futures and spreads, which can trade at zero or below. */
  private static final Set<String> SIGNED_TYPES = Set.of("FUT", "MLEG");

  private final OrderBooks books;
  private final int numberedCount;
  private MarketTable instruments = MarketTable.EMPTY;

  NamedBooks(OrderBooks books, int numberedCount) {
    this.books = books;
    this.numberedCount = numberedCount;
  }

  static boolean hasNamedLeg(VenueOrder order) {
    for (int index = 0; index < order.legs().size(); index++) {
      if (Catalog.isNamed(order.legs().get(index).leg().symbol())) {
        return true;
      }
    }
    return false;
  }

  static Liquidity.Hold toBookHold(Liquidity.Hold hold) {
    return hold instanceof ShiftedHold shifted ? shifted.bookHold() : hold;
  }

  void setInstruments(MarketTable newInstruments) {
    instruments = newInstruments;
  }

  int getBookCount() {
    return Math.max(1, numberedCount + instruments.listEntries().size());
  }

  Liquidity.LockResult lockOrder(VenueOrder order) {
    Leg[] legsByIndex = new Leg[Group.MAX_LEG_COUNT];
    for (IndexedLeg indexed : order.legs()) {
      if (Catalog.isNamed(indexed.leg().symbol()) && findInstrument(indexed.leg()) == null) {
        return new Liquidity.Refusal(
            new AbortReason(AbortCode.VENUE_REFUSED, indexed.index(), indexed.leg().venue()));
      }
      legsByIndex[indexed.index()] = indexed.leg();
    }
    Liquidity.LockResult result = books.lockOrder(toBookOrder(order));
    return result instanceof Liquidity.Hold hold
        ? new ShiftedHold(hold, shiftFills(hold.fills(), legsByIndex))
        : result;
  }

  /** The books put a price outside their levels on the nearest level. */
  Liquidity.Hold restoreHold(VenueOrder order, List<Fill> fills) {
    List<Fill> bookFills = new ArrayList<>(fills.size());
    for (IndexedLeg indexed : order.legs()) {
      for (Fill fill : fills) {
        if (fill.legIndex() == indexed.index()) {
          bookFills.add(
              new Fill(
                  fill.legIndex(),
                  fill.quantity(),
                  fill.priceTicks() - getOffsetTicks(indexed.leg())));
        }
      }
    }
    return new ShiftedHold(books.restoreHold(toBookOrder(order), bookFills), fills);
  }

  boolean hasBooks(VenueOrder order) {
    return order.legs().stream()
        .map(IndexedLeg::leg)
        .allMatch(leg -> leg.symbol() < numberedCount || findInstrument(leg) != null);
  }

  private VenueOrder toBookOrder(VenueOrder order) {
    List<IndexedLeg> legs = new ArrayList<>(order.legs().size());
    for (IndexedLeg indexed : order.legs()) {
      Leg leg = indexed.leg();
      int book =
          Catalog.isNamed(leg.symbol())
              ? leg.symbol() - Catalog.FIRST_NAMED_INDEX + numberedCount
              : leg.symbol();
      legs.add(
          new IndexedLeg(
              indexed.index(),
              new Leg(leg.venue(), book, leg.side(), leg.quantity(), toBookLimit(leg))));
    }
    return new VenueOrder(order.id(), legs);
  }

  /** Bids below the minimum price do not exist, and asks below it fill at that price. */
  private long toBookLimit(Leg leg) {
    long minTicks = getMinPriceTicks(leg);
    if (leg.limitTicks() >= minTicks) {
      return leg.limitTicks() - getOffsetTicks(leg);
    }
    // No book has an ask at 0.
    return leg.side() == Side.BUY ? 0 : minTicks - getOffsetTicks(leg);
  }

  private List<Fill> shiftFills(List<Fill> fills, Leg[] legsByIndex) {
    List<Fill> shifted = new ArrayList<>(fills.size());
    for (Fill fill : fills) {
      Leg leg = legsByIndex[fill.legIndex()];
      long priceTicks = Math.max(getMinPriceTicks(leg), fill.priceTicks() + getOffsetTicks(leg));
      long lots = fill.quantity();
      Fill previous = shifted.isEmpty() ? null : shifted.get(shifted.size() - 1);
      if (previous != null
          && previous.legIndex() == fill.legIndex()
          && previous.priceTicks() == priceTicks) {
        lots += shifted.remove(shifted.size() - 1).quantity();
      }
      shifted.add(new Fill(fill.legIndex(), lots, priceTicks));
    }
    return shifted;
  }

  private long getMinPriceTicks(Leg leg) {
    Instrument instrument = findInstrument(leg);
    if (instrument == null) {
      return Long.MIN_VALUE;
    }
    Map<InstrumentField, String> attributes = instrument.contract().attributes();
    String type = attributes.get(InstrumentField.SECURITY_TYPE);
    boolean isOption = attributes.containsKey(InstrumentField.PUT_OR_CALL) || "OPT".equals(type);
    boolean isSigned =
        instrument.referenceTicks() <= 0 || (type != null && SIGNED_TYPES.contains(type));
    return isSigned && !isOption ? Long.MIN_VALUE : 1;
  }

  private long getOffsetTicks(Leg leg) {
    Instrument instrument = findInstrument(leg);
    return instrument == null ? 0 : instrument.referenceTicks() - BookSides.CENTER_TICKS;
  }

  private @Nullable Instrument findInstrument(Leg leg) {
    return (Instrument) instruments.findEntry(leg.symbol() - Catalog.FIRST_NAMED_INDEX);
  }
}
