package io.leglock.cli.trade;

import io.leglock.protocol.group.InvalidGroupException;
import io.leglock.protocol.group.Leg;
import io.leglock.protocol.market.InstrumentField;
import io.leglock.protocol.market.Markets;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Every column that a CSV of legs may have. A value in any other column is an error. */
enum CsvColumn {
  ID("id", Kind.REQUIRED, "id|groupid"),
  ACCOUNT("account", Kind.REQUIRED, "account"),
  VENUE("venue", Kind.REQUIRED, "venue"),
  SYMBOL("symbol", Kind.REQUIRED, "symbol"),
  SIDE("side", Kind.REQUIRED, "side"),
  QUANTITY("quantity", Kind.REQUIRED, "quantity|qty"),
  LIMIT_PRICE("limitPrice", Kind.REQUIRED, "limitprice"),
  TRADE_DATE("tradeDate", Kind.OPTIONAL, "tradedate"),
  TIMEOUT_MS("timeoutMs", Kind.OPTIONAL, "timeoutms"),
  LEG_COUNT("legCount", Kind.OPTIONAL, "legcount"),
  ORDER_TYPE("orderType", Kind.OPTIONAL, "ordertype|ordtype", "LIMIT|LMT"),
  TIME_IN_FORCE("timeInForce", Kind.OPTIONAL, "timeinforce|tif", "FOK"),
  MAX_NET_COST("maxNetCost", Kind.OPTIONAL, "maxnetcost"),
  TAG("tag", Kind.OPTIONAL, "tag"),
  CURRENCY(InstrumentField.CURRENCY, "currency|ccy"),
  MULTIPLIER(InstrumentField.MULTIPLIER, "(contract)?multiplier"),
  SECURITY_TYPE(InstrumentField.SECURITY_TYPE, "securitytype|sectype"),
  SECURITY_ID(InstrumentField.SECURITY_ID, "securityid|isin|cusip|sedol"),
  SECURITY_ID_SOURCE(InstrumentField.SECURITY_ID_SOURCE, "securityidsource"),
  SECURITY_EXCHANGE(InstrumentField.SECURITY_EXCHANGE, "securityexchange"),
  CFI_CODE(InstrumentField.CFI_CODE, "cficode"),
  MATURITY_MONTH_YEAR(InstrumentField.MATURITY_MONTH_YEAR, "maturitymonthyear|contractmonth"),
  MATURITY_DATE(InstrumentField.MATURITY_DATE, "maturitydate"),
  STRIKE_PRICE(InstrumentField.STRIKE_PRICE, "strike(price)?"),
  PUT_OR_CALL(InstrumentField.PUT_OR_CALL, "put(or)?call|right"),

  /** A term of an order that no column above honours. */
  UNSUPPORTED(
      "",
      Kind.UNREAD,
      String.join(
          "|",
          ".*(stop|trigger|trail|peg|iceberg|discretion|limit|lmt|offset).*",
          ".*(strike|expir|maturit|tenor|multiplier|putcall|callput|lasttradingday).*",
          "(option|opt|instrument|asset|product|contract|order|price|qty|quantity)(type|class|kind)",
          "(leg|net|aux|order|unit)?(price|px)|(leg)?ratio(qty|quantity)?",
          ".*(net|max(imum)?|min(imum)?)(total)?(cost|debit|credit|premium|price|px).*",
          "(leg|order|cash|cashorder|min|minimum|max|display|show)?(qty|quantity|size)",
          "shares|lots|contracts|maxfloor|maxshow|hidden|allornone|aon|postonly|reduceonly",
          "action|direction|buysell|bs|cp|short(sale|sell)?|openclose|positioneffect|type",
          "exchange|(ex)?destination|route|ticker|localsymbol|(symbol)?(sfx|suffix)|underlying",
          "execinst|duration|validity|good(til|after).*|gtd|effectivetime|outsiderth",
          "settl(e|ement)?(date|type|currency|ccy)|valuedate|exp(date)?")),

  /** A column that --ignore-column names. A value that could be an order term is still an error. */
  IGNORED_TEXT("", Kind.UNREAD, "(?!)"),

