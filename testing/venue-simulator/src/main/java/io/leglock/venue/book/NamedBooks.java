package io.leglock.venue.book;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketTable;
import io.leglock.venue.book.BookOrder.BookLeg;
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
  /** The fills are the ledger's, which the books' levels may not match. */
  record RestoredHold(Liquidity.Hold bookHold, List<Fill> fills) implements Liquidity.Hold {}

  /** How the prices of one instrument differ from those of its book. */
  record PriceShift(long offsetTicks, long minPriceTicks) {
    long toFillTicks(long bookTicks) {
      return Math.max(minPriceTicks, bookTicks + offsetTicks);
    }

    /** Bids below the minimum price do not exist, and asks below it fill at that price. */
    long toBookLimit(Side side, long limitTicks) {
      if (limitTicks >= minPriceTicks) {
        return limitTicks - offsetTicks;
      }
      // No book has an ask at 0.
      return side == Side.BUY ? 0 : minPriceTicks - offsetTicks;
    }
  }

  /** The security types of futures and spreads, which can trade at zero or below. */
  private static final Set<String> SIGNED_TYPES = Set.of("FUT", "MLEG");

  private final OrderBooks books;
  private final int numberedCount;
  private MarketTable instruments = MarketTable.EMPTY;

  /** For each entry of {@link #instruments}, computed on first use. */
  private @Nullable PriceShift[] shiftsByEntry = new PriceShift[0];

  NamedBooks(OrderBooks books, int numberedCount) {
    this.books = books;
    this.numberedCount = numberedCount;
  }

  static Liquidity.Hold toBookHold(Liquidity.Hold hold) {
    return hold instanceof RestoredHold restored ? restored.bookHold() : hold;
  }

  void setInstruments(MarketTable newInstruments) {
    instruments = newInstruments;
    shiftsByEntry = new PriceShift[newInstruments.listEntries().size()];
  }

  int getBookCount() {
    return Math.max(1, numberedCount + instruments.listEntries().size());
  }

  Liquidity.LockResult lockOrder(BookOrder order) {
    BookLeg undefinedLeg = convertNamedLegs(order);
    return undefinedLeg == null
        ? books.lockOrder(order)
        : new Liquidity.Refusal(
            new AbortReason(AbortCode.VENUE_REFUSED, undefinedLeg.legIndex, undefinedLeg.venue));
  }

  /** The books put a price outside their levels on the nearest level. */
  Liquidity.Hold restoreHold(BookOrder order, List<Fill> fills) {
    convertNamedLegs(order);
    List<Fill> bookFills = new ArrayList<>(fills.size());
    for (Fill fill : fills) {
      PriceShift shift = order.priceShifts == null ? null : order.priceShifts[fill.legIndex()];
      long offsetTicks = shift == null ? 0 : shift.offsetTicks();
      bookFills.add(new Fill(fill.legIndex(), fill.quantity(), fill.priceTicks() - offsetTicks));
    }
    return new RestoredHold(books.restoreHold(order, bookFills), fills);
  }

  boolean hasBooks(VenueOrder order) {
    return order.legs().stream()
        .map(indexed -> indexed.leg().symbol())
        .allMatch(symbol -> symbol < numberedCount || findShift(symbol) != null);
  }

  /** Gives each named leg its book's symbol and limit. Returns the first with no definition. */
  private @Nullable BookLeg convertNamedLegs(BookOrder order) {
    BookLeg undefinedLeg = null;
    for (int position = 0; position < order.getLegCount(); position++) {
      BookLeg leg = order.getLeg(position);
      if (!Catalog.isNamed(leg.symbol)) {
        continue;
      }
      PriceShift shift = findShift(leg.symbol);
      leg.symbol += numberedCount - Catalog.FIRST_NAMED_INDEX;
      if (shift != null) {
        leg.limitTicks = shift.toBookLimit(leg.side, leg.limitTicks);
        if (order.priceShifts == null) {
          order.priceShifts = new PriceShift[Group.MAX_LEG_COUNT];
        }
        order.priceShifts[leg.legIndex] = shift;
      } else if (undefinedLeg == null) {
        undefinedLeg = leg;
      }
    }
    return undefinedLeg;
  }

  private @Nullable PriceShift findShift(int symbol) {
    int entry = symbol - Catalog.FIRST_NAMED_INDEX;
    if (entry < 0 || entry >= shiftsByEntry.length) {
      return null;
    }
    if (shiftsByEntry[entry] == null) {
      Instrument instrument = (Instrument) instruments.listEntries().get(entry);
      shiftsByEntry[entry] =
          new PriceShift(
              instrument.referenceTicks() - BookSides.CENTER_TICKS, getMinPriceTicks(instrument));
    }
    return shiftsByEntry[entry];
  }

  private static long getMinPriceTicks(Instrument instrument) {
    Map<InstrumentField, String> attributes = instrument.contract().attributes();
    String type = attributes.get(InstrumentField.SECURITY_TYPE);
    boolean isOption = attributes.containsKey(InstrumentField.PUT_OR_CALL) || "OPT".equals(type);
    boolean isSigned =
        instrument.referenceTicks() <= 0 || (type != null && SIGNED_TYPES.contains(type));
    return isSigned && !isOption ? Long.MIN_VALUE : 1;
  }
}
