package io.leglock.protocol.market;

import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a cluster's venues, instruments and accounts. It converts between the names
 * and decimals that users write and the integers that nodes carry. An unknown name or an inexact
 * value is an {@link InvalidGroupException}.
 */
public final class Markets {
  /** Every numbered name that a cluster can have. */
  public static final Markets NUMBERED = of(new Catalog(4_096, 1_000_000, 1_000_000), Map.of());

  /** A venue with its instruments. */
  public record Listing(String name, TradingStatus status, MarketTable instruments) {}

  static final String EARLIER_MARKETS_WARNING =
      "; it may have been valid under earlier markets, so an earlier submission of the ID may have traded";

  private final Catalog catalog;
  private final Map<String, MarketTable> tablesByHash;
  private final MarketTable accounts;
  private final List<MarketTable> instrumentsByVenue = new ArrayList<>();
  private final Map<String, Integer> venueIndexByKey = new HashMap<>();
  private final LegResolver legResolver;
  private final ContractChecks contractChecks;

  private Markets(
      Catalog catalog, Map<String, MarketTable> tablesByHash, @Nullable List<Leg> storedLegs) {
    legResolver = new LegResolver(this, storedLegs);
    contractChecks = new ContractChecks(this, storedLegs != null);
    this.catalog = catalog;
    this.tablesByHash = new HashMap<>(tablesByHash);
    this.tablesByHash.keySet().retainAll(Set.copyOf(catalog.manifest().listHashes()));
    accounts = this.tablesByHash.getOrDefault(catalog.manifest().accountsHash(), MarketTable.EMPTY);
    for (Manifest.Venue venue : catalog.manifest().venues()) {
      venueIndexByKey.put(MarketTable.toKey(venue.name()), instrumentsByVenue.size());
      instrumentsByVenue.add(
          this.tablesByHash.getOrDefault(venue.instrumentsHash(), MarketTable.EMPTY));
    }
  }

  /** A table that is absent from {@code tablesByHash} counts as empty. */
  public static Markets of(Catalog catalog, Map<String, MarketTable> tablesByHash) {
    return new Markets(catalog, tablesByHash, null);
  }

  /**
   * Returns a view that reads an order as it was read when its group began, only to compare the
   * two. A symbol has its definition in {@code storedLegs}, and an ambiguous one its oldest
   * spelling.
   */
  public Markets forResubmission(List<Leg> storedLegs) {
    return new Markets(catalog, tablesByHash, storedLegs);
  }

  /** Returns markets with the same numbered names, and with {@code listings} by venue index. */
  public Markets withTables(MarketTable newAccounts, List<Listing> listings) {
    Map<String, MarketTable> tables = new HashMap<>();
    List<Manifest.Venue> venues =
        listings.stream()
            .map(
                listing ->
                    new Manifest.Venue(
                        listing.name, listing.status, registerTable(listing.instruments, tables)))
            .toList();
    Manifest manifest =
        new Manifest(
            catalog.manifest().initialVenueCount(), registerTable(newAccounts, tables), venues);
    return of(
        new Catalog(venues.size(), catalog.symbolCount(), catalog.accountCount(), manifest),
        tables);
  }