  /** A remark, or an identifier or market price that --ignore-column names. */
  IGNORED("note", Kind.UNREAD, "notes?|comments?|remarks?"),
  UNKNOWN("", Kind.UNREAD, "");

  /** How the reader uses a column. */
  enum Kind {
    REQUIRED,
    OPTIONAL,
    UNREAD
  }

  /** Ends with a word that says that the column describes the order without changing it. */
  private static final Pattern DESCRIPTIVE_NAME =
      Pattern.compile(
          "(?:^|(?<=\\P{L})|(?<=\\p{Ll})(?=\\p{Lu}))"
              + "(?i:id|ref|reference|no|number|name|desk|trader|book|portfolio|strategy|row|index)\\P{L}*$"
              + "|^(?i:(last|close|mark).?(price|px)|leg|#?)$");

  /** An amount, a date or a time, with any unit, or the usual code of an order condition. */
  private static final Pattern ORDER_TERM_VALUE =
      Pattern.compile(
          "(\\p{L}{3}\\h)?[^\\p{L}\\d]*\\d[\\P{L}T]*+\\p{L}{0,5}"
              + "|(?i:(STP|STOP|TRAIL|PEG)\\b.*|MKT|MARKET|[ML]O[CO]|GT[CD]|IOC|DAY|AON|ICEBERG)");

  final String title;
  final Kind kind;

  /** The property with which a value must agree. */
  final @Nullable InstrumentField instrumentField;

  private final Pattern normalizedNames;
  private final Pattern allowedValues;

  CsvColumn(String title, Kind kind, String normalizedNames) {
    this(title, kind, normalizedNames, "");
  }

  CsvColumn(InstrumentField field, String normalizedNames) {
    this(field.getFieldName(), Kind.OPTIONAL, normalizedNames, "", field);
  }

  /** An empty {@code allowedValues} leaves the check to the code that reads the cell. */
  CsvColumn(String title, Kind kind, String normalizedNames, String allowedValues) {
    this(title, kind, normalizedNames, allowedValues, null);
  }

  CsvColumn(
      String title,
      Kind kind,
      String normalizedNames,
      String allowedValues,
      @Nullable InstrumentField instrumentField) {
    this.instrumentField = instrumentField;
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

  /** Returns the meaning of the header cell {@code name}, which --ignore-column names. */
  static CsvColumn findIgnoredColumn(String name) {
    return findColumn(normalizeName(name)) == IGNORED || DESCRIPTIVE_NAME.matcher(name).find()
        ? IGNORED
        : IGNORED_TEXT;
  }

  /** Throws if {@code name} is a column that is known to change an order. */
  static void requireIgnorable(String name) {
    CsvColumn column = findColumn(normalizeName(name));
    if (column != UNKNOWN && column != IGNORED && column != TAG) {
      throw new InvalidGroupException(
          "column \"%.80s\" can change an order, so it cannot be ignored".formatted(name));
    }
  }

  /** Returns whether a cell may hold any text, which then hides a mistake in the row. */
  boolean acceptsAnyText() {
    return kind == Kind.UNREAD || this == TAG;
  }

  /** Returns why the row of {@code leg} may not have {@code value} in this column, or null. */
  @Nullable String findMismatch(String value, Leg leg, Markets markets) {
    if (value.isEmpty()) {
      return null;
    }
    if (this == UNKNOWN) {
      return "unknown column";
    }
    if (this == IGNORED_TEXT && ORDER_TERM_VALUE.matcher(value).matches()) {
      return "this may be an order term, which is not supported";
    }
    if (this == UNSUPPORTED) {
      return "this order term is not supported";
    }
    if ((this == STRIKE_PRICE || this == MULTIPLIER) && value.contains(",")) {
      return findMismatch(TextFields.parseDecimal(title, value).toPlainString(), leg, markets);
    }
    if (instrumentField != null) {
      return markets.findMismatch(leg, instrumentField, value);
    }
    return allowedValues.pattern().isEmpty() || allowedValues.matcher(value).matches()
        ? null
        : "expected " + allowedValues.pattern().replace("|", " or ");
  }
}
