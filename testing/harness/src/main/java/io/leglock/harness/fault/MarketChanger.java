package io.leglock.harness.fault;

import io.leglock.operations.ClusterException;
import io.leglock.operations.Host;
import io.leglock.operations.MarketOperator;
import io.leglock.operations.MarketsFile;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Units;
import io.leglock.protocol.market.Contract;
import io.leglock.protocol.market.Instrument;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.NamedAccount;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.ClusterDirectory;
import io.leglock.runtime.config.MarketChange;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Applies a random variant of a scenario's markets, as {@code markets apply} does. Each tick and
 * lot size divides the scenario's, so its baskets stay valid.
 */
final class MarketChanger {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  /** Other faults can take the quorum away meanwhile. */
  private static final Duration TOTAL_TIMEOUT = Duration.ofMinutes(3);

  private static final List<Integer> DIVISORS = List.of(1, 2, 4, 5);

  private final Markets initial;
  private final ClusterDirectory directory;
  private int changeCount;

  MarketChanger(Markets initial, ClusterDirectory directory) {
    this.initial = initial;
    this.directory = directory;
  }

  /** Also adds an account and an instrument at each venue, and retires those of the last change. */
  synchronized void changeMarkets(SplittableRandom random) {
    String newName = "ADDED-" + ++changeCount;
    List<NamedAccount> accounts =
        new ArrayList<>(List.of(new NamedAccount(newName, TradingStatus.ACTIVE)));
    initial.getAccounts().listEntries().forEach(account -> accounts.add((NamedAccount) account));
    List<MarketsFile.Venue> venues = new ArrayList<>();
    for (int venue = 0; venue < initial.getCatalog().venueCount(); venue++) {
      List<Instrument> instruments = new ArrayList<>();
      instruments.add(
          new Instrument(
              newName,
              Instrument.NUMBERED.contract(),
              0,
              Instrument.NO_COLLAR,
              TradingStatus.ACTIVE));
      initial
          .getInstruments(venue)
          .listEntries()
          .forEach(entry -> instruments.add(drawVariant((Instrument) entry, random)));
      venues.add(
          new MarketsFile.Venue(
              initial.formatVenue(venue), initial.getVenueStatus(venue), instruments));
    }
    Polling.waitUntilClear(TOTAL_TIMEOUT, () -> tryApply(new MarketsFile(accounts, venues)));
  }

  private @Nullable String tryApply(MarketsFile file) {
    try (MarketOperator operator = new MarketOperator(directory, ATTEMPT_TIMEOUT, line -> {})) {
      Markets current = operator.fetchMarkets();
      operator.applyChange(
          new MarketChange(current, file.applyTo(current)), Host.LOOPBACK, venues -> {});
      return null;
    } catch (ClusterException e) {
      return "cannot change the markets: " + e.getMessage();
    }
  }

  private static Instrument drawVariant(Instrument instrument, SplittableRandom random) {
    Contract contract = instrument.contract();
    int tickDivisor = TargetSelector.drawElement(DIVISORS, random);
    int lotDivisor = TargetSelector.drawElement(DIVISORS, random);
    Units units =
        new Units(
            contract.units().tickSize().divide(BigDecimal.valueOf(tickDivisor)),
            contract.units().lotSize().divide(BigDecimal.valueOf(lotDivisor)),
            contract.units().multiplier());
    return new Instrument(
        instrument.name(),
        new Contract(units, contract.currency(), contract.attributes()),
        (instrument.referenceTicks() + random.nextInt(-2, 3)) * tickDivisor,
        instrument.collarTicks() * tickDivisor,
        random.nextInt(10) == 0 ? TradingStatus.SUSPENDED : instrument.status());
  }
}
