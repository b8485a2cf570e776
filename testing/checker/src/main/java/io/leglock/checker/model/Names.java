package io.leglock.checker.model;

import java.math.BigDecimal;

/** The text form of indexes and prices. */
public final class Names {
  /** The decimal places of one tick. */
  public static final int PRICE_SCALE = 2;

  private Names() {}

  public static String formatVenue(int venue) {
    return formatIndex("V00", venue);
  }

  public static String formatSymbol(int symbol) {
    return formatIndex("S0000", symbol);
  }

  public static String formatAccount(int account) {
    return formatIndex("A0000", account);
  }

  public static String formatPrice(long ticks) {
    return BigDecimal.valueOf(ticks, PRICE_SCALE).toPlainString();
  }

  public static String formatSide(boolean buy) {
    return buy ? "BUY" : "SELL";
  }

  private static String formatIndex(String template, int index) {
    String digits = Integer.toString(index);
    return template.substring(0, Math.max(1, template.length() - digits.length())) + digits;
  }
}
