package io.leglock.harness.load;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Maps the numbered account and symbols of a drawn group to active named ones, where a cluster has
 * no numbered ones. It is immutable.
 */
final class NamedGroupMapper {
  private final Markets markets;
  private final int[] accounts;
  private final int[][] symbolsByVenue;
  private final int[] venues;

  NamedGroupMapper(Markets markets) {
    this.markets = markets;
    Catalog catalog = markets.getCatalog();
    accounts = listActiveIndexes(markets.getAccounts());
    symbolsByVenue = new int[catalog.venueCount()][];
    Arrays.setAll(symbolsByVenue, venue -> listActiveIndexes(markets.getInstruments(venue)));
    venues =
        IntStream.range(0, catalog.venueCount())
            .filter(venue -> markets.getVenueStatus(venue) == TradingStatus.ACTIVE)
            .filter(venue -> symbolsByVenue[venue].length > 0)
            .toArray();
    if (catalog.accountCount() == 0 && accounts.length == 0) {
      throw new IllegalArgumentException("no account is active: see `leglock markets list`");
    }
    if (catalog.symbolCount() == 0 && venues.length == 0) {
      throw new IllegalArgumentException("no instrument is active: see `leglock markets list`");
    }
  }

  static boolean isRequired(Catalog catalog) {
    return catalog.accountCount() == 0 || catalog.symbolCount() == 0;
  }

  Group mapGroup(Group drawn) {
    Catalog catalog = markets.getCatalog();
    GroupId id = drawn.id();
    return new Group(
        catalog.accountCount() > 0
            ? id
            : new GroupId(accounts[id.account() % accounts.length], id.text()),
        catalog.symbolCount() > 0
            ? drawn.legs()
            : drawn.legs().stream().map(this::mapLeg).toList());
  }

  /** Keeps the limit's distance in ticks from the reference price, within the collar. */
  private Leg mapLeg(Leg drawn) {
    int venue = venues[drawn.venue() % venues.length];
    int symbol = symbolsByVenue[venue][drawn.symbol() % symbolsByVenue[venue].length];
    Instrument instrument = Objects.requireNonNull(markets.findInstrument(venue, symbol));
    long offsetTicks = drawn.limitTicks() - Instrument.NUMBERED.referenceTicks();
    if (instrument.collarTicks() != Instrument.NO_COLLAR) {
      offsetTicks =
          Long.signum(offsetTicks) * Math.min(Math.abs(offsetTicks), instrument.collarTicks());
    }
    return new Leg(
        venue, symbol, drawn.side(), drawn.quantity(), instrument.referenceTicks() + offsetTicks);
  }

  private static int[] listActiveIndexes(MarketTable table) {
    return IntStream.range(0, table.listEntries().size())
        .filter(index -> table.listEntries().get(index).status() == TradingStatus.ACTIVE)
        .map(index -> Catalog.FIRST_NAMED_INDEX + index)
        .toArray();
  }
}
