package io.leglock.runtime.config;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Replaces small files so that a reader or a power loss sees the old content or the new. */
public final class AtomicFiles {
  private AtomicFiles() {}

  public static void writeText(Path file, String text) {
    replaceFile(file, text.getBytes(StandardCharsets.UTF_8), "rw-r--r--");
  }

  /** Writes a file that only its owner can read, at every moment. */
  public static void writeSecret(Path file, String text) {
    writeSecret(file, text.getBytes(StandardCharsets.UTF_8));
  }

  public static void writeSecret(Path file, byte[] content) {
    replaceFile(file, content, "rw-------");
  }

  private static void replaceFile(Path file, byte[] content, String permissions) {
    try {
      Path directory = file.toAbsolutePath().resolveSibling("");
      DurableFiles.createDirectories(directory);
      Path temporaryFile = Files.createTempFile(directory, ".", ".tmp");
      try {
        Files.write(temporaryFile, content);
        Files.setPosixFilePermissions(temporaryFile, PosixFilePermissions.fromString(permissions));
        DurableFiles.adoptDataOwner(temporaryFile);
        DurableFiles.syncPath(temporaryFile);
        Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(temporaryFile);
      }
      DurableFiles.syncPath(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
