package io.leglock.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DecimalSumTest {
  private final Random random = new Random(1);
  private final DecimalSum sum = new DecimalSum();

  @Test
  void findsTheExactSignAtEveryDistanceFromALimit() {
    int estimatedCount = 0;
    for (int count = 0; count < 20_000; count++) {
      Units units = new Units(drawDecimal(), drawDecimal(), drawDecimal());
      long[] lots = random.longs(6, -1_000_000_000, 1_000_000_000).toArray();
      long[] ticks = random.longs(6, -Units.MAX_TICKS, Units.MAX_TICKS).toArray();
      BigDecimal exact = BigDecimal.ZERO;
      for (int index = 0; index < lots.length; index++) {
        exact = exact.add(units.computeValue(lots[index], ticks[index]));
      }
      int excessSign = random.nextInt(-1, 2);
      BigDecimal limit = exact.subtract(BigDecimal.valueOf(excessSign, random.nextInt(-30, 30)));

      int passCount = 0;
      sum.clear();
      do {
        passCount++;
        sum.addProduct(-1, limit);
        for (int index = 0; index < lots.length; index++) {
          sum.addValue(lots[index], ticks[index], units);
        }
      } while (sum.needsExactPass());

      assertThat(sum.isPositive()).isEqualTo(excessSign > 0);
      estimatedCount += passCount == 1 ? 1 : 0;
    }
    assertThat(estimatedCount).isBetween(1_000, 19_000);
  }

  private BigDecimal drawDecimal() {
    return BigDecimal.valueOf(random.nextInt(1, 1_000), random.nextInt(9));
  }
}
