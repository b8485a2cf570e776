package io.leglock.venue.book;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.LegLayout;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.message.commit.ReserveView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The reusable legs of the order that the books work on. {@link NamedBooks} edits them. */
final class BookOrder {
  static final class BookLeg {
    int legIndex;
    int venue;
    int symbol;
    Side side = Side.BUY;
    long quantity;
    long limitTicks;
  }

  private final BookLeg[] legs = new BookLeg[Group.MAX_LEG_COUNT];
  private int legCount;

  /** For each leg index, how a book's price becomes a fill's. Null if no leg is named. */
  NamedBooks.@Nullable PriceShift @Nullable [] priceShifts;

  BookOrder() {
    Arrays.setAll(legs, unused -> new BookLeg());
  }

  BookOrder setLegs(ReserveView reserve) {
    clearLegs();
    byte[] buffer = reserve.getBuffer();
    for (int mask = reserve.getLegMask(); mask != 0; mask &= mask - 1) {
      int offset = reserve.getLegOffset(legCount);
      addLeg(
          Integer.numberOfTrailingZeros(mask),
          LegLayout.getVenue(buffer, offset),
          LegLayout.getSymbol(buffer, offset),
          LegLayout.getSide(buffer, offset),
          LegLayout.getQuantity(buffer, offset),
          LegLayout.getLimitTicks(buffer, offset));
    }
    return this;
  }

  BookOrder setLegs(VenueOrder order) {
    clearLegs();
    for (IndexedLeg indexed : order.legs()) {
      Leg leg = indexed.leg();
      addLeg(
          indexed.index(), leg.venue(), leg.symbol(), leg.side(), leg.quantity(), leg.limitTicks());
    }
    return this;
  }

  int getLegCount() {
    return legCount;
  }

  BookLeg getLeg(int position) {
    return legs[position];
  }

  private void clearLegs() {
    legCount = 0;
    priceShifts = null;
  }

  private void addLeg(
      int legIndex, int venue, int symbol, Side side, long quantity, long limitTicks) {
    BookLeg leg = legs[legCount++];
    leg.legIndex = legIndex;
    leg.venue = venue;
    leg.symbol = symbol;
    leg.side = side;
    leg.quantity = quantity;
    leg.limitTicks = limitTicks;
  }
}
