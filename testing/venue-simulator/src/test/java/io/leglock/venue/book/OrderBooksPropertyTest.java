package io.leglock.venue.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.venue.book.NaiveBookSide.Lot;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class OrderBooksPropertyTest {
  private static final int SYMBOL_COUNT = 2;
  private static final int DEPTH_LOTS = 45;

  @Property(seed = "7", tries = 25, shrinking = ShrinkingMode.OFF)
  void matchesTheNaiveModel(@ForAll long seed) {
    Comparison comparison = new Comparison(new Random(seed));
    for (int step = 0; step < 1_000; step++) {
      comparison.runRandomOperation();
    }
    assertThat(comparison.results).containsExactly("HELD", "LIQUIDITY_LOCKED", "NO_LIQUIDITY");
  }

  private record OpenHold(Liquidity.Hold hold, List<Lot> lots) {}

  /** Applies each operation to the books and to the model. */
  private static final class Comparison {
    final OrderBooks books = new OrderBooks(SYMBOL_COUNT, symbol -> DEPTH_LOTS);
    final List<NaiveBookSide> sides = new ArrayList<>();
    final List<OpenHold> holds = new ArrayList<>();
    final Set<String> results = new TreeSet<>();
    final Random random;

    Comparison(Random random) {
      this.random = random;
      for (int symbol = 0; symbol < SYMBOL_COUNT; symbol++) {
        sides.add(new NaiveBookSide(Side.BUY, DEPTH_LOTS));
        sides.add(new NaiveBookSide(Side.SELL, DEPTH_LOTS));
        books.moveMid(symbol, 0);
      }
    }

    void runRandomOperation() {
      switch (random.nextInt(12)) {
        case 0, 1, 2, 3 -> lockOrder();
        case 4, 5, 6 -> closeHold();
        case 7, 8 -> replaceTrades();
        case 9 -> takeLots();
        case 10 -> moveMid();
        default -> changeDepth();
      }
      assertThat(books.getLockedLots())
          .isEqualTo(holds.stream().mapToLong(hold -> hold.lots().size()).sum());
    }

    void lockOrder() {
      List<IndexedLeg> legs = new ArrayList<>();
      for (int index = random.nextInt(3); index < 3; index++) {
        Side side = pickSide();
        long limitTicks = 10_000L + (side == Side.BUY ? 1 : -1) * random.nextLong(-2, 26);
        int symbol = random.nextInt(SYMBOL_COUNT);
        legs.add(
            new IndexedLeg(index, new Leg(4, symbol, side, random.nextInt(1, 15), limitTicks)));
      }
      Liquidity.LockResult result =
          books.lockOrder(new BookOrder().setLegs(new VenueOrder(new GroupId(0, "id"), legs)));
      List<Lot> groupLots = new ArrayList<>();
      List<Fill> expectedFills = new ArrayList<>();
      for (IndexedLeg indexedLeg : legs) {
        Leg leg = indexedLeg.leg();
        List<Lot> candidates =
            getSide(leg.symbol(), leg.side())
                .streamLots(leg.limitTicks())
                .filter(lot -> !groupLots.contains(lot))
                .toList();
        List<Lot> legLots =
            candidates.stream().filter(lot -> !lot.locked).limit(leg.quantity()).toList();
        if (legLots.size() < leg.quantity()) {
          AbortCode code =
              candidates.size() < leg.quantity()
                  ? AbortCode.NO_LIQUIDITY
                  : AbortCode.LIQUIDITY_LOCKED;
          assertThat(result)
              .isEqualTo(
                  new Liquidity.Refusal(
                      new AbortReason(code, indexedLeg.index(), 4), legLots.size()));
          results.add(code.name());
          return;
        }
        groupLots.addAll(legLots);
        Map<Long, Long> lotsByPrice = new LinkedHashMap<>();
        legLots.forEach(lot -> lotsByPrice.merge(lot.priceTicks, 1L, Long::sum));
        lotsByPrice.forEach(
            (price, lots) -> expectedFills.add(new Fill(indexedLeg.index(), lots, price)));
      }
      assertThat(((Liquidity.Hold) result).fills()).isEqualTo(expectedFills);
      groupLots.forEach(lot -> lot.locked = true);
      holds.add(new OpenHold((Liquidity.Hold) result, groupLots));
      results.add("HELD");
    }

    void closeHold() {
      if (holds.isEmpty()) {
        return;
      }
      OpenHold open = holds.remove(random.nextInt(holds.size()));
      if (random.nextBoolean()) {
        books.executeHold(open.hold(), 0);
        tradeLots(open.lots());
        return;
      }
      books.releaseHold(open.hold());
      for (Lot lot : open.lots()) {
        lot.locked = false;
        lot.side.requoteLots();
      }
    }

    void replaceTrades() {
      books.replaceTrades(0);
      for (NaiveBookSide side : sides) {
        side.unreplacedLots = 0;
        side.requoteLots();
      }
    }

    void takeLots() {
      int symbol = random.nextInt(SYMBOL_COUNT);
      Side side = pickSide();
      int maxLots = random.nextInt(1, 30);
      List<Lot> lots =
          getSide(symbol, side).streamLots().filter(lot -> !lot.locked).limit(maxLots).toList();
      assertThat(books.takeLots(symbol, side, maxLots, 0)).isEqualTo(lots.size());
      tradeLots(lots);
    }

    void moveMid() {
      int symbol = random.nextInt(SYMBOL_COUNT);
      int deltaTicks = random.nextBoolean() ? 1 : -1;
      books.moveMid(symbol, deltaTicks);
      for (Side takerSide : List.of(Side.BUY, Side.SELL)) {
        NaiveBookSide side = getSide(symbol, takerSide);
        side.midTicks = Math.max(9_995, Math.min(side.midTicks + deltaTicks, 10_005));
        side.requoteLots();
      }
    }

    void changeDepth() {
      long depthLots = random.nextInt(20, 60);
      books.setDepth(symbol -> depthLots);
      for (NaiveBookSide side : sides) {
        side.depthLots = depthLots;
        side.requoteLots();
      }
    }

    Side pickSide() {
      return random.nextBoolean() ? Side.BUY : Side.SELL;
    }

    NaiveBookSide getSide(int symbol, Side takerSide) {
      return sides.get(2 * symbol + (takerSide == Side.BUY ? 0 : 1));
    }

    static void tradeLots(List<Lot> lots) {
      for (Lot lot : lots) {
        lot.side.lots.remove(lot);
        lot.side.unreplacedLots++;
      }
    }
  }
}
