package io.leglock.cli.trade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.operations.MarketsFileReader;
import io.leglock.protocol.group.Catalog;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.Markets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A CSV that could state other orders than those that are read from it is an error. */
class CsvAmbiguityTest {
  private static final String HEADER = "id,account,venue,symbol,side,quantity,limitPrice\n";
  private static final String BUY_ROW = "g,a,X,SPY,BUY,10,100.25\n";
  private static final String ROWS = BUY_ROW + "g,a,X,SPY,SELL,10,99.75\n";
  private static final Markets MARKETS =
      MarketsFileReader.readText(
              "markets.yaml",
              """
              accounts: [a]
              venues:
              - name: X
                instruments:
                - {symbol: SPY, tickSize: 0.01, currency: USD, referencePrice: 100}
                - {symbol: ETH, tickSize: 0.001, lotSize: 0.001, currency: USD, referencePrice: 1400}
                - {symbol: JPY, tickSize: 0.001, currency: USD, referencePrice: 150}
              """,
              new Catalog(0, 0, 0))
          .createMarkets();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      quantity,limitPrice,note         | 1,500,100.25
      quantity,limitPrice,note         | 1,500.00,100.25
      quantity,limitPrice,note         | 1,500,$90.25
      quantity,limitPrice,note         | 1,500,100.25 USD
      quantity,limitPrice,note         | 1,500,(0.25)
      quantity,limitPrice,note         | 10,6,035.00
      quantity,limitPrice,note         | 10,1 035,25
      quantity,limitPrice,note,comment | 1,500,100.25,hedge
      quantity,limitPrice,note,comment | 1,500,000,100.25
      limitPrice,quantity,note         | 99.75,1,000
      quantity,limitPrice,maxNetCost   | 10,6,135.00
      quantity,limitPrice,maxNetCost   | 1,500,100.25
      quantity,limitPrice,timeoutMs    | 1,500,6035
      quantity,limitPrice,maxNetCost,note | 10,100.25,-1,150.00
      quantity,limitPrice,timeoutMs,note  | 10,100.25,5,000
      """)
  void rejectsNumberThatMaySpanTwoCells(String names, String cells) {
    assertError(createFile(names, cells), "one cell or two");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      quantity,limitPrice            | 10,600
      quantity,limitPrice            | 10,600,,
      quantity,limitPrice,note       | 10,600,
      quantity,limitPrice,note       | 10,600,hedge
      quantity,limitPrice,note       | 10,600.25,17
      quantity,limitPrice,legCount   | 10,600.00,2
      limitPrice,quantity,legCount   | 600.00,10,2
      quantity,limitPrice,maxNetCost | 10,600.00,2200
      quantity,limitPrice,maxNetCost,legCount | 10,6045,2200,2
      quantity,limitPrice,tradeDate  | 10,600,20270108
      """)
  void readsRowWithOneMeaning(String names, String cells) throws IOException {
    assertThat(readLegs(createFile(names, cells)))
        .extracting(Leg::quantity)
        .containsExactly(10L, 10L);
  }

  @Test
  void rejectsRowWithFewerCellsThanTheHeader() {
    assertError(
        HEADER.replace("\n", ",maxNetCost\n") + ROWS, "line 2: the row has 7 cells: expected 8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SHORT", "SSHORT", "Sell Short Exempt", "B"})
  void rejectsLegAboveTheHeader(String side) {
    assertError(BUY_ROW.replace("BUY", side) + HEADER + ROWS, "line 1 is a leg");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#N/A Invalid Security",
        "#GETTING_DATA",
        "#Error",
        "#Н/Д",
        "Err:502",
        "Fehler:502",
        "1.23457e+15"
      })
  void rejectsSpreadsheetErrorAsId(String id) {
    assertError(HEADER + ROWS + id + BUY_ROW.substring(1), "line 4: id is \"" + id);
    assertError(id + BUY_ROW.substring(1) + HEADER + ROWS, "line 1 is a leg");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Date,08.01.2027,Groups,1,Legs,2,", "Strategy,Short,,,,,"})
  void skipsTitleWithNumbersOrASide(String title) throws IOException {
    assertThat(readLegs(title + "\n" + HEADER + ROWS)).hasSize(2);
  }

  @Test
  void rejectsRowInsideAQuotedCell() throws IOException {
    String file = createFile("quantity,limitPrice,note", "20,100.25,\"two\nlines, one note\"");

    assertThat(readLegs(file)).hasSize(2);
    assertError(file + ROWS.replace("\n", ",\"\n"), "line 6: cell 8 may contain another row");
  }

  @Test
  void rejectsEqualRowsWithoutLegCount() throws IOException {
    assertError(HEADER + ROWS + BUY_ROW, "lines 2 and 4 have the same leg");
    assertThat(
            readLegs(HEADER.replace("\n", ",legCount\n") + (ROWS + BUY_ROW).replace("\n", ",3\n")))
        .hasSize(3);
  }

  @Test
  void readsThreeDecimalsOnlyNearTheReferencePrice() throws IOException {
    assertError(HEADER + BUY_ROW + "g,a,X,ETH,SELL,1.500,1400\n", "quantity is \"1.500\"");
    assertError(HEADER + BUY_ROW + "g,a,X,ETH,SELL,1,1.400\n", "limitPrice is \"1.400\"");
    assertThat(readLegs(HEADER + BUY_ROW + "g,a,X,JPY,SELL,1,151.235\n").get(1).limitTicks())
        .isEqualTo(151_235);
  }

  @ParameterizedTest
  @CsvSource({
    "Stp Px,140.00",
    "Cost Cap,-500.00",
    "Cap,($500)",
    "Cap,500 USD",
    "Max Bid,5",
    "Until,2027-01-08",
    "Cond,AON"
  })
  void neverIgnoresValueOfAPossibleOrderTerm(String name, String value) {
    assertThatThrownBy(
            () -> readLegs(createFile("quantity,limitPrice," + name, "10,100.25," + value), name))
        .hasMessageContaining("\"" + name + "\" is \"" + value + "\"");
  }

  @ParameterizedTest
  @CsvSource({"Desk,12", "TraderID,4711", "order_ref,17", "Region,EMEA", "Sleeve,EQ1"})
  void ignoresIdentifiersAndText(String name, String value) throws IOException {
    assertThat(readLegs(createFile("quantity,limitPrice," + name, "10,100.25," + value), name))
        .hasSize(2);
  }

  @Test
  void commentedHeaderMustRepeatTheFirst() throws IOException {
    String start = "# " + HEADER + ROWS + "# ";
    String laterRows = ROWS.replace("g,", "h,");

    assertThat(readLegs(start + HEADER + laterRows)).hasSize(4);
    assertError(
        start + HEADER.replace("quantity,limitPrice", "limitPrice,quantity") + laterRows,
        "line 4 is a header with other columns than line 1");
  }

  private static String createFile(String names, String cells) {
    return "id,account,venue,symbol,side,%s\ng,a,X,SPY,BUY,%s\ng,a,X,SPY,SELL,%s\n"
        .formatted(names, cells, cells);
  }

  private static void assertError(String text, String expectedMessage) {
    assertThatThrownBy(() -> readLegs(text))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static List<Leg> readLegs(String text, String... ignoredColumns) throws IOException {
    List<Leg> legs = new ArrayList<>();
    GroupFileReader.readGroups(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        List.of(ignoredColumns),
        MARKETS,
        request -> legs.addAll(request.group().legs()));
    return legs;
  }
}
