package io.leglock.protocol.group;

import io.leglock.protocol.codec.Decoder;
import java.math.BigDecimal;

/** Gives each stored decimal one form, so that equal values have equal bytes. */
public final class Decimals {
  private Decimals() {}

  /** Throws {@link InvalidGroupException} if {@code value} has too many digits to be stored. */
  public static BigDecimal normalize(String field, BigDecimal value) {
    BigDecimal stripped =
        value.precision() - (long) value.scale() > Decoder.MAX_DECIMAL_DIGITS
            ? null
            : stripZeros(value);
    if (stripped == null
        || Math.max(stripped.precision(), stripped.scale()) > Decoder.MAX_DECIMAL_DIGITS) {
      throw new InvalidGroupException(
          field + " " + format(value) + " has more than " + Decoder.MAX_DECIMAL_DIGITS + " digits");
    }
    return stripped;
  }

  public static BigDecimal normalizePositive(String field, BigDecimal value) {
    if (value.signum() <= 0) {
      throw new InvalidGroupException(field + " " + format(value) + " is not positive");
    }
    return normalize(field, value);
  }

  /** Formats {@code value} without an exponent, unless it is too large or small to be stored. */
  public static String format(BigDecimal value) {
    return Math.abs((long) value.scale()) <= Decoder.MAX_DECIMAL_DIGITS
        ? value.toPlainString()
        : value.toString();
  }

  /** Removes the trailing zeros after the decimal point, and any positive exponent. */
  public static BigDecimal stripZeros(BigDecimal value) {
    BigDecimal stripped = value.scale() > 0 ? value.stripTrailingZeros() : value;
    return stripped.scale() < 0 ? stripped.setScale(0) : stripped;
  }
}
