package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.cli.FixTrader.Reply;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.Message;
import quickfix.field.ClOrdID;
import quickfix.field.Currency;
import quickfix.field.ExecID;
import quickfix.field.LegRatioQty;
import quickfix.field.LegSecurityExchange;
import quickfix.field.LegSide;
import quickfix.field.LegSymbol;
import quickfix.field.OrdType;
import quickfix.field.OrderQty;
import quickfix.field.Price;
import quickfix.field.SecurityType;
import quickfix.field.Side;
import quickfix.field.Symbol;
import quickfix.field.TransactTime;
import quickfix.fix44.NewOrderMultileg;

/** Net-priced spreads of named instruments. */
class FixMarketsEndToEndTest {
  private static final String MARKETS =
      """
      accounts: [desk]
      venues:
        - name: X
          instruments:
            - {symbol: "BTC/USDT:USDT", tickSize: "0.01", currency: USD, referencePrice: "100"}
        - name: Y
          instruments:
            - {symbol: TPC, tickSize: "0.01", currency: USD, referencePrice: "500"}
            - {symbol: TpC, tickSize: "0.01", currency: USD, referencePrice: "90"}
      """;

  @Test
  void repeatsOutcomeAfterReferencePriceAndTickSizeChange(@TempDir Path root) throws Exception {
    Path file = Files.writeString(root.resolve("markets.yaml"), MARKETS);
    try (CliCluster cluster = new CliCluster(root.resolve("cluster"))) {
      cluster.runCommand("cluster up --fix --lanes 1 --lock-ttl-ms 10000 --markets " + file);
      String token = cluster.runCommand("token create trader --accounts desk");
      cluster.runCommand("limit set desk --max-notional 5000 --price-collar 2");
      int port = cluster.directory.readConfig().getProcess("C1").fixPort();
      try (FixTrader trader = new FixTrader(port, "SPREAD", token, Map.of())) {
        Reply first = trader.sendUntilAdmitted(createSpread("a", "11"));
        assertThat(first.getText()).isEqualTo("COMMITTED");
        assertThat(first.listReportFields(Symbol.FIELD)).containsOnly("BTC/USDT:USDT", "TpC");
        assertThat(trader.sendUntilAdmitted(createSpread("b", "9")).getText())
            .startsWith("ABORTED: NET_LIMIT_EXCEEDED");

        Files.writeString(file, MARKETS.replace("\"100\"", "\"120\"").replace("0.01", "0.05"));
        cluster.runCommand("markets apply " + file);

        assertThat(trader.sendUntilAdmitted(createSpread("a", "11")).listReportFields(ExecID.FIELD))
            .isEqualTo(first.listReportFields(ExecID.FIELD));
        assertThat(trader.sendUntilAdmitted(createSpread("a", "12")).getText())
            .startsWith("CONFLICT");
      }
    }
  }

  private static Message createSpread(String id, String netPrice) {
    Message order = new NewOrderMultileg();
    order.setString(ClOrdID.FIELD, id);
    order.setChar(Side.FIELD, Side.BUY);
    order.setString(Symbol.FIELD, "[N/A]");
    order.setString(SecurityType.FIELD, "MLEG");
    order.setString(Currency.FIELD, "USD");
    order.setUtcTimeStamp(TransactTime.FIELD, LocalDateTime.now(ZoneOffset.UTC));
    order.setInt(OrderQty.FIELD, 10);
    order.setChar(OrdType.FIELD, OrdType.LIMIT);
    order.setString(Price.FIELD, netPrice);
    for (List<String> leg : List.of(List.of("X", "BTC/USDT:USDT", "1"), List.of("Y", "TpC", "2"))) {
      NewOrderMultileg.NoLegs fields = new NewOrderMultileg.NoLegs();
      fields.setString(LegSecurityExchange.FIELD, leg.get(0));
      fields.setString(LegSymbol.FIELD, leg.get(1));
      fields.setString(LegSide.FIELD, leg.get(2));
      fields.setInt(LegRatioQty.FIELD, 1);
      order.addGroup(fields);
    }
    return order;
  }
}
