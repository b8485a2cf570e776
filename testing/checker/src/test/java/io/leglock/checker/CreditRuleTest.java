package io.leglock.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.checker.model.CreditBound;
import io.leglock.checker.model.GroupKey;
import io.leglock.checker.model.Request;
import io.leglock.checker.model.Rule;
import io.leglock.checker.model.VenueEvent;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each run has a group of 2,000 USD of A0007, and a second one. */
class CreditRuleTest {
  @ParameterizedTest
  @CsvSource({
    "7, , true, 4000, 0, false",
    "7, , true, 3999.99, 0, true",
    "7, 2027-01-15, true, 3999.99, 0, true",
    "7, 2027-01-16, true, 2000, 0, false",
    "8, , true, 2000, 0, false",
    "8, , false, 3999.99, 0, true",
    "9, , false, 2000, 0, false",
    "7, , true, 1000, 500, false"
  })
  void comparesTheExecutionsOfEachDateWithTheLimit(
      int secondAccount,
      LocalDate secondDate,
      boolean perAccount,
      BigDecimal maxNotional,
      int loweredAtMs,
      boolean isExceeded) {
    RunBuilder run =
        new RunBuilder()
            .addSubmit(0, Request.Result.COMMITTED)
            .addEvents(VenueEvent.Type.RESERVED, 5)
            .addEvents(VenueEvent.Type.EXECUTED, 15);
    GroupKey key = new GroupKey(secondAccount, "second", secondDate);
    for (VenueEvent event : List.copyOf(run.events)) {
      run.events.add(
          new VenueEvent(
              key,
              event.type(),
              event.venue(),
              0,
              2,
              event.legs(),
              event.fills(),
              event.hostMicros()));
    }
    run.creditBounds.add(
        new CreditBound(
            "desk",
            new TreeSet<>(List.of("A0007", "A0008")),
            perAccount,
            maxNotional,
            0,
            RunBuilder.toMicros(loweredAtMs)));

    assertThat(run.findBrokenRules().contains(Rule.CREDIT_EXCEEDED)).isEqualTo(isExceeded);
  }
}
