package io.leglock.cli.trade;

import java.util.Locale;
import java.util.regex.Pattern;

/** Every column that a CSV of legs may have. A value in any other column is an error. */
enum CsvColumn {
  ID("id", Kind.REQUIRED, "id|groupid"),
  ACCOUNT("account", Kind.REQUIRED, "account"),
  VENUE("venue", Kind.REQUIRED, "venue"),
  SYMBOL("symbol", Kind.REQUIRED, "symbol"),
  SIDE("side", Kind.REQUIRED, "side"),
  QUANTITY("quantity", Kind.REQUIRED, "quantity|qty"),
  LIMIT_PRICE("limitPrice", Kind.REQUIRED, "limitprice"),
  TIMEOUT_MS("timeoutMs", Kind.OPTIONAL, "timeoutms"),
  LEG_COUNT("legCount", Kind.OPTIONAL, "legcount"),
  ORDER_TYPE("orderType", Kind.OPTIONAL, "ordertype|ordtype", "LIMIT|LMT"),
  TIME_IN_FORCE("timeInForce", Kind.OPTIONAL, "timeinforce|tif", "FOK"),
  SECURITY_TYPE("securityType", Kind.OPTIONAL, "securitytype|sectype", "STK|CS"),
  /** A remark, or a column that the user named with --ignore-column. */
  IGNORED("note", Kind.UNREAD, "notes?|comments?|remarks?"),
  UNKNOWN("", Kind.UNREAD, "");

  /** How the reader uses a column. */
  enum Kind {
    REQUIRED,
    OPTIONAL,
    UNREAD
  }

  final String title;
  final Kind kind;
  private final Pattern normalizedNames;
  private final Pattern allowedValues;

  CsvColumn(String title, Kind kind, String normalizedNames) {
    this(title, kind, normalizedNames, "");
  }

  /** An empty {@code allowedValues} leaves the check to the code that reads the cell. */
  CsvColumn(String title, Kind kind, String normalizedNames, String allowedValues) {
    this.title = title;
    this.kind = kind;
    this.normalizedNames = Pattern.compile(normalizedNames);
    this.allowedValues = Pattern.compile(allowedValues, Pattern.CASE_INSENSITIVE);
  }

  /** Returns {@code name} in lowercase and without punctuation. A unit, as in "Qty %", stays. */
  static String normalizeName(String name) {
    return name.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\d%\\p{Sc}]", "");
  }

  static CsvColumn findColumn(String normalizedName) {
    for (CsvColumn column : values()) {
      if (column.normalizedNames.matcher(normalizedName).matches()) {
        return column;
      }
    }
    return UNKNOWN;
  }

  boolean allowsValue(String value) {
    return value.isEmpty()
        || (this != UNKNOWN
            && (allowedValues.pattern().isEmpty() || allowedValues.matcher(value).matches()));
  }

  String describeAllowedValues() {
    return this == UNKNOWN
        ? "unknown column"
        : "expected " + allowedValues.pattern().replace("|", " or ");
  }
}
