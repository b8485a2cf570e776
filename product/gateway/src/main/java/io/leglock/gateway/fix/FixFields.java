package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.Optional;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import quickfix.FieldConvertError;
import quickfix.FieldMap;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A copy of a FieldMap, whose own lookups scan the dictionary's field order at each comparison.
 * Each error is an {@link InvalidGroupException} that names the tag and its value.
 */
final class FixFields {
  private static final int INITIAL_CAPACITY = 32;
  static final int MAX_VALUE_LENGTH = 64;

  private final Int2ObjectHashMap<String> valuesByTag =
      new Int2ObjectHashMap<>(INITIAL_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR);

  FixFields(FieldMap source) {
    source
        .iterator()
        .forEachRemaining(field -> valuesByTag.put(field.getTag(), field.getObject().toString()));
  }

  static String describeField(int tag, String value) {
    String name = Objects.requireNonNullElse(FixEngines.getDictionary().getFieldName(tag), "tag");
    return "%s(%d) is %.80s".formatted(name, tag, value);
  }

  boolean hasTag(int tag) {
    return valuesByTag.containsKey(tag);
  }

  boolean hasFlag(int tag) {
    return "Y".equals(valuesByTag.get(tag));
  }

  Optional<String> findValue(int tag) {
    return Optional.ofNullable(valuesByTag.get(tag));
  }

  String readText(int tag) {
    String text = findValue(tag).orElse("");
    if (text.isEmpty() || text.length() > MAX_VALUE_LENGTH) {
      throw createError(tag, "1 to " + MAX_VALUE_LENGTH + " characters");
    }
    return text;
  }

  BigDecimal readDecimal(int tag) {
    try {
      return new BigDecimal(readText(tag));
    } catch (NumberFormatException e) {
      throw createError(tag, "a decimal number");
    }
  }

  Instant readTimestamp(int tag) {
    try {
      return UtcTimestampConverter.convertToLocalDateTime(readText(tag)).toInstant(ZoneOffset.UTC);
    } catch (FieldConvertError e) {
      throw createError(tag, "a UTC timestamp");
    }
  }

  /** A missing tag counts as empty. */
  void requireMatch(int tag, String regex, String expected) {
    if (!findValue(tag).orElse("").matches(regex)) {
      throw createError(tag, expected);
    }
  }

  InvalidGroupException createError(int tag, String expected) {
    return new InvalidGroupException(
        describeField(tag, findValue(tag).orElse("missing")) + ": expected " + expected);
  }
}
