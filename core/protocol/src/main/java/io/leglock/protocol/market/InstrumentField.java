package io.leglock.protocol.market;

import io.leglock.protocol.group.Decimals;
import io.leglock.protocol.group.InvalidGroupException;
import java.math.BigDecimal;
import java.util.Locale;

/** A property of an instrument that an order may repeat. The two values must then agree. */
public enum InstrumentField {
  CURRENCY("currency", 15, 556),
  MULTIPLIER("multiplier", 231, 614),
  SECURITY_TYPE("securityType", 167, 609),
  SECURITY_ID("securityId", 48, 602),
  SECURITY_ID_SOURCE("securityIdSource", 22, 603),
  SECURITY_EXCHANGE("securityExchange", 207, 616),
  CFI_CODE("cfiCode", 461, 608),
  MATURITY_MONTH_YEAR("maturityMonthYear", 200, 610),
  MATURITY_DATE("maturityDate", 541, 611),
  STRIKE_PRICE("strikePrice", 202, 612),
  PUT_OR_CALL("putOrCall", 201, 1358);

  public static final int MAX_VALUE_LENGTH = 64;

  private final String fieldName;
  private final int fixTag;
  private final int fixLegTag;

  InstrumentField(String fieldName, int fixTag, int fixLegTag) {
    this.fixLegTag = fixLegTag;
    this.fieldName = fieldName;
    this.fixTag = fixTag;
  }

  /** Returns the name in a markets file and in a CSV header. */
  public String getFieldName() {
    return fieldName;
  }

  public int getFixTag() {
    return fixTag;
  }

  /** Returns the tag in a leg of a NewOrderMultileg. */
  public int getFixLegTag() {
    return fixLegTag;
  }

  /** Returns the one spelling of {@code value} that is stored and compared. */
  public String normalizeValue(String value) {
    String text = value.toUpperCase(Locale.ROOT);
    return switch (this) {
      // GBp is pence, so mixed case is kept.
      case CURRENCY -> value.equals(value.toLowerCase(Locale.ROOT)) ? text : value;
      case SECURITY_ID -> value;
      case MULTIPLIER, STRIKE_PRICE -> normalizeNumber(text);
      case MATURITY_MONTH_YEAR, MATURITY_DATE -> text.replace("-", "");
      case SECURITY_TYPE -> text.equals("STK") ? "CS" : text;
      case PUT_OR_CALL ->
          switch (text) {
            case "0", "P" -> "PUT";
            case "1", "C" -> "CALL";
            default -> text;
          };
      default -> text;
    };
  }

  private String normalizeNumber(String text) {
    try {
      return Decimals.normalize(fieldName, new BigDecimal(text)).toPlainString();
    } catch (NumberFormatException e) {
      throw new InvalidGroupException(
          "%s is \"%.80s\": expected a decimal number".formatted(fieldName, text));
    }
  }
}
