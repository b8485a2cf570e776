package io.leglock.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.market.Markets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class GroupFileReaderTest {
  private static final String HEADER = "id,account,venue,symbol,side,quantity,limitPrice\n";
  private static final String ROWS =
      "g1,A0007,V00,S0001,BUY,1500,100.25\ng1,A0007,V01,S0002,SELL,10,99.75\n";
  private static final String CSV = HEADER + ROWS;
  private static final String JSON =
      """
      {"id": "g1", "account": "A0007", "legs": [
        {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 1500, "limitPrice": "100.25"},
        {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": 99.75}]}
      """;

  static Stream<String> listEquivalentFiles() {
    return Stream.of(
        JSON,
        "\uFEFF [" + JSON + "]",
        CSV,
        CSV.strip(),
        CSV + ROWS.replace("g1", "#g1"),
        CSV + ROWS.replace("g1", "// g1"),
        ROWS.replace("g1", "# g1") + CSV + "####\n# done, for today\n",
        addColumns("Order Type,TIF,SecType,Notes,Strike", "lmt,FOK,STK,#1 café,"),
        "\uFEFF" + CSV.replace("\n", "\r\n"),
        CSV.replace("\n", "\r"),
        CSV.replace(',', '\t'),
        CSV.replace(",", " | "),
        "sep=;\n" + CSV.replace(',', ';').replace('.', ','),
        "Orders, Monday\n\n" + CSV.replace("\n", "\n,,,\n\n"),
        CSV.toLowerCase(Locale.ROOT),
        CSV.replace("\n", ",,\n"),
        CSV.replace("limitPrice", "Limit Price") + HEADER,
        CSV.replace("1500", "\"1,500.00\""),
        CSV.replace("1500", "1 500"),
        CSV.replaceAll("[^,\n]+", "\"$0\""));
  }

  @ParameterizedTest
  @MethodSource("listEquivalentFiles")
  void readsSameGroup(String text) throws IOException {
    assertThat(readGroups(text))
        .containsExactly(
            new Group(
                new GroupId(7, "g1"),
                List.of(
                    new Leg(0, 1, Side.BUY, 1_500, 10_025), new Leg(1, 2, Side.SELL, 10, 9_975))));
  }

  @Test
  void distinguishesIdsWithEqualHashes() throws IOException {
    String rows = ROWS.replace("g1", "01d2ee0a-e40a-48dc-8000-000000000001");

    assertThat(readGroups(HEADER + rows + rows.replace("-8000-", "-8001-"))).hasSize(2);
  }

  static Stream<Arguments> listInvalidFiles() {
    return Stream.of(
        Arguments.of(
            CSV + ROWS.replace("g1", "g2") + ROWS, "line 6: group \"g1\" also has earlier rows"),
        Arguments.of(CSV + ROWS.replace("g1", "G1"), "line 4: group \"G1\" also has earlier rows"),
        Arguments.of(
            CSV + ROWS.replace("A0007", "A0008"), "line 4: group \"g1\" changes its account"),
        Arguments.of(CSV + ROWS.replace("g1", ""), "line 4: id is \"\""),
        Arguments.of(HEADER + ROWS.repeat(4), "line 8: group \"g1\" has more than 6 legs"),
        Arguments.of(CSV.replace("g1", "#REF!"), "line 2: id is \"#REF!\""),
        Arguments.of(CSV + "Total,,,,,1510,\n", "not a total or a note"),
        Arguments.of(ROWS + CSV, "line 1 is a leg"),
        Arguments.of(CSV.replace("g1", "1.23457E+15"), "format the column as text"),
        Arguments.of(CSV.replace("1500", "1.000"), "line 2: quantity is \"1.000\""),
        Arguments.of(CSV.replace("99.75", "99,75"), "line 3: cell 8 is \"75\""),
        Arguments.of(
            HEADER.replace("\n", ",note\n")
                + ROWS.replace("100.25", "100.25,").replace("99.75", "99,75"),
            "line 3: limitPrice is \"99,75\""),
        Arguments.of(
            HEADER.replace("\n", ",legCount\n") + ROWS.replace("\n", ",3\n"), "legCount is 3"),
        Arguments.of(CSV.replace("side", "direction"), "missing the columns side"),
        Arguments.of(
            "Action,Quantity,Symbol,Exchange,LmtPrice\nBUY,10,S0001,V00,100.25\n",
            "line 1: the header is missing the columns id, account, venue, side, limitPrice"),
        Arguments.of(
            addColumns("SecType,Strike,Right", "OPT,105,C"),
            "line 2: column 8 \"SecType\" is \"OPT\" (expected CS), column 9 \"Strike\""),
        Arguments.of(addColumns("OrderType,StopPrice", "STP LMT,95"), "\"StopPrice\" is \"95\""),
        Arguments.of(addColumns("OrderType", "STP LMT"), "expected LIMIT or LMT"),
        Arguments.of(addColumns("Net Limit", "5.00"), "\"Net Limit\" is \"5.00\""),
        Arguments.of(addColumns("legCount,Leg Count", "2,3"), "2 columns named legCount"),
        Arguments.of(addColumns(",note", "OPT,x"), "column 8 \"\" is \"OPT\""),
        Arguments.of(CSV.replace("quantity", "Quantity ($)"), "missing the columns quantity"),
        Arguments.of(CSV + ROWS.replace("g1", "--g1"), "line 4: id is \"--g1\""),
        Arguments.of("note," + HEADER + ROWS.replace("g1", ",#g1"), "line 2: id is \"#g1\""),
        Arguments.of("note," + HEADER + ROWS.replace("g1", "#1,g1"), "may start a comment"),
        Arguments.of(
            CSV + "# a,\"b\n" + ROWS + "# c\"\n", "line 4: cell 2 may contain another row"),
        Arguments.of(CSV + "# a,\"b\n# c\"\n", "line 4: \"# a\" may start a comment"),
        Arguments.of("tag," + HEADER + ROWS.replace("g1", "#1,g1"), "may start a comment"),
        Arguments.of(addColumns("tag", "café"), "line 2: tag has the character U+00E9"),
        Arguments.of(
            addColumns("tag", "a").replace("99.75,a", "99.75,b"), "tag is both \"a\" and \"b\""),
        Arguments.of(addColumns("tag", "").replace("99.75,", "99,755"), "limitPrice is \"99,755\""),
        Arguments.of(
            addColumns("tag", "").replace("99.75,", "99,7500"), "limitPrice is \"99,7500\""),
        Arguments.of(JSON + JSON.replace("]}", ""), "line 7: Unexpected end-of-input"),
        Arguments.of(JSON + JSON.replace("SELL", "SHORT"), "line 4: legs[1].side"));
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void namesCauseOfError(String text, String expectedMessage) {
    assertThatThrownBy(() -> readGroups(text))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void ignoresOnlyNamedColumns() throws IOException {
    byte[] file =
        addColumns("Desk Name,Last Price", "rates,100.10").getBytes(StandardCharsets.UTF_8);

    assertThat(readGroups(file, "deskname", "last price")).isEqualTo(readGroups(CSV));
    assertThatThrownBy(() -> readGroups(file, "Desk Name"))
        .hasMessageContaining("\"Last Price\" is");
    assertThat(readGroups(addColumns("Tag", "café").getBytes(StandardCharsets.UTF_8), "Tag"))
        .isEqualTo(readGroups(CSV));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Strike",
        "Right",
        "TIF",
        "Order Type",
        "Ccy",
        "maxNetCost",
        "Trade Date",
        "legCount",
        "Stop Px",
        "AuxPrice",
        "Expiry",
        "Net Limit",
        "Min Qty",
        "Ratio",
        "Exchange",
        "Action",
        "Max Net Cost (USD)",
        "Max Net Cost $",
        "Max Cost",
        "Min Credit",
        "Max Net Debit"
      })
  void neverIgnoresAnOrderTerm(String name) {
    byte[] file = addColumns("note," + name, "x,105").getBytes(StandardCharsets.UTF_8);

    assertThatThrownBy(() -> readGroups(file, name))
        .hasMessage("column \"" + name + "\" can change an order, so it cannot be ignored");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Strike", "StopPrice", "Desk"})
  void neverSuggestsIgnoringAColumn(String name) {
    assertThatThrownBy(() -> readGroups(addColumns(name, "105")))
        .hasMessageContaining("\"" + name + "\" is \"105\"")
        .hasMessageNotContaining("ignor");
  }

  @Test
  void namesLineOfWindows1252Text() {
    byte[] file = addColumns("note", "café").getBytes(Charset.forName("windows-1252"));

    assertThatThrownBy(() -> readGroups(file))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContainingAll("line 2", "UTF-8");
  }

  private static String addColumns(String names, String values) {
    return HEADER.replace("\n", "," + names + "\n") + ROWS.replace("\n", "," + values + "\n");
  }

  private static List<Group> readGroups(String text) throws IOException {
    return readGroups(text.getBytes(StandardCharsets.UTF_8));
  }

  private static List<Group> readGroups(byte[] file, String... ignoredColumns) throws IOException {
    List<Group> groups = new ArrayList<>();
    GroupFileReader.readGroups(
        new ByteArrayInputStream(file),
        List.of(ignoredColumns),
        Markets.NUMBERED,
        request -> groups.add(request.group()));
    return groups;
  }
}
