package io.leglock.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.market.Markets;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupSpoolTest {
  private static final String LINE =
      """
      {"id": "g1", "account": "A0007", "legs": [\
      {"venue": "V00", "symbol": "S0001", "side": "BUY", "quantity": 15, "limitPrice": "100.25"},\
      {"venue": "V01", "symbol": "S0002", "side": "SELL", "quantity": 10, "limitPrice": "99.75"}]}
      """;
  private static final String CHANGED_LINE = LINE.replace("15", "16");

  @Test
  void rejectsAnIdThatRecursWithOtherLegs() {
    String datedLine = CHANGED_LINE.replace("\"legs", "\"tradeDate\": \"2030-01-02\", \"legs");
    for (String line : List.of(CHANGED_LINE, datedLine)) {
      assertThatThrownBy(() -> countGroups(LINE + line))
          .hasMessageStartingWith("line 2: id \"g1\" is also on an earlier line");
    }
  }

  @Test
  void acceptsAnEqualCopyAndTheIdOfAnotherAccount() throws IOException {
    String equalLine = LINE.replace("100.25", "100.250");

    assertThat(countGroups(LINE + equalLine + CHANGED_LINE.replace("A0007", "A0008"))).isEqualTo(3);
  }

  private static int countGroups(String text) throws IOException {
    try (GroupSpool spool =
        new GroupSpool(Markets.NUMBERED, LocalDate.of(2030, 1, 2), Duration.ofSeconds(1))) {
      GroupFileReader.readGroups(
          new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)),
          List.of(),
          Markets.NUMBERED,
          spool::addGroup);
      return spool.getGroupCount();
    }
  }
}
