package io.leglock.cli.trade;

import io.leglock.protocol.group.InvalidGroupException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Rejects an input that has a quantity or price such as 1.500 and, before or after it, a number
 * from a locale in which that means 1500.
 */
final class DecimalMarks {
  /** A decimal comma, or points that can only group thousands. */
  private static final Pattern COMMA_LOCALE_NUMBER =
      Pattern.compile(
          "[-+]?([\\d.'\\h]*,(\\d{1,2}|\\d{4,})|(0|\\d[\\d.'\\h]{3,}),\\d{3}|\\d{1,3}(\\.\\d{3}){2,5})");

  private @Nullable String ambiguousValue;
  private @Nullable String commaLocaleValue;

  /** Records a quantity or a price. {@code source} names it in an error. */
  void addOrderValue(String source, String text) {
    if (ambiguousValue == null && TextFields.isAmbiguousNumber(text)) {
      ambiguousValue = describeValue(source, text);
    }
    addOtherValue(source, text);
  }

  /** Records any text that may show the locale. */
  void addOtherValue(String source, String text) {
    if (commaLocaleValue == null && COMMA_LOCALE_NUMBER.matcher(text).matches()) {
      commaLocaleValue = describeValue(source, text);
    }
  }

  /** Throws if the recorded values allow two readings. */
  void requireUnambiguous() {
    if (ambiguousValue != null && commaLocaleValue != null) {
      throw new InvalidGroupException(
          "%s is ambiguous, because %s is from a locale that groups thousands with a point: expected decimal points and no thousands separators"
              .formatted(ambiguousValue, commaLocaleValue));
    }
  }

  private static String describeValue(String source, String text) {
    return "\"%.80s\" (%s)".formatted(text, source);
  }
}
