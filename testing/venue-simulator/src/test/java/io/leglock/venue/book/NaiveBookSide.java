package io.leglock.venue.book;

import io.leglock.protocol.group.Side;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The reference model of one book side: an unsorted list with one object for each lot. */
final class NaiveBookSide {
  static final class Lot {
    final NaiveBookSide side;
    final long priceTicks;
    boolean locked;

    Lot(NaiveBookSide side, long priceTicks) {
      this.side = side;
      this.priceTicks = priceTicks;
    }
  }

  final List<Lot> lots = new ArrayList<>();
  final int priceStep;
  long midTicks = 10_000;
  long depthLots;
  long unreplacedLots;

  NaiveBookSide(Side takerSide, long depthLots) {
    this.priceStep = takerSide == Side.BUY ? 1 : -1;
    this.depthLots = depthLots;
    requoteLots();
  }

  /** Returns the lots within the limit, best price first. */
  Stream<Lot> streamLots(long limitTicks) {
    return streamLots().filter(lot -> priceStep * lot.priceTicks <= priceStep * limitTicks);
  }

  Stream<Lot> streamLots() {
    return lots.stream().sorted(Comparator.comparingLong(lot -> priceStep * lot.priceTicks));
  }

  void requoteLots() {
    for (Lot lot : List.copyOf(lots)) {
      if (!lot.locked && countLots(lot.priceTicks) > getQuota(lot.priceTicks)) {
        lots.remove(lot);
      }
    }
    List<Lot> freeLots = new ArrayList<>(streamLots().filter(lot -> !lot.locked).toList());
    while (lots.size() + unreplacedLots > depthLots && !freeLots.isEmpty()) {
      lots.remove(freeLots.remove(freeLots.size() - 1));
    }
    while (lots.size() + unreplacedLots < depthLots) {
      long priceTicks = midTicks + priceStep;
      while (countLots(priceTicks) >= getQuota(priceTicks)) {
        priceTicks += priceStep;
      }
      lots.add(new Lot(this, priceTicks));
    }
  }

  private long countLots(long priceTicks) {
    return lots.stream().filter(lot -> lot.priceTicks == priceTicks).count();
  }

  private long getQuota(long priceTicks) {
    long distance = priceStep * (priceTicks - midTicks);
    return distance >= 1 && distance <= 10 ? (long) Math.ceil(depthLots / 10.0) : 0;
  }
}
