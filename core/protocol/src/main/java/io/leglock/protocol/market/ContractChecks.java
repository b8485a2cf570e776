package io.leglock.protocol.market;

import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.GroupTerms;
import io.leglock.protocol.group.Leg;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compares what an order states with its instruments' contracts, current and earlier. */
final class ContractChecks {
  private final Markets markets;

  /** Whether {@code markets} is a view from {@link Markets#forResubmission}. */
  private final boolean isResubmission;

  ContractChecks(Markets markets, boolean isResubmission) {
    this.markets = markets;
    this.isResubmission = isResubmission;
  }

  @Nullable String findCurrencyError(GroupTerms group) {
    for (int index = 1; group.hasMaxNetCost() && index < group.getLegCount(); index++) {
      String currency = markets.getInstrument(group, 0).contract().currency();
      String legCurrency = markets.getInstrument(group, index).contract().currency();
      if (!legCurrency.equals(currency)) {
        return "maxNetCost needs one currency, but legs[0] is in %s and legs[%d] is in %s"
            .formatted(currency, index, legCurrency);
      }
    }
    return null;
  }

  boolean haveEverSharedCurrency(List<Leg> legs) {
    List<List<String>> currenciesByLeg =
        legs.stream()
            .map(leg -> listContracts(leg).stream().map(Contract::currency).toList())
            .toList();
    List<String> sharedCurrencies = new ArrayList<>(currenciesByLeg.get(0));
    currenciesByLeg.forEach(sharedCurrencies::retainAll);
    return !sharedCurrencies.isEmpty();
  }

  @Nullable String findMismatch(Leg leg, InstrumentField field, String value) {
    String cause = findMismatch(leg, markets.getInstrument(leg).contract(), field, value);
    return cause != null
            && listContracts(leg).stream()
                .anyMatch(contract -> findMismatch(leg, contract, field, value) == null)
        ? cause + Markets.EARLIER_MARKETS_WARNING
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
                  .getOrDefault(field, MarketTable.toKey(markets.formatVenue(leg.venue())));
          default -> contract.attributes().get(field);
        };
    if (expected == null) {
      return "the instrument has no " + field.getFieldName();
    }
    // Earlier releases stored it in upper case, so that matches any spelling which is not listed.
    if (field == InstrumentField.SECURITY_ID
        && MarketTable.toKey(value).equals(expected)
        && (isResubmission || !markets.getInstruments(leg.venue()).hasLowerCaseSecurityId(value))) {
      return null;
    }
    return value.length() <= InstrumentField.MAX_VALUE_LENGTH
            && expected.equals(field.normalizeValue(value))
        ? null
        : "expected " + expected;
  }

  /** Returns every definition that the symbol of {@code leg} has had. */
  private List<Contract> listContracts(Leg leg) {
    if (!Catalog.isNamed(leg.symbol())) {
      return List.of(Instrument.NUMBERED.contract());
    }
    MarketTable instruments = markets.getInstruments(leg.venue());
    return IntStream.iterate(
            instruments.findIndex(markets.formatSymbol(leg)),
            index -> index >= 0,
            instruments::findNextIndex)
        .mapToObj(
            index ->
                markets.getInstrument(leg.venue(), Catalog.FIRST_NAMED_INDEX + index).contract())
        .toList();
  }
}
