package io.leglock.cli.trade;

import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.group.NameFormat;
import io.leglock.protocol.group.Side;
import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the fields of a group as people type them and spreadsheets format them. */
final class TextFields {
  static final int LEG_FIELD_COUNT = 5;
  private static final int MAX_NUMBER_LENGTH = 40;

  /** 1,000 and 1.000 each mean one in some locales and one thousand in others. */
  private static final Pattern AMBIGUOUS_NUMBER = Pattern.compile("\\+?[1-9]\\d{0,2}[.,]\\d{3}");

  private static final Pattern GROUPED_NUMBER =
      Pattern.compile("[1-9]\\d{0,2}([.,'\\h])\\d{3}(\\1\\d{3})*((?!\\1)[.,]\\d+)?");

  private TextFields() {}

  static int parseAccount(String text) {
    return NameFormat.ACCOUNT.parse(text.toUpperCase(Locale.ROOT));
  }

  /** {@code fields} are the venue, symbol, side, quantity and limit price. */
  static Leg parseLeg(List<String> fields) {
    if (fields.size() != LEG_FIELD_COUNT) {
      throw new InvalidGroupException("expected VENUE:SYMBOL:SIDE:QUANTITY:PRICE");
    }
    Side side =
        switch (fields.get(2).toUpperCase(Locale.ROOT)) {
          case "BUY" -> Side.BUY;
          case "SELL" -> Side.SELL;
          default -> throw createError("side", fields.get(2), "BUY or SELL");
        };
    return Leg.of(
        fields.get(0).toUpperCase(Locale.ROOT),
        fields.get(1).toUpperCase(Locale.ROOT),
        side,
        parsePositiveInteger("quantity", fields.get(3), Leg.MAX_QUANTITY),
        parseDecimal("limitPrice", fields.get(4)));
  }

  static long parsePositiveInteger(String field, String text, long max) {
    BigDecimal value = parseDecimal(field, text);
    if (value.compareTo(BigDecimal.ONE) < 0
        || value.compareTo(BigDecimal.valueOf(max)) > 0
        || value.stripTrailingZeros().scale() > 0) {
      throw createError(field, text, "a whole number from 1 to " + max);
    }
    return value.longValueExact();
  }

  static InvalidGroupException createError(String field, String text, String expected) {
    return new InvalidGroupException(
        "%s is \"%.80s\": expected %s".formatted(field, text, expected));
  }

  private static BigDecimal parseDecimal(String field, String text) {
    if (text.length() > MAX_NUMBER_LENGTH) {
      throw createError(field, text, "at most " + MAX_NUMBER_LENGTH + " characters");
    }
    if (AMBIGUOUS_NUMBER.matcher(text).matches()) {
      throw createError(
          field,
          text,
          "no thousands separator and at most 2 decimals, since this form is ambiguous");
    }
    Matcher grouped = GROUPED_NUMBER.matcher(text);
    String digits = grouped.matches() ? text.replace(grouped.group(1), "") : text;
    try {
      return new BigDecimal(digits.replace(',', '.'));
    } catch (NumberFormatException e) {
      throw createError(field, text, "a decimal number");
    }
  }
}
