package io.leglock.venue.book;

import static io.leglock.participant.Liquidity.toSideIndex;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Side;
import io.leglock.venue.book.BookOrder.BookLeg;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.agrona.collections.LongArrayQueue;

/** The books of one venue, each opened on first use. {@link Market} decides when events occur. */
final class OrderBooks {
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
  Liquidity.LockResult lockOrder(BookOrder order) {
    newSlices.clear();
    // A waiting order is retried often, so the usual shortage must be found before any locking.
    int checkedCount = 0;
    for (;
        checkedCount < order.getLegCount() && !repeatsSymbol(order, checkedCount);
        checkedCount++) {
      if (!hasFreeLots(order.getLeg(checkedCount))) {
        return refuseOrder(order.getLeg(checkedCount));
      }
    }
    long totalLots = 0;
    for (int position = 0; position < order.getLegCount(); position++) {
      BookLeg leg = order.getLeg(position);
      if (position >= checkedCount && !hasFreeLots(leg)) {
        return refuseOrder(leg);
      }
      sides.lockBestLots(getSide(leg), leg.quantity, leg.legIndex, newSlices);
      totalLots += leg.quantity;
    }
    lockedLots += totalLots;
    return new BookHold(newSlices, order);
  }

  private static boolean repeatsSymbol(BookOrder order, int position) {
    for (int earlier = 0; earlier < position; earlier++) {
      if (order.getLeg(earlier).symbol == order.getLeg(position).symbol) {
        return true;
      }
    }
    return false;
  }

  private boolean hasFreeLots(BookLeg leg) {
    return countFreeLots(leg) >= leg.quantity;
  }

  private long countFreeLots(BookLeg leg) {
    return sides.countFreeLots(getSide(leg), leg.limitTicks);
  }

  /** Unlocks the earlier legs of the order that {@code shortLeg} belongs to. */
  private Liquidity.Refusal refuseOrder(BookLeg shortLeg) {
    AbortReason reason =
        new AbortReason(classifyShortage(shortLeg), shortLeg.legIndex, shortLeg.venue);
    long availableLots = countFreeLots(shortLeg);
    unlockSlices(newSlices);
    return new Liquidity.Refusal(reason, availableLots);
  }

  /** The prices of {@code fills} are those of the books. */
  Liquidity.Hold restoreHold(BookOrder order, List<Fill> fills) {
    newSlices.clear();
    for (int position = 0; position < order.getLegCount(); position++) {
      BookLeg leg = order.getLeg(position);
      int side = getSide(leg);
      for (Fill fill : fills) {
        if (fill.legIndex() == leg.legIndex) {
          int lots = Math.toIntExact(fill.quantity());
          sides.restoreLockedOrder(side, fill.priceTicks(), lots, fill.legIndex(), newSlices);
          lockedLots += lots;
        }
      }
    }
    return new BookHold(newSlices, order);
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
  private AbortCode classifyShortage(BookLeg leg) {
    int side = getSide(leg);
    int lastLevel = BookSides.findLastLevel(side, leg.limitTicks);
    long lots = sides.countRestingLots(side, leg.limitTicks);
    for (int index = 0; index < newSlices.getCount(); index++) {
      if (newSlices.getSide(index) == side && newSlices.getLevel(index) <= lastLevel) {
        lots -= newSlices.getLots(index);
      }
    }
    return lots >= leg.quantity ? AbortCode.LIQUIDITY_LOCKED : AbortCode.NO_LIQUIDITY;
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

  private int getSide(BookLeg leg) {
    return getSide(leg.symbol, leg.side);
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
