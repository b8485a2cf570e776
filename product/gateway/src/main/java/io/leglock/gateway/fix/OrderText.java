package io.leglock.gateway.fix;

import io.leglock.protocol.group.InvalidGroupException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quickfix.Field;
import quickfix.FieldMap;
import quickfix.Message;

/** The text of an order message, whose legs may have their fields in any order. */
final class OrderText {
  private static final String SOH = "\001";
  private static final String LEG_SYMBOL = SOH + "600=";

  private static final Pattern TRAILING_FIELD = Pattern.compile(SOH + "(\\d+)=[^\001]*\\z");

  private OrderText() {}

  /**
   * The parser needs LegSymbol(600) first in each leg. This moves it there if the same tags precede
   * it in every leg, which changes neither BodyLength(9) nor CheckSum(10).
   */
  static String moveLegSymbolsFirst(String text) {
    int countIndex = text.indexOf(SOH + "555=");
    int start = countIndex < 0 ? -1 : text.indexOf(SOH, countIndex + 1);
    int symbolIndex = start < 0 ? -1 : text.indexOf(LEG_SYMBOL, start);
    if (symbolIndex <= start) {
      return text;
    }
    String leadingTags = removeValues(text.substring(start, symbolIndex));
    String firstTag = leadingTags.substring(0, leadingTags.indexOf('=') + 1);
    StringBuilder result = new StringBuilder(text.length()).append(text, 0, start);
    while (start < text.length()) {
      int nextStart = text.indexOf(firstTag, start + 1);
      String leg = text.substring(start, nextStart < 0 ? text.length() : nextStart);
      int index = leg.indexOf(LEG_SYMBOL);
      if (index < 0
          || index != leg.lastIndexOf(LEG_SYMBOL)
          || !removeValues(leg.substring(0, index)).equals(leadingTags)) {
        return text;
      }
      int nextField = leg.indexOf(SOH, index + 1);
      int end = nextField < 0 ? leg.length() : nextField;
      result.append(leg, index, end).append(leg, 0, index).append(leg, end, leg.length());
      start += leg.length();
    }
    return result.toString();
  }

  private static String removeValues(String fields) {
    return fields.replaceAll("=[^\001]*", "=");
  }

  /** The parser keeps only the last value of a tag that the header or an entry repeats. */
  static void rejectRepeatedTags(Message message, OrderTags tags) {
    List<Field<?>> parsed = listFields(message);
    String text = message.toRawString();
    if (text.chars().filter(character -> character == SOH.charAt(0)).count() == parsed.size()) {
      return;
    }
    // A data field may contain the delimiter, so both sides are split in the same way.
    Map<String, Integer> countsBySegment = new HashMap<>();
    for (Field<?> field : parsed) {
      for (String segment : (field.getTag() + "=" + field.getObject()).split(SOH, -1)) {
        countsBySegment.merge(segment, 1, Integer::sum);
      }
    }
    for (String segment : text.substring(0, text.length() - 1).split(SOH, -1)) {
      if (countsBySegment.merge(segment, -1, Integer::sum) < 0) {
        String[] parts = segment.split("=", 2);
        if (parts.length < 2 || !parts[0].matches("\\d{1,9}")) {
          throw new InvalidGroupException("a data field appears more than once");
        }
        int tag = Integer.parseInt(parts[0]);
        if (!tags.isIgnored(tag)) {
          throw new InvalidGroupException(
              FixFields.describeField(tag, parts[1], "the tag appears more than once"));
        }
      }
    }
  }

  /** A data field whose stated length is too large absorbs the next fields, such as a limit. */
  static @Nullable String findDataFieldError(Message message) {
    for (Field<?> field : listFields(message)) {
      String value = field.getObject().toString();
      Matcher nextField = value.contains(SOH) ? TRAILING_FIELD.matcher(value) : null;
      if (nextField != null && nextField.find()) {
        return "%s extends over tag %.20s: expected its exact byte count in its length field"
            .formatted(FixFields.describeTag(field.getTag()), nextField.group(1));
      }
    }
    return null;
  }

  private static List<Field<?>> listFields(Message message) {
    List<Field<?>> fields = new ArrayList<>();
    collectFields(message.getHeader(), fields);
    collectFields(message, fields);
    collectFields(message.getTrailer(), fields);
    return fields;
  }

  private static void collectFields(FieldMap fields, List<Field<?>> result) {
    fields.iterator().forEachRemaining(result::add);
    fields
        .groupKeyIterator()
        .forEachRemaining(
            countTag -> fields.getGroups(countTag).forEach(entry -> collectFields(entry, result)));
  }
}
