package io.leglock.checker.input;

import com.fasterxml.jackson.databind.JsonNode;
import io.leglock.checker.model.Fault;
import io.leglock.checker.model.Names;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Reads the fields of one JSON object. Each error names the field and its value. */
final class JsonFields {
  private static final int MAX_TEXT_LENGTH = 1024;
  private static final int MAX_ARRAY_LENGTH = 1 << 16;
  private static final int MAX_NAME_DIGITS = 9;
  private static final int MAX_DECIMAL_DIGITS = 18;

  private final JsonNode object;
  private final String prefix;

  JsonFields(JsonNode object, String prefix) {
    this.object = object;
    this.prefix = prefix;
  }

  boolean hasField(String field) {
    return object.hasNonNull(field);
  }

  boolean readOptionalBoolean(String field) {
    if (hasField(field) && !object.get(field).isBoolean()) {
      throw createError(field, "true or false");
    }
    return object.path(field).booleanValue();
  }

  String readText(String field) {
    JsonNode value = object.path(field);
    if (!value.isTextual()
        || value.asText().length() > MAX_TEXT_LENGTH
        || value.asText().chars().anyMatch(Character::isISOControl)) {
      throw createError(field, "a string of at most " + MAX_TEXT_LENGTH + " printable characters");
    }
    return value.asText();
  }

  long readInteger(String field, long maximum) {
    JsonNode value = object.path(field);
    if (!value.isIntegralNumber()
        || !value.canConvertToLong()
        || value.asLong() < 0
        || value.asLong() > maximum) {
      throw createError(field, "an integer from 0 to " + maximum);
    }
    return value.asLong();
  }

  long readLong(String field) {
    return readInteger(field, Fault.NEVER / 2);
  }

  int readOptionalInt(String field, int defaultValue) {
    return hasField(field) ? (int) readInteger(field, Integer.MAX_VALUE - 1) : defaultValue;
  }

  /** Reads the index in a name such as V03. */
  int readName(String field, char initial) {
    String name = object.path(field).asText();
    boolean isValid =
        name.length() > 1 && name.length() <= MAX_NAME_DIGITS + 1 && name.charAt(0) == initial;
    for (int index = 1; isValid && index < name.length(); index++) {
      isValid = Character.isDigit(name.charAt(index));
    }
    if (!isValid) {
      throw createError(field, initial + " followed by digits");
    }
    return Integer.parseInt(name, 1, name.length(), 10);
  }

  <E extends Enum<E>> E readEnum(String field, E[] values) {
    for (E value : values) {
      if (value.name().equalsIgnoreCase(object.path(field).asText())) {
        return value;
      }
    }
    throw createError(field, "one of " + Arrays.toString(values));
  }

  /** Reads the index of a venue from one of {@code venueNames}, or from its process name. */
  int readVenue(List<String> venueNames) {
    String name = object.path("venue").asText();
    for (int venue = 0; venue < venueNames.size(); venue++) {
      if (venueNames.get(venue).equalsIgnoreCase(name)) {
        return venue;
      }
    }
    if (!venueNames.isEmpty() && Names.findIndex(name, Names::formatVenue) < 0) {
      throw createError("venue", "one of " + venueNames);
    }
    return readName("venue", 'V');
  }

  BigDecimal readDecimal(String field) {
    String expected =
        "a decimal with at most " + MAX_DECIMAL_DIGITS + " digits on each side of the point";
    try {
      String text = object.path(field).asText();
      BigDecimal value =
          new BigDecimal(text.length() > MAX_TEXT_LENGTH ? "" : text).stripTrailingZeros();
      if (Math.max(value.scale(), (long) value.precision() - value.scale()) > MAX_DECIMAL_DIGITS) {
        throw createError(field, expected);
      }
      return value;
    } catch (NumberFormatException | ArithmeticException e) {
      throw createError(field, expected);
    }
  }

  /** Reads an array of objects. A missing field is an empty array. */
  List<JsonFields> readObjects(String field) {
    JsonNode array = object.path(field);
    if ((hasField(field) && !array.isArray()) || array.size() > MAX_ARRAY_LENGTH) {
      throw createError(field, "an array of at most " + MAX_ARRAY_LENGTH + " objects");
    }
    List<JsonFields> elements = new ArrayList<>(array.size());
    for (JsonNode element : array) {
      elements.add(new JsonFields(element, prefix + field + "[" + elements.size() + "]."));
    }
    return elements;
  }

  IllegalArgumentException createError(String field, String expected) {
    return new IllegalArgumentException(
        "%s%s is %.80s: expected %s"
            .formatted(prefix, field, hasField(field) ? object.get(field) : "missing", expected));
  }
}
