package io.leglock.runtime.monitor;

import java.util.Collection;
import java.util.stream.Collectors;

/** Something that needs an operator. */
public record Alert(Level level, String text) {
  private static final int MAX_LISTED_NAMES = 10;

  /** An error means that the cluster is not healthy. */
  public enum Level {
    ERROR,
    WARNING
  }

  static String formatNames(Collection<String> names) {
    return names.stream().limit(MAX_LISTED_NAMES).collect(Collectors.joining(", "))
        + (names.size() > MAX_LISTED_NAMES
            ? " and " + (names.size() - MAX_LISTED_NAMES) + " more"
            : "");
  }
}
