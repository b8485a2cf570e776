package io.leglock.protocol.market;

import io.leglock.protocol.group.AbortReason;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Prices;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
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

  private static final String EARLIER_MARKETS_WARNING =
      "; it may have been valid under earlier markets, so an earlier submission of the ID may have traded";

  private final Catalog catalog;
  private final Map<String, MarketTable> tablesByHash;
  private final MarketTable accounts;
  private final List<MarketTable> instrumentsByVenue = new ArrayList<>();
  private final Map<String, Integer> venueIndexByKey = new HashMap<>();

  /** Null, except in a view from {@link #forResubmission}. */
  private final @Nullable List<Leg> storedLegs;

  private Markets(
      Catalog catalog, Map<String, MarketTable> tablesByHash, @Nullable List<Leg> storedLegs) {
    this.storedLegs = storedLegs;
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
    return resolveLeg(
        venue, symbol, side, quantity, Objects.requireNonNull(limitPrice, "limitPrice"));
  }

  /**
   * Creates a leg that every price meets, for a group whose {@code maxNetCost} bounds it. Except
   * over FIX, the price collar and the notional limit treat that price as the leg's limit.
   */
  public Leg createNetPricedLeg(String venue, String symbol, Side side, BigDecimal quantity) {
    return resolveLeg(venue, symbol, side, quantity, null);
  }

  private Leg resolveLeg(
      String venue,
      String symbol,
      Side side,
      BigDecimal quantity,
      @Nullable BigDecimal limitPrice) {
    int venueIndex = parseVenue(venue);
    MarketTable instruments = getInstruments(venueIndex);
    if (storedLegs != null) {
      MarketEntry listed = instruments.findEntry(findSymbolIndex(venueIndex, symbol));
      for (Leg stored : storedLegs) {
        if (stored.venue() == venueIndex
            && listed != null
            && listed.hasName(formatSymbol(stored))) {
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
    int symbolIndex = parseNumbered(NameFormat.SYMBOL, symbol, catalog.symbolCount());
    if (symbolIndex < 0) {
      throw new InvalidGroupException(
          "symbol \"%.80s\" is unknown at %s".formatted(symbol, formatVenue(venueIndex)));
    }
    return convertLeg(venueIndex, symbolIndex, side, quantity, limitPrice);
  }

  /** Returns {@code leg} of a named instrument under the current definition of its symbol. */
  public Leg convertToCurrentDefinition(Leg leg) {
    int symbol =
        Catalog.FIRST_NAMED_INDEX + getInstruments(leg.venue()).findIndex(formatSymbol(leg));
    return convertLeg(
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
    return getInstruments(venueIndex).findEntry(findSymbolIndex(venueIndex, symbol))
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
    if (currencyError != null && !haveEverSharedCurrency(group.toGroup().legs())) {
      throw new InvalidGroupException(currencyError);
    }
  }

  /** Returns why the net limit of {@code group} has no single currency, or null. */
  public @Nullable String findCurrencyError(GroupTerms group) {
    for (int index = 1; group.hasMaxNetCost() && index < group.getLegCount(); index++) {
      String currency = getInstrument(group, 0).contract().currency();
      String legCurrency = getInstrument(group, index).contract().currency();
      if (!legCurrency.equals(currency)) {
        return "maxNetCost needs one currency, but legs[0] is in %s and legs[%d] is in %s"
            .formatted(currency, index, legCurrency);
      }
    }
    return null;
  }

  private boolean haveEverSharedCurrency(List<Leg> legs) {
    List<List<String>> currenciesByLeg =
        legs.stream()
            .map(leg -> listContracts(leg).stream().map(Contract::currency).toList())
            .toList();
    List<String> sharedCurrencies = new ArrayList<>(currenciesByLeg.get(0));
    currenciesByLeg.forEach(sharedCurrencies::retainAll);
    return !sharedCurrencies.isEmpty();
  }

  /** Returns every definition that the symbol of {@code leg} has had. */
  private List<Contract> listContracts(Leg leg) {
    if (!Catalog.isNamed(leg.symbol())) {
      return List.of(Instrument.NUMBERED.contract());
    }
    MarketTable instruments = getInstruments(leg.venue());
    return IntStream.iterate(
            instruments.findIndex(formatSymbol(leg)),
            index -> index >= 0,
            instruments::findNextIndex)
        .mapToObj(index -> getInstrument(leg.venue(), Catalog.FIRST_NAMED_INDEX + index).contract())
        .toList();
  }

  /** Returns why the order of {@code leg} may not state {@code value}, or null if it may. */
  public @Nullable String findMismatch(Leg leg, InstrumentField field, String value) {
    String cause = findMismatch(leg, getInstrument(leg).contract(), field, value);
    return cause != null
            && listContracts(leg).stream()
                .anyMatch(contract -> findMismatch(leg, contract, field, value) == null)
        ? cause + EARLIER_MARKETS_WARNING
        : cause;
  }

  private @Nullable String findMismatch(
      Leg leg, Contract contract, InstrumentField field, String value) {
    String expected =
        switch (field) {
          case CURRENCY -> contract.currency();
          case MULTIPLIER -> contract.units().multiplier().toPlainString();
          case SECURITY_EXCHANGE ->
              contract
                  .attributes()
                  .getOrDefault(field, MarketTable.toKey(formatVenue(leg.venue())));
          default -> contract.attributes().get(field);
        };
    if (expected == null) {
      return "the instrument has no " + field.getFieldName();
    }
    // Earlier releases stored it in upper case, so that matches any spelling which is not listed.
    if (field == InstrumentField.SECURITY_ID
        && MarketTable.toKey(value).equals(expected)
        && (storedLegs != null || !getInstruments(leg.venue()).hasLowerCaseSecurityId(value))) {
      return null;
    }
    return value.length() <= InstrumentField.MAX_VALUE_LENGTH
            && expected.equals(field.normalizeValue(value))
        ? null
        : "expected " + expected;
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

  /**
   * Returns the table index of {@code symbol}, or -1 if the venue lists it in no letter case. An
   * all-lower-case spelling also matches the only symbol with its letters. Retired symbols count,
   * so that removing one never redirects its orders to another.
   */
  private int findSymbolIndex(int venue, String symbol) {
    MarketTable instruments = getInstruments(venue);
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
                formatVenue(venue),
                variants,
                isLowerCase ? EARLIER_MARKETS_WARNING : ""));
  }

  private Instrument getInstrument(int venue, int symbol) {
    Instrument instrument = findInstrument(venue, symbol);
    if (instrument == null) {
      throw new InvalidGroupException("symbol " + symbol + " is unknown at " + formatVenue(venue));
    }
    return instrument;
  }

  private Leg convertLeg(
      int venue, int symbol, Side side, BigDecimal quantity, @Nullable BigDecimal limitPrice) {
    Units units = getInstrument(venue, symbol).contract().units();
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

  /** Returns -1 for an unknown name. Without named markets, {@code format} reports the error. */
  private int parseNumbered(NameFormat format, String name, int count) {
    if (instrumentsByVenue.isEmpty()) {
      return format.parse(MarketTable.toKey(name));
    }
    int index = format.findIndex(MarketTable.toKey(name));
    return index < count ? index : -1;
  }
}
