package io.leglock.runtime.config;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps the values of the last distinct contents parsed. A starting node reads a dozen copies of
 * its config, most of them identical. Callers share each value, and must not modify it.
 */
public final class ParseCache<C, V> {
  /** A node stores its config with and without tokens. */
  private static final int CAPACITY = 2;

  private final Map<C, V> valuesByContent = new LinkedHashMap<>();

  public synchronized V getOrParse(C content, Supplier<V> parser) {
    V value = valuesByContent.computeIfAbsent(content, unused -> parser.get());
    if (valuesByContent.size() > CAPACITY) {
      valuesByContent.remove(valuesByContent.keySet().iterator().next());
    }
    return value;
  }
}
