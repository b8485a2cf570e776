package io.leglock.gateway.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.leglock.protocol.group.InvalidGroupException;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** Reads the value at a parser's current token. Each error starts with the name of the field. */
final class JsonFields {
  private static final int MAX_VALUE_LENGTH = 256;

  private JsonFields() {}

  static String readString(JsonParser parser, String field) throws IOException {
    requireToken(parser, JsonToken.VALUE_STRING, field, "a string");
    return readText(parser, field);
  }

  static long readInteger(JsonParser parser, String field, long min, long max) throws IOException {
    if (parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        || parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT)) {
      BigDecimal value = readDecimal(parser, field);
      if (value.compareTo(BigDecimal.valueOf(min)) >= 0
          && value.compareTo(BigDecimal.valueOf(max)) <= 0
          && (value.scale() <= 0 || value.stripTrailingZeros().scale() <= 0)) {
        return value.longValueExact();
      }
    }
    throw createError(parser, field, "a whole number from " + min + " to " + max);
  }

  /** Reads a string or a number from its digits, never through floating point. */
  static BigDecimal readDecimal(JsonParser parser, String field) throws IOException {
    try {
      return new BigDecimal(readText(parser, field));
    } catch (NumberFormatException e) {
      throw createError(parser, field, "a decimal number");
    }
  }

  static void requireToken(JsonParser parser, JsonToken token, String field, String expected)
      throws IOException {
    if (!parser.hasToken(token)) {
      throw createError(parser, field, expected);
    }
  }

  static <T> T requirePresent(@Nullable T value, String field) {
    if (value == null) {
      throw new InvalidGroupException(field + " is missing");
    }
    return value;
  }

  static InvalidGroupException createError(JsonParser parser, String field, String expected)
      throws IOException {
    return new InvalidGroupException(
        field + " is " + describeValue(parser, field) + ": expected " + expected);
  }

  private static String describeValue(JsonParser parser, String field) throws IOException {
    if (!parser.hasCurrentToken()) {
      return "empty";
    }
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> '"' + readText(parser, field) + '"';
      default -> readText(parser, field);
    };
  }

  private static String readText(JsonParser parser, String field) throws IOException {
    String text = parser.getText();
    if (text.length() > MAX_VALUE_LENGTH) {
      throw new InvalidGroupException(field + " is too long: " + text.length() + " characters");
    }
    return text;
  }
}
