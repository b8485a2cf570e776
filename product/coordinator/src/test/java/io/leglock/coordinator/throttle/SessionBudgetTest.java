package io.leglock.coordinator.throttle;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SessionBudgetTest {
  private static final long MILLISECOND_NS = 1_000_000;

  private final SessionBudget budget = new SessionBudget();

  @Test
  void countsAMessageUntilOneWindowAfterItsAnswer() {
    budget.onSent(7);
    assertThat(budget.getUsage(5_000 * MILLISECOND_NS)).isOne();
    budget.onAnswered(7, 5_000 * MILLISECOND_NS);
    assertThat(budget.getUsage(5_101 * MILLISECOND_NS)).isOne();
    assertThat(budget.getUsage(5_102 * MILLISECOND_NS)).isZero();
  }

  @Test
  void forecastLooksFurtherAheadWithASlowerLog() {
    budget.inheritUsage(10, 1_000 * MILLISECOND_NS);
    budget.setAside(14);
    budget.setLogDelay(40 * MILLISECOND_NS);
    assertThat(budget.getForecastUsage(1_021 * MILLISECOND_NS)).isEqualTo(24);
    assertThat(budget.getForecastUsage(1_022 * MILLISECOND_NS)).isEqualTo(14);
  }

  @Test
  void forecastAddsSetAsideMessagesAndOmitsExpiringOnes() {
    budget.inheritUsage(10, 1_000 * MILLISECOND_NS);
    budget.setAside(14);
    assertThat(budget.getForecastUsage(1_081 * MILLISECOND_NS)).isEqualTo(24);
    assertThat(budget.getForecastUsage(1_082 * MILLISECOND_NS)).isEqualTo(14);
    assertThat(budget.getUsage(1_082 * MILLISECOND_NS)).isEqualTo(10);
    assertThat(budget.getForecastUsage(9_000 * MILLISECOND_NS)).isEqualTo(14);
  }
}
