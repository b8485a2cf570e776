package io.leglock.certifier;

import io.leglock.operations.MarketsFileReader;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;

/** A symbol that the venue under test must quote, and the range of its prices in ticks. */
enum TestSymbol {
  NUMBERED(0, 2, 100_000),
  FUTURE(Catalog.FIRST_NAMED_INDEX, 23_000, 25_000),
  SPREAD(Catalog.FIRST_NAMED_INDEX + 1, -3_000, -1_000);

  private static final String MARKETS_YAML =
      """
      venues:
        - name: V00
          instruments:
            - {symbol: FUTURE, tickSize: "0.25", currency: USD, referencePrice: "6000.00"}
            - {symbol: SPREAD, tickSize: "0.01", currency: USD, referencePrice: "-20.00"}
      """;

  private final int symbol;
  private final long minTicks;
  private final long maxTicks;

  TestSymbol(int symbol, long minTicks, long maxTicks) {
    this.symbol = symbol;
    this.minTicks = minTicks;
    this.maxTicks = maxTicks;
  }

  /** Returns the numbered market of two venues, with the named instruments at the first. */
  static Markets createMarkets() {
    Catalog numbered = new Catalog(2, 1_000, 3_000);
    return MarketsFileReader.readText("markets", MARKETS_YAML, numbered).createMarkets(numbered);
  }

  /** Returns a leg whose limit admits every price in the range. */
  Leg createLeg(Side side, long quantity) {
    return createLeg(side, quantity, side == Side.BUY ? maxTicks : minTicks);
  }

  Leg createLeg(Side side, long quantity, long limitTicks) {
    return new Leg(0, symbol, side, quantity, limitTicks);
  }

  /** Returns a leg whose limit admits no price in the range. */
  Leg createUnmarketableLeg(Side side) {
    return createLeg(side, 1, side == Side.BUY ? minTicks - 1 : maxTicks + 1);
  }
}
