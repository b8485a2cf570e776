package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.IntObjConsumer;
import quickfix.FieldConvertError;
import quickfix.FieldMap;
import quickfix.field.converter.UtcTimestampConverter;

/**
 * A copy of a FieldMap, whose own lookups scan the dictionary's field order at each comparison.
 * Each {@code read} method marks its tag as consumed. Each error is an {@link
 * InvalidGroupException} that names the tag and its value.
 */
final class FixFields {
  private static final int INITIAL_CAPACITY = 32;
  static final int MAX_VALUE_LENGTH = 64;

  private final Int2ObjectHashMap<String> valuesByTag =
      new Int2ObjectHashMap<>(INITIAL_CAPACITY, Hashing.DEFAULT_LOAD_FACTOR);

  private final IntHashSet consumedTags = new IntHashSet(INITIAL_CAPACITY);
  private final Map<Integer, List<FixFields>> entriesByCountTag = new TreeMap<>();

  FixFields(FieldMap source) {
    source
        .iterator()
        .forEachRemaining(field -> valuesByTag.put(field.getTag(), field.getObject().toString()));
    source
        .groupKeyIterator()
        .forEachRemaining(
            countTag ->
                entriesByCountTag.put(
                    countTag, source.getGroups(countTag).stream().map(FixFields::new).toList()));
  }

  /** Consumes a repeating group. The caller becomes responsible for the tags of its entries. */
  List<FixFields> removeEntries(int countTag) {
    consumedTags.add(countTag);
    return Objects.requireNonNullElse(entriesByCountTag.remove(countTag), List.of());
  }

  /** Visits these fields, and then the entries of their repeating groups at every depth. */
  void visitTree(Consumer<FixFields> visitor) {
    visitor.accept(this);
    entriesByCountTag
        .values()
        .forEach(entries -> entries.forEach(entry -> entry.visitTree(visitor)));
  }

  void visitUnconsumedFields(IntObjConsumer<String> visitor) {
    valuesByTag.forEachInt(
        (tag, value) -> {
          if (!consumedTags.contains(tag)) {
            visitor.accept(tag, value);
          }
        });
  }

  static String describeTag(int tag) {
    String name = Objects.requireNonNullElse(FixEngines.getDictionary().getFieldName(tag), "tag");
    return name + "(" + tag + ")";
  }

  static String describeField(int tag, String value) {
    return "%s is %.80s".formatted(describeTag(tag), value);
  }

  static String describeField(int tag, String value, String cause) {
    return describeField(tag, value) + " (" + cause + ")";
  }

  boolean hasTag(int tag) {
    return valuesByTag.containsKey(tag);
  }

  boolean hasUnconsumedTag(int tag) {
    return hasTag(tag) && !consumedTags.contains(tag);
  }

  boolean hasFlag(int tag) {
    return "Y".equals(valuesByTag.get(tag));
  }

  Optional<String> findValue(int tag) {
    return Optional.ofNullable(valuesByTag.get(tag));
  }

  String readText(int tag) {
    return readText(tag, MAX_VALUE_LENGTH);
  }

  String readText(int tag, int maxLength) {
    String text = findValue(tag).orElse("");
    if (text.isEmpty() || text.length() > maxLength) {
      throw createError(tag, "1 to " + maxLength + " characters");
    }
    consumedTags.add(tag);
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
