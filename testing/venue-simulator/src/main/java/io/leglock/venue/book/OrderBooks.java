package io.leglock.venue.book;

import static io.leglock.participant.Liquidity.toSideIndex;
import static io.leglock.venue.book.LockedLots.LEG_INDEX;
import static io.leglock.venue.book.LockedLots.LEVEL_INDEX;
import static io.leglock.venue.book.LockedLots.LOTS;
import static io.leglock.venue.book.LockedLots.NEXT_ENTRY;
import static io.leglock.venue.book.LockedLots.SIDE_INDEX;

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
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/** The books of one venue, each opened on first use. {@link Market} decides when events occur. */
final class OrderBooks {
  /** The resting quantity that one group has locked. */
  private static final class BookHold implements Liquidity.Hold {
    /** {@link LockedLots} entries. */
    private final int[] entries;

    private boolean isClosed;

    BookHold(int[] entries) {
      this.entries = entries;
    }

    @Override
    public List<Fill> fills() {
      List<Fill> fills = new ArrayList<>(entries.length / LockedLots.FIRST_SLICE);
      for (int entry = 0; entry < entries.length; entry = entries[entry + NEXT_ENTRY]) {
        long priceTicks =
            BookSide.getPriceTicks(entries[entry + SIDE_INDEX], entries[entry + LEVEL_INDEX]);
        fills.add(new Fill(entries[entry + LEG_INDEX], entries[entry + LOTS], priceTicks));
      }
      return fills;
    }

    int[] takeEntries() {
      if (isClosed) {
        throw new IllegalStateException("the hold of " + fills() + " was already closed");
      }
      isClosed = true;
      return entries;
    }
  }

  private @Nullable BookSide[] sides;

  /** The {@link LockedLots} entries of the current operation. */
  private final IntArrayList newEntries = new IntArrayList();

  /** Triples of (trade time, side index, lots), oldest first. The depth of the books bounds it. */
  private final LongArrayQueue unreplacedTrades = new LongArrayQueue();

  private IntToLongFunction depthLotsBySymbol;
  private long lockedLots;

  OrderBooks(int symbolCount, IntToLongFunction depthLotsBySymbol) {
    this.sides = new BookSide[2 * symbolCount];
    this.depthLotsBySymbol = depthLotsBySymbol;
  }

  long getLockedLots() {
    return lockedLots;
  }

  /** Locks the legs of {@code order} in their submitted order, or none of them. */
  Liquidity.LockResult lockOrder(VenueOrder order) {
    newEntries.clear();
    // A waiting order is retried often, so the usual shortage must be found before any locking.
    List<IndexedLeg> legs = order.legs();
    for (int index = 0; index < legs.size() && !repeatsSymbol(legs, index); index++) {
      if (!hasFreeLots(legs.get(index).leg())) {
        return refuseOrder(legs.get(index));
      }
    }
    long totalLots = 0;
    for (IndexedLeg indexedLeg : order.legs()) {
      Leg leg = indexedLeg.leg();
      BookSide side = getSide(toSideIndex(leg.symbol(), leg.side()));
      if (!hasFreeLots(leg)) {
        return refuseOrder(indexedLeg);
      }
      for (long remainingLots = leg.quantity(); remainingLots > 0; ) {
        remainingLots -=
            side.lockLots(side.getBestFreeLevel(), remainingLots, indexedLeg.index(), newEntries);
      }
      totalLots += leg.quantity();
    }
    lockedLots += totalLots;
    return new BookHold(newEntries.toIntArray());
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
    return getSide(toSideIndex(leg.symbol(), leg.side())).countFreeLots(leg.limitTicks())
        >= leg.quantity();
  }

  /** Unlocks the earlier legs of the order that {@code shortLeg} belongs to. */
  private Liquidity.Refusal refuseOrder(IndexedLeg shortLeg) {
    Leg leg = shortLeg.leg();
    AbortReason reason = new AbortReason(classifyShortage(leg), shortLeg.index(), leg.venue());
    unlockEntries(newEntries.toIntArray());
    return new Liquidity.Refusal(reason);
  }

  Liquidity.Hold restoreHold(VenueOrder order, List<Fill> fills) {
    newEntries.clear();
    for (IndexedLeg indexedLeg : order.legs()) {
      BookSide side = getSide(toSideIndex(indexedLeg.leg().symbol(), indexedLeg.leg().side()));
      for (Fill fill : fills) {
        if (fill.legIndex() == indexedLeg.index()) {
          int lots = Math.toIntExact(fill.quantity());
          side.restoreLockedOrder(fill.priceTicks(), lots, fill.legIndex(), newEntries);
          lockedLots += lots;
        }
      }
    }
    return new BookHold(newEntries.toIntArray());
  }

