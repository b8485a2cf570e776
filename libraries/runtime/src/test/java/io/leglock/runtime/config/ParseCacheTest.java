package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ParseCacheTest {
  @Test
  void reusesOnlyTheLastTwoContents() {
    ParseCache<String, Integer> cache = new ParseCache<>();
    assertThat(cache.getOrParse("a", () -> 1)).isEqualTo(1);
    assertThat(cache.getOrParse("b", () -> 2)).isEqualTo(2);
    assertThat(cache.getOrParse("a", () -> 3)).isEqualTo(1);
    assertThat(cache.getOrParse("c", () -> 4)).isEqualTo(4);
    assertThat(cache.getOrParse("a", () -> 5)).isEqualTo(5);
  }
}
