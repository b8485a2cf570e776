package io.leglock.protocol.group;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Converts between the names that users see, such as V03, and the indexes that nodes store. */
public enum NameFormat {
  VENUE('V', 2),
  SYMBOL('S', 4),
  ACCOUNT('A', 4),
  COORDINATOR('C', 1),
  GATEWAY('G', 1);

  private final char prefix;
  private final int minDigitCount;

  /** Threads may race to fill it, because strings are immutable. */
  @SuppressWarnings("ImmutableEnumChecker")
  private final @Nullable String[] cachedNames = new String[4_096];

  NameFormat(char prefix, int minDigitCount) {
    this.prefix = prefix;
    this.minDigitCount = minDigitCount;
  }

  public String format(int index) {
    if (index < 0 || index >= cachedNames.length) {
      return createName(index);
    }
    String name = cachedNames[index];
    if (name == null) {
      name = createName(index);
      cachedNames[index] = name;
    }
    return name;
  }

  private String createName(int index) {
    String digits = Integer.toString(index);
    return prefix + "0".repeat(Math.max(0, minDigitCount - digits.length())) + digits;
  }

  /** Returns the index of {@code name}, which must be spelled exactly as {@link #format} does. */
  public int parse(String name) {
    int index = findIndex(name);
    if (index < 0) {
      throw new InvalidGroupException(
          getFieldName() + " \"" + name + "\" is unknown: expected a name such as " + format(1));
    }
    return index;
  }

  /** Like {@link #parse}, but returns -1 for any other name. */
  public int findIndex(String name) {
    int index = parseDigits(name);
    return index >= 0 && !Catalog.isNamed(index) && format(index).equals(name) ? index : -1;
  }

  void requireKnown(int index, int count) {
    if (count == 0) {
      throw new InvalidGroupException(
          "%s \"%s\" is unknown: the cluster has only named markets"
              .formatted(getFieldName(), format(index)));
    }
    if (index < 0 || index >= count) {
      throw new InvalidGroupException(
          "%s \"%s\" is unknown: expected %s to %s"
              .formatted(getFieldName(), format(index), format(0), format(count - 1)));
    }
  }

  private static int parseDigits(String name) {
    try {
      return name.isEmpty() ? -1 : Integer.parseInt(name, 1, name.length(), 10);
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  private String getFieldName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
