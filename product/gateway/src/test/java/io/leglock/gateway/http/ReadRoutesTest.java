package io.leglock.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.gateway.TestMarkets;
import io.leglock.protocol.access.AccessPolicy;
import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.access.AccountRange;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.market.MarketTable;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.market.TradingStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadRoutesTest extends GatewayFixture {
  @Test
  void listsOnlyTheCurrentDefinitionsInPlainDecimals() throws IOException {
    markets = TestMarkets.SECOND;

    JsonNode page = readJson("/v1/instruments?venue=V01");

    assertThat(page.findValuesAsText("symbol"))
        .hasSize(12)
        .startsWith("S0000")
        .endsWith("TPC", "TPc");
    assertThat(page.path("cursor").isNull()).isTrue();
    assertThat(readJson("/v1/instruments?venue=V01&symbol=TPC").path("instruments"))
        .containsExactly(
            parseJson(
                """
                {"symbol": "TPC", "status": "ACTIVE", "currency": "USD", "tickSize": "0.00000001", "lotSize": "1",
                 "multiplier": "150", "referencePrice": "0.00000001", "strikePrice": "49.5"}
                """));
  }

  @Test
  void pagesThroughEachInstrumentOnce() throws IOException {
    markets = Markets.of(new Catalog(4, 2_500, 10), Map.of());
    List<String> symbols = new ArrayList<>();

    for (String cursor = "0"; cursor != null; ) {
      JsonNode page = readJson("/v1/instruments?venue=V00&cursor=" + cursor);
      assertThat(page.path("instruments").size()).isBetween(1, 1_000);
      symbols.addAll(page.findValuesAsText("symbol"));
      cursor = page.path("cursor").textValue();
    }

    assertThat(symbols).hasSize(2_500).doesNotHaveDuplicates();
  }

  @Test
  void showsEachLimitOrNull() throws IOException {
    assertThat(readJson("/v1/limits?account=A0007"))
        .isEqualTo(
            parseJson(
                """
                {"account": "A0007", "status": "ACTIVE", "maxQuantity": null, "maxNotional": null,
                 "priceCollarPercent": null, "maxGroupsPerSecond": null}
                """));
    AccountLimits limits =
        new AccountLimits(
            AccountRange.ALL,
            new BigDecimal("1E-8"),
            Map.of("EUR", new BigDecimal("1E+6")),
            BigDecimal.TEN,
            200);
    policy = new AccessPolicy(policy.grantsByTokenHash(), List.of(limits));

    assertThat(readJson("/v1/limits?account=A0007"))
        .isEqualTo(
            parseJson(
                """
                {"account": "A0007", "status": "ACTIVE", "maxQuantity": "0.00000001", "maxNotional": {"EUR": "1000000"},
                 "priceCollarPercent": "10", "maxGroupsPerSecond": 200}
                """));
  }

  @Test
  void showsNoVenueAsOpenUnlessTheShardsSaySo() throws IOException {
    markets =
        TestMarkets.NUMBERED.withTables(
            MarketTable.EMPTY,
            Stream.of(TradingStatus.values())
                .map(status -> new Markets.Listing("X" + status, status, MarketTable.EMPTY))
                .toList());

    assertThat(readJson("/v1/venues").findValuesAsText("state"))
        .containsExactly("UNAVAILABLE", "SUSPENDED", "RETIRED");
  }

  private JsonNode readJson(String path) throws IOException {
    return parseJson(sendGet(path, TRADER).body());
  }
}
