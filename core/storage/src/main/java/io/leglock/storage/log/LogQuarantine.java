package io.leglock.storage.log;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves a damaged write-ahead log, and nothing else, to {@code corrupt-N} beside it. */
public final class LogQuarantine {
  public static final String DIRECTORY_PREFIX = "corrupt-";

  private static final Logger LOGGER = LoggerFactory.getLogger(LogQuarantine.class);

  private LogQuarantine() {}

  /** Moves the closed log that {@code damage} names. Throws {@code damage} if it names no log. */
  public static void moveDamagedLog(Path dataDirectory, CorruptLogException damage)
      throws IOException {
    if (!damage.getFile().endsWith(".log")) {
      throw damage;
    }
    Path log =
        Objects.requireNonNull(dataDirectory.getFileSystem().getPath(damage.getFile()).getParent());
    int index = 0;
    while (Files.exists(log.resolveSibling(DIRECTORY_PREFIX + index))) {
      index++;
    }
    Path target = log.resolveSibling(DIRECTORY_PREFIX + index);
    DurableFiles.createPrivateDirectories(target);
    Files.move(log, target.resolve(log.getFileName()), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(target);
    DurableFiles.syncPath(dataDirectory);
    LOGGER.warn("{}; moved the damaged log to {}", damage.getMessage(), target);
  }
}
