package io.leglock.cli.trade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.MarketsFileReader;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Markets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Legs of named instruments, in a CSV and in arguments. */
class NamedLegsTest {
  private static final String HEADER = "id,account,venue,symbol,side,quantity,limitPrice,note\n";
  private static final String THREE_DECIMALS_ROW = "g,a,X,BTC/USDT:USDT,BUY,2,1.500,\n";
  private static final Markets MARKETS =
      MarketsFileReader.readText(
              "markets.yaml",
              """
              accounts: [a]
              venues:
              - name: X
                instruments:
                - {symbol: BTC/USDT:USDT, tickSize: 0.001, lotSize: 0.001, currency: USDT, referencePrice: 2}
                - {symbol: CALL, tickSize: 0.01, currency: EUR, referencePrice: 2, strikePrice: 10.5}
              """,
              new Catalog(0, 0, 0))
          .createMarkets();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "10,\"2,05\",",
        "10,\"0,125\",",
        "10,\"1.002,125\",",
        "\"0,5\",2,",
        "1.000.000,2,",
        "10,2.5,\"3.075,00\""
      })
  void rejectsThreeDecimalsBesideADecimalComma(String cells) {
    String row = "g,a,X,BTC/USDT:USDT,SELL," + cells + "\n";

    assertThatThrownBy(() -> readLegs(HEADER + THREE_DECIMALS_ROW + row))
        .hasMessageContainingAll("\"1.500\" (line 2) is ambiguous", "(line 3)");
    assertThatThrownBy(() -> readLegs(HEADER + row + THREE_DECIMALS_ROW))
        .hasMessageContainingAll("\"1.500\" (line 3) is ambiguous", "(line 2)");
  }

  @Test
  void readsThreeDecimalsBesideDecimalPoints() throws IOException {
    String row = "g,a,X,BTC/USDT:USDT,SELL,\"1,000.5\",2.05,\"1,000\"\n";

    assertThat(readLegs(HEADER + THREE_DECIMALS_ROW + row))
        .flatExtracting(Leg::quantity, Leg::limitTicks)
        .containsExactly(2_000L, 1_500L, 1_000_500L, 2_050L);
  }

  @Test
  void readsStrikeWithDecimalComma() throws IOException {
    String header = HEADER.replace("note", "strike").replace(',', ';');
    String rows = "g;a;X;CALL;BUY;1;2,05;10,5\ng;a;X;CALL;SELL;1;2,05;10,5\n";

    assertThat(readLegs(header + rows)).extracting(Leg::limitTicks).containsExactly(205L, 205L);
    assertThatThrownBy(() -> readLegs(header + rows.replace("10,5", "10,25")))
        .hasMessageContaining("expected 10.5");
  }

  @Test
  void readsColonInSymbolOfArgument() {
    assertThat(parseLegs("X:BTC/USDT:USDT:BUY:1.500:2.05", "x : btc/usdt:usdt : sell : 1 : 2"))
        .extracting(MARKETS::formatSymbol)
        .containsExactly("BTC/USDT:USDT", "BTC/USDT:USDT");
    assertThatThrownBy(() -> parseLegs("X:CALL:BUY:1:2:05")).hasMessageContaining("side is \"1\"");
    assertThatThrownBy(() -> parseLegs("X:CALL:BUY:1")).hasMessageContaining("expected VENUE:");
  }

  @Test
  void rejectsThreeDecimalsBesideADecimalCommaInArguments() {
    assertThatThrownBy(() -> parseLegs("X:BTC/USDT:USDT:BUY:1.500:2", "X:CALL:SELL:1:2,05"))
        .hasMessageContainingAll("\"1.500\"", "ambiguous", "\"2,05\"");
  }

  private static List<Leg> parseLegs(String... texts) {
    Group group =
        TextFields.parseArguments(MARKETS.createId("a", "g"), List.of(texts), null, MARKETS);
    return group.legs();
  }

  private static List<Leg> readLegs(String text) throws IOException {
    List<Leg> legs = new ArrayList<>();
    GroupFileReader.readGroups(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        List.of(),
        MARKETS,
        request -> legs.addAll(request.group().legs()));
    return legs;
  }
}
