package io.leglock.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.codec.Encoded;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.MarketEntry;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import io.leglock.runtime.config.MarketChange;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MarketsFileTest {
  private static final String FILE =
      """
      accounts: [desk/a, desk/b]
      venues:
        - name: CME
          instruments:
            - {symbol: ESH7, tickSize: "0.25", multiplier: "50", currency: USD, referencePrice: "6000.00"}
            - symbol: 0700
              tickSize: 0.00001
              lotSize: 0.125
              currency: hkd
              referencePrice: -1.08345
      """;

  private final Markets markets = readFile(FILE).createMarkets();

  @Test
  void convertsExactlyAndSurvivesEncoding() {
    Group group =
        markets
            .createGroup(
                "DESK/B",
                "id",
                List.of(
                    createLeg(markets, "esh7", "2", "6000.250"),
                    markets.createLeg(
                        "cme",
                        "0700",
                        Side.SELL_SHORT_EXEMPT,
                        new BigDecimal("0.375"),
                        new BigDecimal("-1.08346"))))
            .withMaxNetCost(new BigDecimal("-1.50"));

    Group decoded = Encoded.of(group).toValue(Group::decode);
    assertThat(decoded).isEqualTo(group.withMaxNetCost(new BigDecimal("-1.5")));
    assertThat(markets.formatAccount(decoded.id().account())).isEqualTo("desk/b");
    assertThat(decoded.legs()).extracting(Leg::quantity).containsExactly(2L, 3L);
    assertThat(decoded.legs()).extracting(Leg::limitTicks).containsExactly(24_001L, -108_346L);
    assertThatThrownBy(() -> markets.validateGroup(group))
        .hasMessage("maxNetCost needs one currency, but legs[0] is in USD and legs[1] is in HKD");
  }

  @Test
  void computesNetCostBeyondSixtyFourBits() {
    Leg leg = createLeg(markets, "ESH7", "1000000000", "250000000000000");
    Fill fill = new Fill(0, leg.quantity(), leg.limitTicks(), markets.getUnits(leg));
    assertThat(
            markets
                .createGroup("desk/a", "id", List.of(leg, leg))
                .computeNetCost(List.of(Encoded.of(fill).toValue(Fill::decode))))
        .isEqualByComparingTo("1.25e25");
  }

  @ParameterizedTest
  @CsvSource({
    "ESH7, 1, 6000.1, limitPrice 6000.1 is not a multiple of the tick size 0.25",
    "ESH7, 1, 1e-999999999, is not a multiple",
    "ESH7, 1, -1e999999999, is outside",
    "0700, 0.2, 1, quantity 0.2 is not a multiple of the lot size 0.125",
    "S0001, 1, 100, is unknown at CME"
  })
  void rejectsInexactOrUnknownLeg(
      String symbol, String quantity, String price, String expectedMessage) {
    assertThatThrownBy(() -> createLeg(markets, symbol, quantity, price))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      desk/b         | DESK/A     | line 1: accounts has "DESK/A" on line 1 too
      CME            | C:ME       | line 3: name is "C:ME"
      desk/b         | all        | line 1: account is "all"
      "0.25"         | 0          | line 5: tickSize 0 is not positive
      6000.00        | 6000.1     | line 5: referencePrice 6000.1 is not a multiple
      currency: USD, | ''         | line 5: currency is missing
      0700           | ESH7       | line 6: instruments has "ESH7" on line 5 too
      0.00001        | 1e-30      | line 7: tickSize 1E-30 has more than 18 digits
      lotSize        | lotsize    | line 8: a field is "lotsize"
      0.125          | 0,125      | line 8: lotSize is "0,125"
      hkd            | GBp        | line 9: currency is "GBp"
      hkd            | 'a: b'     | line 9: mapping values
      """)
  void namesTheLineOfEachError(String text, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readFile(FILE.replace(text, replacement)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void tickChangeAddsAnIntegerThatIsStagedFirst() {
    Leg oldLeg = createLeg(markets, "ESH7", "1", "6000.5");
    Markets next = readFile(FILE.replace("0.25", "0.5")).applyTo(markets);
    Markets staged = new MarketChange(markets, next).createStagedMarkets();
    Leg newLeg = createLeg(next, "ESH7", "1", "6000.5");

    assertThat(newLeg.symbol()).isNotEqualTo(oldLeg.symbol());
    assertThat(next.getLimitPrice(oldLeg)).isEqualByComparingTo("6000.5");
    assertThat(next.getInstrument(oldLeg).status()).isEqualTo(TradingStatus.RETIRED);
    assertThat(staged.getInstrument(newLeg).status()).isEqualTo(TradingStatus.RETIRED);
    assertThat(createLeg(staged, "ESH7", "1", "6000.5")).isEqualTo(oldLeg);
    assertThat(createLeg(readFile(FILE).applyTo(next), "ESH7", "1", "6000.5")).isEqualTo(oldLeg);
    new MarketChange(staged, next).requireStableIntegers();
    assertThatThrownBy(new MarketChange(next, markets)::requireStableIntegers)
        .hasMessageContaining("would lose \"ESH7\"");
  }

  @ParameterizedTest
  @CsvSource({"retired, RETIRED", "suspended, SUSPENDED"})
  void unlistedNumberedVenueKeepsItsStatus(String text, TradingStatus expectedStatus) {
    Catalog numbered = new Catalog(2, 10, 10);
    Markets changed =
        MarketsFileReader.readText(
                "markets.yaml", "venues: [{name: V01, status: %s}]".formatted(text), numbered)
            .applyTo(Markets.of(numbered, Map.of()));

    Markets next =
        MarketsFileReader.readText("markets.yaml", "venues: [{name: V00}]", numbered)
            .applyTo(changed);

    assertThat(next.getVenueStatus(1)).isEqualTo(expectedStatus);
  }

  @Test
  void distinguishesSymbolsThatDifferOnlyInCase() {
    Markets common = readFile(formatSymbolsFile("TPC")).createMarkets();
    Markets both = readFile(formatSymbolsFile("TpC", "TPC")).applyTo(common);
    Leg commonLeg = createLeg(common, "TPC", "1", "5");
    Leg preferredLeg = createLeg(both, "TpC", "1", "5");

    assertThat(createLeg(common, "tpc", "1", "5")).isEqualTo(commonLeg);
    assertThatThrownBy(() -> createLeg(common, "TpC", "1", "5"))
        .hasMessageContaining("\"TpC\" is unknown at CME, which lists [TPC]");
    assertThat(createLeg(both, "TPC", "1", "5")).isEqualTo(commonLeg);
    assertThat(both.formatSymbol(preferredLeg)).isEqualTo("TpC");
    assertThatThrownBy(() -> createLeg(both, "tpc", "1", "5"))
        .hasMessageContaining("\"tpc\" is ambiguous at CME, which lists [TPC, TpC]");
    assertThat(
            both.haveSameTerms(
                both.createGroup("a", "id", List.of(commonLeg, commonLeg)),
                both.createGroup("a", "id", List.of(commonLeg, preferredLeg))))
        .isFalse();
  }

  @Test
  void accountsAndVenuesKeepTheirSpelling() {
    Markets next =
        readFile(FILE.replace("desk/a", "Desk/A").replace("CME", "Cme")).applyTo(markets);

    assertThat(next.formatAccount(next.parseAccount("Desk/A"))).isEqualTo("desk/a");
    assertThat(next.formatVenue(0)).isEqualTo("CME");
  }

  @Test
  void securityIdKeepsItsLetterCase() {
    Markets defined = readFile(FILE.replace("ESH7,", "ESH7, securityId: BRKa,")).createMarkets();
    Leg leg = createLeg(defined, "ESH7", "1", "6000");

    assertThat(defined.findMismatch(leg, InstrumentField.SECURITY_ID, "BRKa")).isNull();
    assertThat(defined.findMismatch(leg, InstrumentField.SECURITY_ID, "BRKA"))
        .isEqualTo("expected BRKa");
  }

  /** Earlier releases stored every securityId in upper case. */
  @Test
  void securityIdMatchesInAnotherCaseUnlessAnInstrumentHasThatSpelling() {
    String file = FILE.replace("ESH7,", "ESH7, securityId: BRKA,");
    Markets one = readFile(file).createMarkets();
    Markets both = readFile(file + "        securityId: BRKa\n").applyTo(one);
    Leg leg = createLeg(one, "ESH7", "1", "6000");

    assertThat(one.findMismatch(leg, InstrumentField.SECURITY_ID, "BRKa")).isNull();
    assertThat(both.findMismatch(leg, InstrumentField.SECURITY_ID, "BRKa"))
        .isEqualTo("expected BRKA");
  }

  @Test
  void legsThatOnceSharedACurrencyReachTheirShard() {
    Markets next = readFile(FILE).applyTo(readFile(FILE.replace("hkd", "USD")).createMarkets());
    List<Leg> legs =
        List.of(createLeg(next, "ESH7", "1", "6000"), createLeg(next, "0700", "1", "1"));
    Group group = next.createGroup("desk/a", "id", legs).withMaxNetCost(BigDecimal.ONE);

    next.validateGroup(group);
    assertThat(next.findCurrencyError(group)).contains("needs one currency");
  }

  @Test
  void otherCaseOfASymbolNeverTakesItsIndex() {
    Markets common = readFile(formatSymbolsFile("TPC")).createMarkets();
    Markets preferred = readFile(formatSymbolsFile("TpC")).applyTo(common);
    Leg storedLeg = createLeg(common, "TPC", "1", "5");

    assertThat(preferred.formatSymbol(storedLeg)).isEqualTo("TPC");
    assertThat(preferred.getInstrument(storedLeg).status()).isEqualTo(TradingStatus.RETIRED);
    assertThatThrownBy(() -> createLeg(preferred, "tpc", "1", "5"))
        .hasMessageContaining("ambiguous");
    assertThatThrownBy(
            new MarketChange(common, readFile(formatSymbolsFile("TpC")).createMarkets())
                ::requireStableIntegers)
        .hasMessageContaining("would lose \"TPC\"");
  }

  @Test
  void readsBackSymbolsWithColonsAndMixedCase() throws IOException {
    Markets defined = readFile(formatSymbolsFile("BTC/USDT:USDT", "TPC", "TpC")).createMarkets();
    StringWriter written = new StringWriter();
    MarketsFileWriter.writeMarkets(defined, written);

    assertThat(readFile(written.toString()).createMarkets().getInstruments(0).listEntries())
        .extracting(MarketEntry::name)
        .containsExactly("BTC/USDT:USDT", "TPC", "TpC");
  }

  @Test
  void readsBackWhatItWritesAtFullSize() throws IOException {
    StringBuilder text = new StringBuilder("\uFEFFaccounts:\n");
    IntStream.range(0, 100_000)
        .forEach(index -> text.append("  - desk/").append(index).append('\n'));
    text.append(FILE.substring(FILE.indexOf("venues")));
    IntStream.range(0, 100_000)
        .forEach(
            index ->
                text.append("      - {symbol: X")
                    .append(index)
                    .append(
                        ", tickSize: 0.01, currency: USD, referencePrice: 5, priceCollar: 1, putOrCall: p, status: suspended}\n"));
    Markets large = readFile(text.toString()).createMarkets();

    StringWriter written = new StringWriter();
    MarketsFileWriter.writeMarkets(large, written);
    assertThat(readFile(written.toString()).applyTo(large).getCatalog())
        .isEqualTo(large.getCatalog());
    assertThat(MarketTable.decodeBytes(large.getInstruments(0).getBytes()).findIndex("X99999"))
        .isEqualTo(100_001);
  }

  private static String formatSymbolsFile(String... symbols) {
    StringBuilder text = new StringBuilder("accounts: [a]\nvenues:\n- name: CME\n  instruments:\n");
    for (String symbol : symbols) {
      text.append("  - {symbol: ")
          .append(symbol)
          .append(", tickSize: 0.01, currency: USD, referencePrice: 5}\n");
    }
    return text.toString();
  }

  private static MarketsFile readFile(String text) {
    return MarketsFileReader.readText("markets.yaml", text, new Catalog(0, 0, 0));
  }

  private static Leg createLeg(Markets markets, String symbol, String quantity, String price) {
    return markets.createLeg(
        "CME", symbol, Side.BUY, new BigDecimal(quantity), new BigDecimal(price));
  }
}
