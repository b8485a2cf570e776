package io.leglock.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.leglock.formats.Fixtures;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FeedCursorFixtureTest {
  @Test
  void formatsACursor() throws IOException {
    Fixtures.assertText(
        "feed-cursor.txt",
        FeedCursor.formatPositions("cluster", new long[] {0, 300, 1L << 40}) + "\n");
  }

  @Test
  void parsesACursorOfVersion1() {
    assertThat(FeedCursor.parsePositions("AQMArAKAgICAgCCs_pD-CQ", "cluster", 3))
        .containsExactly(0, 300, 1L << 40);
  }
}
