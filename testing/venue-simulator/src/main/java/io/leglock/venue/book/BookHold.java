package io.leglock.venue.book;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.codec.Encoder;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.FillLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The resting quantity that one group has locked. */
final class BookHold implements Liquidity.Hold {
  private final int[] sliceArray;

  /** Those of the time of the lock, so a later reference price does not move it. */
  private final NamedBooks.@Nullable PriceShift @Nullable [] priceShifts;

  private boolean isClosed;

  BookHold(Slices slices, BookOrder order) {
    this.sliceArray = slices.toArray();
    this.priceShifts = order.priceShifts;
  }

  @Override
  public List<Fill> fills() {
    Encoder out = new Encoder();
    writeFills(out);
    return FillLayout.toFills(out.getBuffer(), 0, out.getLength() / FillLayout.BYTES);
  }

  /** Merges the adjacent fills of a leg that a shift gives the same price. */
  @Override
  public void writeFills(Encoder out) {
    Slices slices = new Slices(sliceArray);
    int legIndex = -1;
    long priceTicks = 0;
    long fillLots = 0;
    long sliceLots = 0;
    for (int index = 0; index < slices.getCount(); index++) {
      sliceLots += slices.getLots(index);
      if (slices.isFillEnd(index)) {
        long nextPriceTicks = getPriceTicks(slices, index);
        if (fillLots > 0
            && (slices.getLegIndex(index) != legIndex || nextPriceTicks != priceTicks)) {
          FillLayout.writeFill(out, legIndex, fillLots, priceTicks);
          fillLots = 0;
        }
        legIndex = slices.getLegIndex(index);
        priceTicks = nextPriceTicks;
        fillLots += sliceLots;
        sliceLots = 0;
      }
    }
    if (fillLots > 0) {
      FillLayout.writeFill(out, legIndex, fillLots, priceTicks);
    }
  }

  Slices takeSlices() {
    if (isClosed) {
      throw new IllegalStateException("the hold of " + fills() + " was already closed");
    }
    isClosed = true;
    return new Slices(sliceArray);
  }

  private long getPriceTicks(Slices slices, int index) {
    long bookTicks = BookSides.getPriceTicks(slices.getSide(index), slices.getLevel(index));
    NamedBooks.PriceShift shift =
        priceShifts == null ? null : priceShifts[slices.getLegIndex(index)];
    return shift == null ? bookTicks : shift.toFillTicks(bookTicks);
  }
}
