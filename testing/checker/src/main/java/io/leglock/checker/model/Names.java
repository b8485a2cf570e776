package io.leglock.checker.model;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The text form of indexes and prices. */
public final class Names {
  /** The decimal places of one tick of a numbered symbol. */
  public static final int PRICE_SCALE = 2;

  private static final int MAX_INDEX_DIGITS = 6;
  private static final List<String> COMMON_SYMBOLS =
      IntStream.range(0, 1_000).mapToObj(symbol -> formatIndex("S0000", symbol)).toList();

  private Names() {}

  public static String formatVenue(int venue) {
    return formatIndex("V00", venue);
  }

  public static String formatSymbol(int symbol) {
    return symbol < COMMON_SYMBOLS.size()
        ? COMMON_SYMBOLS.get(symbol)
        : formatIndex("S0000", symbol);
  }

  /** Only an all-lower-case symbol is another spelling: TpC and TPC are different instruments. */
  public static String normalizeSymbol(String symbol) {
    return symbol.equals(symbol.toLowerCase(Locale.ROOT))
        ? symbol.toUpperCase(Locale.ROOT)
        : symbol;
  }

  /** Returns the index that {@code formatter} spells as {@code name}, or -1. */
  public static int findIndex(String name, IntFunction<String> formatter) {
    int index = 0;
    for (int offset = 1; offset < name.length(); offset++) {
      int digit = name.charAt(offset) - '0';
      if (digit < 0 || digit > 9 || offset > MAX_INDEX_DIGITS) {
        return -1;
      }
      index = 10 * index + digit;
    }
    return formatter.apply(index).equals(name) ? index : -1;
  }

  public static String formatAccount(int account) {
    return formatIndex("A0000", account);
  }

  /** Gives equal values equal scales, of at least {@code minScale}. */
  static BigDecimal normalizeScale(BigDecimal value, int minScale) {
    BigDecimal stripped = value.scale() > minScale ? value.stripTrailingZeros() : value;
    return stripped.scale() < minScale ? stripped.setScale(minScale) : stripped;
  }

  private static String formatIndex(String template, int index) {
    String digits = Integer.toString(index);
    return template.substring(0, Math.max(1, template.length() - digits.length())) + digits;
  }
}
