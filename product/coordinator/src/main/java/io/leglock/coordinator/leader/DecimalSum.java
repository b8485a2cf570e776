package io.leglock.coordinator.leader;

import io.leglock.protocol.group.Units;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Finds the exact sign of a sum of decimal products, and allocates only if the sum is nearly zero.
 * The first pass adds doubles. If their rounding could change the sign, a second pass is exact:
 *
 * <pre>
 * sum.clear();
 * do { sum.addProduct(...); } while (sum.needsExactPass());
 * </pre>
 */
final class DecimalSum {
  /** A double rounds by 1e-16 of its value, and a sum has fewer than 1e5 terms. */
  private static final double MAX_RELATIVE_ERROR = 1e-9;

  private double estimate;
  private double magnitude;
  private @Nullable BigDecimal exactSum;

  void clear() {
    estimate = 0;
    magnitude = 0;
    exactSum = null;
  }

  /** Makes the next pass exact, for {@link #getExactSum}. */
  void startExactPass() {
    exactSum = BigDecimal.ZERO;
  }

  void addProduct(long count, BigDecimal factor) {
    if (exactSum == null) {
      addEstimate(count * factor.doubleValue());
    } else {
      exactSum = exactSum.add(factor.multiply(BigDecimal.valueOf(count)));
    }
  }

  /** Adds quantity x multiplier x price. */
  void addValue(long lots, long ticks, Units units) {
    if (exactSum == null) {
      addEstimate(
          (double) lots
              * ticks
              * units.lotSize().doubleValue()
              * units.multiplier().doubleValue()
              * units.tickSize().doubleValue());
    } else {
      exactSum = exactSum.add(units.computeValue(lots, ticks));
    }
  }

  private void addEstimate(double term) {
    estimate += term;
    magnitude += Math.abs(term);
  }

  /** Returns true if the caller must add every term again. */
  boolean needsExactPass() {
    if (exactSum != null || Math.abs(estimate) > magnitude * MAX_RELATIVE_ERROR) {
      return false;
    }
    startExactPass();
    return true;
  }

  boolean isPositive() {
    return exactSum == null ? estimate > 0 : exactSum.signum() > 0;
  }

  BigDecimal getExactSum() {
    if (exactSum == null) {
      throw new IllegalStateException("the last pass was not exact");
    }
    return exactSum;
  }
}
