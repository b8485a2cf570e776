package io.leglock.venue.book;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leglock.participant.Liquidity;
import io.leglock.protocol.group.AbortCode;
import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.IndexedLeg;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.group.VenueOrder;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.message.commit.Reserve;
import io.leglock.protocol.message.commit.ReserveView;
import io.leglock.venue.settings.VenueSettings.Books;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketTest {
  private static final long MS = 1_000_000;
  private static final Books WITHOUT_TAKERS = new Books(100, 0, 0, 5, 0);

  @Test
  void depthIsTheBasePlusTheExpectedDemandOfTheSymbol() {
    Market market = createMarket(1_000, new Books(2_000, 30, 360_000, 5, 0));
    // 180,000 legs/s on one side * 28 lots * 0.03 s / H(1000), where H(1000) = 7.48547.
    assertThat(measureFreeLots(market, 0)).isEqualTo(2_000 + 20_199);
  }

  @Test
  void makersReplaceTradedLotsAfterTheirDelay() {
    Market market = createMarket(1, WITHOUT_TAKERS);
    market.execute((Liquidity.Hold) market.lock(createOrder(70), 0), 10 * MS);
    assertThat(measureFreeLots(market, 15 * MS - 1)).isEqualTo(30);
    assertThat(measureFreeLots(market, 15 * MS)).isEqualTo(100);
  }

  @Test
  void restoredLockCountsTowardTheDepthUntilItIsReleased() {
    Market market = createMarket(1, WITHOUT_TAKERS);
    List<Fill> fills = List.of(new Fill(1, 50, 9_997), new Fill(1, 20, 10_003));
    Liquidity.Hold hold = market.restore(createOrder(70), fills, 0);

    assertThat(hold.fills()).isEqualTo(fills);
    assertThat(market.getLockedLots()).isEqualTo(70);
    assertThat(market.lock(createOrder(31), 0))
        .isEqualTo(new Liquidity.Refusal(new AbortReason(AbortCode.LIQUIDITY_LOCKED, 1, 0), 30));
    market.release(hold, 0);
    assertThat(measureFreeLots(market, 0)).isEqualTo(100);
  }

  @Test
  void takersAddTheirShareOfDemand() {
    Market market = createMarket(1, new Books(10_000, 0, 100_000, 5, 0.1));
    double meanTakenLots =
        LongStream.rangeClosed(1, 1_000)
            .map(step -> 10_000 - measureFreeLots(market, step * 5 * MS))
            .average()
            .orElseThrow();
    assertThat(meanTakenLots).isCloseTo(0.1 * 50_000 * 28 * 0.005, withinPercentage(5));
  }

  @Test
  void midVisitsEveryTickOfItsRangeAndNoOther() {
    Market market = createMarket(1, WITHOUT_TAKERS);
    TreeSet<Long> bestAsks = new TreeSet<>();
    for (long nowNs = 0; nowNs < 2_000_000 * MS; nowNs += 100 * MS) {
      Liquidity.Hold hold = (Liquidity.Hold) market.lock(createOrder(1), nowNs);
      bestAsks.add(hold.fills().get(0).priceTicks());
      market.release(hold, nowNs);
    }
    assertThat(bestAsks).hasSize(11).startsWith(9_996L).endsWith(10_006L);
  }

  @ParameterizedTest
  @CsvSource({"OPT, 2", "OPT, 0", "CS, 1"})
  void neverFillsAnOptionOrAStockBelowOneTick(String securityType, long referenceTicks) {
    Market market = createNamedMarket(securityType, referenceTicks);
    TreeSet<Long> prices = new TreeSet<>();
    for (long nowNs = 0; nowNs < 500_000 * MS; nowNs += 500 * MS) {
      assertThat(lockNamedLeg(market, Side.BUY, 1, 0, nowNs)).isEmpty();
      assertThat(lockNamedLeg(market, Side.SELL, 100, -100, nowNs)).isEmpty();
      List<Fill> purchases = lockNamedLeg(market, Side.BUY, 100, 100, nowNs);
      assertThat(purchases.stream().mapToLong(Fill::quantity).sum()).isEqualTo(100);
      assertThat(purchases).extracting(Fill::priceTicks).doesNotHaveDuplicates();
      purchases.forEach(fill -> prices.add(fill.priceTicks()));
      lockNamedLeg(market, Side.SELL, 1, -100, nowNs)
          .forEach(fill -> prices.add(fill.priceTicks()));
    }
    assertThat(prices).startsWith(1L);
  }

  @ParameterizedTest
  @CsvSource({"MLEG, 2", "FUT, 2", "SWAP, 0"})
  void fillsASpreadBelowZero(String securityType, long referenceTicks) {
    assertThat(
            lockNamedLeg(createNamedMarket(securityType, referenceTicks), Side.SELL, 100, -100, 0))
        .last()
        .extracting(Fill::priceTicks)
        .isEqualTo(referenceTicks - 10);
  }

  @ParameterizedTest
  @CsvSource({"60000, BUY", "60000, SELL", "500, BUY", "500, SELL"})
  void restoredLockKeepsItsPricesOutOfTheBook(long referenceTicks, Side side) {
    long limitTicks = referenceTicks + (side == Side.BUY ? 100 : -100);
    Leg leg = new Leg(0, Catalog.FIRST_NAMED_INDEX, side, 80, limitTicks);
    VenueOrder order = new VenueOrder(new GroupId(0, "id"), List.of(new IndexedLeg(0, leg)));
    Market original = createNamedMarket("CS", referenceTicks);
    Market restarted = createNamedMarket("CS", referenceTicks);
    restarted.restore(order, ((Liquidity.Hold) original.lock(order, 0)).fills(), 0);
    assertThat(lockNamedLeg(restarted, side, 20, limitTicks, 0))
        .isNotEmpty()
        .isEqualTo(lockNamedLeg(original, side, 20, limitTicks, 0));
  }

  @Test
  void locksInPlaceExactlyAsFromAnOrder() {
    Market inPlace = createNamedMarket("CS", 3);
    Market fromOrder = createNamedMarket("CS", 3);
    SplittableRandom random = new SplittableRandom(1);
    int holdCount = 0;
    for (int step = 0; step < 500; step++) {
      List<IndexedLeg> legs = new ArrayList<>();
      for (int index = random.nextInt(4); index < 6; index += random.nextInt(1, 4)) {
        Side side = List.of(Side.values()).get(random.nextInt(4));
        long limitTicks = side == Side.BUY ? random.nextLong(6, 16) : random.nextLong(-2, 2);
        legs.add(
            new IndexedLeg(
                index,
                new Leg(0, Catalog.FIRST_NAMED_INDEX, side, random.nextLong(1, 8), limitTicks)));
      }
      VenueOrder order = new VenueOrder(new GroupId(0, "id"), legs);
      ReserveView reserve = ReserveView.of(new Reserve(0, step, order, 50, 0, 49, List.of(0)));

      Liquidity.LockResult expected = fromOrder.lock(order, step * MS);
      Liquidity.LockResult actual = inPlace.lockInPlace(reserve, step * MS);

      if (expected instanceof Liquidity.Hold hold) {
        assertThat(((Liquidity.Hold) actual).fills()).isEqualTo(hold.fills());
        fromOrder.execute(hold, step * MS);
        inPlace.execute((Liquidity.Hold) actual, step * MS);
        holdCount++;
      } else {
        assertThat(actual).isEqualTo(expected);
      }
    }
    assertThat(holdCount).isBetween(50, 450);
  }

  private static Market createNamedMarket(String securityType, long referenceTicks) {
    Contract contract =
        new Contract(Units.NUMBERED, "USD", Map.of(InstrumentField.SECURITY_TYPE, securityType));
    Instrument instrument =
        new Instrument("X", contract, referenceTicks, Instrument.NO_COLLAR, TradingStatus.ACTIVE);
    Market market = createMarket(0, WITHOUT_TAKERS);
    market.updateInstruments(MarketTable.of(List.of(instrument)), 0);
    return market;
  }

  /** Returns the fills of a lock, which it releases, or no fills after a refusal. */
  private static List<Fill> lockNamedLeg(
      Market market, Side side, long quantity, long limitTicks, long nowNs) {
    Leg leg = new Leg(0, Catalog.FIRST_NAMED_INDEX, side, quantity, limitTicks);
    VenueOrder order = new VenueOrder(new GroupId(0, "id"), List.of(new IndexedLeg(0, leg)));
    if (market.lock(order, nowNs) instanceof Liquidity.Hold hold) {
      market.release(hold, nowNs);
      return hold.fills();
    }
    return List.of();
  }

  private static Market createMarket(int symbolCount, Books settings) {
    return new Market(symbolCount, settings, new SplittableRandom(1), 0);
  }

  private static VenueOrder createOrder(long quantity) {
    Leg leg = new Leg(0, 0, Side.BUY, quantity, 10_025);
    return new VenueOrder(new GroupId(0, "id"), List.of(new IndexedLeg(1, leg)));
  }

  /** Finds the largest quantity that can be locked, by binary search. */
  private static long measureFreeLots(Market market, long nowNs) {
    long lots = 0;
    for (long increment = 1 << 15; increment > 0; increment /= 2) {
      if (market.lock(createOrder(lots + increment), nowNs) instanceof Liquidity.Hold hold) {
        market.release(hold, nowNs);
        lots += increment;
      }
    }
    return lots;
  }
}
