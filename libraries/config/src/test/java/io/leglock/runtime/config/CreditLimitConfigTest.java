package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.market.Markets;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditLimitConfigTest {
  private static final Instant TIME = Instant.parse("2027-01-08T15:04:05Z");

  @ParameterizedTest
  @ValueSource(strings = {"0", "-5", "0.00001", "10000000000001"})
  void rejectsAnAmountThatCannotBeCounted(String amount) {
    assertThatThrownBy(() -> createConfig(amount))
        .hasMessageContaining("maxNotional")
        .hasMessageContaining(amount);
  }

  @Test
  void startsALaterEpochForEachLowerAmountEvenOnASlowClock() {
    CreditLimitConfig raised = createConfig("100").withChanges(null, new BigDecimal("200"), TIME);
    CreditLimitConfig lowered = raised.withChanges(null, new BigDecimal("150.5"), TIME);
    CreditLimit last =
        lowered
            .withChanges(List.of("A0002-A0004"), BigDecimal.TEN, TIME.minusSeconds(5))
            .toLimit(Markets.NUMBERED);

    assertThat(raised.loweredAt()).isNull();
    assertThat(lowered.toLimit(Markets.NUMBERED).maxAmount()).isEqualTo(1_505_000);
    assertThat(last.loweredAtMs()).isEqualTo(TIME.toEpochMilli() + 1);
    assertThat(last.accounts().listAccounts()).containsExactly(2, 3, 4);
    assertThat(last.computeId()).isEqualTo(raised.toLimit(Markets.NUMBERED).computeId());
  }

  private static CreditLimitConfig createConfig(String amount) {
    return new CreditLimitConfig(
        "desk", List.of("A0001"), false, new BigDecimal(amount), null, null, null);
  }
}
