package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NotionalCalculatorTest {
  @ParameterizedTest
  @CsvSource({
    "10, 10025, 0.01, 1, 1, 10025000",
    "3, -150, 0.25, 1, 50, 56250000",
    "1, 1, 0.01, 0.00000001, 1, 1",
    "1000000, 3, 0.01, 0.00000001, 1, 3",
    "1000001, 3, 0.01, 0.00000001, 1, 4",
    "1000000000, 1000000000000000, 0.000000000000000001, 0.000000001, 1, 10",
    "1000000000, 1000000000000000, 0.01, 1, 1, 100000000000000001"
  })
  void roundsUpTheAbsoluteValueAndSaturates(
      long lots,
      long ticks,
      BigDecimal tickSize,
      BigDecimal lotSize,
      BigDecimal multiplier,
      long expectedAmount) {
    Units units = new Units(tickSize, lotSize, multiplier);
    assertThat(new NotionalCalculator().computeAmount(lots, ticks, units))
        .isEqualTo(expectedAmount);
  }
}
