package io.leglock.runtime.config;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps the values of the most recently used contents. A node has a copy of its config beside each
 * log and archive. It reads them all at its start and before each write, since any can show a
 * rollback, but most are identical. Callers share each value, and must not modify it.
 */
public final class ParseCache<C, V> {
  /** A change compares two revisions, each of which a node stores with and without tokens. */
  private static final int CAPACITY = 4;

  private final Map<C, V> valuesByContent =
      new LinkedHashMap<>(2 * CAPACITY, 1, /* accessOrder= */ true);

  public synchronized V getOrParse(C content, Supplier<V> parser) {
    V value = valuesByContent.computeIfAbsent(content, unused -> parser.get());
    if (valuesByContent.size() > CAPACITY) {
      valuesByContent.remove(valuesByContent.keySet().iterator().next());
    }
    return value;
  }
}
