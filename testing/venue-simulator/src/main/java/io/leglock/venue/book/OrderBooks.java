package io.leglock.venue.book;

import static io.leglock.participant.Liquidity.toSideIndex;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.collections.LongArrayQueue;

/** The books of one venue, each opened on first use. {@link Market} decides when events occur. */
final class OrderBooks {
  /** The resting quantity that one group has locked. */
  private static final class BookHold implements Liquidity.Hold {
    private final int[] sliceArray;
    private boolean isClosed;

    BookHold(Slices slices) {
      this.sliceArray = slices.toArray();
    }

    @Override
    public List<Fill> fills() {
      Slices slices = new Slices(sliceArray);
      List<Fill> fills = new ArrayList<>(slices.getCount());
      long lots = 0;
      for (int index = 0; index < slices.getCount(); index++) {
        lots += slices.getLots(index);
        if (slices.isFillEnd(index)) {
          long priceTicks = BookSides.getPriceTicks(slices.getSide(index), slices.getLevel(index));
          fills.add(new Fill(slices.getLegIndex(index), lots, priceTicks));
          lots = 0;
        }
      }
      return fills;
    }

    Slices takeSlices() {
      if (isClosed) {
        throw new IllegalStateException("the hold of " + fills() + " was already closed");
      }
      isClosed = true;
      return new Slices(sliceArray);
    }
  }

  private final BookSides sides = new BookSides();

  /** The slices of the current operation. */
  private final Slices newSlices = new Slices();

  /** Pairs of (trade time, side and lots), oldest first. The depth of the books bounds it. */
  private final LongArrayQueue unreplacedTrades = new LongArrayQueue();

  /** For each {@link Liquidity#toSideIndex}, its row in {@link #sides} plus 1, or 0 if unused. */
  private int[] sidesByIndex;

  private IntToLongFunction depthLotsBySymbol;
  private long lockedLots;

  OrderBooks(int symbolCount, IntToLongFunction depthLotsBySymbol) {
    this.sidesByIndex = new int[2 * symbolCount];
    this.depthLotsBySymbol = depthLotsBySymbol;
  }

  long getLockedLots() {
    return lockedLots;
  }

  /** Locks the legs of {@code order} in their submitted order, or none of them. */
  Liquidity.LockResult lockOrder(VenueOrder order) {
    newSlices.clear();
    // A waiting order is retried often, so the usual shortage must be found before any locking.
    List<IndexedLeg> legs = order.legs();
    for (int index = 0; index < legs.size() && !repeatsSymbol(legs, index); index++) {
      if (!hasFreeLots(legs.get(index).leg())) {
        return refuseOrder(legs.get(index));
      }
    }
    long totalLots = 0;
    for (int index = 0; index < legs.size(); index++) {
      IndexedLeg indexedLeg = legs.get(index);
      Leg leg = indexedLeg.leg();
      if (!hasFreeLots(leg)) {
        return refuseOrder(indexedLeg);
      }
      sides.lockBestLots(getSide(leg), leg.quantity(), indexedLeg.index(), newSlices);
      totalLots += leg.quantity();
    }
    lockedLots += totalLots;
    return new BookHold(newSlices);
  }

  private static boolean repeatsSymbol(List<IndexedLeg> legs, int index) {
    for (int earlier = 0; earlier < index; earlier++) {
      if (legs.get(earlier).leg().symbol() == legs.get(index).leg().symbol()) {
        return true;
      }
    }
    return false;
  }

  private boolean hasFreeLots(Leg leg) {
    return sides.countFreeLots(getSide(leg), leg.limitTicks()) >= leg.quantity();
  }

  /** Unlocks the earlier legs of the order that {@code shortLeg} belongs to. */
  private Liquidity.Refusal refuseOrder(IndexedLeg shortLeg) {
    Leg leg = shortLeg.leg();
    AbortReason reason = new AbortReason(classifyShortage(leg), shortLeg.index(), leg.venue());
    unlockSlices(newSlices);
    return new Liquidity.Refusal(reason);
  }

  Liquidity.Hold restoreHold(VenueOrder order, List<Fill> fills) {
    newSlices.clear();
    for (IndexedLeg indexedLeg : order.legs()) {
      int side = getSide(indexedLeg.leg());
      for (Fill fill : fills) {
        if (fill.legIndex() == indexedLeg.index()) {
          int lots = Math.toIntExact(fill.quantity());
          sides.restoreLockedOrder(side, fill.priceTicks(), lots, fill.legIndex(), newSlices);
          lockedLots += lots;
        }
      }
    }
    return new BookHold(newSlices);
  }

