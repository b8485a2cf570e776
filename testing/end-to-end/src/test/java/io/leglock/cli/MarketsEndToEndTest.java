package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.leglock.client.GroupStatus;
import io.leglock.client.LeglockClient;
import io.leglock.harness.benchmark.FixInitiator;
import io.leglock.operations.Polling;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;
import io.leglock.protocol.message.client.ErrorCode;
import io.leglock.server.ClusterClients;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.field.LastMkt;
import quickfix.field.NoOrders;

/**
 * Trades the example basket on a real cluster, through each interface and while its markets change.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class MarketsEndToEndTest {
  private static final Path EXAMPLES = Path.of("../../examples");
  private static final String ACCOUNT = "index-arb/basis";
  private static final String CSV =
      """
      id,account,venue,symbol,side,quantity,limitPrice,maxNetCost,ccy,SecType
      csv,index-arb/basis,CME,ESH7,BUY,1,6045,2200,USD,FUT
      csv,index-arb/basis,ARCA,SPY,Sell Short,500,599.75,,USD,STK
      """;
  private static final String NEW_VENUE =
      """
        - name: EBS
          instruments:
            - {symbol: EUR/USD, tickSize: 0.00001, lotSize: 0.25, currency: USD, referencePrice: 1.08345}
            - {symbol: SWAP, tickSize: 0.001, currency: JPY, referencePrice: -1.25}
      """;

  private CliCluster cluster;
  private Path root;
  private String token;
  private String basket;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws IOException {
    root = directory;
    cluster = new CliCluster(root.resolve("cluster"));
    cluster.runCommand(
        "cluster up --fix --lanes 1 --lock-ttl-ms 10000 --markets "
            + EXAMPLES.resolve("markets.yaml"));
    token = cluster.runCommand("token create trader --accounts " + ACCOUNT);
    basket = Files.readString(EXAMPLES.resolve("cash-and-carry.json"));
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void enforcesAndAuditsTheNetLimit() throws IOException {
    JsonNode result = submitBasket("http").body();
    assertThat(result.get("status").asText()).isEqualTo("COMMITTED");
    BigDecimal netCost = new BigDecimal(result.get("netCost").asText());
    assertThat(netCost).isBetween(new BigDecimal("-1400"), new BigDecimal("-1150"));
    assertThat(submitBasket("too-tight", "-1150.00", "-1500").body().get("reason").asText())
        .isEqualTo("NET_LIMIT_EXCEEDED");
    assertThat(submitBasket("http", "-1150.00", "-1100").statusCode()).isEqualTo(422);
    assertThat(submitBasket("no-liquidity", "6035.00", "6100").body().get("reason").asText())
        .isEqualTo("NO_LIQUIDITY on leg 0 at CME");

    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> exportLedgerLines("http").size() == 8 ? null : "a leg has not executed");
    Path ledger = Files.write(root.resolve("ledger.jsonl"), exportLedgerLines("http"));
    assertThat(checkHistory(ledger, result, netCost).exitCode()).isZero();
    CliProcess.Result violation =
        checkHistory(ledger, result, netCost.subtract(new BigDecimal("0.01")));
    assertThat(violation.exitCode()).isOne();
    assertThat(violation.stdout() + violation.stderr()).contains("NET_LIMIT_EXCEEDED");
  }

  @Test
  void tradesThroughTheJavaClient() {
    try (LeglockClient client =
        ClusterClients.connectClient(cluster.directory, cluster.directory.readConfig(), token)) {
      Markets markets = client.getMarkets().join();
      Group group = createGroup(markets, "java");
      Polling.waitUntilClear(
          CliCluster.TIMEOUT,
          () -> client.submit(group).join().outcome() == null ? "no outcome" : null);
      assertThat(client.submit(group).join().outcome().fills().get(0).getPrice())
          .isBetween(new BigDecimal("6035"), new BigDecimal("6045"));
      assertThatThrownBy(() -> markets.parseAccount("index-arb/hedge"))
          .hasMessageContaining("unknown");
      Group numbered =
          new Group(
              markets.createId(ACCOUNT, "numbered"),
              List.of(TradingFixture.BUY_LEG, TradingFixture.SELL_LEG));
      assertThat(client.submit(numbered).join().status()).isEqualTo(GroupStatus.REJECTED);
    }
  }

  @Test
  void tradesCsvWhoseInstrumentColumnsAgree() throws IOException {
    cluster.assertCommandError(
        "submit " + writeFile("wrong.csv", CSV.replace("USD,FUT", "EUR,FUT")),
        "line 2: column 9 \"ccy\" is \"EUR\" (expected USD)");
    assertThat(cluster.runCommand("submit --timeout-ms 60000 " + writeFile("legs.csv", CSV)))
        .contains("COMMITTED", "\"maxNetCost\":\"2200\"", "SELL_SHORT");
    assertThat(exportLedgerLines("csv"))
        .anyMatch(line -> line.contains("SELL_SHORT") && line.contains("\"venue\":\"ARCA\""));
  }

  @Test
  void tradesFixListWhoseInstrumentTagsAgree() throws Exception {
    try (FixTrader trader =
        new FixTrader(
            cluster.directory.readConfig().getProcess("C1").fixPort(),
            "BASKETS",
            token,
            Map.of())) {
      FixTrader.Reply reply = trader.sendUntilAdmitted(createFixList("fix", "FUT", "2200"));
      assertThat(reply.getText()).isEqualTo("COMMITTED");
      assertThat(reply.listReportFields(LastMkt.FIELD)).containsOnly("CME", "ARCA");
      assertThat(reply.listReportFields(quickfix.field.Side.FIELD)).containsOnly("1", "5");
      assertThat(trader.sendUntilAdmitted(createFixList("fix-tight", "FUT", "1800")).getText())
          .matches("ABORTED: NET_LIMIT_EXCEEDED with quotedNetCost \\d{4}\\.\\d+");
      assertThat(trader.sendUntilAdmitted(createFixList("fix-option", "OPT", "2200")).getText())
          .contains("SecurityType(167) is OPT (expected FUT)");
    }
  }

  @Test
  void limitsUseMultiplierCurrencyAndReferencePrice() {
    String order = basket.replace(ACCOUNT, "index-arb/hedge");
    cluster.runCommand(
        "limit set index-arb/hedge --max-notional 9000000 --currency JPY --price-collar 1");
    assertRefusal(
        order.replace("6035.00", "5000"),
        "legs[0].limitPrice 5000.00 is outside the price collar of 5979.75 to 6100.25");
    assertRefusal(order, "exceeds the account's limit of 0 USD");
    cluster.runCommand("limit set index-arb/hedge --max-notional 602577");
    assertRefusal(order, "notional 602577.50 exceeds the account's limit of 602577 USD");
  }

  @Test
  void keepsStoredOutcomesWhileMarketsChange() throws IOException {
    JsonNode onBothTicks = submitBasket("both-ticks").body().get("legs");
    JsonNode onOldTick = submitBasket("old-tick", "6035.00", "6035.25").body().get("legs");
    JsonNode netCost = submitBasket("both-ticks").body().get("netCost");
    String original = Files.readString(EXAMPLES.resolve("markets.yaml"));
    String changed =
        original.replace("\"0.25\"", "\"0.1\"").replace("hedge]", "hedge, fx/jdoe]") + NEW_VENUE;
    cluster.assertCommandError(
        "markets apply " + writeFile("bad.yaml", changed.replace("1.08345", "x")),
        "line 16: referencePrice is \"x\"");

    try (LeglockClient client =
        ClusterClients.connectClient(cluster.directory, cluster.directory.readConfig(), token)) {
      Markets before = client.getMarkets().join();
      assertThat(cluster.runCommand("markets apply " + writeFile("changed.yaml", changed)))
          .contains("1 redefined (ESH7)", "Venue EBS: added", "1 added (fx/jdoe)");
      assertThat(client.submit(createGroup(before, "stale"), CliCluster.TIMEOUT).join().errorCode())
          .isEqualTo(ErrorCode.NOT_TRADABLE);
      assertThat(client.getMarkets().join().parseVenue("EBS")).isEqualTo(3);
    }
    assertThat(submitBasket("new-id", "6035.00", "6035.25").body().get("detail").asText())
        .isEqualTo("legs[0].limitPrice 6035.25 is not a multiple of the tick size 0.1");

    // C0 and a venue lose every copy of the tables, and must fetch them.
    cluster.killProcesses("C0", "V03");
    for (String path : List.of("data/C0", "data/V03/markets", "markets")) {
      IoUtil.delete(cluster.directory.root().resolve(path).toFile(), false);
    }
    cluster.runCommand("cluster up");
    assertThat(submitBasket("both-ticks").body().get("legs").findValues("fills"))
        .isEqualTo(onBothTicks.findValues("fills"));
    assertThat(submitBasket("old-tick", "6035.00", "6035.25").body().get("legs"))
        .isEqualTo(onOldTick);
    assertThat(submitBasket("new-tick", "6035.00", "6035.1").body().get("status").asText())
        .isEqualTo("COMMITTED");
    assertThat(
            cluster.runCommand(
                "submit --timeout-ms 60000 --id fx --account fx/jdoe --leg EBS:EUR/USD:BUY:0.75:1.08370 --leg EBS:SWAP:SELL:1:-1.275"))
        .contains("COMMITTED", "\"quantity\":0.75,\"price\":\"1.083", "\"price\":\"-1.2");

    cluster.runCommand(
        "markets apply "
            + writeFile(
                "suspended.yaml",
                original
                    .replace("symbol: IVV,", "symbol: IVV, status: suspended,")
                    .replace("\"50\"", "\"7\"")));
    assertThat(submitBasket("both-ticks").body().get("netCost")).isEqualTo(netCost);
    assertRefusal(basket, "legs[3].symbol \"IVV\" is suspended");
    assertRefusal(basket.replace(ACCOUNT, "fx/jdoe"), "account \"fx/jdoe\" is retired");
    assertThat(cluster.runCommand("status fx --account fx/jdoe")).contains("COMMITTED", "EUR/USD");
    assertThat(cluster.runCommand("feed"))
        .contains("\"limitPrice\":\"6035.1\"", "\"limitPrice\":\"6035.25\"");
    cluster.runCommand("markets apply " + EXAMPLES.resolve("markets.yaml"));
  }

  private CliCluster.Response submitBasket(String id) {
    return submitBasket(id, "", "");
  }

  private CliCluster.Response submitBasket(String id, String text, String replacement) {
    return cluster.sendUntilAnswered(
        "C0", token, "/v1/groups", basket.replace("carry-1", id).replace(text, replacement));
  }

  private void assertRefusal(String order, String expectedDetail) {
    AtomicReference<String> body = new AtomicReference<>();
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          body.set(
              cluster
                  .sendRequest("C0", cluster.directory.readAdminToken(), "/v1/groups", order)
                  .body()
                  .toString());
          return body.get().matches(TradingFixture.TRANSIENT_REFUSAL) ? body.get() : null;
        });
    assertThat(body.get().replace("\\", "")).contains(expectedDetail);
  }

  /** Returns the lines of one group, with the venue names and without the ledgers' sizes. */
  private List<String> exportLedgerLines(String id) {
    String export = cluster.runCommand("ledger export");
    String venueNames =
        export.lines().findFirst().orElseThrow().replaceAll(".*(,\"venueNames\":[^]]*]).*", "$1}");
    return export
        .lines()
        .filter(line -> line.contains("\"groupId\":\"" + id + "\""))
        .map(line -> line.replaceFirst("(,\"venueNames\".*)?}$", venueNames))
        .toList();
  }

  private CliProcess.Result checkHistory(Path ledger, JsonNode result, BigDecimal maxNetCost)
      throws IOException {
    ObjectNode request = result.deepCopy();
    request
        .put("kind", "SUBMIT")
        .put("maxNetCost", maxNetCost.toPlainString())
        .put("sentMicros", (System.currentTimeMillis() - 600_000) * 1_000)
        .put("answeredMicros", System.currentTimeMillis() * 1_000);
    return CliProcess.runCommand(
        List.of(
            "check",
            "--lock-ttl-ms",
            "10000",
            "--ledger",
            ledger.toString(),
            "--history",
            writeFile("history.jsonl", request + "\n").toString()));
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(root.resolve(name), text);
  }

  private static Group createGroup(Markets markets, String id) {
    return markets
        .createGroup(
            ACCOUNT,
            id,
            List.of(
                markets.createLeg("CME", "ESH7", Side.SELL, BigDecimal.ONE, new BigDecimal("6035")),
                markets.createLeg(
                    "ARCA", "SPY", Side.BUY, new BigDecimal("500"), new BigDecimal("600.25"))))
        .withMaxNetCost(new BigDecimal("-1800"));
  }

  private static Message createFixList(String id, String securityType, String maxNetCost) {
    Message list = FixInitiator.createOrderList(TradingFixture.createGroup(0, id));
    list.setString(20_010, maxNetCost);
    List<String> legs =
        List.of(
            "100=CME 55=ESH7 54=1 38=1 44=6045 200=202703 231=50 167=" + securityType,
            "100=ARCA 55=SPY 54=5 38=500 44=599.75 15=USD");
    for (int index = 0; index < legs.size(); index++) {
      quickfix.Group order = list.getGroups(NoOrders.FIELD).get(index);
      for (String field : (legs.get(index) + " 1=" + ACCOUNT).split(" ", -1)) {
        String[] tagAndValue = field.split("=", 2);
        order.setString(Integer.parseInt(tagAndValue[0]), tagAndValue[1]);
      }
    }
    return list;
  }
}
