package io.leglock.storage.log;

import io.leglock.storage.disk.Quarantine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/** Moves a damaged write-ahead log, and nothing else, to {@code corrupt-N} beside it. */
public final class LogQuarantine {
  private LogQuarantine() {}

  /** Moves the closed log that {@code damage} names. Throws {@code damage} if it names no log. */
  public static void moveDamagedLog(Path dataDirectory, CorruptLogException damage)
      throws IOException {
    if (!damage.getFile().endsWith(".log")) {
      throw damage;
    }
    Path log =
        Objects.requireNonNull(dataDirectory.getFileSystem().getPath(damage.getFile()).getParent());
    Quarantine.moveFile(log, String.valueOf(damage.getMessage()));
  }
}
