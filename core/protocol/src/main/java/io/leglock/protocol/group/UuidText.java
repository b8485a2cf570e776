package io.leglock.protocol.group;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes exactly the text that {@link UUID#toString} produces. */
final class UuidText {
  private static final byte[] UUID_TEMPLATE =
      "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx".getBytes(StandardCharsets.ISO_8859_1);
  private static final int[] DIGIT_OFFSETS = findOffsets('x');
  private static final int[] HYPHEN_OFFSETS = findOffsets('-');
  private static final int DIGITS_PER_LONG = 16;
  private static final String DIGITS = "0123456789abcdef";
  private static final int[] DIGIT_VALUES = IntStream.range(0, 128).map(DIGITS::indexOf).toArray();

  private UuidText() {}

  static @Nullable UUID tryParse(CharSequence text) {
    if (text.length() != UUID_TEMPLATE.length) {
      return null;
    }
    for (int offset : HYPHEN_OFFSETS) {
      if (text.charAt(offset) != '-') {
        return null;
      }
    }
    long high = 0;
    long low = 0;
    for (int index = 0; index < DIGITS_PER_LONG; index++) {
      int highDigit = parseDigit(text, index);
      int lowDigit = parseDigit(text, index + DIGITS_PER_LONG);
      if ((highDigit | lowDigit) < 0) {
        return null;
      }
      high = (high << 4) | highDigit;
      low = (low << 4) | lowDigit;
    }
    return new UUID(high, low);
  }

  private static int parseDigit(CharSequence text, int digitIndex) {
    char digit = text.charAt(DIGIT_OFFSETS[digitIndex]);
    return digit < DIGIT_VALUES.length ? DIGIT_VALUES[digit] : -1;
  }

  private static int[] findOffsets(char character) {
    return IntStream.range(0, UUID_TEMPLATE.length)
        .filter(offset -> UUID_TEMPLATE[offset] == character)
        .toArray();
  }
}
