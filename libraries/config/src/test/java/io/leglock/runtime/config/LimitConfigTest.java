package io.leglock.runtime.config;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.access.AccountLimits;
import io.leglock.protocol.market.Markets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitConfigTest {
  private static final String TEMPLATE =
      """
      accounts: all
      maxLegQuantity: %1$s
      maxGroupNotional: %1$s
      maxGroupNotionalByCurrency:
        XRP: %1$s
        BTC: %1$s
      """;

  @ParameterizedTest
  @ValueSource(strings = {"0.5", "0.00000001", "1234567.12345678", "10.0", "92233720368547758"})
  void storesDecimalLimitExactly(String value) {
    LimitConfig limit = parseLimit(TEMPLATE.formatted(value));
    LimitConfig stored = parseLimit(YamlFiles.formatValue(limit));
    AccountLimits resolved = LimitConfig.resolveLimits(List.of(stored), Markets.NUMBERED).get(0);

    assertThat(stored).isEqualTo(limit);
    assertThat(resolved.maxLegQuantity()).isEqualByComparingTo(value);
    assertThat(resolved.maxNotionalByCurrency().values())
        .hasSize(3)
        .allSatisfy(notional -> assertThat(notional).isEqualByComparingTo(value));
  }

  @Test
  void keepsTheTextOfWholeNumberLimits() {
    String text = TEMPLATE.formatted("5000000");
    assertThat(YamlFiles.formatValue(parseLimit(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @CsvSource({
    "0, maxLegQuantity 0 is not positive",
    "0.1234567890123456, at most 15 significant digits",
    "half, is not a number"
  })
  void rejectsInvalidLimit(String value, String expectedMessage) {
    assertThatThrownBy(() -> parseLimit(TEMPLATE.formatted(value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static LimitConfig parseLimit(String text) {
    return YamlFiles.parseBytes("limit", text.getBytes(UTF_8), LimitConfig.class);
  }
}
