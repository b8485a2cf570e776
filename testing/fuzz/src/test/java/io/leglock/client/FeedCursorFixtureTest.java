package io.leglock.client;

import io.leglock.formats.Fixtures;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class FeedCursorFixtureTest {
  @Test
  void formatsACursor() throws IOException {
    Fixtures.assertText(
        "feed-cursor.txt", FeedCursor.formatPositions(new long[] {0, 300, 1L << 40}) + "\n");
  }
}