  private static @Nullable String registerTable(
      MarketTable table, Map<String, MarketTable> tables) {
    tables.put(table.getHash(), table);
    return table.listEntries().isEmpty() ? null : table.getHash();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public Map<String, MarketTable> getTablesByHash() {
    return Collections.unmodifiableMap(tablesByHash);
  }

  public MarketTable getAccounts() {
    return accounts;
  }

  public MarketTable getInstruments(int venue) {
    return venue >= 0 && venue < instrumentsByVenue.size()
        ? instrumentsByVenue.get(venue)
        : MarketTable.EMPTY;
  }

  public GroupId createId(String account, String id) {
    return new GroupId(parseAccount(account), id);
  }

  public Group createGroup(String account, String id, List<Leg> legs) {
    return new Group(createId(account, id), List.copyOf(legs));
  }

  /**
   * Creates a leg under the current definition of {@code symbol}. Values that fit only another
   * definition get that one, so that a resubmission reaches its stored outcome. A shard starts no
   * new group with such a leg.
   */
  public Leg createLeg(
      String venue, String symbol, Side side, BigDecimal quantity, BigDecimal limitPrice) {
    return legResolver.resolveLeg(
        venue, symbol, side, quantity, Objects.requireNonNull(limitPrice, "limitPrice"));
  }

  /**
   * Creates a leg that every price meets, for a group whose {@code maxNetCost} bounds it. Except
   * over FIX, the price collar and the notional limit treat that price as the leg's limit.
   */
  public Leg createNetPricedLeg(String venue, String symbol, Side side, BigDecimal quantity) {
    return legResolver.resolveLeg(venue, symbol, side, quantity, null);
  }

  /** Returns {@code leg} of a named instrument under the current definition of its symbol. */
  public Leg convertToCurrentDefinition(Leg leg) {
    int symbol =
        Catalog.FIRST_NAMED_INDEX + getInstruments(leg.venue()).findIndex(formatSymbol(leg));
    return legResolver.convertLeg(
        leg.venue(),
        symbol,
        leg.side(),
        getQuantity(leg),
        leg.hasLimit() ? getLimitPrice(leg) : null);
  }

  public int parseVenue(String name) {
    Integer named = venueIndexByKey.get(MarketTable.toKey(name));
    // The process name of a named venue is no alias, so an order for V00 never trades elsewhere.
    int venue = named != null ? named : parseNumbered(NameFormat.VENUE, name, 0);
    if (venue < 0) {
      List<String> names = catalog.manifest().listVenueNames();
      throw new InvalidGroupException(
          "venue \"%.80s\" is unknown: expected one of %.300s".formatted(name, names));
    }
    return venue;
  }

  public int parseAccount(String name) {
    int index = accounts.findIndex(name);
    int account =
        index >= 0
            ? Catalog.FIRST_NAMED_INDEX + index
            : parseNumbered(NameFormat.ACCOUNT, name, catalog.accountCount());
    if (account < 0) {
      throw new InvalidGroupException("account \"%.80s\" is unknown".formatted(name));
    }
    return account;
  }

  public String formatVenue(int venue) {
    return catalog.manifest().getVenue(venue).name();
  }

  public String formatAccount(int account) {
    String name = findAccountName(account);
    return name == null ? NameFormat.ACCOUNT.format(account) : name;
  }

  public String formatSymbol(Leg leg) {
    return Catalog.isNamed(leg.symbol())
        ? getInstrument(leg).name()
        : NameFormat.SYMBOL.format(leg.symbol());
  }

  public String formatReason(AbortReason reason) {
    return reason.formatText(this::formatVenue);
  }

  public BigDecimal getQuantity(Leg leg) {
    return getUnits(leg).toQuantity(leg.quantity());
  }

  public BigDecimal getLimitPrice(Leg leg) {
    return getUnits(leg).toPrice(leg.limitTicks());
  }

  public Units getUnits(Leg leg) {
    return getInstrument(leg).contract().units();
  }

  /**
   * Returns the units of a named symbol's current definition, or else those of numbered symbols.
   */
  public Units getCurrentUnits(String venue, String symbol) {
    int venueIndex = parseVenue(venue);
    return getInstruments(venueIndex).findEntry(legResolver.findSymbolIndex(venueIndex, symbol))
            instanceof Instrument current
        ? current.contract().units()
        : Units.NUMBERED;
  }

  /** Returns the definition under which {@code leg} was created. */
  public Instrument getInstrument(Leg leg) {
    return getInstrument(leg.venue(), leg.symbol());
  }

  public Instrument getInstrument(GroupTerms group, int legIndex) {
    return getInstrument(group.getVenue(legIndex), group.getSymbol(legIndex));
  }

  public @Nullable Instrument findInstrument(int venue, int symbol) {
    return getInstruments(venue).findInstrument(symbol);
  }

  public TradingStatus getVenueStatus(int venue) {
    return venue < instrumentsByVenue.size()
        ? catalog.manifest().getVenue(venue).status()
        : TradingStatus.ACTIVE;
  }

  public TradingStatus getAccountStatus(int account) {
    if (!Catalog.isNamed(account)) {
      return TradingStatus.ACTIVE;
    }
    MarketEntry entry = accounts.findEntry(account - Catalog.FIRST_NAMED_INDEX);
    return entry == null ? TradingStatus.RETIRED : entry.status();
  }

  /**
   * Throws for the first invalid field. A status is not checked, since the ID may have an outcome.
   */
  public void validateGroup(Group group) {
    catalog.validateGroup(group);
    validateDefinitions(group);
  }

  /** Returns false if {@code group} has a name that was added after this view was taken. */
  public boolean hasDefinitions(Group group) {
    return hasAccount(group.id().account())
        && group.legs().stream()
            .allMatch(
                leg ->
                    leg.venue() < catalog.venueCount()
                        && findInstrument(leg.venue(), leg.symbol()) != null);
  }

  private boolean hasAccount(int account) {
    return !Catalog.isNamed(account) || findAccountName(account) != null;
  }

  /** Returns null also for an account that a node hid from the token, whose name is empty. */
  private @Nullable String findAccountName(int account) {
    MarketEntry entry = accounts.findEntry(account - Catalog.FIRST_NAMED_INDEX);
    return entry == null || entry.name().isEmpty() ? null : entry.name();
  }

  /** Checks what {@link Catalog#validateGroup}, which {@code group} has passed, cannot. */
  public void validateDefinitions(GroupTerms group) {
    int account = group.id().account();
    if (!hasAccount(account)) {
      throw new InvalidGroupException("account " + account + " is unknown");
    }
    for (int index = 0; index < group.getLegCount(); index++) {
      getInstrument(group, index);
    }
    // If the legs once shared a currency, the ID may have an outcome, so its shard decides.
    String currencyError = findCurrencyError(group);
    if (currencyError != null && !contractChecks.haveEverSharedCurrency(group.toGroup().legs())) {
      throw new InvalidGroupException(currencyError);
    }
  }

  /** Returns why the net limit of {@code group} has no single currency, or null. */
  public @Nullable String findCurrencyError(GroupTerms group) {
    return contractChecks.findCurrencyError(group);
  }

  /** Returns why the order of {@code leg} may not state {@code value}, or null if it may. */
  public @Nullable String findMismatch(Leg leg, InstrumentField field, String value) {
    return contractChecks.findMismatch(leg, field, value);
  }

  /** Returns whether two groups have the same names and decimals, under any definitions. */
  public boolean haveSameTerms(@Nullable Group first, @Nullable Group second) {
    if (first == null || second == null) {
      return false;
    }
    if (!first.id().equals(second.id())
        || Objects.compare(
                first.maxNetCost(),
                second.maxNetCost(),
                Comparator.nullsFirst(BigDecimal::compareTo))
            != 0
        || first.legs().size() != second.legs().size()) {
      return false;
    }
    for (int index = 0; index < first.legs().size(); index++) {
      if (!haveSameTerms(first.legs().get(index), second.legs().get(index))) {
        return false;
      }
    }
    return true;
  }

  private boolean haveSameTerms(Leg first, Leg second) {
    return first.equals(second)
        || (first.venue() == second.venue()
            && first.side() == second.side()
            && formatSymbol(first).equals(formatSymbol(second))
            && getQuantity(first).compareTo(getQuantity(second)) == 0
            && (!(first.hasLimit() || second.hasLimit())
                || getLimitPrice(first).compareTo(getLimitPrice(second)) == 0));
  }

  Instrument getInstrument(int venue, int symbol) {
    Instrument instrument = findInstrument(venue, symbol);
    if (instrument == null) {
      throw new InvalidGroupException("symbol " + symbol + " is unknown at " + formatVenue(venue));
    }
    return instrument;
  }

  /** Returns -1 for an unknown name. Without named markets, {@code format} reports the error. */
  int parseNumbered(NameFormat format, String name, int count) {
    if (instrumentsByVenue.isEmpty()) {
      return format.parse(MarketTable.toKey(name));
    }
    int index = format.findIndex(MarketTable.toKey(name));
    return index < count ? index : -1;
  }
}
