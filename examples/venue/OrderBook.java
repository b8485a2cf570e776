import io.leglock.protocol.group.Side;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One side of one symbol: resting orders in price-time priority, parts of which can be locked. */
final class OrderBook {
  /** A maker's order. Only its free lots can be cancelled or traded. */
  static final class RestingOrder {
    final long priceTicks;
    private long freeLots;
    private long lockedLots;

    private RestingOrder(long priceTicks, long lots) {
      this.priceTicks = priceTicks;
      this.freeLots = lots;
    }

    Slice lockLots(long lots) {
      freeLots -= lots;
      lockedLots += lots;
      return new Slice(this, lots);
    }
  }

  /** The lots that one leg has locked in one order. */
  record Slice(RestingOrder order, long lots) {}

  private final NavigableMap<Long, Deque<RestingOrder>> ordersByPrice;

  /** Creates the side that a taker of {@code takerSide} trades against, best price first. */
  OrderBook(Side takerSide) {
    Comparator<Long> ascending = Comparator.naturalOrder();
    ordersByPrice = new TreeMap<>(takerSide == Side.BUY ? ascending : ascending.reversed());
  }

  RestingOrder addOrder(long priceTicks, long lots) {
    RestingOrder order = new RestingOrder(priceTicks, lots);
    ordersByPrice.computeIfAbsent(priceTicks, unused -> new ArrayDeque<>()).add(order);
    return order;
  }

  boolean isWithinLimit(long priceTicks, long limitTicks) {
    return ordersByPrice.comparator().compare(priceTicks, limitTicks) <= 0;
  }

  /** Returns the free lots within {@code limitTicks}, with the locked ones if asked. */
  long countLots(long limitTicks, boolean includesLocked) {
    return ordersByPrice.headMap(limitTicks, true).values().stream()
        .flatMap(Deque::stream)
        .mapToLong(order -> order.freeLots + (includesLocked ? order.lockedLots : 0))
        .sum();
  }

  /** Locks {@code lots} within {@code limitTicks}, or locks nothing and returns an empty list. */
  List<Slice> lockLots(long lots, long limitTicks) {
    return lockLevels(lots, ordersByPrice.headMap(limitTicks, true).values());
  }

  /** Like {@link #lockLots}, but only at {@code priceTicks}. */
  List<Slice> lockLotsAtPrice(long lots, long priceTicks) {
    return lockLevels(lots, ordersByPrice.subMap(priceTicks, true, priceTicks, true).values());
  }

  private List<Slice> lockLevels(long lots, Iterable<Deque<RestingOrder>> levels) {
    List<Slice> slices = new ArrayList<>();
    long missingLots = lots;
    for (Deque<RestingOrder> level : levels) {
      for (RestingOrder order : level) {
        long sliceLots = Math.min(missingLots, order.freeLots);
        if (sliceLots > 0) {
          slices.add(order.lockLots(sliceLots));
          missingLots -= sliceLots;
        }
        if (missingLots == 0) {
          return slices;
        }
      }
    }
    slices.forEach(this::releaseSlice);
    return List.of();
  }

  /** The order keeps its time priority. */
  void releaseSlice(Slice slice) {
    slice.order().lockedLots -= slice.lots();
    slice.order().freeLots += slice.lots();
  }

  /** Trades {@code slice}, and returns whether that filled its order. */
  boolean executeSlice(Slice slice) {
    RestingOrder order = slice.order();
    order.lockedLots -= slice.lots();
    if (order.freeLots + order.lockedLots > 0) {
      return false;
    }
    Deque<RestingOrder> level = ordersByPrice.get(order.priceTicks);
    level.remove(order);
    if (level.isEmpty()) {
      ordersByPrice.remove(order.priceTicks);
    }
    return true;
  }
}
