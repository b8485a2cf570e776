package io.leglock.operations;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Manifest;
import io.leglock.protocol.market.MarketEntry;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.protocol.validation.FieldChecks;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The markets that an operator asks for. Whatever a list omits is retired, and a null list changes
 * nothing.
 */
public record MarketsFile(@Nullable List<NamedAccount> accounts, @Nullable List<Venue> venues) {
  /** One entry of {@code venues}. */
  public record Venue(String name, TradingStatus status, @Nullable List<Instrument> instruments) {}

  /** Returns the markets of a new cluster, which has no numbered name. */
  public Markets createMarkets() {
    if (accounts == null || accounts.isEmpty() || venues == null || venues.isEmpty()) {
      throw new IllegalArgumentException(
          "the markets of a new cluster need at least one entry in accounts and one in venues");
    }
    return applyTo(
        Markets.of(new Catalog(0, 0, 0, new Manifest(venues.size(), null, List.of())), Map.of()));
  }

  /**
   * Returns the markets of a new cluster with a numbered market, whose first venues get the names.
   */
  public Markets createMarkets(Catalog numbered) {
    List<Venue> named = Objects.requireNonNullElse(venues, List.of());
    FieldChecks.requireRange("size of markets.venues", named.size(), 0, numbered.venueCount());
    Markets initial = Markets.of(numbered, Map.of());
    List<Markets.Listing> listings = new ArrayList<>();
    for (int index = 0; index < numbered.venueCount(); index++) {
      listings.add(
          createListing(
              index,
              index < named.size() ? named.get(index) : getUnlistedVenue(index, initial),
              initial));
    }
    return initial.withTables(mergeEntries(MarketTable.EMPTY, accounts), listings);
  }

  public Markets applyTo(Markets current) {
    Catalog catalog = current.getCatalog();
    Map<String, Venue> newVenues = new LinkedHashMap<>();
    if (venues != null) {
      venues.forEach(venue -> newVenues.put(MarketTable.toKey(venue.name), venue));
    }
    List<Markets.Listing> listings = new ArrayList<>();
    for (int index = 0; index < catalog.venueCount(); index++) {
      // A venue keeps its spelling, which is part of the reports of stored outcomes.
      String name = current.formatVenue(index);
      Venue listed = newVenues.remove(MarketTable.toKey(name));
      listings.add(
          createListing(
              index,
              listed != null
                  ? new Venue(name, listed.status, listed.instruments)
                  : getUnlistedVenue(index, current),
              current));
    }
    newVenues
        .values()
        .forEach(venue -> listings.add(createListing(listings.size(), venue, current)));
    return current.withTables(mergeEntries(current.getAccounts(), accounts), listings);
  }

  /** A venue of the numbered market needs no entry in the file, and keeps its status. */
  private Venue getUnlistedVenue(int index, Markets current) {
    String name = current.formatVenue(index);
    if (venues == null) {
      return new Venue(name, current.getVenueStatus(index), null);
    }
    boolean isNumbered =
        current.getCatalog().symbolCount() > 0
            && index < current.getCatalog().manifest().initialVenueCount();
    return new Venue(
        name, isNumbered ? current.getVenueStatus(index) : TradingStatus.RETIRED, List.of());
  }

  private static Markets.Listing createListing(int index, Venue venue, Markets current) {
    String key = MarketTable.toKey(venue.name);
    int processIndex = NameFormat.VENUE.findIndex(key);
    if ((processIndex >= 0 && processIndex != index)
        || NameFormat.COORDINATOR.findIndex(key) >= 0) {
      throw new IllegalArgumentException(
          "venue \"%s\" has the name of another process: its own is %s"
              .formatted(venue.name, NameFormat.VENUE.format(index)));
    }
    return new Markets.Listing(
        venue.name, venue.status, mergeEntries(current.getInstruments(index), venue.instruments));
  }

  private static MarketTable mergeEntries(
      MarketTable table, @Nullable List<? extends MarketEntry> listed) {
    return listed == null ? table : table.mergeEntries(listed);
  }
}
