package io.leglock.protocol.market;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts the names and decimals of an order to a {@link Leg}. */
final class LegResolver {
  private final Markets markets;

  /** Null, except in a view from {@link Markets#forResubmission}. */
  private final @Nullable List<Leg> storedLegs;

  LegResolver(Markets markets, @Nullable List<Leg> storedLegs) {
    this.markets = markets;
    this.storedLegs = storedLegs;
  }

  Leg resolveLeg(
      String venue,
      String symbol,
      Side side,
      BigDecimal quantity,
      @Nullable BigDecimal limitPrice) {
    int venueIndex = markets.parseVenue(venue);
    MarketTable instruments = markets.getInstruments(venueIndex);
    if (storedLegs != null) {
      MarketEntry listed = instruments.findEntry(findSymbolIndex(venueIndex, symbol));
      for (Leg stored : storedLegs) {
        if (stored.venue() == venueIndex
            && listed != null
            && listed.hasName(markets.formatSymbol(stored))) {
          return convertLeg(venueIndex, stored.symbol(), side, quantity, limitPrice);
        }
      }
    }
    InvalidGroupException firstError = null;
    for (int index = findSymbolIndex(venueIndex, symbol);
        index >= 0;
        index = instruments.findNextIndex(index)) {
      try {
        return convertLeg(
            venueIndex, Catalog.FIRST_NAMED_INDEX + index, side, quantity, limitPrice);
      } catch (InvalidGroupException e) {
        firstError = firstError == null ? e : firstError;
      }
    }
    if (firstError != null) {
      throw firstError;
    }
    int symbolIndex =
        markets.parseNumbered(NameFormat.SYMBOL, symbol, markets.getCatalog().symbolCount());
    if (symbolIndex < 0) {
      throw new InvalidGroupException(
          "symbol \"%.80s\" is unknown at %s".formatted(symbol, markets.formatVenue(venueIndex)));
    }
    return convertLeg(venueIndex, symbolIndex, side, quantity, limitPrice);
  }

  /**
   * Returns the table index of {@code symbol}, or -1 if the venue lists it in no letter case. An
   * all-lower-case spelling also matches the only symbol with its letters. Retired symbols count,
   * so that removing one never redirects its orders to another.
   */
  int findSymbolIndex(int venue, String symbol) {
    MarketTable instruments = markets.getInstruments(venue);
    int index = instruments.findIndex(symbol);
    if (index >= 0 || instruments.listEntries().isEmpty()) {
      return index;
    }
    List<String> variants = instruments.listCaseVariants(symbol);
    if (variants.isEmpty()) {
      return -1;
    }
    boolean isLowerCase = symbol.equals(symbol.toLowerCase(Locale.ROOT));
    if (isLowerCase && (variants.size() == 1 || storedLegs != null)) {
      return instruments.findIndex(variants.get(0));
    }
    throw new InvalidGroupException(
        "symbol \"%.80s\" is %s at %s, which lists %.300s: letter case distinguishes symbols%s"
            .formatted(
                symbol,
                isLowerCase ? "ambiguous" : "unknown",
                markets.formatVenue(venue),
                variants,
                isLowerCase ? Markets.EARLIER_MARKETS_WARNING : ""));
  }

  Leg convertLeg(
      int venue, int symbol, Side side, BigDecimal quantity, @Nullable BigDecimal limitPrice) {
    Units units = markets.getInstrument(venue, symbol).contract().units();
    long lots = units.toLots(quantity);
    long limitTicks;
    if (limitPrice == null) {
      limitTicks = Leg.getWidestLimitTicks(symbol, side);
    } else if (Catalog.isNamed(symbol)) {
      limitTicks = units.toTicks("limitPrice", limitPrice);
    } else {
      limitTicks = Prices.toTicks(limitPrice);
    }
    return new Leg(venue, symbol, side, lots, limitTicks);
  }
}
