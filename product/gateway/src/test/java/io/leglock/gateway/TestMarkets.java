package io.leglock.gateway;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Successive versions of markets, in which every venue lists the same instruments. */
public final class TestMarkets {
  public static final Markets NUMBERED = Markets.of(new Catalog(4, 10, 10), Map.of());
  public static final Markets FIRST = defineSymbols(NUMBERED, 100, "50", List.of("TPC"));

  /** Changes the multiplier and the strike price, and makes "tpc" ambiguous. */
  public static final Markets SECOND = defineSymbols(FIRST, 150, "49.5", List.of("TPC", "TPc"));

  private TestMarkets() {}

  private static Markets defineSymbols(
      Markets previous, int multiplier, String strikePrice, List<String> symbols) {
    Units units =
        new Units(new BigDecimal("0.00000001"), BigDecimal.ONE, BigDecimal.valueOf(multiplier));
    Contract contract =
        new Contract(units, "USD", Map.of(InstrumentField.STRIKE_PRICE, strikePrice));
    MarketTable instruments =
        previous
            .getInstruments(0)
            .mergeEntries(
                symbols.stream()
                    .map(symbol -> new Instrument(symbol, contract, 1, 0, TradingStatus.ACTIVE))
                    .toList());
    return previous.withTables(
        MarketTable.EMPTY,
        IntStream.range(0, 4)
            .mapToObj(venue -> new Markets.Listing("V0" + venue, TradingStatus.ACTIVE, instruments))
            .toList());
  }
}
