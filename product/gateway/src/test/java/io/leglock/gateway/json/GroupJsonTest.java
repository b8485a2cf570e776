package io.leglock.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonGenerator;
import io.leglock.protocol.group.Fill;
import io.leglock.protocol.group.Group;
import io.leglock.protocol.group.GroupId;
import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.OrderDetails;
import io.leglock.protocol.group.Outcome;
import io.leglock.protocol.group.Provenance;
import io.leglock.protocol.group.Side;
import io.leglock.protocol.group.Submitter;
import io.leglock.protocol.market.Markets;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GroupJsonTest {
  private static final String JSON =
      """
      {"id": "basket-1", "account": "A0007", "timeoutMs": 1000, "legs": [
        {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 10, "limitPrice": "100.25"},
        {"venue": "V03", "symbol": "S0002", "side": "SELL", "quantity": 40, "limitPrice": "99.75"}]}
      """;
  private static final List<Leg> LEGS =
      List.of(new Leg(0, 1, Side.BUY, 10, 10_025), new Leg(3, 2, Side.SELL, 40, 9_975));
  private static final GroupRequest REQUEST =
      new GroupRequest(new Group(new GroupId(7, "basket-1"), LEGS), Duration.ofSeconds(1), null);

  @Test
  void readsEquivalentSpellingsAsTheSameGroup() {
    assertThat(readRequest(JSON)).isEqualTo(REQUEST);
    assertThat(readRequest("\uFEFF" + JSON)).isEqualTo(REQUEST);
    assertThat(readRequest(JSON.replace("\"99.75\"", "99.750"))).isEqualTo(REQUEST);
    assertThat(readRequest(JSON.replace("40", "40.0"))).isEqualTo(REQUEST);
    assertThat(readRequest(JSON.replace("SELL", "sell").replace("V03", "v03"))).isEqualTo(REQUEST);
  }

  @Test
  void roundTripsAnIdThatNeedsEscaping() throws IOException {
    GroupRequest request = new GroupRequest(new Group(new GroupId(0, "a\"\\<b>"), LEGS), null, 5L);
    StringWriter json = new StringWriter();
    try (JsonGenerator out = GroupJson.FACTORY.createGenerator(json)) {
      GroupJson.writeRequest(out, request, Markets.NUMBERED);
    }
    assertThat(readRequest(json.toString())).isEqualTo(request);
  }

  @Test
  void omitsALostLegAndTheNetCost() throws IOException {
    Fill sellFill = new Fill(1, 40, 10_000);

    assertThat(formatCommit(List.of(new Fill(0, 10, 10_000), sellFill)))
        .contains("V00", "V03", "netCost");
    assertThat(formatCommit(List.of(sellFill)))
        .contains("COMMITTED", "V03", "\"filledQuantity\":40")
        .doesNotContain("V00", "netCost");
  }

  @Test
  void omitsOnlyTheLimitThatAFixLegDidNotHave() throws IOException {
    Leg leg =
        Markets.NUMBERED.createLeg(
            "V00", "S0001", Side.SELL, BigDecimal.ONE, new BigDecimal("0.01"));
    Group group = new Group(REQUEST.group().id(), List.of(leg, leg), BigDecimal.ZERO);
    Outcome outcome =
        Outcome.ofCommit(List.of(new Fill(0, 1, 10_000), new Fill(1, 1, 10_000)))
            .withProvenance(
                new Provenance(1, new Submitter("desk", 1, new OrderDetails(List.of(), 0b10))));

    assertThat(formatStatus(group, outcome))
        .containsOnlyOnce("limitPrice")
        .containsSubsequence("\"limitPrice\":\"0.01\"", "\"venue\"");
  }

  private static String formatCommit(List<Fill> fills) throws IOException {
    return formatStatus(REQUEST.group().withMaxNetCost(BigDecimal.ZERO), Outcome.ofCommit(fills));
  }

  private static String formatStatus(Group group, Outcome outcome) throws IOException {
    StringWriter json = new StringWriter();
    try (JsonGenerator out = GroupJson.FACTORY.createGenerator(json)) {
      GroupJson.writeStatus(out, group, outcome, Markets.NUMBERED);
    }
    return json.toString();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          40              | 0                       | legs[1].quantity 0 is outside 1 to 1000000000
          40              | 1.5                     | legs[1].quantity 1.5 is not a multiple of the lot size 1
          40              | 0.00000001              | legs[1].quantity 0.00000001 is outside
          "99.75"         | "0.00000001"            | legs[1].limitPrice 0.00000001 is
          40              | 18446744073709551617    | legs[1].quantity 18446744073709551617 is outside
          40              | 1e999999999             | legs[1].quantity 1E+999999999 is outside
          40              | "4o"                    | legs[1].quantity is "4o"
          40              | null                    | legs[1].quantity is null
          "quantity": 40, | ''                      | legs[1].quantity is missing
          40              | 40, "stopPrice": null   | legs[1].stopPrice is an unknown field
          1000            | null                    | timeoutMs is null
          1000            | 1, "maxNetCost": null   | maxNetCost is null
          1000            | 1, "tradeDate": null    | tradeDate is null
          40              | 40, "quantity": 4       | Duplicate field
          "99.75"         | 99.750000000000000001   | legs[1].limitPrice 99.750000000000000001 is not
          "99.75"         | "99,75"                 | legs[1].limitPrice is "99,75"
          "99.75"         | "1e-999999999"          | legs[1].limitPrice 1E-999999999 is outside
          "99.75"         | []                      | legs[1].limitPrice is an array
          "99.75"         | NaN                     | Non-standard token 'NaN' near legs[1].limitPrice
          "99.75"         | -Infinity               | token '-Infinity' near legs[1].limitPrice
          "99.75"         | +99.75                  | plus signs near legs[1].limitPrice
          "99.75"         | 099.75                  | not allowed near legs[1].limitPrice
          SELL            | short                   | legs[1].side is "short"
          V03             | NYSE                    | legs[1].venue "NYSE" is unknown
          "side": "BUY"   | "price": 1              | legs[0].price is an unknown field
          "legs": [       | "legs": [7,             | legs[0] is 7
          "basket-1"      | 12                      | id is 12
          1000            | -1                      | timeoutMs is -1
          ]}              | ]} {}                   | the content after the group is an object
          ]}              | ]                       | malformed JSON (line: 4
          """)
  void namesTheFieldAndValueOfEachError(String valid, String invalid, String expectedMessage) {
    assertThatThrownBy(() -> readRequest(JSON.replace(valid, invalid)))
        .isInstanceOf(InvalidGroupException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void namesNoParserOptionInAnySyntaxError() {
    List<String> defects =
        List.of(
            "",
            "NaN,",
            "+1,",
            "/* */",
            "#",
            "'",
            "]",
            "}",
            "\036",
            "9".repeat(2_000),
            ".5,",
            "\\x");
    for (int index = 0; index < JSON.lastIndexOf('}'); index++) {
      for (String defect : defects) {
        String json = JSON.substring(0, index) + defect;
        for (String suffix : List.of("", "\": \001")) {
          assertThatThrownBy(() -> readRequest(json + suffix))
              .isInstanceOf(InvalidGroupException.class)
              .message()
              .doesNotContain("`", "Feature", "Constraints", "Source:", "jackson");
        }
      }
    }
  }

  @Test
  void rejectsAnEmptyDocument() {
    assertThatThrownBy(() -> readRequest("")).hasMessage("the group is empty: expected an object");
  }

  private static GroupRequest readRequest(String json) {
    return GroupJson.readRequest(json.getBytes(UTF_8), Markets.NUMBERED);
  }
}
