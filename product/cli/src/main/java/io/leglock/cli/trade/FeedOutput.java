package io.leglock.cli.trade;

import io.leglock.runtime.config.AtomicFiles;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps the feed's cursor file behind its output, also across a power loss. */
final class FeedOutput {
  private final FileOutputStream stream;
  private final boolean isRegularFile;

  /**
   * {@code path} names the file of {@code stream}. If an interrupted run left an incomplete line
   * there, this ends it, so that it does not corrupt the next outcome.
   */
  FeedOutput(FileOutputStream stream, Path path) throws IOException {
    this.stream = stream;
    isRegularFile = Files.isRegularFile(path);
    if (isRegularFile && Files.size(path) > 0 && Files.isReadable(path)) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
        file.seek(file.length() - 1);
        if (file.read() != '\n') {
          stream.write('\n');
        }
      }
    }
  }

  /** Saves {@code cursor} once the bytes that were written to the stream are durable. */
  void saveCursor(Path cursorFile, String cursor) throws IOException {
    if (isRegularFile) {
      stream.getFD().sync();
    }
    AtomicFiles.writeText(cursorFile, cursor + "\n");
  }
}
