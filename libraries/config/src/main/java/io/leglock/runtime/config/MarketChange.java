package io.leglock.runtime.config;

import io.leglock.protocol.market.MarketEntry;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A step from one version of the markets to the next. */
public record MarketChange(Markets current, Markets next) {
  /** Throws unless every integer of {@code current} has the same meaning in {@code next}. */
  public void requireStableIntegers() {
    String lostName = findLostName();
    if (lostName != null) {
      throw new IllegalArgumentException(
          "markets would lose %s, to which stored groups may refer: change markets only with `leglock markets apply`"
              .formatted(lostName));
    }
  }

  /** Returns a name of {@code current} whose integer {@code next} lacks or redefines. */
  public @Nullable String findLostName() {
    String lostName = findLostEntry("accounts", current.getAccounts(), next.getAccounts());
    for (int venue = 0; lostName == null && venue < current.getCatalog().venueCount(); venue++) {
      String name = current.formatVenue(venue);
      lostName =
          venue < next.getCatalog().venueCount() && name.equalsIgnoreCase(next.formatVenue(venue))
              ? findLostEntry(name, current.getInstruments(venue), next.getInstruments(venue))
              : formatName("venues", name);
    }
    return lostName;
  }

  /**
   * Returns markets that trade as {@code current} does, and define every integer of {@code next}.
   */
  public Markets createStagedMarkets() {
    List<Markets.Listing> listings = new ArrayList<>();
    for (int venue = 0; venue < next.getCatalog().venueCount(); venue++) {
      listings.add(
          new Markets.Listing(
              next.formatVenue(venue),
              getCurrentStatus(venue),
              current.getInstruments(venue).stageEntries(next.getInstruments(venue))));
    }
    return current.withTables(current.getAccounts().stageEntries(next.getAccounts()), listings);
  }

  /** Returns whether {@code next} defines an account, a venue or an instrument index. */
  public boolean addsIntegers() {
    return next.getCatalog().venueCount() > current.getCatalog().venueCount()
        || countEntries(next) > countEntries(current);
  }

  private static long countEntries(Markets markets) {
    return markets.getAccounts().listEntries().size()
        + IntStream.range(0, markets.getCatalog().venueCount())
            .mapToLong(venue -> markets.getInstruments(venue).listEntries().size())
            .sum();
  }

  /** Returns one line for each kind of change to the accounts and to each venue. */
  public List<String> describeChanges() {
    List<String> lines =
        new ArrayList<>(describeTable("Accounts", current.getAccounts(), next.getAccounts()));
    for (int venue = 0; venue < next.getCatalog().venueCount(); venue++) {
      String name = next.formatVenue(venue);
      if (venue >= current.getCatalog().venueCount()) {
        lines.add("Venue " + name + ": added");
      } else if (getCurrentStatus(venue) != next.getVenueStatus(venue)) {
        lines.add("Venue " + name + ": " + describeStatus(next.getVenueStatus(venue)));
      }
      lines.addAll(
          describeTable(
              "Instruments at " + name, current.getInstruments(venue), next.getInstruments(venue)));
    }
    return lines;
  }

  private TradingStatus getCurrentStatus(int venue) {
    return venue < current.getCatalog().venueCount()
        ? current.getVenueStatus(venue)
        : TradingStatus.RETIRED;
  }

  private static List<String> describeTable(String subject, MarketTable before, MarketTable after) {
    Map<String, List<String>> namesByChange = new TreeMap<>();
    List<MarketEntry> entries =
        before.getHash().equals(after.getHash()) ? List.of() : after.listEntries();
    for (int index = 0; index < entries.size(); index++) {
      MarketEntry entry = entries.get(index);
      MarketEntry previous = before.findEntry(before.findIndex(entry.name()));
      if (after.findIndex(entry.name()) == index && !entry.equals(previous)) {
        namesByChange
            .computeIfAbsent(describeEntry(previous, entry), change -> new ArrayList<>())
            .add(entry.name());
      }
    }
    List<String> lines = new ArrayList<>();
    namesByChange.forEach(
        (change, names) ->
            lines.add(
                "%s: %d %s (%s%s)"
                    .formatted(
                        subject,
                        names.size(),
                        change,
                        String.join(", ", names.subList(0, Math.min(5, names.size()))),
                        names.size() > 5 ? ", ..." : "")));
    return lines;
  }

  private static String describeEntry(@Nullable MarketEntry previous, MarketEntry entry) {
    if (previous == null) {
      return "added";
    }
    if (previous.status() != entry.status()) {
      return describeStatus(entry.status());
    }
    return previous.hasSameDefinition(entry) ? "updated" : "redefined";
  }

  private static String describeStatus(TradingStatus status) {
    return status == TradingStatus.ACTIVE ? "activated" : status.name().toLowerCase(Locale.ROOT);
  }

  private static @Nullable String findLostEntry(
      String subject, MarketTable before, MarketTable after) {
    List<MarketEntry> entries =
        before.getHash().equals(after.getHash()) ? List.of() : before.listEntries();
    for (int index = 0; index < entries.size(); index++) {
      MarketEntry entry = entries.get(index);
      MarketEntry successor = after.findEntry(index);
      if (successor == null
          || !entry.hasName(successor.name())
          || !entry.hasSameDefinition(successor)) {
        return formatName(subject, entry.name());
      }
    }
    return null;
  }

  private static String formatName(String subject, String name) {
    return "\"%s\" of %s".formatted(name, subject);
  }
}
