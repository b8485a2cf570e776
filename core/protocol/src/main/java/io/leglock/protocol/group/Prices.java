package io.leglock.protocol.group;

import java.math.BigDecimal;

/** Converts between the prices of numbered symbols and whole ticks of 0.01. */
public final class Prices {
  public static final long MAX_TICKS = 1_000_000_000L;

  private static final int SCALE = 2;
  private static final BigDecimal MIN_PRICE = toDecimal(1);
  private static final BigDecimal MAX_PRICE = toDecimal(MAX_TICKS);

  private Prices() {}

  public static BigDecimal toDecimal(long ticks) {
    return BigDecimal.valueOf(ticks, SCALE);
  }

  public static long toTicks(BigDecimal limitPrice) {
    if (limitPrice.compareTo(MIN_PRICE) < 0 || limitPrice.compareTo(MAX_PRICE) > 0) {
      throw createRangeError(limitPrice);
    }
    try {
      return limitPrice.movePointRight(SCALE).longValueExact();
    } catch (ArithmeticException e) {
      throw new InvalidGroupException(
          "limitPrice " + limitPrice + " is not a multiple of the tick size " + MIN_PRICE);
    }
  }

  static InvalidGroupException createRangeError(BigDecimal limitPrice) {
    return new InvalidGroupException(
        "limitPrice "
            + Decimals.format(limitPrice)
            + " is outside "
            + MIN_PRICE
            + " to "
            + MAX_PRICE);
  }
}
