package io.leglock.protocol.validation;

import io.leglock.protocol.group.InvalidGroupException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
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

  /** Parses an ISO 8601 time. It needs an offset, since the reader's time zone may be another. */
  public static Instant parseTime(String field, String text) {
    try {
      return OffsetDateTime.parse(text).toInstant();
    } catch (DateTimeParseException e) {
      throw new InvalidGroupException(
          "%s \"%.80s\" is invalid: expected a time such as 2027-01-08T15:04:05.123Z"
              .formatted(field, text));
    }
  }
}
