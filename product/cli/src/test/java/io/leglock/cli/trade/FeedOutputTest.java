package io.leglock.cli.trade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedOutputTest {
  @Test
  void savesNoCursorUnlessTheOutputIsSynced(@TempDir Path directory) throws IOException {
    Path outputFile = directory.resolve("outcomes.jsonl");
    Path cursorFile = directory.resolve("cursor");
    FeedOutput output;
    try (FileOutputStream stream = new FileOutputStream(outputFile.toFile())) {
      output = new FeedOutput(stream, outputFile);
      output.saveCursor(cursorFile, "first");
    }

    assertThatThrownBy(() -> output.saveCursor(cursorFile, "second"))
        .isInstanceOf(SyncFailedException.class);
    assertThat(cursorFile).hasContent("first");
  }
}