  void executeHold(Liquidity.Hold hold, long nowNs) {
    lockedLots -= tradeSlices(((BookHold) hold).takeSlices(), nowNs);
  }

  void releaseHold(Liquidity.Hold hold) {
    lockedLots -= unlockSlices(((BookHold) hold).takeSlices());
  }

  /** Executes an immediate-or-cancel market order against free lots, and returns those traded. */
  long takeLots(int symbol, Side takerSide, long maxLots, long nowNs) {
    int side = getSide(symbol, takerSide);
    newSlices.clear();
    sides.lockBestLots(
        side, Math.min(maxLots, sides.getFreeLots(side)), /* legIndex= */ 0, newSlices);
    return tradeSlices(newSlices, nowNs);
  }

  /** Posts new orders for the lots that traded at or before {@code tradedNs}. */
  void replaceTrades(long tradedNs) {
    while (!unreplacedTrades.isEmpty() && unreplacedTrades.peekLong() <= tradedNs) {
      unreplacedTrades.pollLong();
      long trade = unreplacedTrades.pollLong();
      sides.replaceLots((int) (trade >> Integer.SIZE), (int) trade);
    }
  }

  /** Moves the mid of {@code symbol} by {@code deltaTicks}, unless that would leave its range. */
  void moveMid(int symbol, int deltaTicks) {
    int asks = getSide(symbol, Side.BUY);
    int midOffset = sides.getMidOffset(asks) + deltaTicks;
    if (Math.abs(midOffset) <= BookSides.MAX_MID_OFFSET) {
      sides.setMidOffset(asks, midOffset);
      sides.setMidOffset(getSide(symbol, Side.SELL), midOffset);
    }
  }

  void setDepth(IntToLongFunction newDepthLotsBySymbol) {
    depthLotsBySymbol = newDepthLotsBySymbol;
    for (int sideIndex = 0; sideIndex < sidesByIndex.length; sideIndex++) {
      if (sidesByIndex[sideIndex] != 0) {
        sides.setDepthLots(
            sidesByIndex[sideIndex] - 1, depthLotsBySymbol.applyAsLong(sideIndex / 2));
      }
    }
  }

  /** Lots that the group's earlier legs locked are its own demand, not another group's lock. */
  private AbortCode classifyShortage(Leg leg) {
    int side = getSide(leg);
    int lastLevel = BookSides.findLastLevel(side, leg.limitTicks());
    long lots = sides.countRestingLots(side, leg.limitTicks());
    for (int index = 0; index < newSlices.getCount(); index++) {
      if (newSlices.getSide(index) == side && newSlices.getLevel(index) <= lastLevel) {
        lots -= newSlices.getLots(index);
      }
    }
    return lots >= leg.quantity() ? AbortCode.LIQUIDITY_LOCKED : AbortCode.NO_LIQUIDITY;
  }

  private long unlockSlices(Slices slices) {
    long totalLots = 0;
    for (int index = 0; index < slices.getCount(); index++) {
      sides.unlockSlice(slices, index);
      totalLots += slices.getLots(index);
    }
    return totalLots;
  }

  private long tradeSlices(Slices slices, long nowNs) {
    long totalLots = 0;
    for (int index = 0; index < slices.getCount(); index++) {
      int side = slices.getSide(index);
      int lots = slices.getLots(index);
      sides.removeLockedLots(side, slices.getLevel(index), lots);
      unreplacedTrades.addLong(nowNs);
      unreplacedTrades.addLong(((long) side << Integer.SIZE) | lots);
      totalLots += lots;
    }
    return totalLots;
  }

  private int getSide(Leg leg) {
    return getSide(leg.symbol(), leg.side());
  }

  private int getSide(int symbol, Side takerSide) {
    int sideIndex = toSideIndex(symbol, takerSide);
    if (sideIndex >= sidesByIndex.length || sidesByIndex[sideIndex] == 0) {
      openSide(sideIndex);
    }
    return sidesByIndex[sideIndex] - 1;
  }

  private void openSide(int sideIndex) {
    if (sideIndex >= sidesByIndex.length) {
      sidesByIndex = Arrays.copyOf(sidesByIndex, 2 * (sideIndex + 1));
    }
    sidesByIndex[sideIndex] =
        sides.openSide(sideIndex, depthLotsBySymbol.applyAsLong(sideIndex / 2)) + 1;
  }
}