  void executeHold(Liquidity.Hold hold, long nowNs) {
    lockedLots -= tradeEntries(((BookHold) hold).takeEntries(), nowNs);
  }

  void releaseHold(Liquidity.Hold hold) {
    lockedLots -= unlockEntries(((BookHold) hold).takeEntries());
  }

  /** Executes an immediate-or-cancel market order against free lots, and returns those traded. */
  long takeLots(int symbol, Side takerSide, long maxLots, long nowNs) {
    BookSide side = getSide(toSideIndex(symbol, takerSide));
    newEntries.clear();
    for (long remainingLots = Math.min(maxLots, side.getFreeLots()); remainingLots > 0; ) {
      remainingLots -=
          side.lockLots(side.getBestFreeLevel(), remainingLots, /* legIndex= */ 0, newEntries);
    }
    return tradeEntries(newEntries.toIntArray(), nowNs);
  }

  /** Posts new orders for the lots that traded at or before {@code tradedNs}. */
  void replaceTrades(long tradedNs) {
    while (!unreplacedTrades.isEmpty() && unreplacedTrades.peekLong() <= tradedNs) {
      unreplacedTrades.pollLong();
      BookSide side = getSide((int) unreplacedTrades.pollLong());
      side.replaceTradedLots(unreplacedTrades.pollLong());
    }
  }

  /** Moves the mid of {@code symbol} by {@code deltaTicks}, unless that would leave its range. */
  void moveMid(int symbol, int deltaTicks) {
    BookSide asks = getSide(toSideIndex(symbol, Side.BUY));
    int midOffset = asks.getMidOffset() + deltaTicks;
    if (Math.abs(midOffset) <= BookSide.MAX_MID_OFFSET) {
      asks.setMidOffset(midOffset);
      getSide(toSideIndex(symbol, Side.SELL)).setMidOffset(midOffset);
    }
  }

  void setDepth(IntToLongFunction newDepthLotsBySymbol) {
    depthLotsBySymbol = newDepthLotsBySymbol;
    for (int sideIndex = 0; sideIndex < sides.length; sideIndex++) {
      BookSide side = sides[sideIndex];
      if (side != null) {
        side.setDepthLots(depthLotsBySymbol.applyAsLong(sideIndex / 2));
      }
    }
  }

  /** Lots that the group's earlier legs locked are its own demand, not another group's lock. */
  private AbortCode classifyShortage(Leg leg) {
    int sideIndex = toSideIndex(leg.symbol(), leg.side());
    BookSide side = getSide(sideIndex);
    long lots = side.countRestingLots(leg.limitTicks());
    int[] entries = newEntries.toIntArray();
    for (int entry = 0; entry < entries.length; entry = entries[entry + NEXT_ENTRY]) {
      if (entries[entry + SIDE_INDEX] == sideIndex
          && entries[entry + LEVEL_INDEX] <= side.findLastLevel(leg.limitTicks())) {
        lots -= entries[entry + LOTS];
      }
    }
    return lots >= leg.quantity() ? AbortCode.LIQUIDITY_LOCKED : AbortCode.NO_LIQUIDITY;
  }

  private long unlockEntries(int[] entries) {
    long totalLots = 0;
    for (int entry = 0; entry < entries.length; entry = entries[entry + NEXT_ENTRY]) {
      getSide(entries[entry + SIDE_INDEX]).unlockEntry(entries, entry);
      totalLots += entries[entry + LOTS];
    }
    return totalLots;
  }

  /**
   * Makers replace each fill as a whole. One new order for each slice would fragment the book into
   * orders of one lot.
   */
  private long tradeEntries(int[] entries, long nowNs) {
    long totalLots = 0;
    for (int entry = 0; entry < entries.length; entry = entries[entry + NEXT_ENTRY]) {
      int sideIndex = entries[entry + SIDE_INDEX];
      int lots = entries[entry + LOTS];
      getSide(sideIndex).tradeLockedLots(entries[entry + LEVEL_INDEX], lots);
      unreplacedTrades.addLong(nowNs);
      unreplacedTrades.addLong(sideIndex);
      unreplacedTrades.addLong(lots);
      totalLots += lots;
    }
    return totalLots;
  }

  private BookSide getSide(int sideIndex) {
    if (sideIndex >= sides.length) {
      sides = Arrays.copyOf(sides, 2 * (sideIndex + 1));
    }
    BookSide side = sides[sideIndex];
    if (side == null) {
      side = new BookSide(sideIndex);
      side.setDepthLots(depthLotsBySymbol.applyAsLong(sideIndex / 2));
      sides[sideIndex] = side;
    }
    return side;
  }
}
