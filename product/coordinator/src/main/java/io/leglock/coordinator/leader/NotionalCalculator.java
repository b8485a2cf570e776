package io.leglock.coordinator.leader;

import io.leglock.protocol.credit.CreditLimit;
import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.IdentityHashMap;
import java.util.Map;

/** Computes notional in the units of a {@link CreditLimit}, normally without allocating. */
public final class NotionalCalculator {
  /** Exceeds every limit. Results and sums saturate at it. */
  static final long EXCESSIVE_AMOUNT = CreditLimit.MAX_AMOUNT + 1;

  private static final int MAX_CACHED_UNITS = 4_096;

  /** The amount of one lot at one tick. The numerator is 0 if a long cannot hold either part. */
  private record UnitValue(Units units, long numerator, long denominator) {}

  @SuppressWarnings("IdentityHashMapUsage")
  private final Map<Units, UnitValue> valueByUnits = new IdentityHashMap<>();

  private UnitValue lastValue = createUnitValue(Units.NUMBERED);

  /** Returns quantity x multiplier x |price|, rounded up. */
  @SuppressWarnings("ReferenceEquality")
  public long computeAmount(long lots, long ticks, Units units) {
    if (lastValue.units != units) {
      if (valueByUnits.size() >= MAX_CACHED_UNITS) {
        valueByUnits.clear();
      }
      lastValue = valueByUnits.computeIfAbsent(units, NotionalCalculator::createUnitValue);
    }
    long absoluteTicks = Math.abs(ticks);
    if (lastValue.numerator == 0
        || (double) lots * absoluteTicks * lastValue.numerator > CreditLimit.MAX_AMOUNT) {
      return units
          .computeValue(lots, ticks)
          .abs()
          .movePointRight(CreditLimit.SCALE)
          .setScale(0, RoundingMode.CEILING)
          .min(BigDecimal.valueOf(EXCESSIVE_AMOUNT))
          .longValueExact();
    }
    long product = lots * absoluteTicks * lastValue.numerator;
    return lastValue.denominator == 1 ? product : -Math.floorDiv(-product, lastValue.denominator);
  }

  public static long addAmounts(long first, long second) {
    return Math.min(EXCESSIVE_AMOUNT, first + second);
  }

  private static UnitValue createUnitValue(Units units) {
    BigDecimal value = units.computeValue(1, 1).movePointRight(CreditLimit.SCALE);
    int scale = Math.max(0, value.stripTrailingZeros().scale());
    try {
      return new UnitValue(
          units,
          value.movePointRight(scale).longValueExact(),
          BigDecimal.TEN.pow(scale).longValueExact());
    } catch (ArithmeticException e) {
      return new UnitValue(units, 0, 1);
    }
  }
}
