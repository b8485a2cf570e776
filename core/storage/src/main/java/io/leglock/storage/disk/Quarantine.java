package io.leglock.storage.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps damaged and misplaced files in {@code corrupt-N} directories until an operator looks. */
public final class Quarantine {
  public static final String DIRECTORY_PREFIX = "corrupt-";

  private static final String STAGING_NAME = DIRECTORY_PREFIX + "staging";
  private static final Logger LOGGER = LoggerFactory.getLogger(Quarantine.class);

  private Quarantine() {}

  /**
   * Moves the file or directory {@code path} to a new quarantine directory beside it. If {@code
   * path} is absent, that directory gets an empty file with the suffix {@code .missing}. A
   * directory on a disk of its own, as a mount point or a link, stays and gets the quarantine
   * directory inside.
   */
  public static void moveFile(Path path, String reason) throws IOException {
    if (Files.isSymbolicLink(path) && Files.isDirectory(path)) {
      moveContents(path, reason);
      return;
    }
    Path target = findUnusedPath(path.resolveSibling(""));
    DurableFiles.createPrivateDirectories(target);
    if (DurableFiles.exists(path)) {
      try {
        Files.move(path, target.resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      } catch (FileSystemException e) {
        // A mount point cannot be renamed.
        if (!Files.isDirectory(path)) {
          throw e;
        }
        Files.delete(target);
        moveContents(path, reason);
        return;
      }
    } else {
      DurableFiles.createPrivateFile(target.resolve(path.getFileName() + ".missing"));
    }
    DurableFiles.syncPath(target);
    DurableFiles.syncPath(target.resolveSibling(""));
    LOGGER.warn("{}; quarantined it as damaged in {}", reason, target);
  }

  /** Completes a quarantine inside {@code directory} that a crash has interrupted. */
  public static void finishMove(Path directory) throws IOException {
    if (DurableFiles.exists(directory.resolve(STAGING_NAME))) {
      moveContents(directory, directory + " was being quarantined");
    }
  }

  /** The staging directory is durable first, so that no start opens a part of the files. */
  private static void moveContents(Path directory, String reason) throws IOException {
    Path staging = directory.resolve(STAGING_NAME).toAbsolutePath();
    DurableFiles.createPrivateDirectories(staging);
    for (Path entry : DurableFiles.listEntries(directory)) {
      String name = String.valueOf(entry.getFileName());
      if (!name.startsWith(DIRECTORY_PREFIX) && !name.equals("lost+found")) {
        Files.move(entry, staging.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      }
    }
    DurableFiles.syncPath(staging);
    DurableFiles.syncPath(directory);
    Path target = Files.move(staging, findUnusedPath(directory), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
    LOGGER.warn("{}; quarantined it as damaged in {}", reason, target);
  }

  private static Path findUnusedPath(Path parent) throws IOException {
    int index = 0;
    while (DurableFiles.exists(parent.resolve(DIRECTORY_PREFIX + index))) {
      index++;
    }
    return parent.resolve(DIRECTORY_PREFIX + index).toAbsolutePath();
  }

  /** Returns the quarantine directories that {@code parent} contains directly. */
  public static List<Path> listDirectories(Path parent) throws IOException {
    return DurableFiles.listEntries(parent).stream()
        .filter(entry -> String.valueOf(entry.getFileName()).startsWith(DIRECTORY_PREFIX))
        .toList();
  }
}
