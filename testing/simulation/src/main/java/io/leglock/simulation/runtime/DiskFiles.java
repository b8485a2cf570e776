package io.leglock.simulation.runtime;

import io.leglock.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Access to a simulated disk from outside its process. Every change is synced. */
public final class DiskFiles {
  private DiskFiles() {}

  /** Returns the files that are not empty, and whose names end with {@code suffix}, by name. */
  public static List<Path> listFiles(Path directory, String suffix) {
    if (!Files.exists(directory)) {
      return List.of();
    }
    try (Stream<Path> files =
        Files.find(
            directory,
            1,
            (file, attributes) -> attributes.size() > 0 && file.toString().endsWith(suffix))) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static byte[] readFile(Path file) {
    try {
      return Files.readAllBytes(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void overwriteFile(Path file, byte[] bytes) {
    try {
      DurableFiles.syncPath(Files.write(file, bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void deleteFile(Path file) {
    try {
      Files.delete(file);
      DurableFiles.syncPath(file.resolveSibling(""));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
