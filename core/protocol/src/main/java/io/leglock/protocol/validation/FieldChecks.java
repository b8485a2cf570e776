package io.leglock.protocol.validation;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Validates config fields, with errors that name the field and the value. */
public final class FieldChecks {
  private FieldChecks() {}

  public static void requireRange(String field, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(field + " " + value + " is outside " + min + " to " + max);
    }
  }

  /** Rejects NaN too. */
  public static void requireRange(String field, double value, double min, double max) {
    if (!(value >= min && value <= max)) {
      throw new IllegalArgumentException(
          "%s %s is outside %s to %s"
              .formatted(field, formatNumber(value), formatNumber(min), formatNumber(max)));
    }
  }

  public static void requirePresent(String field, @Nullable Object value) {
    if (value == null || (value instanceof String text && text.isBlank())) {
      throw new IllegalArgumentException(field + " is missing");
    }
  }

  public static void requireDistinct(String field, List<?> values) {
    Set<Object> seen = new HashSet<>();
    for (Object value : values) {
      if (!seen.add(value)) {
        throw new IllegalArgumentException(field + " " + value + " appears more than once");
      }
    }
  }

  private static String formatNumber(double value) {
    return Double.isFinite(value)
        ? BigDecimal.valueOf(value).stripTrailingZeros().toPlainString()
        : Double.toString(value);
  }
}
