package io.leglock.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ParseCacheTest {
  @Test
  void reusesOnlyTheFourMostRecentlyUsedContents() {
    ParseCache<String, Integer> cache = new ParseCache<>();
    List.of("a", "b", "c", "d").forEach(content -> cache.getOrParse(content, () -> 1));
    assertThat(cache.getOrParse("a", () -> 2)).isEqualTo(1);
    assertThat(cache.getOrParse("e", () -> 3)).isEqualTo(3);
    assertThat(cache.getOrParse("a", () -> 4)).isEqualTo(1);
    assertThat(cache.getOrParse("b", () -> 5)).isEqualTo(5);
  }
}
